package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.dataflow.host.Memory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The simulation again, with sorts, limits and windows that are cut into ranges, or cut down before their shuffle. */
class RangedStepsTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEEDS = Long.getLong("seeds", 800);

    private static final String BY_ALL = "ORDER BY v DESC NULLS FIRST, g NULLS LAST, k, day";
    private static final String HOT = "CASE WHEN k % 2 = 0 THEN -1 ELSE g END";
    private static final String ZEROS = "(SELECT CAST(v AS DOUBLE PRECISION) * 0 AS z FROM facts) zeros";

    /** Each leaves one order for its rows. */
    static final List<String> SORTED = List.of(
            "SELECT v, g, k, day FROM facts " + BY_ALL,
            "SELECT k + 1 FROM facts " + BY_ALL + " LIMIT 200 OFFSET 33",
            "SELECT day FROM facts ORDER BY day DESC",
            "SELECT day, v FROM facts ORDER BY day, v NULLS FIRST OFFSET 5",
            "SELECT g, count(*) FROM facts GROUP BY g ORDER BY 2, 1 NULLS LAST",
            "SELECT f.v, d.w FROM facts f JOIN dimensions d ON d.g = f.g ORDER BY d.w, f.v NULLS LAST LIMIT 150",
            "SELECT x FROM (SELECT v AS x FROM facts UNION ALL SELECT dst FROM edges UNION ALL SELECT 3) a ORDER BY x NULLS FIRST",
            "SELECT * FROM (SELECT v, k FROM facts ORDER BY v NULLS LAST, k LIMIT 250) a WHERE k % 3 > 0 LIMIT 90");

    private static final List<String> LIMITS = List.of(
            "SELECT g, sum(k) FROM (SELECT g, k FROM facts " + BY_ALL + " OFFSET 100) a GROUP BY g",
            "SELECT count(*), sum(day) FROM (SELECT day FROM facts ORDER BY day LIMIT 170 OFFSET 60) a",
            "SELECT count(*) FROM (SELECT k FROM facts ORDER BY v, k OFFSET 100000) a",
            "SELECT sum(n) FROM (SELECT count(*) AS n FROM (SELECT g, v FROM facts LIMIT 130 OFFSET 7) a GROUP BY g, v) b",
            "SELECT count(*) FROM (SELECT 1 FROM facts LIMIT 99) a");

    private static final List<String> WINDOWS = List.of(
            "SELECT k, v, rank() OVER w, dense_rank() OVER w, sum(k) OVER w FROM facts WINDOW w AS (ORDER BY v NULLS FIRST)",
            "SELECT day, row_number() OVER (ORDER BY day), count(*) OVER () FROM facts",
            "SELECT k, lag(k) OVER w, lead(k, 9) OVER w, first_value(k) OVER w, nth_value(k, 5) OVER w FROM facts WINDOW w AS ("
                    + BY_ALL + ")",
            "SELECT k, sum(k) OVER (" + BY_ALL + " ROWS BETWEEN 20 PRECEDING AND 3 FOLLOWING), min(k) OVER (" + BY_ALL
                    + " ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING) FROM facts",
            "SELECT k, sum(day) OVER (ORDER BY k RANGE BETWEEN 6 PRECEDING AND 2 FOLLOWING) FROM facts",
            "SELECT g, v, rank() OVER w, max(k) OVER w FROM facts WINDOW w AS (PARTITION BY " + HOT
                    + " ORDER BY v DESC NULLS LAST)",
            "SELECT v, sum(v) OVER (PARTITION BY v > 0) FROM facts",
            "SELECT sum(n * v) FROM (SELECT v, row_number() OVER (PARTITION BY k ORDER BY v NULLS LAST) AS n FROM facts) a",
            "SELECT CAST(2 * percentile_cont(0.5) WITHIN GROUP (ORDER BY CAST(k * v AS DOUBLE PRECISION)) AS BIGINT) FROM facts",
            "SELECT day, percentile_disc(0.25) WITHIN GROUP (ORDER BY v) FROM facts GROUP BY day");

    private static final List<String> FIRST_ROWS = List.of(
            "SELECT DISTINCT ON (g) g, k, v FROM facts ORDER BY g, v DESC NULLS LAST, k",
            "SELECT * FROM (SELECT day, k, v, row_number() OVER (PARTITION BY day ORDER BY v NULLS FIRST, k) AS n FROM facts) a WHERE n <= 4",
            "SELECT * FROM (SELECT g, k, rank() OVER (PARTITION BY g ORDER BY day DESC) AS n FROM facts) a WHERE n < 3",
            "SELECT * FROM (SELECT k, dense_rank() OVER (ORDER BY v NULLS LAST) AS n FROM facts) a WHERE n = 2");

    /** Later stages read parts of two attempts. If those numbered the two zeros differently, one would be lost or doubled. */
    private static final List<String> TIES = List.of(
            "SELECT count(*), CAST(sum(negative) AS BIGINT) FROM (SELECT max(CASE WHEN CAST(z AS TEXT) LIKE '-%' THEN 1 ELSE 0 END) AS negative FROM (SELECT z, row_number() OVER (PARTITION BY z) AS n FROM "
                    + ZEROS + " WHERE z = 0) a GROUP BY n) b",
            "SELECT count(*), sum(k) FROM (SELECT max(k) AS k FROM (SELECT k, row_number() OVER (ORDER BY day) AS n FROM facts) a GROUP BY n) b");

    /** In each, the upper window needs no sort. */
    private static final List<String> STACKED = List.of(
            "SELECT sum(s * k) FROM (SELECT k, sum(n) OVER (PARTITION BY g ORDER BY v NULLS LAST) AS s FROM (SELECT g, k, v, rank() OVER (PARTITION BY g ORDER BY v NULLS LAST, k) AS n FROM facts) a WHERE n % 3 > 0) b",
            "SELECT k, v, sum(n) OVER (PARTITION BY k) FROM (SELECT v, k, dense_rank() OVER (PARTITION BY k ORDER BY v NULLS LAST) AS n FROM facts) a");

    /** Over scans, unions, joins and groups; with few groups, a hot key, and by the partition key. */
    private static final List<String> PERCENTILES = List.of(
            "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY k * v), percentile_disc(0.9) WITHIN GROUP (ORDER BY k * v) FROM facts",
            "SELECT percentile_disc(0.3) WITHIN GROUP (ORDER BY k) FROM facts WHERE v > 100000",
            "SELECT v % 2, percentile_disc(0.25) WITHIN GROUP (ORDER BY CAST(k * v AS TEXT)), count(*) FROM facts GROUP BY v % 2",
            "SELECT g, percentile_disc(0.75) WITHIN GROUP (ORDER BY v), percentile_disc(0) WITHIN GROUP (ORDER BY k) FROM facts GROUP BY g",
            "SELECT k, CAST(2 * percentile_cont(0.5) WITHIN GROUP (ORDER BY CAST(v AS DOUBLE PRECISION)) AS BIGINT) FROM facts GROUP BY k",
            "SELECT h, percentile_disc(0.5) WITHIN GROUP (ORDER BY v) FROM (SELECT v, CASE WHEN k % 2 = 0 THEN -1 ELSE k * 1000 + v END AS h FROM facts) a GROUP BY h",
            "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY x) FROM (SELECT v AS x FROM facts UNION ALL SELECT dst FROM edges UNION ALL SELECT 3) a",
            "SELECT percentile_disc(0.6) WITHIN GROUP (ORDER BY f.v * d.w) FROM facts f LEFT JOIN dimensions d ON d.g = f.g",
            "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY n) FROM (SELECT sum(k) AS n FROM facts GROUP BY g, v) a",
            "SELECT day FROM facts GROUP BY day HAVING percentile_disc(0.5) WITHIN GROUP (ORDER BY v) > 0");

    static final List<String> QUERIES = Stream.of(SORTED, LIMITS, WINDOWS, FIRST_ROWS, TIES)
            .flatMap(List::stream)
            .toList();

    @Test
    void faultsNeverChangeAnAnswer() {
        playAll(QUERIES);
    }

    @Test
    void norAPercentile() {
        playAll(PERCENTILES);
    }

    @Test
    void norAWindowOverAnother() {
        playAll(STACKED);
    }

    @Test
    void soIsOneOfWhichTooManyRowsHaveLeftToStartOver() {
        play(269, STACKED);
    }

    private static void playAll(List<String> queries) {
        var failures = new ConcurrentLinkedQueue<String>();
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .filter(seed -> seed % 200 != 0)
                .forEach(seed -> {
                    try {
                        play(seed, queries);
                    } catch (AssertionError | RuntimeException failure) {
                        failures.add("Seed %d: %.600s".formatted(seed, failure));
                    }
                });
        System.out.printf("%d seeds, %d failed%n", SEEDS, failures.size());
        assertThat(failures.stream().limit(10)).isEmpty();
    }

    @Test
    void aResultThatIsDamagedOnTheGatewayAndLostOnItsWorkerIsMadeAgain() {
        play(1995, QUERIES);
    }

    private static void play(long seed, List<String> queries) {
        SplittableRandom random = new SplittableRandom(~seed);
        Memory memory = new Memory(
                random.nextBoolean() ? 2000 : 1 << 20,
                random.nextInt(3) * 500,
                random.nextBoolean() ? 1500 : 20_000,
                new int[] {300, 3000, 1 << 20}[random.nextInt(3)]);
        Scenario scenario = new Scenario(seed, random.nextInt(3) == 0 ? memory.spillingPast(500) : memory, queries);
        scenario.planDiskFaults(random, 100 * MILLISECOND);
        scenario.play();
    }
}
