package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Table;
import java.util.List;
import java.util.Set;

/** What changes the {@link Sources}, and who may change them. Exactly once rests on {@link #advance} alone. */
record SourceRules(CatalogDraft draft) {
    private static final int MOST_CONNECTIONS = 64;
    private static final int MOST_SOURCES = 256;
    private static final int MOST_PARTITIONS = 4096;
    private static final int MOST_BYTES = 64 << 10;

    /**
     * A reader's rows are saved only if they are the very next of their partitions. So it does not matter how many readers
     * believe that the source is theirs, nor how often one repeats a commit whose outcome it did not hear.
     */
    void advance(TransactionStep.Advance step) {
        KafkaSource source = draft.sources.source(step.source());
        if (source.generation() != step.generation() || source.isPaused() || source.owner() != draft.rights.id()) {
            throw new Refusal(SqlState.CONCURRENT_CHANGE, source + " has been altered");
        }
        requireTopic(source.owner(), source.definition());
        TopicOffsets offsets = source.offsets();
        for (TransactionStep.Advance.Move move : step.moves()) {
            Refusal.require(move.to().offset() > move.from(), "a source reads backwards");
            if (offsets.of(move.partition()).offset() != move.from()) {
                throw new Refusal(SqlState.CONCURRENT_CHANGE, "another reader of " + source + " has been quicker");
            }
            offsets = offsets.with(move.partition(), move.to());
        }
        draft.sources = draft.sources.with(source.afterReading(limited(offsets), step.messages(), step.rejected()));
    }

    void apply(SourceChange change, long newId) {
        if (Entry.COMMANDS.encode(new Command.ChangeSources(change)).length > MOST_BYTES) {
            throw new Refusal(SqlState.RESOURCE_LIMIT, "A source or a connection may take 64 KB of the catalog.");
        }
        Sources all = draft.sources;
        draft.sources = switch (change) {
            case SourceChange.CreateConnection(KafkaConnection wanted) -> {
                requireAdmin();
                requireFree(
                        "connection",
                        wanted.name(),
                        all.findConnection(wanted.name()).isPresent());
                requireFewer(all.connections().size(), MOST_CONNECTIONS, "connections");
                yield all.with(
                        new KafkaConnection(newId, wanted.name(), wanted.brokers(), wanted.options(), List.of()));
            }
            case SourceChange.AlterConnection(KafkaConnection wanted, KafkaConnection basis) -> {
                KafkaConnection old = administered(wanted.id());
                if (!old.brokers().equals(basis.brokers()) || !old.options().equals(basis.options())) {
                    throw new Refusal(SqlState.CONCURRENT_CHANGE, old + " has been altered");
                }
                yield all.with(
                        new KafkaConnection(old.id(), old.name(), wanted.brokers(), wanted.options(), old.grantees()));
            }
            case SourceChange.DropConnection(long id) -> {
                KafkaConnection connection = administered(id);
                for (KafkaSource source : all.byId().values()) {
                    if (source.definition().connection() == id) {
                        throw dependent("cannot drop %s because %s reads from it".formatted(connection, source));
                    }
                }
                yield all.without(id);
            }
            case SourceChange.GrantConnection(long id, List<Long> grantees, boolean granted) -> {
                KafkaConnection connection = administered(id);
                grantees.forEach(grantee -> Grantees.require(grantee, draft.users));
                yield all.with(connection.withGrantees(ObjectRules.updated(connection.grantees(), grantees, granted)));
            }
            case SourceChange.CreateSource(String name, SourceDefinition definition, TopicOffsets start) -> {
                requireFree("source", name, all.find(name).isPresent());
                requireFewer(all.byId().size(), MOST_SOURCES, "sources");
                yield all.with(new KafkaSource(
                        newId, name, draft.rights.id(), checked(definition), false, 0, limited(start), 0, 0));
            }
            case SourceChange.Redefine(long id, SourceDefinition definition) -> {
                KafkaSource source = owned(id);
                if (!source.definition().topic().equals(definition.topic())) {
                    throw new Refusal(
                            SqlState.INVALID_PARAMETER,
                            source + " cannot change its topic. Drop it, and make another.");
                }
                yield all.with(source.withDefinition(checked(definition)));
            }
            case SourceChange.SetPaused(long id, boolean isPaused) ->
                all.with(owned(id).withPaused(isPaused));
            case SourceChange.Skip(long id, int partition, long offset) -> all.with(skip(owned(id), partition, offset));
            case SourceChange.Restart(long id, long generation, TopicOffsets start) -> {
                KafkaSource source = owned(id);
                if (!source.isPaused() || source.generation() != generation) {
                    throw new Refusal(SqlState.CONCURRENT_CHANGE, source + " has been altered");
                }
                yield all.with(source.withOffsets(limited(start)));
            }
            case SourceChange.GiveSource(long id, long owner) -> {
                Grantees.require(owner, draft.users);
                if (owner == Grantees.PUBLIC || !permissions().actsAs(owner)) {
                    throw new Refusal(
                            SqlState.NO_PRIVILEGE,
                            "must be member of role \"" + Grantees.name(owner, draft.users) + "\"");
                }
                yield all.with(owned(id).withOwner(owner));
            }
            case SourceChange.DropSource(long id) -> all.without(owned(id).id());
        };
    }

