package dev.tideline.server.gateway;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.Heap;
import dev.tideline.server.access.TemporarySchemaNames;
import dev.tideline.server.session.TemporarySchema;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names this node's temporary schemas, and empties those whose sessions have ended. A schema's name has its node's number,
 * so a node that has crashed finds its own when it starts. The leader does that for one that is taken for dead.
 */
final class TemporarySchemas {
    private static final Logger LOG = LoggerFactory.getLogger(TemporarySchemas.class);
    private static final long SECONDS_BETWEEN_SWEEPS = 10;

    private final Catalog catalog;
    private final IntPredicate isTakenForDead;
    private final Set<String> leased = ConcurrentHashMap.newKeySet();
    private final Semaphore released = new Semaphore(1);

    TemporarySchemas(Catalog catalog, IntPredicate isTakenForDead) {
        this.isTakenForDead = isTakenForDead;
        this.catalog = catalog;
    }

    void start() {
        Thread.ofVirtual().name("temporary-schemas").start(this::sweepForEver);
    }

    TemporarySchema.Lease lease() {
        String schema =
                TemporarySchemaNames.draw(catalog.self(), catalog.local().version());
        leased.add(schema);
        return new TemporarySchema.Lease(schema, new Emptiness(schema), () -> {
            leased.remove(schema);
            released.release();
        });
    }

    /** This node's copy holds all that a session has saved or seen. One that others emptied has lost something. For one thread. */
    private final class Emptiness implements BooleanSupplier {
        private final String schema;
        private long version = -1;
        private boolean isEmpty;

        Emptiness(String schema) {
            this.schema = schema;
        }

        @Override
        public boolean getAsBoolean() {
            CatalogState state = catalog.local();
            if (state.version() != version) {
                version = state.version();
                isEmpty = !TemporarySchemaNames.isLost(schema, state)
                        && state.directory().relationsIn(schema).isEmpty();
            }
            return isEmpty;
        }
    }

    /** It also looks when nothing was released, since a commit whose outcome was unknown can land after its session. */
    private void sweepForEver() {
        while (true) {
            try {
                if (released.tryAcquire(SECONDS_BETWEEN_SWEEPS, TimeUnit.SECONDS)) {
                    released.drainPermits();
                }
                sweep(catalog.local());
            } catch (InterruptedException _) {
                return;
            } catch (RuntimeException failure) {
                LOG.debug("Postponed dropping temporary tables: {}", failure.getMessage());
            } catch (OutOfMemoryError shortage) {
                Heap.survive(shortage);
            }
        }
    }

    private void sweep(CatalogState state) {
        drop(unleased(catalog.self(), state));
        if (catalog.leader().orElse(-1) != catalog.self()) {
            return;
        }
        for (Member member : state.members()) {
            List<CatalogObject> abandoned =
                    isTakenForDead.test(member.number()) ? unleased(member.number(), state) : List.of();
            if (!abandoned.isEmpty()) {
                // If it is alive after all, this tells its sessions.
                catalog.submit(new Command.EndSessions(member.number())).orThrow();
                drop(abandoned);
            }
        }
    }

    private List<CatalogObject> unleased(int node, CatalogState state) {
        String prefix = TemporarySchemaNames.prefix(node);
        return state.directory()
                .relations()
                .filter(relation -> relation.name().startsWith(prefix)
                        && relation.isTemporary()
                        && !leased.contains(relation.schema()))
                .toList();
    }

    private void drop(List<CatalogObject> abandoned) {
        drop(abandoned, CatalogObject.Kind.VIEW, names -> new Command.DropView(names, true, true));
        drop(abandoned, CatalogObject.Kind.TABLE, names -> new Command.DropTable(names, true, true));
    }

    private void drop(List<CatalogObject> relations, CatalogObject.Kind kind, Function<List<String>, Command> command) {
        List<String> names = relations.stream()
                .filter(relation -> relation.kind() == kind)
                .map(CatalogObject::name)
                .toList();
        if (!names.isEmpty()) {
            catalog.submit(command.apply(names)).orThrow();
        }
    }
}
