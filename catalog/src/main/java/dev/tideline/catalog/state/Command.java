package dev.tideline.catalog.state;

import dev.tideline.columns.Column;
import dev.tideline.columns.table.Segment;
import java.util.List;

/** A change to the catalog: all or nothing, and of any size. {@link Rules} says what each does. */
public sealed interface Command {
    /** Changes nothing. Once it is saved, so is all that was committed before it. */
    record Nothing() implements Command {}

    /** Saved with the table's id. */
    record CreateTable(String name, List<Column> columns, List<Integer> partitionKey, int partitions)
            implements Command {}

    record DropTable(String name) implements Command {}

    /** Saved with the id of a new {@link Upload}. */
    record BeginUpload(int owner) implements Command {}

    /** After this the upload can never commit. Saved as a repeat if it had already ended, either way. */
    record AbortUpload(long upload) implements Command {}

    /** Appends segments and ends the upload. The load id may be null; a known one is saved as a repeat and adds nothing. */
    record CommitLoad(long upload, long table, List<Segment> segments, String loadId) implements Command {}

    record CreateAndLoad(long upload, CreateTable table, List<Segment> segments, String loadId) implements Command {}

    /** Compaction. Ends the upload. No more segments come than go, and they take the first places of those that go. */
    record ReplaceSegments(long upload, long table, List<Long> removed, List<Segment> added) implements Command {}

    /** Skips segments that are gone, and removals that would leave no replica. Ends the upload, unless that is 0. */
    record ChangeReplicas(long upload, List<ReplicaChange> changes) implements Command {}

    record ReplicaChange(long segment, List<Integer> added, List<Integer> removed) {}

    /** Saved with the number of the member at that address, new or not. */
    record Join(String host, int port) implements Command {}

    /** The first command of a cluster: its seeds. Later ones change nothing. */
    record Found(List<Member> members) implements Command {}

    /** Adds or removes one voter, if the voters are still as expected. */
    record ChangeVoter(List<Integer> expected, int node, boolean voter) implements Command {}
}
