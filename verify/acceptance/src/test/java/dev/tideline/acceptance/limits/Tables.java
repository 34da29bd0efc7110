package dev.tideline.acceptance.limits;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Tables that the cluster makes for itself, from the numbers below a thousand. */
final class Tables {
    private Tables() {}

    /** {@code small} has the numbers below 1,000, and {@code numbers} those below so many thousands. */
    static void createNumbers(TestCluster cluster, int thousands) throws SQLException {
        cluster.execute(
                0,
                "CREATE TABLE small AS WITH RECURSIVE n(x) AS (SELECT 0 UNION SELECT x + 1 FROM n WHERE x < 999) SELECT x FROM n",
                """
                CREATE TABLE thousands PARTITION BY HASH (x) PARTITIONS 256 AS
                SELECT a.x * 1000 + b.x AS x FROM small a, small b WHERE a.x * 1000 + b.x < %d""".formatted(thousands),
                """
                CREATE TABLE numbers PARTITION BY HASH (x) PARTITIONS 32 AS
                SELECT a.x::bigint * 1000 + b.x AS x FROM thousands a, small b""");
    }

    /** {@code texts} has a different kilobyte in each row. */
    static void createTexts(TestCluster cluster, int rows) throws SQLException {
        cluster.execute(0, """
                CREATE TABLE texts PARTITION BY HASH (x) PARTITIONS 8 AS
                SELECT x, repeat(md5(x::text), 32) AS t FROM numbers WHERE x < %d""".formatted(rows));
    }

    static String list(int count, String separator, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
    }
}
