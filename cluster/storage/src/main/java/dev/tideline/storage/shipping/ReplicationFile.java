package dev.tideline.storage.shipping;

import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.table.Segment;
import dev.tideline.storage.disk.FileBytes;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A file to be made durable on more nodes.
 *
 * @param segment its replicas are the nodes that hold it already
 * @param wanted how many nodes should hold it in the end, those included
 * @param freesRoom it replaces one with more rows, so a full disk takes it too
 */
public record ReplicationFile(Segment segment, FileBytes bytes, int wanted, Targets targets, boolean freesRoom) {
    public ReplicationFile(Segment segment, FileBytes bytes, int wanted, Targets targets) {
        this(segment, bytes, wanted, targets, false);
    }

    /** Where a file may go. */
    public interface Targets {
        /** Up to {@code count} usable nodes to join those that hold it, the best first. */
        List<Integer> choose(int count, List<Integer> holders, IntPredicate usable);
    }

    /** A new segment, which no node holds yet. */
    public static ReplicationFile of(long id, int partition, EncodedSegment file, int wanted, Targets targets) {
        Segment segment = new Segment(
                id, file.checksum(), partition, file.rows(), file.bytes().length, file.statistics(), List.of());
        return new ReplicationFile(segment, FileBytes.of(file.bytes()), wanted, targets);
    }
}
