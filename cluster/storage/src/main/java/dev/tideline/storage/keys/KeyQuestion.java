package dev.tideline.storage.keys;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Asks a node which rows of some of its segments may have certain keys.
 *
 * @param columns the ordinals of the key
 * @param keys their values, without NULLs
 * @param wanted the ordinals whose values are to be sent back
 * @param maxBytes the most that those may take, written out
 * @param id drawn at random, so that it can be withdrawn
 * @param mayGoElsewhere whether a slow disk may refuse, since other holders have yet to be asked
 */
record KeyQuestion(
        Table table,
        List<Integer> columns,
        Batch keys,
        List<Integer> wanted,
        List<Place> places,
        long maxBytes,
        long id,
        boolean mayGoElsewhere)
        implements KeyRequest {
    static final int MAX_THREADS = 8;
    private static final int SEGMENTS_OF_A_THREAD = 8;

    /**
     * @param deletedRows by the asker's committed snapshot. Masks only grow, so a holder may apply one that is no larger.
     */
    record Place(long segment, long checksum, int partition, int rows, int deletedRows) {}

    /**
     * It has every live row with one of the keys, segment by segment and in order of position, and perhaps other rows.
     *
     * @param unreadable segments that another holder must search
     * @param isTooLarge whether it has nothing, since the rows take more than the question allows
     */
    @SuppressWarnings("ArrayRecordComponent") // It is only a message.
    record Answer(
            long[] segments, long[] positions, Optional<Batch> values, List<Long> unreadable, boolean isTooLarge) {
        static final Answer TOO_LARGE = new Answer(new long[0], new long[0], Optional.empty(), List.of(), true);

        static Answer ofAll(List<Answer> parts) {
            if (parts.size() == 1) {
                return parts.getFirst();
            }
            List<Batch> values =
                    parts.stream().flatMap(part -> part.values.stream()).toList();
            return parts.stream().anyMatch(Answer::isTooLarge)
                    ? TOO_LARGE
                    : new Answer(
                            parts.stream()
                                    .flatMapToLong(part -> Arrays.stream(part.segments))
                                    .toArray(),
                            parts.stream()
                                    .flatMapToLong(part -> Arrays.stream(part.positions))
                                    .toArray(),
                            values.isEmpty() ? Optional.empty() : Optional.of(Batches.concatenate(values)),
                            parts.stream()
                                    .flatMap(part -> part.unreadable.stream())
                                    .toList(),
                            false);
        }
    }

    /** How many search for it. A segment may take several reads in a row, and on a busy disk each has to wait. */
    int threads() {
        return Math.clamp(places.size() / SEGMENTS_OF_A_THREAD, 1, MAX_THREADS);
    }

    /** The numbers of the keys that each partition may hold, and under {@link Segment#FRESH} those of all. */
    static IntFunction<int[]> byPartition(Table table, List<Integer> columns, Batch keys) {
        int[] all = IntStream.range(0, keys.size()).toArray();
        if (table.partitionKey().isEmpty() || !columns.containsAll(table.partitionKey())) {
            return _ -> all;
        }
        long[] hashes = RowHash.of(
                keys.columns(table.partitionKey().stream().map(columns::indexOf).toList()), keys.size());
        long[] sorted = new long[hashes.length];
        Arrays.setAll(sorted, key -> (long) RowHash.partition(hashes[key], table.partitions()) << Integer.SIZE | key);
        Arrays.sort(sorted);
        Map<Integer, int[]> groups = new HashMap<>(Map.of(Segment.FRESH, all));
        for (int from = 0, to = 0; from < sorted.length; from = to) {
            while (to < sorted.length && sorted[to] >>> Integer.SIZE == sorted[from] >>> Integer.SIZE) {
                to++;
            }
            int first = from;
            int[] group = new int[to - from];
            Arrays.setAll(group, index -> (int) sorted[first + index]);
            groups.put((int) (sorted[from] >>> Integer.SIZE), group);
        }
        int[] none = new int[0];
        return partition -> groups.getOrDefault(partition, none);
    }
}
