package dev.tideline.acceptance.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What every way of writing owes its client: locks, keys, the order of its rows, and the columns that it was told of. */
@Timeout(value = 200, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WriteDoorTest {
    @AutoClose
    private static final TestCluster cluster = TestCluster.start(1);

    @AutoClose
    private WireSession one;

    @AutoClose
    private WireSession other;

    @BeforeEach
    void connect() throws IOException {
        one = new WireSession(cluster.url(0));
        other = new WireSession(cluster.url(0));
    }

    @Test
    void rowsThatWorkersStoreComeAfterThoseThatWait() throws IOException {
        ok(one, "CREATE TABLE slots (a int, b int, PRIMARY KEY (a, b))");
        for (String clause : List.of("", " ON CONFLICT DO NOTHING")) {
            ok(one, "BEGIN; INSERT INTO slots VALUES (7, 7)" + clause);
            assertThat(one.query(
                            "INSERT INTO slots SELECT * FROM generate_series(1, 1000) a, generate_series(1, 1000) b"))
                    .isEqualTo("error 23505, E");
            ok(one, "ROLLBACK");
        }
    }

    @Test
    void aKeyIsEnforcedAfterItsColumnWasRolledBackAndMadeAgain() throws IOException {
        ok(
                one,
                "CREATE TABLE prices (sku int) PARTITION BY HASH (sku) PARTITIONS 1; INSERT INTO prices VALUES (1), (3)");
        String migrate =
                "ALTER TABLE prices ADD region %s DEFAULT %s, ADD UNIQUE (sku, region); INSERT INTO prices VALUES (2)";
        ok(one, "BEGIN; " + migrate.formatted("text", "'eu'") + "; SELECT * FROM prices; ROLLBACK");
        ok(one, "BEGIN; SAVEPOINT s; " + migrate.formatted("int", "1") + "; SELECT * FROM prices; ROLLBACK TO s");
        ok(one, migrate.formatted("text", "'EU'") + "; COMMIT");
        assertThat(one.query("INSERT INTO prices VALUES (3, 'EU')")).isEqualTo("error 23505, I");
    }

    @Test
    void aBlockGoesOnAfterItHasRolledBackAKey() throws IOException {
        ok(one, "CREATE TABLE yards (id int PRIMARY KEY)");
        ok(one, "BEGIN; SAVEPOINT s; ALTER TABLE yards ADD code int UNIQUE; INSERT INTO yards VALUES (1, 1)");
        ok(one, "ROLLBACK TO s; INSERT INTO yards VALUES (2)");
        assertThat(one.query("TABLE yards; COMMIT")).isEqualTo("(2), SELECT 1, COMMIT, I");
    }

    @Test
    void aRowThatGaveWayToItsOwnBlockIsNotLostWhenThatChanges() throws IOException {
        ok(one, "CREATE TABLE codes (id int PRIMARY KEY, code int UNIQUE); INSERT INTO codes VALUES (1, 10), (5, 50)");
        String bump = "BEGIN; INSERT INTO codes VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET code = codes.code + 1";
        ok(one, bump);
        assertThat(one.query("INSERT INTO codes VALUES (2, 11) ON CONFLICT DO NOTHING"))
                .isEqualTo("INSERT 0 0, T");
        ok(other, "UPDATE codes SET code = 20 WHERE id = 1");
        assertThat(one.query("COMMIT")).isEqualTo("error 40001, I");

        ok(one, bump);
        assertThat(one.query("INSERT INTO codes VALUES (2, 21) ON CONFLICT DO NOTHING"))
                .isEqualTo("INSERT 0 0, T");
        assertThat(one.query("INSERT INTO codes VALUES (5, 0) ON CONFLICT DO NOTHING"))
                .isEqualTo("INSERT 0 0, T");
        ok(other, "DELETE FROM codes WHERE id = 5");
        assertThat(one.query("COMMIT; TABLE codes")).isEqualTo("COMMIT, (1|21), SELECT 1, I");
    }

    @Test
    void aDuplicateIsReportedBeforeAnythingElseRuns() throws IOException {
        ok(one, "CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1)");
        for (String next : List.of(
                "ROLLBACK", "ROLLBACK TO s", "SET application_name = 'x'", "SHOW ALL", "PREPARE p AS SELECT 1")) {
            assertThat(one.query("BEGIN; SAVEPOINT s; INSERT INTO depots VALUES (1); " + next))
                    .endsWith("error 23505, E");
            ok(one, "ROLLBACK");
        }
        ok(one, "BEGIN");
        one.bind("", "INSERT INTO depots VALUES (1)");
        one.send('E', "\0\0\0\0\0");
        one.send('P', "\0SELECT 1\0\0\0");
        assertThat(one.batch()).endsWith("error 23505, E");
    }

    @Test
    void anInsertWaitsForALockBeforeItReads() throws Exception {
        ok(one, "CREATE TABLE numbered (id int); INSERT INTO numbered VALUES (1)");
        for (String begin : List.of("", "BEGIN; ")) {
            ok(one, "BEGIN; LOCK numbered; INSERT INTO numbered SELECT max(id) + 1 FROM numbered");
            start(other, begin + "INSERT INTO numbered SELECT max(id) + 1 FROM numbered");
            ok(one, "COMMIT");
            assertThat(other.awaitReady()).doesNotContain("error");
            other.query("COMMIT");
        }
        assertThat(cluster.query(0, "SELECT id FROM numbered ORDER BY 1")).containsExactly("1", "2", "3", "4", "5");
    }

    @Test
    void everyWriteWaitsForALockOnWhatItReads() throws Exception {
        ok(one, """
                CREATE TABLE rates AS SELECT 0 AS n; CREATE TABLE quotes (id int PRIMARY KEY, n int);
                INSERT INTO quotes VALUES (1, 0); CREATE VIEW shown_rates AS TABLE rates;
                CREATE FUNCTION rate() RETURNS int LANGUAGE sql STABLE AS 'SELECT max(n) FROM rates';
                CREATE MATERIALIZED VIEW kept_rates AS SELECT n FROM rates ORDER BY n LIMIT 1""");
        List<String> writes = List.of(
                "DELETE FROM quotes; INSERT INTO quotes SELECT 1, n FROM rates",
                "INSERT INTO quotes VALUES (1, rate()) ON CONFLICT (id) DO UPDATE SET n = excluded.n",
                "UPDATE quotes SET n = (TABLE shown_rates)",
                "MERGE INTO quotes USING rates r ON true WHEN MATCHED THEN UPDATE SET n = r.n",
                "CREATE TEMP TABLE copied AS TABLE rates; UPDATE quotes SET n = (TABLE copied); DROP TABLE copied",
                "REFRESH MATERIALIZED VIEW kept_rates; UPDATE quotes SET n = (TABLE kept_rates)");
        for (String write : writes) {
            for (String form : List.of("%s", "BEGIN; %s; COMMIT")) {
                ok(one, "BEGIN; LOCK rates; UPDATE rates SET n = n + 1");
                other.post('Q', form.formatted(write) + "\0");
                awaitAWaiter();
                ok(one, "COMMIT");
                assertThat(other.awaitReady()).as(write).doesNotContain("error");
                assertThat(cluster.query(0, "SELECT n FROM quotes"))
                        .as(write)
                        .isEqualTo(cluster.query(0, "TABLE rates"));
            }
        }
        assertThat(cluster.query(0, "SELECT 1 FROM pg_locks WHERE mode = 'AccessShareLock'"))
                .isEmpty();
    }

    @Test
    void aWriteReadsTheTableThatALocksHolderHasPutInPlace() throws Exception {
        ok(one, "CREATE TABLE feed AS SELECT 1 AS n; CREATE TABLE fed (n int)");
        ok(one, "BEGIN; LOCK feed; DROP TABLE feed; CREATE TABLE feed AS SELECT 2 AS later");
        other.post('Q', "BEGIN; INSERT INTO fed VALUES (1); INSERT INTO fed SELECT later FROM feed; COMMIT\0");
        awaitAWaiter();
        ok(one, "COMMIT");
        assertThat(other.awaitReady()).doesNotContain("error");
        assertThat(cluster.query(0, "TABLE fed ORDER BY 1")).containsExactly("1", "2");
    }

    @Test
    void onlyTheStrongestLockHoldsUpOnlyAWritesReads() throws Exception {
        String copy = "INSERT INTO echoes TABLE sounds";
        ok(one, "CREATE TABLE sounds AS SELECT 1 AS n; CREATE TABLE echoes (n int)");
        ok(other, "SELECT pg_advisory_lock(61)");
        ok(one, "BEGIN; LOCK sounds IN EXCLUSIVE MODE");
        ok(other, copy);
        ok(one, "LOCK sounds; " + copy);
        ok(other, "TABLE sounds; CREATE VIEW heard AS TABLE sounds");
        ok(other, "BEGIN ISOLATION LEVEL REPEATABLE READ; " + copy + "; COMMIT");

        one.post('Q', "SELECT pg_advisory_xact_lock(61)\0");
        awaitAWaiter();
        assertThat(other.query(copy)).isEqualTo("error 40P01, I");
        ok(other, "SELECT pg_advisory_unlock(61)");
        assertThat(one.awaitReady()).doesNotContain("error");
        ok(one, "COMMIT");
    }

    @Test
    void aBlockPassesALockOnATableThatItHadUsedBefore() throws Exception {
        String copy = "INSERT INTO drains TABLE springs";
        ok(one, "CREATE TABLE springs AS SELECT 1 AS n; CREATE TABLE drains (n int)");
        for (String use : List.of(copy, "TABLE springs", "INSERT INTO springs VALUES (2)")) {
            ok(one, "BEGIN; DELETE FROM drains; " + use);
            other.post('Q', "BEGIN; LOCK springs, drains; COMMIT\0");
            awaitAWaiter();
            ok(one, copy + "; COMMIT");
            assertThat(other.awaitReady()).as(use).doesNotContain("error");
        }

        // None of these would have held the lock up in PostgreSQL.
        ok(one, "BEGIN; TABLE springs; COMMIT; BEGIN; SAVEPOINT s; TABLE springs; ROLLBACK TO s");
        ok(other, "BEGIN; LOCK springs; DELETE FROM springs");
        one.post('Q', "TABLE springs; " + copy + "; COMMIT\0");
        awaitAWaiter();
        ok(other, "COMMIT");
        assertThat(one.awaitReady()).endsWith("INSERT 0 0, COMMIT, I");
    }

    @Test
    void locksThatFollowEachOtherLetALoneWriteIn() throws Exception {
        String insert = "INSERT INTO turns VALUES (1)";
        ok(one, "CREATE TABLE turns (n int)");
        ok(one, "BEGIN; LOCK turns");
        try (WireSession writer = new WireSession(cluster.url(0))) {
            start(writer, insert);
            // The table is never free, since each asks before the other ends.
            for (int turn = 0; cluster.query(0, "TABLE turns").isEmpty(); turn++) {
                assertThat(turn).as("the locks that have passed it").isLessThan(300);
                WireSession next = turn % 2 == 0 ? other : one;
                next.post('Q', "BEGIN; LOCK turns\0");
                while (cluster.query(0, "SELECT 1 FROM pg_locks WHERE NOT granted AND mode <> 'RowExclusiveLock'")
                        .isEmpty()) {
                    LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
                }
                ok(turn % 2 == 0 ? one : other, "COMMIT");
                assertThat(next.awaitReady()).doesNotContain("error");
            }
            assertThat(writer.awaitReady()).isEqualTo("INSERT 0 1, I");
        }
        one.query("ROLLBACK");
        other.query("ROLLBACK");
    }

    @Test
    void aLockWaitsForAnOpenWriteOrElseThatIsRefused() throws Exception {
        String ifAbsent = "INSERT INTO invoices SELECT %d WHERE NOT EXISTS (SELECT 1 FROM invoices WHERE id = %1$d)";
        ok(one, "CREATE TABLE invoices (id int)");
        ok(one, "BEGIN; INSERT INTO invoices VALUES (1)");
        ok(other, "BEGIN; LOCK invoices; " + ifAbsent.formatted(1) + "; COMMIT");
        assertThat(one.query("COMMIT")).isEqualTo("error 40001, I");
        for (String write : List.of(
                ifAbsent.formatted(2), "INSERT INTO invoices VALUES (3)", "DELETE FROM invoices WHERE id = 9")) {
            ok(one, "BEGIN; " + write);
            assertThat(other.query("BEGIN; LOCK invoices NOWAIT")).endsWith("error 55P03, E");
            ok(other, "ROLLBACK");
            ok(one, "COMMIT");
        }
        ok(other, "BEGIN; LOCK invoices NOWAIT; COMMIT");
        assertThat(cluster.query(0, "SELECT id FROM invoices ORDER BY 1")).containsExactly("1", "2", "3");
    }

    @Test
    void aLoneWriteRunsAgainIfALockCameAndWentMeanwhile() throws Exception {
        String next = "INSERT INTO tickets SELECT coalesce(max(id), 0) + 1 FROM tickets";
        ok(one, "CREATE TABLE tickets (id int)");
        inParallel(2, (client, session) -> {
            for (int round = 0; round < 30; round++) {
                ok(session, client == 0 ? next : "BEGIN; LOCK tickets; " + next + "; COMMIT");
            }
        });
        assertThat(cluster.query(0, "SELECT count(*), count(DISTINCT id) FROM tickets"))
                .containsExactly("60|60");
    }

    @Test
    void withoutABeginOnlyABlindWriteCanComeAfterALockThatPassedIt() throws IOException, SQLException {
        String both = "INSERT INTO passed VALUES (1), (2) ON CONFLICT DO NOTHING";
        String second = "INSERT INTO passed VALUES (2)";
        for (List<String> reading : List.of(
                List.of("TRUNCATE passed"),
                List.of(both, "TABLE passed"),
                List.of("INSERT INTO passed VALUES (1) ON CONFLICT DO NOTHING", second))) {
            assertThat(passedByALock(reading)).as("%s", reading).endsWith("error 40001, I");
            assertThat(cluster.query(0, "SELECT id FROM passed ORDER BY 1")).containsExactly("1", "3");
        }
        assertThat(passedByALock(List.of(second, "INSERT INTO passed SELECT generate_series(4, 4)")))
                .doesNotContain("error");
        assertThat(cluster.query(0, "SELECT id FROM passed ORDER BY 1")).containsExactly("1", "2", "3", "4");

        // With no query after them, they wait in memory until the Sync.
        for (int key : new int[] {1, 5}) {
            one.executeAndFlush("INSERT INTO passed VALUES (" + key + ") ON CONFLICT DO NOTHING");
            one.executeAndFlush("INSERT INTO passed VALUES (6)");
            ok(other, "BEGIN; LOCK passed; DELETE FROM passed; COMMIT");
            assertThat(one.batch()).isEqualTo(key == 1 ? "error 40001, I" : "I");
            ok(other, "INSERT INTO passed VALUES (7)");
        }
        assertThat(cluster.query(0, "SELECT id FROM passed ORDER BY 1")).containsExactly("5", "6", "7");
    }

    /** Runs them as one transaction, which waits before its commit while another writes under a lock. */
    private String passedByALock(List<String> statements) throws IOException, SQLException {
        ok(one, "DROP TABLE IF EXISTS passed; CREATE TABLE passed (id int PRIMARY KEY); INSERT INTO passed VALUES (1)");
        ok(other, "SELECT pg_advisory_lock(41)");
        one.post('Q', String.join("; ", statements) + "; SELECT pg_advisory_xact_lock(41)\0");
        awaitAWaiter();
        ok(other, "BEGIN; LOCK passed; INSERT INTO passed VALUES (3); COMMIT; SELECT pg_advisory_unlock(41)");
        return one.awaitReady();
    }

    @Test
    void aCommitThatWaitsForALockStandsInNoOtherLocksWay() throws Exception {
        ok(one, "CREATE TABLE shelves AS SELECT 10 AS n");
        for (String key : List.of("", " PRIMARY KEY")) {
            ok(one, "DROP TABLE IF EXISTS orders; CREATE TABLE orders (id int" + key + ")");
            ok(one, "BEGIN; INSERT INTO orders VALUES (1); UPDATE shelves SET n = n - 1");
            other.post('Q', "BEGIN; LOCK orders, shelves; TABLE orders; COMMIT\0");
            awaitAWaiter();
            ok(one, "COMMIT");
            assertThat(other.awaitReady()).doesNotContain("error");
            assertThat(cluster.query(0, "TABLE orders")).containsExactly("1");
        }
        assertThat(cluster.query(0, "TABLE shelves")).containsExactly("8");
    }

    @Test
    void aDeadlockIsFoundWhereverAWriteWaits() throws Exception {
        String insert = "INSERT INTO chores VALUES (1)";
        ok(one, "CREATE TABLE chores (id int); SET lock_timeout = '40s'; SELECT pg_advisory_lock(51)");
        for (boolean isBlock : new boolean[] {false, true}) {
            if (isBlock) {
                ok(one, "BEGIN; " + insert);
            }
            other.post('Q', "BEGIN; LOCK chores; SELECT pg_advisory_xact_lock(51); COMMIT\0");
            awaitAWaiter();
            assertThat(one.query(isBlock ? "COMMIT" : insert)).isEqualTo("error 40P01, I");
            ok(one, "SELECT pg_advisory_unlock(51)");
            assertThat(other.awaitReady()).doesNotContain("error");
            ok(one, "SELECT pg_advisory_lock(51)");
        }
        assertThat(cluster.query(0, "TABLE chores")).isEmpty();
    }

    @Test
    void aWaitEndsWithItsClient() throws Exception {
        ok(one, "CREATE TABLE charges (cents int)");
        ok(one, "BEGIN; LOCK charges; SELECT pg_advisory_xact_lock(1)");
        for (String waiting : List.of("INSERT INTO charges VALUES (100)", "SELECT pg_advisory_lock(1) AS again")) {
            try (WireSession leaver = new WireSession(cluster.url(0))) {
                start(leaver, waiting);
            }
            while (isRunning(waiting)) {
                ok(one, "SELECT 1");
            }
        }
        // Their requests may outlast their statements, and would pass for the batch's below.
        while (!cluster.query(0, "SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty()) {
            ok(one, "SELECT 1");
        }
        try (WireSession leaver = new WireSession(cluster.url(0), "application_name", "batch")) {
            for (int row = 0; row < 400; row++) {
                leaver.bind("", row == 0 ? "SELECT pg_advisory_xact_lock(1)" : "INSERT INTO charges VALUES (1)");
                leaver.send('E', "\0\0\0\0\0");
            }
            leaver.lingerOnClose();
            leaver.post('S', "");
            while (cluster.query(0, "SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty()) {
                ok(one, "SELECT 1");
            }
        }
        ok(one, "COMMIT");
        while (!cluster.query(0, "SELECT 1 FROM pg_stat_activity WHERE application_name = 'batch'")
                .isEmpty()) {
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
        assertThat(cluster.query(0, "TABLE charges")).isEmpty();
    }

    @Test
    void rowsKeepTheirOrderWhateverIsJoinedToThem() throws IOException {
        ok(one, """
                CREATE TABLE allowed AS SELECT g AS region FROM generate_series(1, 4) g;
                CREATE TABLE shipments (id serial PRIMARY KEY, region int, n int);
                CREATE USER orderly IN ROLE reader; GRANT ALL ON shipments TO orderly;
                ALTER TABLE shipments ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON shipments USING (region IN (SELECT region FROM allowed))""");
        String listed = "VALUES (3, 1), (1, 2), (4, (SELECT min(region) + 2 FROM allowed)), (2, 4), (3, 5), (1, 6)";
        for (String role : List.of("orderly", "NONE")) {
            for (String rows : List.of(
                    listed,
                    "SELECT r, n FROM (" + listed + ") v (r, n) ORDER BY n",
                    "SELECT 4 - n % 4, n FROM generate_series(1, 6) n")) {
                ok(one, "BEGIN; SET LOCAL ROLE " + role);
                for (String ending : List.of("", " ON CONFLICT DO NOTHING")) {
                    assertThat(one.query("INSERT INTO shipments (region, n) " + rows + ending + " RETURNING n"))
                            .isEqualTo("(1), (2), (3), (4), (5), (6), INSERT 0 6, T");
                }
                ok(one, "INSERT INTO shipments (region, n) " + rows);
                assertThat(one.query("SELECT string_agg(n::text, '' ORDER BY id) FROM shipments"))
                        .startsWith("(" + "123456".repeat(3) + ")");
                assertThat(
                                one.query(
                                        "INSERT INTO shipments VALUES (-1, 4, 1), (-1, 1, 2), (-1, 2, 3) ON CONFLICT DO NOTHING RETURNING n"))
                        .startsWith("(1),");
                ok(one, "ROLLBACK");
            }
        }
    }

    @Test
    void aTrailingIdentityIsDrawnWhateverTheQueryLooksLike() throws IOException {
        ok(one, "CREATE TABLE notes (note text, id int GENERATED ALWAYS AS IDENTITY)");
        assertThat(one.query("INSERT INTO notes SELECT 'a' RETURNING note, id > 0"))
                .startsWith("(a|t)");
        assertThat(one.query("INSERT INTO notes SELECT * FROM notes RETURNING id"))
                .startsWith("error 428C9");
    }

    @Test
    void aWriteNeverReturnsOtherColumnsThanItsClientWasTold() throws Exception {
        String migrate = "ALTER TABLE accounts DROP legacy, ADD flag int DEFAULT 0";
        for (String write : List.of(
                "INSERT INTO accounts (paid) VALUES (10) RETURNING *",
                "INSERT INTO accounts (paid) VALUES (10) ON CONFLICT DO NOTHING RETURNING *",
                "UPDATE accounts SET paid = 10 RETURNING *")) {
            String make = "DROP TABLE IF EXISTS accounts; CREATE TABLE accounts AS SELECT 7 AS legacy, 5 AS paid";
            ok(one, make);
            ok(other, "DEALLOCATE ALL; PREPARE kept AS " + write);
            ok(one, migrate);
            other.send('B', "\0kept\0\0\0\0\0\0\0");
            other.send('E', "\0\0\0\0\0");
            assertThat(other.batch()).isEqualTo("error 0A000, I");

            ok(one, make);
            ok(one, "BEGIN; LOCK accounts");
            start(other, "EXECUTE kept");
            ok(one, migrate + "; COMMIT");
            assertThat(other.awaitReady()).isEqualTo("error 0A000, I");
            assertThat(cluster.query(0, "SELECT paid FROM accounts")).containsExactly("5");

            ok(one, make);
            ok(one, "BEGIN; LOCK accounts");
            start(other, write);
            ok(one, migrate + "; COMMIT");
            assertThat(other.readUntil('T')).isEmpty();
            assertThat(other.lastColumns()).containsExactly("paid", "flag");
            assertThat(other.awaitReady()).startsWith("(10|0)");
        }
    }

    @Test
    void aCallBesideAStarGetsItsOwnArguments() throws Exception {
        ok(one, "CREATE TABLE jobs AS SELECT 21 AS id, 50 AS priority, 'wash' AS task");
        assertThat(one.query(
                        "SELECT *, pg_try_advisory_lock(id), jobs.*, pg_try_advisory_lock(0, id + 1), id FROM jobs"))
                .startsWith("(21|50|wash|t|21|50|wash|t|21)");
        assertThat(cluster.query(0, "SELECT objid FROM pg_locks WHERE objid IN (21, 22, 50) ORDER BY 1"))
                .containsExactly("21", "22");
    }

    @Test
    void nothingTakesEffectBeforeItsExecute() throws IOException {
        ok(one, "BEGIN");
        one.bind("lock", "SELECT pg_advisory_lock(31)");
        one.send('D', "Plock\0");
        assertThat(one.batch()).isEqualTo("T");
        assertThat(other.query("SELECT pg_try_advisory_xact_lock(31)")).startsWith("(t)");
        one.fetchOne("lock");
        assertThat(other.query("SELECT pg_try_advisory_xact_lock(31)")).startsWith("(f)");
    }

    @Test
    void aSubscriptionHearsEveryUpsertOfOneRow() throws Exception {
        for (String keys : List.of("PRIMARY KEY (a)", "UNIQUE (a), UNIQUE (b)")) {
            ok(one, "DROP TABLE IF EXISTS readings; CREATE TABLE readings (a int, b int, n int, " + keys + ")");
            ok(one, "INSERT INTO readings VALUES (0, 0, 0)");
            try (WireSession subscriber = new WireSession(cluster.url(0))) {
                String subscribe = "SUBSCRIBE SELECT n FROM readings FROM NOW";
                subscriber.post('Q', subscribe + "\0");
                subscriber.readUntil('T');
                inParallel(6, (client, session) -> {
                    String row = keys.startsWith("UNIQUE") && client % 2 == 0
                            ? "(NULL, 0, %d) ON CONFLICT (b)"
                            : "(0, NULL, %d) ON CONFLICT (a)";
                    for (int round = 1; round <= 15; round++) {
                        ok(
                                session,
                                "INSERT INTO readings VALUES " + row.formatted(15 * client + round)
                                        + " DO UPDATE SET n = excluded.n");
                    }
                });
                ok(one, "INSERT INTO readings VALUES (1, 1, -1)");
                List<String> heard = new ArrayList<>();
                while (!heard.contains("(-1)")) {
                    heard.add(subscriber.readUntil('D'));
                }
                // The rows of commits that it reads together may come in any order, so one more marks the end.
                ok(one, "INSERT INTO readings VALUES (2, 2, -2)");
                while (!heard.contains("(-2)")) {
                    heard.add(subscriber.readUntil('D'));
                }
                assertThat(heard).doesNotHaveDuplicates().hasSize(92);
            }
        }
    }

    @Test
    void upsertsOfBusyKeysEachKeepTheirOwnRows() throws Exception {
        // In one fresh segment, in a segment for each partition, and in one without a partition key.
        for (String shape :
                List.of("PRIMARY KEY (k))", "PRIMARY KEY (k)) PARTITION BY HASH (k) PARTITIONS 3", "UNIQUE (k))")) {
            ok(one, "DROP TABLE IF EXISTS meters; CREATE TABLE meters (k int, n int, " + shape);
            ok(one, "INSERT INTO meters SELECT g, 0 FROM generate_series(1, 5) g");
            Set<String> returned = ConcurrentHashMap.newKeySet();
            try (WireSession subscriber = new WireSession(cluster.url(0))) {
                subscriber.post('Q', "SUBSCRIBE SELECT k, n FROM meters FROM NOW\0");
                subscriber.readUntil('T');
                inParallel(20, (client, session) -> {
                    for (int round = 0; round < 20; round++) {
                        String own = "INSERT INTO meters VALUES (%d, 0) ON CONFLICT (k) DO UPDATE SET n = meters.n + 1"
                                .formatted(1 + (client + round) % 5);
                        // Nobody may hear of what a transaction itself has replaced.
                        String reply = session.query(round % 4 == 0 ? own + "; " + own : own + " RETURNING k, n");
                        assertThat(reply).doesNotContain("error");
                        assertThat(round % 4 == 0 || returned.add(reply.substring(0, reply.indexOf(','))))
                                .isTrue();
                    }
                });
                assertThat(one.query("SELECT count(*), min(n), max(n) FROM meters"))
                        .startsWith("(5|100|100)");
                List<String> heard = new ArrayList<>();
                for (int end : List.of(-1, -2)) {
                    ok(one, "INSERT INTO meters VALUES (" + end + ", 0)");
                    while (!heard.contains("(" + end + "|0)")) {
                        heard.add(subscriber.readUntil('D'));
                    }
                }
                assertThat(heard).doesNotHaveDuplicates().containsAll(returned).hasSize(402);
            }
        }
    }

    @Test
    void aLoadThatIsStagedUnderAKeyCanBeRepeated() throws Exception {
        ok(one, "CREATE TABLE loaded (id int)");
        for (String begin : List.of("", "", "BEGIN; ")) {
            try (WireSession loader = new WireSession(cluster.url(0))) {
                ok(loader, begin + "SET tideline.load_id = 'staged'");
                ok(loader, "CREATE TEMP TABLE stage (id int PRIMARY KEY)");
                ok(loader, "INSERT INTO stage VALUES (1), (1), (2) ON CONFLICT DO NOTHING");
                ok(loader, "INSERT INTO loaded TABLE stage");
                ok(loader, "COMMIT");
            }
        }
        assertThat(cluster.query(0, "SELECT count(*) FROM loaded")).containsExactly("2");
    }

    @Test
    void underRepeatableReadAKeyThatIsGoneIsNoDuplicate() throws IOException {
        ok(one, "CREATE TABLE gone (id int PRIMARY KEY); INSERT INTO gone VALUES (1), (2)");
        ok(one, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE gone; SAVEPOINT s");
        ok(other, "DELETE FROM gone WHERE id = 1");
        assertThat(one.query("INSERT INTO gone VALUES (2)")).isEqualTo("error 23505, E");
        assertThat(one.query("ROLLBACK TO s; INSERT INTO gone VALUES (1)")).endsWith("error 40001, E");
    }

    @Test
    void upkeepIsNoRivalOfARepeatableReadBlock() throws Exception {
        ok(one, "CREATE TABLE stock (k int PRIMARY KEY, v int)");
        for (int key = 1; key <= 30; key++) {
            ok(one, "INSERT INTO stock VALUES (" + key + ", 0)");
        }
        ok(one, "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE stock SET v = 1 WHERE k = 30");
        String segments = "SELECT segment FROM system.replicas WHERE table_name = 'stock'";
        List<String> before = cluster.query(0, segments);
        for (int key = -1; key > -300 && cluster.query(0, segments).stream().anyMatch(before::contains); key--) {
            ok(other, "INSERT INTO stock VALUES (" + key + ", 0)");
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
        ok(
                one,
                "INSERT INTO stock VALUES (2, 5), (30, 6) ON CONFLICT (k) DO UPDATE SET v = excluded.v WHERE stock.v < 2");
        ok(one, "LOCK stock");
        assertThat(one.query("SELECT sum(v) FROM stock; COMMIT")).isEqualTo("(11), SELECT 1, COMMIT, I");
    }

    @Test
    void upkeepIsNoRivalOfAnUpsertInParts() throws Exception {
        ok(one, "CREATE TABLE bins (k int PRIMARY KEY, v int)");
        ok(one, "INSERT INTO bins SELECT g, 0 FROM generate_series(1, 3000) g");
        ok(one, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM bins");
        String segments = "SELECT segment FROM system.replicas WHERE table_name = 'bins'";
        List<String> before = cluster.query(0, segments);
        ok(other, "DELETE FROM bins WHERE k > 100");
        for (int key = -1; key > -300 && cluster.query(0, segments).containsAll(before); key--) {
            ok(other, "INSERT INTO bins VALUES (" + key + ", 0)");
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
        ok(one, """
                INSERT INTO bins SELECT g, 0 FROM generate_series(1, 80000) g WHERE g NOT BETWEEN 101 AND 3000 ORDER BY g
                ON CONFLICT (k) DO UPDATE SET v = bins.v + 1""");
        assertThat(one.query("SELECT sum(v) FROM bins; COMMIT")).isEqualTo("(100), SELECT 1, COMMIT, I");
    }

    @Test
    void aRepeatThatItsFirstTryOvertakesIsNoDuplicate() throws IOException {
        ok(one, "CREATE TABLE overtaken (id int PRIMARY KEY, v int)");
        for (WireSession session : List.of(one, other)) {
            ok(session, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL tideline.load_id = 'overtaken'");
            ok(session, "INSERT INTO overtaken VALUES (1, 1)");
            ok(session, "INSERT INTO overtaken VALUES (2, 2) ON CONFLICT (id) DO UPDATE SET v = excluded.v");
        }
        ok(one, "COMMIT");
        ok(other, "COMMIT");
    }

    private interface Client {
        void run(int number, WireSession session) throws IOException;
    }

    private static void inParallel(int clients, Client client) throws Exception {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Void> done : threads.invokeAll(IntStream.range(0, clients)
                    .<Callable<Void>>mapToObj(number -> () -> {
                        try (WireSession session = new WireSession(cluster.url(0))) {
                            client.run(number, session);
                        }
                        return null;
                    })
                    .collect(Collectors.toList()))) {
                done.get();
            }
        }
    }

    /** Sends a statement that must wait. No result depends on the pause, which only lets a faulty one get further. */
    private static void start(WireSession session, String sql) throws IOException, SQLException {
        session.post('Q', sql + "\0");
        while (!isRunning(sql)) {
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
        LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
    }

    private static void awaitAWaiter() throws SQLException {
        while (cluster.query(0, "SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty()) {
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
    }

    private static boolean isRunning(String sql) throws SQLException {
        return cluster.query(0, "SELECT query FROM pg_stat_activity WHERE state = 'active'")
                .contains(sql);
    }

    private static void ok(WireSession session, String sql) throws IOException {
        assertThat(session.query(sql)).as(sql).doesNotContain("error");
    }
}
