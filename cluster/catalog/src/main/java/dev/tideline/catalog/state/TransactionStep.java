package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.Segment;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** One of the things that a transaction has done. They are taken in order, when it commits. */
public sealed interface TransactionStep {

    /** The files that it would have a table list. */
    default List<Segment> segments() {
        return List.of();
    }

    /** The ids of the tables whose rows these steps write. */
    static Set<Long> tablesWritten(List<TransactionStep> steps) {
        Set<Long> tables = new HashSet<>();
        for (TransactionStep step : steps) {
            switch (step) {
                case Append append -> tables.add(append.table());
                case Delete delete -> tables.add(delete.table());
                case Define _, Expect _, Advance _, CountAudited _ -> {}
            }
        }
        return tables;
    }

    /** @param areCopies whether the rows were in the table already. It is only in the logs of earlier releases. */
    record Append(
            long table, List<Segment> segments, @Since(7) boolean areCopies) implements TransactionStep {
        public Append(long table, List<Segment> segments) {
            this(table, segments, false);
        }
    }

    /** Changes nothing, but refuses the transaction unless the premise still holds. */
    @Since(7)
    record Expect(Premise premise) implements TransactionStep {}

    /** See {@link DeleteRules}. It names each segment at most once. */
    @Since(6)
    record Delete(
            long table, List<DeletedRows> rows, @Since(13) List<Copy> copies) implements TransactionStep {
        public Delete(long table, List<DeletedRows> rows) {
            this(table, rows, List.of());
        }

        @Override
        public List<Segment> segments() {
            return copies.stream().map(Copy::segment).toList();
        }
    }

    /**
     * Moves a source's offsets past the messages whose rows the transaction writes. See {@link SourceRules#advance}.
     *
     * @param messages counting those that are rejected
     */
    @Since(14)
    record Advance(long source, long generation, List<Move> moves, long messages, long rejected)
            implements TransactionStep {
        /** Of one partition. */
        public record Move(int partition, long from, TopicOffsets.Position to) {}
    }

    /** Says which of a run's entries the transaction adds to the audit trail, without {@code to}. See {@link AuditProgress}. */
    @Since(14)
    record CountAudited(int node, long run, long from, long to) implements TransactionStep {}

    /** A file with those rows that stay of a segment which a {@link Delete} strikes off. It takes that one's place. */
    record Copy(long original, Segment segment) {}

    /**
     * A CREATE, an ALTER, a DROP, or a change of users.
     *
     * @param id for the object or user that it creates, if any
     * @param missing the tables that a DROP TABLE IF EXISTS did not find, in the logs of revision 10
     * @param asker after a SET ROLE, if that is not the transaction's user
     */
    record Define(
            Command command,
            long id,
            List<Premise> premises,
            @Since(10) List<String> missing,
            @Since(13) Optional<Rights> asker)
            implements TransactionStep {
        public Define(Command command, long id, List<Premise> premises, List<String> missing) {
            this(command, id, premises, missing, Optional.empty());
        }

        public Define askedBy(Optional<Rights> other) {
            return new Define(command, id, premises, missing, other);
        }

        public Define(Command command, long id, List<Premise> premises) {
            this(command, id, premises, List.of());
        }

        /** The command, tied to what its names mean in the state that its statement saw. */
        public static Define of(Command command, CatalogState seen, LongSupplier newId) {
            return switch (command) {
                case Command.CreateTable _,
                        Command.ChangeUsers(Users.Create _),
                        Command.ChangeSources(SourceChange.CreateConnection _),
                        Command.ChangeSources(SourceChange.CreateSource _),
                        Command.ChangeObjects(ObjectChange.CreateSchema _),
                        Command.ChangeObjects(ObjectChange.CreateEnum _),
                        Command.ChangeObjects(ObjectChange.CreateLocation _) ->
                    new Define(command, newId.getAsLong(), List.of());
                case Command.DropTable(List<String> names, boolean ifExists, boolean cascade) -> {
                    List<String> found = ifExists ? existing(names, seen) : names;
                    yield new Define(new Command.DropTable(found, false, cascade), 0, Premise.toDrop(found, seen));
                }
                case Command.DropView(List<String> names, boolean ifExists, boolean cascade) -> {
                    List<String> found = ifExists ? existing(names, seen) : names;
                    yield new Define(new Command.DropView(found, false, cascade), 0, Premise.toDrop(found, seen));
                }
                // The premises do the work of checkedAt, which could not tell the transaction's own drops from others'.
                case Command.CreateView(StoredView view, boolean replace, long _) ->
                    new Define(
                            new Command.CreateView(view, replace, Long.MAX_VALUE),
                            newId.getAsLong(),
                            Premise.toCreate(view, seen));
                // Otherwise a refresh from an older snapshot would undo one that was acknowledged since.
                case Command.ChangeObjects(ObjectChange.SetViewRows refresh) ->
                    new Define(
                            command,
                            0,
                            List.of(Premise.view(
                                    seen.directory().existing(refresh.view()).name(), seen)));
                case Command.DeclareScale declare ->
                    new Define(command, 0, List.of(Premise.table(declare.table(), seen)));
                case Command.DropAggregate(String name, boolean _) ->
                    new Define(command, 0, List.of(Premise.aggregate(name, seen)));
                case Command.ChangeUsers(Users.Change change) -> new Define(command, 0, Premise.toChange(change, seen));
                default -> new Define(command, 0, List.of());
            };
        }

        /** The ids of the tables that it drops, or of whatever it renames. */
        public Stream<Long> displaced() {
            return switch (command) {
                case Command.ChangeObjects(ObjectChange.Rename rename) -> Stream.of(rename.object());
                case Command.DropTable _ ->
                    premises.stream()
                            .flatMap(premise ->
                                    premise instanceof Premise.SameTable same ? Stream.of(same.id()) : Stream.empty());
                default -> Stream.empty();
            };
        }

        private static List<String> existing(List<String> names, CatalogState state) {
            return names.stream()
                    .filter(name ->
                            state.table(name).isPresent() || state.views().containsKey(name))
                    .toList();
        }
    }
}
