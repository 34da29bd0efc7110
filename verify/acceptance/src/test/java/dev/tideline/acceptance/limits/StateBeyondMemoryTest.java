package dev.tideline.acceptance.limits;

import static dev.tideline.acceptance.limits.Tables.list;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Each kind of operator over rows of 256 bytes, on five nodes of 512 MB, at sizes that grow fourfold. The rows' values
 * are small, so that they need little disk. {@code -DmostRows=53000000} is five times the cluster's memory.
 */
@Tag("long")
class StateBeyondMemoryTest {
    private static final long MOST_ROWS = Long.getLong("mostRows", 3_312_500);
    private static final long LEAST_ROWS = 10_000;
    private static final int COLUMNS = 31;
    private static final int MODULUS = 1009;

    /** It depends on every column, and cannot be worked out beneath the step. */
    private static final String TOTAL =
            "sum((%s) %% %d)".formatted(list(COLUMNS, " + ", n -> "c%d * %d".formatted(n, n + 1)), MODULUS);

    /** Each gives every row of {@code wide} once. Half of them have the same {@code hot}. */
    private static final List<String> STEPS = List.of(
            "SELECT %s FROM wide GROUP BY x + 1".formatted(list(COLUMNS, ", ", n -> "max(c" + n + ") AS c" + n)),
            "SELECT DISTINCT * FROM wide",
            "SELECT %s FROM wide a JOIN wide b ON a.x = b.x"
                    .formatted(list(COLUMNS, ", ", n -> (n % 2 == 0 ? "a.c" : "b.c") + n)),
            "SELECT b.* FROM wide a FULL JOIN wide b ON a.x = b.hot WHERE b.hot IS NOT NULL OR a.x < 0",
            "SELECT * FROM (SELECT *, rank() OVER (PARTITION BY x / 100 ORDER BY -x) AS r FROM wide) w WHERE r > 0",
            "SELECT * FROM (SELECT *, rank() OVER (PARTITION BY hot ORDER BY -x) AS r FROM wide) w WHERE r > 0",
            "SELECT * FROM (SELECT * FROM wide UNION ALL SELECT * FROM wide WHERE x = 0) u ORDER BY x % 1000, x OFFSET 1",
            "SELECT * FROM wide EXCEPT ALL SELECT * FROM wide WHERE x % 1000000 < 0");

    @Test
    void everyOperatorFinishesAtEverySize() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            cluster.execute(0, """
                    CREATE TABLE numbers PARTITION BY HASH (x) PARTITIONS 32 AS
                    SELECT x::bigint AS x FROM generate_series(0, %d) x""".formatted(MOST_ROWS - 1));
            for (long rows : LongStream.iterate(MOST_ROWS, rows -> rows >= LEAST_ROWS, rows -> rows / 4)
                    .sorted()
                    .toArray()) {
                String expected = rows + "|" + total(rows);
                for (String step : STEPS) {
                    String sql = "WITH wide AS (%s) SELECT count(*), %s FROM (%s) s".formatted(wide(rows), TOTAL, step);
                    assertThat(cluster.query(0, sql))
                            .as("%d rows: %s", rows, step)
                            .containsExactly(expected);
                }
            }
            Freed.await(cluster);
        }
    }

    private static String wide(long rows) {
        return "SELECT x * 3 AS x, x %% 2 * x * 3 AS hot, %s FROM numbers WHERE x < %d"
                .formatted(list(COLUMNS, ", ", n -> "(x + %d) %% %d AS c%1$d".formatted(n, period(n))), rows);
    }

    private static long total(long rows) {
        return LongStream.range(0, rows)
                .map(x -> IntStream.range(0, COLUMNS)
                                .mapToLong(n -> (x + n) % period(n) * (n + 1))
                                .sum()
                        % MODULUS)
                .sum();
    }

    private static int period(int column) {
        return 11 + column % 5;
    }
}
