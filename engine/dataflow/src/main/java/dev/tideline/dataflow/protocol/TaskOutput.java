package dev.tideline.dataflow.protocol;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.table.RowChanges;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Segment;
import dev.tideline.plan.physical.FileAccess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** The whole result of some splits. An empty result is still a piece: it is how they get counted. */
public record TaskOutput(int[] splits, Content content, Readings readings) {
    public TaskOutput {
        ClaimedCounts.splits(splits);
    }

    public sealed interface Content {
        long bytes();
    }

    public record Sent(List<Batch> batches) implements Content {
        @Override
        public long bytes() {
            return batches.stream().mapToLong(Batches::bytes).sum();
        }
    }

    /** Segments that are on three nodes each, or files in a location. Another attempt would give the same rows in other files. */
    public record Written(
            List<Stored> segments, RowChecksum checksum, RowChanges.Totals changes, List<FileAccess.Unpublished> files)
            implements Content {
        public Written(List<Stored> segments, RowChecksum checksum, RowChanges.Totals changes) {
            this(segments, checksum, changes, List.of());
        }

        /** @param stretch that of its tile, or zero if there were none */
        public record Stored(int stretch, Segment segment) {}

        @Override
        public long bytes() {
            return 0;
        }
    }

    /**
     * One piece that its maker keeps, or several with consecutive ids.
     *
     * @param fromBucket where its rows begin; they end before {@code toBucket}
     * @param rowsByBucket over that range; empty unless some bucket has far more than its share, as a hot key's does,
     *     or the piece is sparse and {@linkplain Job#feedsShards feeds shards}
     * @param bytesByGrain at index n, the bytes on disk that can be read in 2^n equal ranges of hashes with no waste
     */
    public record Held(
            int node,
            long id,
            int pieces,
            long rows,
            long bytes,
            int fromBucket,
            int toBucket,
            long[] rowsByBucket,
            long[] bytesByGrain)
            implements Content {
        public Held {
            ClaimedCounts.within(fromBucket, 0, SplitData.Buckets.COUNT, "A bucket");
            ClaimedCounts.within(toBucket, 0, SplitData.Buckets.COUNT, "A bucket");
        }

        public static Held nothing(int node) {
            return new Held(node, 0, 0, 0, 0, 0, 0, new long[0], new long[0]);
        }

        public Location located(int lot, boolean beingRemade) {
            return new Location(node, id, pieces, bytes, lot, fromBucket, toBucket, beingRemade);
        }

        public boolean isUneven() {
            return rowsByBucket.length > 0;
        }

        /** Whether so few rows leave most of so many buckets empty. */
        public static boolean isSparse(long rows, int buckets) {
            return 4 * rows <= buckets;
        }

        public boolean isSparse() {
            return isSparse(rows, toBucket - fromBucket);
        }

        /** Every bucket that has rows, and perhaps more. The counts of joined pieces are rounded, and prove nothing. */
        public BitSet occupiedBuckets() {
            BitSet occupied = new BitSet();
            for (int bucket = fromBucket; bucket < toBucket; bucket++) {
                occupied.set(bucket, pieces > 1 || rowsIn(bucket) > 0);
            }
            return occupied;
        }

        public Held withoutHistogram() {
            return new Held(node, id, pieces, rows, bytes, fromBucket, toBucket, new long[0], bytesByGrain);
        }

        /** An estimate, unless the piece is uneven. */
        public double rowsIn(int bucket) {
            if (bucket < fromBucket || bucket >= toBucket) {
                return 0;
            }
            return isUneven() ? rowsByBucket[bucket - fromBucket] : (double) rows / (toBucket - fromBucket);
        }

        /** Whether both can go by one name, without sending many reducers to rows that are not there. */
        private boolean isFollowedBy(Held next, long mostUnevenBytes, int homeBuckets) {
            int shared = Math.min(toBucket, next.toBucket) - Math.max(fromBucket, next.fromBucket);
            int spanned = Math.max(toBucket, next.toBucket) - Math.min(fromBucket, next.fromBucket);
            boolean staysApart = (isUneven() || next.isUneven()) && bytes + next.bytes > mostUnevenBytes;
            return node == next.node
                    && pieces > 0
                    && id + pieces == next.id
                    && (spanned <= homeBuckets || 8 * shared >= 7 * spanned && !staysApart);
        }

        public Held plus(Held next) {
            int from = Math.min(fromBucket, next.fromBucket);
            int to = Math.max(toBucket, next.toBucket);
            long[] histogram = new long[isUneven() || next.isUneven() ? to - from : 0];
            Arrays.setAll(histogram, at -> Math.round(rowsIn(from + at) + next.rowsIn(from + at)));
            long[] grains = Arrays.copyOf(bytesByGrain, Math.max(bytesByGrain.length, next.bytesByGrain.length));
            for (int grain = 0; grain < next.bytesByGrain.length; grain++) {
                grains[grain] += next.bytesByGrain[grain];
            }
            return new Held(
                    node, id, pieces + next.pieces, rows + next.rows, bytes + next.bytes, from, to, histogram, grains);
        }
    }

    /** Where held pieces are. They and all that are made again in their place have the same lot number. */
    public record Location(
            int node, long id, int pieces, long bytes, int lot, int fromBucket, int toBucket, boolean beingRemade) {}

    /**
     * Held pieces, with those that follow one another on a node joined into one, so that the bookkeeping of a shuffle
     * grows with its holders and not with its data.
     *
     * @param mostUnevenBytes a hot key is shared out by pieces, so those that have one are joined only up to this size
     * @param homeBuckets pieces within so many buckets have the same reader, and are always joined; zero if none have
     */
    public static List<TaskOutput> joined(List<TaskOutput> pieces, long mostUnevenBytes, int homeBuckets) {
        List<TaskOutput> inOrder = new ArrayList<>(pieces);
        inOrder.sort(Comparator.comparing(
                TaskOutput::held, Comparator.comparingInt(Held::node).thenComparingLong(Held::id)));
        List<TaskOutput> joined = new ArrayList<>();
        for (int from = 0, to = 1; from < inOrder.size(); from = to++) {
            Held all = inOrder.get(from).held();
            for (; to < inOrder.size(); to++) {
                Held next = inOrder.get(to).held();
                if (!all.isFollowedBy(next, mostUnevenBytes, homeBuckets)) {
                    break;
                }
                all = all.plus(next);
            }
            joined.add(together(inOrder.subList(from, to), all));
        }
        return joined;
    }

    /** One piece in place of several, with their merged content. */
    public static TaskOutput together(List<TaskOutput> pieces, Content merged) {
        int[] splits = pieces.stream()
                .flatMapToInt(piece -> Arrays.stream(piece.splits))
                .distinct()
                .toArray();
        return new TaskOutput(
                splits, merged, pieces.stream().map(TaskOutput::readings).reduce(Readings.NONE, Readings::plus));
    }

    public Held held() {
        return (Held) content;
    }

    /** For the way up the tree, where a piece covers many splits. */
    public record Packed(byte[] runs, Content content, Readings readings) {
        public TaskOutput unpacked(int mostSplits) {
            return new TaskOutput(SplitSet.numbers(runs, mostSplits), content, readings);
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
