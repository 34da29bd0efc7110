package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Deletes, updates and merges beside PostgreSQL, and random queries over what they leave. Each node has other thresholds,
 * so the workers write too. Tasks fail, and compaction moves rows under the open blocks.
 */
class CorrectionFuzzTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final int ROUNDS = Integer.getInteger("seeds", 100);

    @AutoClose
    private static Postgres postgres;

    @AutoClose
    private static TestCluster cluster;

    private static final List<Twins> GATEWAYS = new ArrayList<>();

    @BeforeAll
    static void start() throws SQLException {
        postgres = new Postgres();
        cluster = TestCluster.startShrunken("768m");
        for (int node = 0; node < 5; node++) {
            GATEWAYS.add(new Twins(postgres.connect(), cluster.connect(node)));
            GATEWAYS.getLast().tideline().createStatement().execute("SET tideline.task_failure_rate = 0.1");
        }
        GATEWAYS.getFirst().createTables();
    }

    @Test
    void workersGiveTheWrittenAnswers() throws IOException {
        Twins twins = GATEWAYS.get(3);
        assertThat(SameAsPostgresTest.cases("corrections").flatMap(line -> twins.difference(line).stream()))
                .isEmpty();
    }

    @Test
    void randomWritesKeepTheSameKeys() {
        RandomUpserts.SET_UP.forEach(
                sql -> assertThat(GATEWAYS.getFirst().difference(sql)).isEmpty());
        for (long seed = FIRST_SEED; seed < FIRST_SEED + ROUNDS / 2; seed++) {
            Random random = new Random(seed);
            Twins twins = GATEWAYS.get((int) (seed % GATEWAYS.size()));
            List<String> statements = new ArrayList<>();
            for (int count = 0; count < 4; count++) {
                statements.add(new RandomUpserts(random).statement());
            }
            if (random.nextBoolean()) {
                statements.addFirst("BEGIN");
                statements.add(random.nextInt(4) == 0 ? "ROLLBACK" : "COMMIT");
            }
            statements.add("SELECT * FROM keyed ORDER BY state, id, port");
            for (String statement : statements) {
                assertThat(twins.difference(statement)).as("seed %d", seed).isEmpty();
            }
        }
    }

    @Test
    void randomChangesLeaveTheSameRows() throws SQLException {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + ROUNDS; seed++) {
            Random random = new Random(seed);
            Twins twins = GATEWAYS.get((int) (seed % GATEWAYS.size()));
            RandomCorrections corrections = new RandomCorrections(seed, (int) (seed - FIRST_SEED));
            boolean inBlock = random.nextInt(3) == 0;
            List<String> statements = new ArrayList<>(inBlock ? List.of("BEGIN") : List.of());
            for (int count = 0; count < 3; count++) {
                String table = corrections.table();
                statements.add(corrections.statement(table));
                statements.add("SELECT * FROM " + table);
            }
            statements.add(new RandomQueries(seed).query());
            if (inBlock) {
                statements.add(random.nextInt(4) == 0 ? "ROLLBACK" : "COMMIT");
            }
            for (String statement : statements) {
                assertThat(twins.difference(statement)).as("seed %d", seed).isEmpty();
            }
        }
        assertThat(cluster.query(0, "SELECT count(*) > 5 FROM a")).containsExactly("t");
    }
}
