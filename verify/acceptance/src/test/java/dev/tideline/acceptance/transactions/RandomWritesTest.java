package dev.tideline.acceptance.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.acceptance.sql.Postgres;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Random blocks of writes, migrations and savepoints, with a second session whose write or lock must wait for the block.
 * PostgreSQL runs the two in turn, and must give the same replies and rows.
 */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RandomWritesTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final int SEEDS = Integer.getInteger("seeds", 16);
    private static final int BLOCKS = 6;

    /** A # becomes a small number, so that keys meet. */
    private static final List<String> WRITES = """
            INSERT INTO t (k, v) VALUES (#, #)
            INSERT INTO t (k, v) VALUES (#, #), (#, #) RETURNING *
            INSERT INTO t (k, v) VALUES (#, (SELECT count(*) FROM t)), (#, #), (#, #) ON CONFLICT DO NOTHING RETURNING *
            INSERT INTO t (k, v) VALUES (#, #) ON CONFLICT DO NOTHING
            INSERT INTO t (k, v) VALUES (#, #) ON CONFLICT ON CONSTRAINT its_key DO UPDATE SET v = t.v + excluded.v
            INSERT INTO t (k, v) SELECT coalesce(max(k), 0) + 1, # FROM t
            INSERT INTO t (k, v) SELECT coalesce(max(k), 0) + 1, count(*) FROM t RETURNING *
            INSERT INTO t (k, v) SELECT #, 0 WHERE NOT EXISTS (SELECT 1 FROM t WHERE v = #)
            INSERT INTO t (k, v) SELECT a + 10 * b, # FROM generate_series(#, 9) a, generate_series(0, 1) b
            MERGE INTO t USING (VALUES (#)) s (j) ON k = j WHEN MATCHED THEN UPDATE SET v = v + 1 WHEN NOT MATCHED THEN INSERT (k, v) VALUES (j, 0)
            UPDATE t SET v = v + 1 WHERE k = (SELECT max(k) FROM t)
            DELETE FROM t WHERE k > #
            DELETE FROM t WHERE k % 2 = # % 2
            """.lines().toList();

    private static final List<String> OTHERS = """
            SAVEPOINT s
            ROLLBACK TO s
            ROLLBACK TO s
            SET application_name = 'n#'
            SELECT count(*), sum(v) FROM t
            ALTER TABLE t ADD r text DEFAULT 'r#', DROP CONSTRAINT its_key, ADD CONSTRAINT its_key UNIQUE (k, r)
            ALTER TABLE t ADD r int DEFAULT #, DROP CONSTRAINT its_key, ADD CONSTRAINT its_key UNIQUE (k, r)
            ALTER TABLE t DROP COLUMN IF EXISTS legacy, ADD COLUMN IF NOT EXISTS flag int DEFAULT #
            ALTER TABLE t ALTER v TYPE bigint
            """.lines().toList();

    @AutoClose
    private static final TestCluster cluster = TestCluster.start(1);

    @AutoClose
    private static final Postgres postgres = new Postgres();

    private final List<String> transcript = new ArrayList<>();

    @Test
    void asInPostgres() throws IOException {
        try (WireSession first = new WireSession(cluster.url(0));
                WireSession second = new WireSession(cluster.url(0));
                WireSession theirs = new WireSession(postgres.url())) {
            for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
                Random random = new Random(seed * 0x9E3779B97F4A7C15L);
                transcript.clear();
                transcript.add("seed " + seed);
                same(
                        first,
                        theirs,
                        "DROP TABLE IF EXISTS t; CREATE TABLE t (legacy int, k int, v int, CONSTRAINT its_key UNIQUE (k))");
                // A lock waits for a write that reads nothing only once the table has been written under one.
                same(first, theirs, "BEGIN; LOCK t; INSERT INTO t (k, v) VALUES (1, 1), (2, 2), (3, 3); COMMIT");
                for (int block = 0; block < BLOCKS; block++) {
                    race(first, second, theirs, random);
                    same(first, theirs, "SELECT * FROM t ORDER BY k, v");
                }
            }
        }
    }

    private void race(WireSession first, WireSession second, WireSession theirs, Random random) throws IOException {
        boolean locks = random.nextBoolean();
        same(first, theirs, (locks ? "BEGIN; LOCK t" : "BEGIN; DELETE FROM t WHERE k = 0") + "; SAVEPOINT s");
        String write = draw(WRITES, random);
        String rival = locks ? write : "BEGIN; LOCK t; " + write;
        for (int message = random.nextInt(1, 6); message > 0; message--) {
            String batch = String.join(
                    "; ",
                    Stream.generate(() -> draw(random.nextInt(3) == 0 ? OTHERS : WRITES, random))
                            .limit(random.nextInt(1, 4))
                            .toList());
            if (same(first, theirs, batch).contains("error")) {
                same(first, theirs, "ROLLBACK TO s");
            }
        }
        second.post('Q', rival + "\0");
        // No result depends on the pause, which only lets a rival that fails to wait get further.
        LockSupport.parkNanos(Duration.ofMillis(60).toNanos());
        same(first, theirs, random.nextInt(3) == 0 ? "ROLLBACK" : "COMMIT");
        compare("second: " + rival, second.awaitReady(), theirs.query(rival));
        if (rival.contains("RETURNING") && !transcript.getLast().contains("error")) {
            assertThat(second.lastColumns()).as(this::story).isEqualTo(theirs.lastColumns());
        }
        if (!locks) {
            same(second, theirs, "COMMIT");
        }
    }

    private static String draw(List<String> forms, Random random) {
        return Pattern.compile("#")
                .matcher(forms.get(random.nextInt(forms.size())))
                .replaceAll(_ -> String.valueOf(random.nextInt(1, 10)));
    }

    private String same(WireSession ours, WireSession theirs, String sql) throws IOException {
        return compare(sql, ours.query(sql), theirs.query(sql));
    }

    /** A duplicate may be reported for a later statement of its batch. */
    private String compare(String label, String heard, String expected) {
        transcript.add(label + "  ->  " + expected);
        if (expected.contains("error")) {
            assertThat(heard).as(this::story).endsWith(expected.substring(expected.indexOf("error")));
        } else {
            assertThat(heard).as(this::story).isEqualTo(expected);
        }
        return expected;
    }

    private String story() {
        return String.join("\n", transcript);
    }
}
