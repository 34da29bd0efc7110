package dev.tideline.dataflow.protocol;

import dev.tideline.columns.Batch;
import dev.tideline.columns.KeyRange;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.source.SourceSplit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A split, named by its data and never by an attempt. It counts once or not at all. */
public sealed interface SplitData {
    /** Its rough cost, in scanned rows. */
    long weight();

    /** What it must fetch, if it reads a shuffle. */
    default Optional<Buckets> shuffled() {
        return switch (this) {
            case Buckets buckets -> Optional.of(buckets);
            case Ranges ranges -> Optional.of(ranges.buckets());
            case Scan _, Sourced _, Inline _ -> Optional.empty();
        };
    }

    /**
     * A row range of an immutable segment, but for its deleted rows. Those are named here, so every attempt leaves out the same.
     *
     * @param leftOut zero, unless a worker has named a slice of the segment, which lacks so many rows before these
     */
    record Morsel(long segment, long checksum, int fromRow, int toRow, RowSet deleted, int leftOut) {
        /** Far more than any segment has, and few enough that counting them off in steps cannot overflow. */
        private static final int MOST_ROWS = 1 << 30;

        public Morsel {
            ClaimedCounts.within(fromRow, 0, MOST_ROWS, "A row's number");
            ClaimedCounts.within(toRow, 0, MOST_ROWS, "A row's number");
        }

        public Morsel(long segment, long checksum, int fromRow, int toRow, RowSet deleted) {
            this(segment, checksum, fromRow, toRow, deleted, 0);
        }

        public Morsel(long segment, long checksum, int fromRow, int toRow) {
            this(segment, checksum, fromRow, toRow, RowSet.EMPTY);
        }

        public static Morsel of(Segment segment) {
            return new Morsel(segment.id(), segment.checksum(), 0, segment.rows(), segment.deleted());
        }

        public static Morsel of(Segment segment, int fromRow, int toRow) {
            return of(segment).part(fromRow, toRow);
        }

        /** Some of its range, counted from the segment's first row. */
        public Morsel part(int from, int to) {
            return new Morsel(segment, checksum, from, to, deleted.around(from, to), leftOut);
        }
    }

    /**
     * One morsel, or all those of a partition whose keys are finished where they lie.
     *
     * @param partners rows of a recursion that only this split needs, if there are any
     * @param neighbours the same partition of each of the fragment's other scans, by their ids
     * @param keys which of the morsels' rows it has, if their partition is cut into key ranges
     */
    record Scan(
            int partition,
            List<Morsel> morsels,
            List<Batch> partners,
            Map<Integer, List<Morsel>> neighbours,
            Optional<Keys> keys)
            implements SplitData {
        /** A partner is sent, hashed and matched, and its matches are sent back. */
        private static final int PARTNER_WEIGHT = 50;

        public Scan(int partition, List<Morsel> morsels) {
            this(partition, morsels, List.of());
        }

        public Scan(int partition, List<Morsel> morsels, List<Batch> partners) {
            this(partition, morsels, partners, Map.of(), Optional.empty());
        }

        public Scan with(Keys some) {
            return new Scan(partition, morsels, partners, neighbours, Optional.of(some));
        }

        public KeyRange range() {
            return keys.isPresent() ? keys.get().own() : KeyRange.ALL;
        }

        /** The rows that must be looked at to find any key range, given that its morsels are whole segments. */
        public long untiledRows() {
            return allMorsels().stream()
                    .mapToLong(Morsel::toRow)
                    .filter(rows -> rows <= Segment.MOST_UNTILED_ROWS)
                    .sum();
        }

        /** The rows of its morsels, whatever their keys. */
        public long storedRows() {
            long rows = 0;
            for (Morsel morsel : allMorsels()) {
                rows += morsel.toRow() - morsel.fromRow();
            }
            return rows;
        }

        /** Its own morsels, and its neighbours'. */
        public List<Morsel> allMorsels() {
            return neighbours.isEmpty()
                    ? morsels
                    : Stream.concat(
                                    morsels.stream(),
                                    neighbours.values().stream().flatMap(List::stream))
                            .toList();
        }

        @Override
        public long weight() {
            long rows = range().shareOf(storedRows());
            for (Batch batch : partners) {
                rows += (long) PARTNER_WEIGHT * batch.size();
            }
            return rows;
        }
    }

