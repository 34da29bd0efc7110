package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.IdentityColumn;
import dev.tideline.catalog.state.Safeguards;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.bind.Namespace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * An identity column's counter, shown as PostgreSQL's sequence, since that is how tools reflect it and how a dump carries its next
 * value. Nothing of it is stored: its name follows from those of its table and its column.
 */
public record IdentitySequence(RelationName name, CatalogObject table, IdentityColumn identity) {
    static final List<Column> COLUMNS = List.of(
            new Column("last_value", Type.BIGINT, false),
            new Column("log_cnt", Type.BIGINT, false),
            new Column("is_called", Type.BOOLEAN, false));

    /** In the order of their tables' names, so that those which would share a name are numbered alike after a restore. */
    static List<IdentitySequence> all(Directory directory) {
        List<CatalogObject> tables = directory
                .relations()
                .filter(relation -> directory.details(relation).identity().isPresent())
                .sorted(Comparator.comparing(CatalogObject::name))
                .toList();
        if (tables.isEmpty()) {
            return List.of();
        }
        Set<RelationName> taken = new HashSet<>();
        directory.relations().forEach(relation -> {
            taken.add(RelationName.of(relation.name()));
            directory
                    .definition(relation)
                    .indexes()
                    .forEach(index -> taken.add(new RelationName(relation.schema(), index.name())));
        });
        List<IdentitySequence> sequences = new ArrayList<>();
        for (CatalogObject table : tables) {
            IdentityColumn identity = directory.details(table).identity().orElseThrow();
            String column =
                    directory.definition(table).column(identity.column()).name();
            RelationName name = nameOf(table, column, "seq");
            for (int number = 1; !taken.add(name); number++) {
                name = nameOf(table, column, "seq" + number);
            }
            sequences.add(new IdentitySequence(name, table, identity));
        }
        return List.copyOf(sequences);
    }

    /** By a name as a statement writes it. */
    public static Optional<IdentitySequence> find(String written, Viewer viewer) {
        if (!written.matches("(?s).*_seq\\d*")) {
            return Optional.empty();
        }
        List<IdentitySequence> all = all(viewer.get().directory());
        return viewer.schemasOf(written).stream()
                .map(schema -> new RelationName(schema, RelationName.of(written).name()))
                .flatMap(name -> all.stream().filter(sequence -> sequence.name.equals(name)))
                .filter(sequence -> !viewer.isForeign(sequence.name))
                .findFirst();
    }

    /** For setval. Fails with 22003 beyond a BIGINT. */
    public long nextAfter(long value, boolean isCalled) {
        return new IdentityColumn(identity.column(), false, identity.start(), identity.step(), value, 0)
                .after(isCalled ? 1 : 0)
                .next();
    }

    /** The last value that any node has taken in hand. Empty if it is at its start. */
    Optional<Long> lastValue() {
        long last = identity.next() - identity.step();
        return Optional.of(last)
                .filter(_ -> identity.step() > 0
                        ? identity.next() > identity.start() && last >= identity.start()
                        : identity.next() < identity.start() && last <= identity.start());
    }

    /** Its one row. The counter would tell how many rows a policy hides, so a user under one gets the last value in sight. */
    public Namespace.View asView(Viewer viewer, Namespace names) {
        viewer.permissions().require(Privilege.SELECT, table, Safeguards.ANY_COLUMN);
        String query = "SELECT '%d'::bigint, 0::bigint, %b"
                .formatted(lastValue().orElse(identity.next()), lastValue().isPresent());
        if (viewer.permissions().isUnderPolicies(table)) {
            query = "SELECT coalesce(%s(%s)::bigint, '%d'), 0::bigint, count(*) > 0 FROM %s"
                    .formatted(
                            identity.step() > 0 ? "max" : "min",
                            QuotingFunctions.name(viewer.directory()
                                    .definition(table)
                                    .column(identity.column())
                                    .name()),
                            identity.start(),
                            CatalogFacts.quoted(RelationName.of(table.name())));
        }
        return new Namespace.View(
                name.qualified(), query, COLUMNS.stream().map(Column::name).toList(), false, Optional.empty(), names);
    }

    private static RelationName nameOf(CatalogObject table, String column, String suffix) {
        return new RelationName(table.schema(), GeneratedNames.of(table, List.of(column), suffix));
    }
}
