package dev.tideline.acceptance;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Analysts' own aggregates: created through one node, and used through others while tasks fail. */
class CreateAggregateTest extends SharedCluster {
    @BeforeAll
    static void createCrates() throws SQLException {
        CLUSTER.execute(0, """
                CREATE TABLE crates (id INTEGER NOT NULL, depot INTEGER NOT NULL, pieces INTEGER, charge DECIMAL(12,2))
                PARTITION BY HASH (id) PARTITIONS 16""", """
                INSERT INTO crates WITH RECURSIVE n(x) AS (SELECT 1 UNION SELECT x + 1 FROM n WHERE x < 600)
                SELECT x, x % 7, NULLIF(x % 5, 0), (x * 37 % 101 - 20) * 0.25 FROM n""");
    }

    @Test
    void aWeightedAverageIsProvedAndExact() throws SQLException {
        assertThat(create("""
                weighted_avg(value NUMERIC, weight BIGINT) RETURNS DECIMAL(30,4)
                STATE (total NUMERIC, weights BIGINT)
                LIFT (value * weight, weight)
                MERGE (a.total + b.total, a.weights + b.weights)
                FINALIZE (total / NULLIF(weights, 0))""")).startsWith("Proved");

        assertSameRows(
                "SELECT depot, weighted_avg(charge, pieces) FROM crates GROUP BY depot",
                "SELECT depot, round(sum(charge * pieces) / sum(pieces), 4) FROM crates GROUP BY depot");
        assertSameRows(
                "SELECT weighted_avg(DISTINCT depot, pieces), weighted_avg(id, 1) FILTER (WHERE id < 0) FROM crates",
                "SELECT 3.0000, NULL");
        // Both fields of the state pass 64 bits, and only the result has to fit.
        assertSameRows(
                "SELECT weighted_avg(9223372036854775807, 9223372036854775807) FROM crates",
                "SELECT 9223372036854775807.0000");
        assertFails("22003", () -> CLUSTER.query(1, "SELECT weighted_avg(1e26::float8, 1) FROM crates"));
    }

    @Test
    void aRunningMeanIsProvedThoughItDividesAsItGoes() throws SQLException {
        assertThat(create("""
                running_mean(x NUMERIC) RETURNS DECIMAL(38,18) STATE (mean NUMERIC, n BIGINT) LIFT (x, 1)
                MERGE ((a.mean * a.n + b.mean * b.n) / (a.n + b.n), a.n + b.n) FINALIZE (mean)""")).startsWith("Proved");
        assertSameRows(
                "SELECT depot, running_mean(charge) FROM crates GROUP BY depot",
                "SELECT depot, avg(charge) FROM crates GROUP BY depot");
    }

    @Test
    void aThresholdOnAProvedRisingAggregateStreams() throws SQLException {
        assertThat(create("""
                spread(x NUMERIC) RETURNS DECIMAL(18,2) STATE (low NUMERIC, high NUMERIC) LIFT (x, x)
                MERGE (least(a.low, b.low), greatest(a.high, b.high)) FINALIZE (high - low)""")).contains("Repeated rows", "only rises");
        String above = "SELECT depot FROM crates GROUP BY depot HAVING spread(charge) > 24.75";
        assertThat(explain(above)).containsPattern("^\\{\"waits\": ?\"streams\"");
        assertThat(explain(above.replace('>', '<'))).containsPattern("^\\{\"waits\": ?\"barrier\"");
        assertSameRows(above, above.replace("spread(charge)", "max(charge) - min(charge)"));
    }

    @Test
    void anAverageOfAveragesIsRefutedAndRunsInOrder() throws SQLException {
        assertThat(create("""
                halving(x INTEGER) RETURNS DOUBLE PRECISION STATE (mean DOUBLE PRECISION) LIFT (x)
                MERGE ((a.mean + b.mean) / 2) FINALIZE (mean)""")).contains("not associative", "p = (x: ", "ascending order");
        // 1, 2, 3, 4 gives ((1 + 2) / 2 + 3) / 2 and then 3.125; each call sorts by its own argument.
        assertSameRows(
                "SELECT halving(id), halving(-id) FROM crates WHERE id <= 4", "SELECT 3.125::float8, -1.875::float8");
        assertThat(explain("SELECT id FROM crates GROUP BY id HAVING halving(depot) > 1"))
                .containsPattern("^\\{\"waits\": ?\"barrier\"")
                .contains("the laws of halving are not proved");
    }

    @Test
    void eachKindOfMistakeIsExplained() throws SQLException {
        String shape = "%s(x %s) RETURNS BIGINT STATE (s %2$s) LIFT (x) MERGE (%s) FINALIZE (s)";
        assertThat(create(shape.formatted("first_seen", "BIGINT", "a.s"))).contains("not commutative");
        assertThat(create(shape.formatted("capped", "BIGINT", "least(a.s + b.s, 1000000)")))
                .contains("not associative");
        assertThat(create(shape.formatted("parallel", "BIGINT", "a.s * b.s / (a.s + b.s)")))
                .contains("division by zero");
        assertThat(create(shape.formatted("floating", "DOUBLE PRECISION", "a.s + b.s")))
                .contains("not associative");
        assertThat(create(shape.formatted("rounded", "DOUBLE PRECISION", "greatest(a.s, b.s)")))
                .contains("neither a proof", "try NUMERIC");
        assertThat(CLUSTER.query(4, "SELECT name FROM system.aggregates WHERE NOT proved"))
                .contains("first_seen", "capped", "parallel", "rounded");
    }