    /**
     * A split's key range.
     *
     * @param expected includes it, and the partition's other ranges that the same node is likely to be given. That node
     *     reads them all in one pass. It is only advice, and no part of what names the split.
     */
    record Keys(KeyRange own, KeyRange expected) {
        public Keys(KeyRange own) {
            this(own, own);
        }
    }

    /** Neighbouring splits of a source that any node can read. */
    record Sourced(List<SourceSplit> splits) implements SplitData {
        @Override
        public long weight() {
            return splits.stream().mapToLong(SourceSplit::rows).sum();
        }
    }

    /** Rows from the gateway, which the split carries with it. */
    record Inline(List<Batch> rows) implements SplitData {
        /** Sending a row costs about as much as scanning this many. */
        private static final int ROW_WEIGHT = 8;

        @Override
        public long weight() {
            return ROW_WEIGHT * rows.stream().mapToLong(Batch::size).sum();
        }
    }

    /**
     * The shuffled rows whose hashes have a position in this range.
     *
     * @param slices about how many times as many as a reducer takes at once
     */
    record Buckets(int from, int to, Share share, long weight, int slices) implements SplitData {
        public static final int POSITION_BITS = 30;

        /** The gateway knows a shuffle's size in this many buckets. A range may also be a part of one. */
        public static final int COUNT = 256;

        public static final int WIDTH = (1 << POSITION_BITS) / COUNT;

        /** In place of keys, in a shuffle by ranges. Each row's last column is a mark, which says where its range begins. */
        public static final List<Integer> MARKED = List.of(-1);

        public static final int MARKS = Operation.Tile.MARKS;
        public static final int MARK_WIDTH = (1 << POSITION_BITS) / MARKS;

        /** Where a hash falls, from zero up to {@code COUNT * WIDTH}. */
        public static int position(long hash) {
            return (int) (hash >>> Long.SIZE - POSITION_BITS);
        }

        /** The position of each row, which its keys' hash decides unless the keys are {@link #MARKED}. */
        public static int[] positions(Batch rows, List<Integer> keys) {
            int[] positions = new int[rows.size()];
            positions(rows, keys, positions, 0);
            return positions;
        }

        /** Likewise, but writes them to an array, from the given place on. */
        public static void positions(Batch rows, List<Integer> keys, int[] positions, int at) {
            int count = rows.size();
            if (keys.equals(MARKED)) {
                long[] marks = ((LongVector) rows.columns().getLast()).values();
                for (int row = 0; row < count; row++) {
                    positions[at + row] = (int) marks[row] * MARK_WIDTH;
                }
                return;
            }
            try (Scratchpad scratchpad = Scratchpad.open()) {
                long[] hashes = RowHash.of(rows.columns(keys), count, scratchpad.longs(count));
                for (int row = 0; row < count; row++) {
                    positions[at + row] = position(hashes[row]);
                }
            }
        }

        public Selection.Hashes selection() {
            return new Selection.Hashes(from, to);
        }

        public boolean needs(int input, TaskOutput.Location piece) {
            return share.includes(input, piece) && from < piece.toBucket() * WIDTH && to > piece.fromBucket() * WIDTH;
        }
    }

    /**
     * Some of a shuffle by ranges, for a step that must know what lies outside them. Once its rows are sorted, so many are
     * {@code skipped}, and so many more {@code kept}.
     *
     * @param before for a window, the outline of all earlier ranges, if they have rows; likewise {@code after}
     */
    record Ranges(Buckets buckets, long rows, long skipped, long kept, List<Batch> before, List<Batch> after)
            implements SplitData {
        @Override
        public long weight() {
            return buckets.weight();
        }
    }

    /** No hash can split a hot key, so several reducers each take some lots of one input, and all of the others. */
    record Share(int input, int number, int outOf) {
        public static final Share WHOLE = new Share(Job.UNPLANNED, 0, 1);

        public boolean includes(int ofInput, TaskOutput.Location piece) {
            return ofInput != input || piece.lot() % outOf == number;
        }
    }
}
