package dev.tideline.dataflow.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.sql.InProcessCluster;
import dev.tideline.algebra.AggregateFunction;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.reuse.Fingerprinter.Part;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Has workers keep a query's states, changes the database, and then asks that query and one nearly equal to it. Each must
 * answer as it does with reuse off. The nodes are in this process, so that their keys can be spoiled.
 */
class ReuseFuzzTest {
    private static final int FIRST_ROWS = 300_000;
    private static final int CHANGES = 7;
    private static final Fingerprinter SOUND = Reuse.fingerprinter;

    private static Connection connection;
    private static int rows;

    @BeforeAll
    @Timeout(300)
    static void start() throws Exception {
        connection = new InProcessCluster().connect();
        run("""
                CREATE TABLE f (k BIGINT, at TIMESTAMPTZ, g INT, h INT, v BIGINT, w BIGINT, s TEXT)
                PARTITION BY HASH (k) PARTITIONS 2""");
        run("CREATE TABLE d AS SELECT n::int AS id, 'label ' || n % 4 AS label FROM generate_series(1, 9) s(n)");
        append(FIRST_ROWS);
        run("ALTER TABLE f ADD COLUMN extra BIGINT DEFAULT 1");
        run("CREATE VIEW some_f AS SELECT k, at, g, h, v, w, s, k % 7 AS extra FROM f WHERE g > 1");
        defineAggregate(1);
    }

    @AfterEach
    void mendKeys() {
        Reuse.fingerprinter = SOUND;
    }

    @Test
    void reuseNeverChangesAnAnswer() throws SQLException {
        assertThat(firstDifference(Long.getLong("firstSeed", 1), Integer.getInteger("seeds", 189)))
                .isEmpty();
    }

    static Stream<Part> parts() {
        return Stream.of(
                new Part(Expression.Literal.class, "value"),
                new Part(Expression.Call.class, "function"),
                new Part(Plan.Scan.class, "ordinals"),
                new Part(AggregateCall.class, "function"),
                new Part(AggregateFunction.Defined.class, "definition"),
                new Part(StateKeys.Computation.class, "openConjuncts"),
                new Part(StateKeys.Key.class, "broadcasts"),
                new Part(SplitData.Morsel.class, "deleted"),
                new Part(StateKeys.Key.class, "split"));
    }

    @ParameterizedTest
    @MethodSource("parts")
    void aKeyWithAPartLeftOutIsCaught(Part part) throws SQLException {
        Set<Part> leftOut = new HashSet<>(StateKeys.LEFT_OUT);
        leftOut.add(part);
        Reuse.fingerprinter = new Fingerprinter(leftOut);
        assertThat(firstDifference(part.toString().hashCode() & 0xFFFFF, 1000)).isPresent();
    }

    @Test
    void explainAnalyzeSaysWhatAQueryWithMovedDatesReused() throws SQLException {
        run("CREATE TABLE e (k BIGINT, at BIGINT, g BIGINT) PARTITION BY HASH (k) PARTITIONS 1");
        for (int from = 0; from < 800_000; from += 200_000) {
            run("INSERT INTO e SELECT n, n, n %% 10 FROM generate_series(%d, %d) s(n) ORDER BY 1"
                    .formatted(from, from + 199_999));
        }
        awaitUpkeep();
        String sql = "SELECT g, count(*) FROM e WHERE at >= %d AND at < 790000 GROUP BY g";
        for (int day = 1; day <= 3; day++) {
            answer(sql.formatted(day * 1000), true);
        }
        assertThat(String.join("\n", answer("EXPLAIN ANALYZE " + sql.formatted(4000), true)))
                .containsPattern("read and \\d{3},\\d{3} rows reused");
        assertThat(String.join("\n", answer("EXPLAIN ANALYZE " + sql.formatted(4000), false)))
                .doesNotContain("reused");
    }

    private static Optional<String> firstDifference(long firstSeed, int seeds) throws SQLException {
        for (long seed = firstSeed; seed < firstSeed + seeds; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            run("SET tideline.task_failure_rate = " + (seed % 5 == 0 ? 0.2 : 0));
            NearQueries first = NearQueries.any(random);
            run("SET TIME ZONE '" + first.zone() + "'");
            answer(first.sql(), true);
            answer(first.sql(), true);
            change((int) (seed % CHANGES), random);
            for (NearQueries query : List.of(first, first.changedAt((int) (seed % NearQueries.PLACES), random))) {
                run("SET TIME ZONE '" + query.zone() + "'");
                if (!answer(query.sql(), true).equals(answer(query.sql(), false))) {
                    System.out.println("Seed " + seed + " differs: " + query.sql());
                    return Optional.of("seed " + seed + ": " + query.sql() + " after " + first.sql());
                }
            }
        }
        return Optional.empty();
    }

    /** Compaction goes on by itself meanwhile. */
    private static void change(int kind, Random random) throws SQLException {
        switch (kind) {
            case 0 -> append(random.nextInt(1, 6000));
            case 1 -> run("DELETE FROM f WHERE k % 5003 = " + random.nextInt(5003));
            case 2 ->
                run("UPDATE d SET label = 'label %d' WHERE id = %d"
                        .formatted(random.nextInt(6), random.nextInt(1, 10)));
            case 3 -> defineAggregate(random.nextInt(1, 100));
            case 4 ->
                run("CREATE OR REPLACE VIEW some_f AS SELECT k, at, g, h, v, w, s, k % 7 AS extra FROM f WHERE g > "
                        + random.nextInt(5));
            case 5 -> {
                if (random.nextInt(4) == 0) {
                    run("ALTER TABLE f DROP COLUMN extra");
                    run("ALTER TABLE f ADD COLUMN extra BIGINT DEFAULT " + random.nextInt(100));
                }
            }
            default -> run("UPDATE f SET v = v + 2000 WHERE k = " + random.nextInt(FIRST_ROWS));
        }
    }

    private static void defineAggregate(int factor) throws SQLException {
        run("DROP AGGREGATE IF EXISTS own");
        run("""
                CREATE AGGREGATE own(value BIGINT) RETURNS BIGINT STATE (most BIGINT)
                LIFT (value + %d) MERGE (greatest(a.most, b.most)) FINALIZE (most)""".formatted(factor));
    }

    /** A month of events, in order. */
    private static void append(int count) throws SQLException {
        run("""
                INSERT INTO f (k, at, g, h, v, w, s)
                SELECT n, TIMESTAMPTZ '2026-01-01 00:00+00' + n * INTERVAL '8 seconds', n %% 11, n / 3 %% 11, n * 7919 %% 1000,
                       NULLIF(n * 104729 %% 1000, 7), 'kind ' || n %% 23
                FROM generate_series(%d::bigint, %d::bigint) s(n) ORDER BY 1""".formatted(rows, rows + count - 1));
        rows += count;
    }

    private static void awaitUpkeep() throws SQLException {
        while (!answer("SELECT to_compact FROM system.storage WHERE table_name = 'e'", false)
                .equals(List.of("|0"))) {
            LockSupport.parkNanos(100_000_000);
        }
    }

    /** A spoiled key may also give an error, which is then the answer. */
    private static List<String> answer(String sql, boolean reuse) throws SQLException {
        run("SET tideline.reuse = " + reuse);
        List<String> found = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
                StringBuilder row = new StringBuilder();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.append('|').append(result.getString(column));
                }
                found.add(row.toString());
            }
        } catch (SQLException failure) {
            if (!reuse) {
                throw failure;
            }
            found.add(failure.getMessage());
        }
        return found.stream().sorted().toList();
    }

    private static void run(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