    @Test
    void booleansAndNullsMeanWhatTheyDoInQueries() throws SQLException {
        assertThat(create("""
                lowest_unless(x BIGINT, skip BOOLEAN) RETURNS BIGINT STATE (low BIGINT, skipped BOOLEAN)
                LIFT (CASE WHEN NOT skip AND x >= 2 THEN x END, skip OR x <> abs(x))
                MERGE (least(a.low, b.low), a.skipped OR b.skipped)
                FINALIZE (CASE WHEN skipped AND low IS NOT NULL THEN -low ELSE coalesce(low, 0) END)""")).startsWith("Proved");
        assertSameRows("SELECT id / 3, lowest_unless(pieces, depot <= 1) FROM crates WHERE pieces > 0 GROUP BY 1", """
                SELECT id / 3, coalesce(min(pieces) FILTER (WHERE depot > 1 AND pieces >= 2), 0)
                    * CASE WHEN bool_or(depot <= 1) THEN -1 ELSE 1 END FROM crates WHERE pieces > 0 GROUP BY 1""");
    }

    @Test
    void aSolverThatDiesCostsOnlyTheProof() throws Exception {
        FutureTask<String> creating = new FutureTask<>(() ->
                create("orphan(x BIGINT) RETURNS BIGINT STATE (s BIGINT) LIFT (x) MERGE (a.s + b.s) FINALIZE (s)"));
        Thread.ofVirtual().start(creating);
        ProcessHandle node = CLUSTER.local().process(0).orElseThrow();
        while (!creating.isDone()) {
            node.children().forEach(ProcessHandle::destroyForcibly);
        }
        assertThat(creating.get()).startsWith("The solver");
        assertSameRows("SELECT orphan(id) FROM crates", "SELECT sum(id) FROM crates");
    }

    @Test
    void namesAreCheckedAndCanBeDropped() throws SQLException {
        String shape = "%s(x BIGINT) RETURNS BIGINT STATE (s BIGINT) LIFT (%s) MERGE (a.s) FINALIZE (s)";
        assertFails("42723", () -> create(shape.formatted("sum", "x")));
        assertFails("42723", () -> create(shape.formatted("lower", "x")));
        assertFails("42723", () -> create(shape.formatted("lag", "x")));
        assertFails("42723", () -> create(shape.formatted("current_setting", "x")));
        assertFails("42723", () -> create(shape.formatted("percentile_cont", "x")));
        assertFails("42703", () -> create(shape.formatted("brief", "y")));
        assertFails("42804", () -> create(shape.formatted("brief", "x > 0")));
        assertFails("42601", () -> create(shape.formatted("brief", "x, x")));
        assertFails("0A000", () -> create(shape.formatted("brief", "sqrt(x)")));
        assertFails("0A000", () -> create("brief(bigint) (SFUNC = int8pl, STYPE = bigint)"));

        create(shape.formatted("brief", "x"));
        assertFails("42723", () -> create(shape.formatted("brief", "x")));
        assertFails("42883", () -> CLUSTER.query(1, "SELECT brief(id > 0) FROM crates"));
        CLUSTER.execute(2, "DROP AGGREGATE IF EXISTS brief(boolean)");
        TestCluster.assertFails("42883", () -> CLUSTER.execute(2, "DROP AGGREGATE brief(boolean)"));
        CLUSTER.execute(2, "DROP AGGREGATE brief(bigint)", "DROP AGGREGATE IF EXISTS brief");
        assertFails("42883", () -> CLUSTER.execute(2, "DROP AGGREGATE brief"));
        assertFails("0A000", () -> CLUSTER.query(3, "SELECT brief(id) FROM crates"));

        create(shape.formatted("public.brief", "x"));
        assertFails("0A000", () -> create(shape.formatted("other.brief", "x")));
        assertFails("42883", () -> CLUSTER.execute(2, "DROP AGGREGATE other.brief"));
        CLUSTER.execute(
                2,
                "DROP AGGREGATE IF EXISTS other.brief",
                "DROP AGGREGATE public.brief(bigint)",
                "DROP AGGREGATE IF EXISTS public.brief");
    }

    /** Returns what the analyst is told. */
    private static String create(String definition) throws SQLException {
        try (Connection connection = CLUSTER.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE AGGREGATE " + definition);
            return statement.getWarnings().getMessage();
        }
    }

    private static void assertSameRows(String query, String withBuiltIns) throws SQLException {
        try (Connection connection = CLUSTER.connect(3);
                Statement statement = connection.createStatement()) {
            statement.execute("SET tideline.task_failure_rate = 0.3");
            assertThat(TestCluster.query(connection, query))
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(CLUSTER.query(1, withBuiltIns));
        }
    }

    private static String explain(String query) throws SQLException {
        return CLUSTER.query(1, "EXPLAIN (FORMAT JSON) " + query).getFirst();
    }
}
