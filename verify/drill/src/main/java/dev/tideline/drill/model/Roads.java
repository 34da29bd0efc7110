package dev.tideline.drill.model;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A table so large that a recursion over it is spread, and a shuffle of it spills. It never changes, and its rows follow
 * a formula: an edge to each {@code b} from {@code (b - 1) / 8}, which makes a tree.
 */
public final class Roads {
    private static final long EDGES = 4_200_000;
    private static final int FAN_OUT = 8;
    private static final int WIDE_KEYS = 3_000_017;

    public static final List<String> SET_UP = List.of(
            "CREATE TABLE roads (a BIGINT NOT NULL, b BIGINT NOT NULL) PARTITION BY HASH (a) PARTITIONS 96",
            "INSERT INTO roads SELECT (b - 1) / %d, b FROM generate_series(1, %d) s(b)".formatted(FAN_OUT, EDGES));

    static final String SHUFFLE = "SELECT roads, COUNT(*), SUM(total) FROM (SELECT COUNT(*) AS roads, SUM(a) AS total"
            + " FROM roads GROUP BY repeat('road-', 24) || CAST(b % " + WIDE_KEYS + " AS TEXT)) g GROUP BY roads";

    private Roads() {}

    static Stream<String> below(long start) {
        return subtree(start).mapToObj(Long::toString);
    }

    /** Each child of the root, with those of the places in its subtree that leave this remainder. */
    static Stream<String> pairs(long remainder) {
        return LongStream.rangeClosed(1, FAN_OUT)
                .boxed()
                .flatMap(origin -> subtree(origin)
                        .filter(place -> place % 401 == remainder)
                        .mapToObj(place -> Oracle.line(origin, place)));
    }

    private static LongStream subtree(long start) {
        LongStream found = LongStream.empty();
        for (long first = start, last = start;
                first <= EDGES;
                first = first * FAN_OUT + 1, last = (last + 1) * FAN_OUT) {
            found = LongStream.concat(found, LongStream.rangeClosed(first, Math.min(last, EDGES)));
        }
        return found;
    }

    /** Each key has one road or two. */
    static Stream<String> shuffled() {
        long[] roads = new long[3];
        long[] totals = new long[3];
        for (long b = 1; b <= EDGES; b++) {
            int sharing = b > WIDE_KEYS || b + WIDE_KEYS <= EDGES ? 2 : 1;
            roads[sharing]++;
            totals[sharing] += (b - 1) / FAN_OUT;
        }
        return Stream.of(1, 2).map(sharing -> Oracle.line(sharing, roads[sharing] / sharing, totals[sharing]));
    }

    /** How many roads lead on from another, and the sum of their ends. */
    static String onward() {
        return Oracle.line(
                EDGES - FAN_OUT, LongStream.rangeClosed(FAN_OUT + 1, EDGES).sum());
    }
}
