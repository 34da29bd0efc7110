package dev.tideline.storage.upkeep;

import dev.tideline.columns.table.Segment;
import dev.tideline.storage.placement.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Which neighbouring segments of a partition to merge. A merge must leave every row in a segment
 * that is larger by a fixed factor, so a row is rewritten only a logarithmic number of times.
 */
public enum CompactionPolicy {
    /** While rows keep coming, merge seldom and widely. */
    WHILE_LOADING(16, 4.0, 0),
    /** Afterwards, merge down to a few segments. Rewriting a tiny one costs less than scanning two. */
    AT_REST(2, 4.0 / 3, 1024);

    /** Segments to merge into one, and the nodes that hold them all. */
    record Run(List<Segment> segments, List<Integer> holders) {}

    private final int fewestSegments;
    private final double leastGrowth;
    private final int tinyRows;

    CompactionPolicy(int fewestSegments, double leastGrowth, int tinyRows) {
        this.fewestSegments = fewestSegments;
        this.leastGrowth = leastGrowth;
        this.tinyRows = tinyRows;
    }

    /**
     * @param partition a partition's segments in arrival order
     * @param mostBytes the memory that a merge's decoded rows may take
     */
    List<Run> runs(List<Segment> partition, long mostBytes, IntPredicate isUp) {
        List<Run> runs = new ArrayList<>();
        for (int first = 0; first + fewestSegments <= partition.size(); ) {
            Run run = longestFrom(partition.subList(first, partition.size()), mostBytes, isUp);
            if (run != null) {
                runs.add(run);
            }
            first += run == null ? 1 : run.segments().size();
        }
        return runs;
    }

    /** As {@link #runs}, for a node that will fetch what it lacks. */
    List<List<Segment>> runsFromAnywhere(List<Segment> segments, long mostBytes) {
        Map<Long, Segment> byId = segments.stream().collect(Collectors.toMap(Segment::id, segment -> segment));
        List<Segment> together = segments.stream()
                .map(segment -> segment.withReplicas(List.of(0)))
                .toList();
        return runs(together, mostBytes, _ -> true).stream()
                .map(run ->
                        run.segments().stream().map(part -> byId.get(part.id())).toList())
                .toList();
    }

    private Run longestFrom(List<Segment> segments, long mostBytes, IntPredicate isUp) {
        if ((long) segments.get(0).rows() + segments.get(1).rows() > Shards.STRETCH_ROWS) {
            return null;
        }
        Run longest = null;
        List<Integer> holders =
                segments.getFirst().replicas().stream().filter(isUp::test).toList();
        long rows = 0;
        long bytes = 0;
        int largest = 0;
        for (int count = 1; count <= segments.size(); count++) {
            Segment segment = segments.get(count - 1);
            rows += segment.rows();
            bytes += decodedBytes(segment);
            largest = Math.max(largest, segment.rows());
            holders = holders.stream().filter(segment.replicas()::contains).toList();
            if (rows > Shards.STRETCH_ROWS || bytes > mostBytes || holders.isEmpty()) {
                break;
            }
            if (count >= fewestSegments && (rows >= largest * leastGrowth || rows <= tinyRows)) {
                longest = new Run(segments.subList(0, count), holders);
            }
        }
        return longest;
    }

    static long decodedBytes(Segment segment) {
        return segment.decodedBytes();
    }
}
