package dev.tideline.dataflow.protocol;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import java.util.List;

/** The whole result of some splits. An empty result is still a piece: it is how they get counted. */
public record TaskOutput(int[] splits, Content content, Readings readings) {
    public sealed interface Content {}

    public record Sent(List<Batch> batches) implements Content {
        public long bytes() {
            return batches.stream().mapToLong(Batches::bytes).sum();
        }
    }

    /**
     * @param fromBucket where its rows begin; they end before {@code toBucket}
     * @param rowsByBucket over that range; empty unless some bucket has far more than its share, as a hot key's does
     */
    public record Held(int node, long id, long rows, long bytes, int fromBucket, int toBucket, int[] rowsByBucket)
            implements Content {
        public Location located(int lot) {
            return new Location(node, id, lot, fromBucket, toBucket);
        }
    }

    /** Where a held piece is. A piece and all that are made again in its place have the same lot number. */
    public record Location(int node, long id, int lot, int fromBucket, int toBucket) {}

    /** For the way up the tree, where a piece covers many splits. */
    public record Packed(byte[] runs, Content content, Readings readings) {
        public TaskOutput unpacked() {
            return new TaskOutput(SplitSet.unpack(runs), content, readings);
        }
    }

    public Packed packed() {
        return new Packed(SplitSet.pack(splits), content, readings);
    }

    /** The same piece, where split {@code i} goes by the number {@code numbers[i]}. */
    public TaskOutput renumbered(int[] numbers) {
        int[] renumbered = new int[splits.length];
        for (int i = 0; i < splits.length; i++) {
            renumbered[i] = numbers[splits[i]];
        }
        return new TaskOutput(renumbered, content, readings);
    }
}