    /** Call before the table goes. With {@code cascade}, so do the sources that write to it. */
    void beforeDropOf(CatalogObject table, boolean cascade) {
        for (KafkaSource source : draft.sources.byId().values()) {
            if (source.definition().tables().anyMatch(id -> id == table.id())) {
                if (!cascade) {
                    throw dependent("cannot drop %s because %s writes to it. Use CASCADE to drop the source too."
                            .formatted(table, source));
                }
                draft.sources = draft.sources.without(source.id());
            }
        }
    }

    /** A column that took the dropped one's name would get nulls, unnoticed. {@code table} is as it was before the drop. */
    void requireUnfilled(Table table, int ordinal) {
        for (KafkaSource source : draft.sources.byId().values()) {
            if (source.definition().fills(table, ordinal)) {
                throw dependent(
                        "cannot drop column %s because %s fills it. Replace the source first, or use CASCADE to leave the column out of it."
                                .formatted(table.column(ordinal).name(), source));
            }
        }
    }

    /** Call while the users still have their names. */
    void beforeDropOfUsers(Set<Long> dropped) {
        for (KafkaSource source : draft.sources.byId().values()) {
            if (dropped.contains(source.owner())) {
                throw dependent("user \"%s\" cannot be dropped, being the owner of %s. Run REASSIGN OWNED first."
                        .formatted(Grantees.name(source.owner(), draft.users), source));
            }
        }
        for (KafkaConnection connection : draft.sources.connections().values()) {
            draft.sources = draft.sources.with(connection.withoutGrantees(dropped));
        }
    }

    /** The user's right to do so has been checked. */
    void reassign(long from, long to) {
        for (KafkaSource source : draft.sources.byId().values()) {
            if (source.owner() == from) {
                draft.sources = draft.sources.with(source.withOwner(to));
            }
        }
    }

    private static KafkaSource skip(KafkaSource source, int partition, long offset) {
        long next = source.offsets().of(partition).offset();
        if (partition < 0 || offset <= next) {
            throw new Refusal(
                    SqlState.INVALID_PARAMETER,
                    "%s is at offset %d of partition %d already".formatted(source, next, partition));
        }
        return source.withOffsets(limited(source.offsets().with(partition, TopicOffsets.Position.at(offset))));
    }

    private SourceDefinition checked(SourceDefinition definition) {
        requireTopic(draft.rights.id(), definition);
        Refusal.require(
                !definition.targets().isEmpty()
                        && definition.readers() >= 1
                        && definition.readers() <= SourceDefinition.MOST_READERS,
                "a source is impossible");
        definition.tables().forEach(table -> {
            if (!draft.tables.byId().containsKey(table) || draft.directory().isDropped(table)) {
                throw new Refusal(SqlState.CONCURRENT_CHANGE, "a table of the source has been dropped");
            }
        });
        return definition;
    }

    private void requireTopic(long user, SourceDefinition definition) {
        draft.sources
                .connection(definition.connection())
                .require(draft.directory().permissionsOf(user), definition.topic());
    }

    private KafkaSource owned(long id) {
        KafkaSource source = draft.sources.source(id);
        if (!permissions().actsAs(source.owner())) {
            throw new Refusal(SqlState.NO_PRIVILEGE, "must be owner of " + source);
        }
        return source;
    }

    private KafkaConnection administered(long id) {
        requireAdmin();
        return draft.sources.connection(id);
    }

    private void requireAdmin() {
        if (!permissions().has(User.Role.ADMIN)) {
            throw new Refusal(SqlState.NO_PRIVILEGE, "permission denied: connections need the role admin");
        }
    }

    private Permissions permissions() {
        return draft.directory().forStatement(LookupListener.NONE, draft.latest).permissionsOf(draft.rights.id());
    }

    private static TopicOffsets limited(TopicOffsets offsets) {
        requireFewer(offsets.positions().size() - 1, MOST_PARTITIONS, "partitions in a source");
        return offsets;
    }

    private static void requireFree(String kind, String name, boolean isTaken) {
        if (isTaken) {
            throw new Refusal(SqlState.DUPLICATE_OBJECT, kind + " \"" + name + "\" already exists");
        }
    }

    private static void requireFewer(int count, int most, String things) {
        if (count >= most) {
            throw new Refusal(SqlState.RESOURCE_LIMIT, "There can be no more than " + most + " " + things + ".");
        }
    }

    private static Refusal dependent(String message) {
        return new Refusal(SqlState.DEPENDENT_OBJECTS, message);
    }
}
