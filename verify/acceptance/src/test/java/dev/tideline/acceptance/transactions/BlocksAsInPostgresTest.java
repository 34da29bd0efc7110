package dev.tideline.acceptance.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.SharedCluster;
import dev.tideline.acceptance.sql.Postgres;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The same messages go to PostgreSQL and to Tideline, and the same tags, rows, codes and statuses must come back. */
class BlocksAsInPostgresTest extends SharedCluster {
    private static final int RANDOM_MESSAGES = Integer.getInteger("messages", 600);

    private static final String DROP_ALL = "DROP TABLE IF EXISTS blocks, blocks_t1, blocks_t2 CASCADE";

    /** A second session reads after each message. It names only the table that is never dropped, so nothing locks. */
    private static final String LOOK = "SELECT count(*), sum(x) FROM blocks";

    /** A # becomes a number, and a ? one of two names. Some are listed twice, to be drawn more often. */
    private static final List<String> STATEMENTS = """
            BEGIN
            BEGIN
            BEGIN
            BEGIN ISOLATION LEVEL REPEATABLE READ
            START TRANSACTION READ ONLY, ISOLATION LEVEL READ UNCOMMITTED
            COMMIT
            COMMIT
            COMMIT
            END WORK AND CHAIN
            ROLLBACK
            ROLLBACK
            ABORT AND CHAIN
            SAVEPOINT s?
            SAVEPOINT s?
            SAVEPOINT s?
            ROLLBACK TO s?
            ROLLBACK TO SAVEPOINT s?
            ROLLBACK TO SAVEPOINT s?
            RELEASE s?
            INSERT INTO blocks VALUES (#)
            INSERT INTO blocks VALUES (#), (#)
            INSERT INTO blocks VALUES (#), (#), (#)
            INSERT INTO blocks SELECT x + 1 FROM blocks ORDER BY x DESC LIMIT 2
            INSERT INTO blocks VALUES (#), (NULL)
            SELECT count(*), sum(x) FROM blocks
            SELECT count(*), sum(x) FROM blocks
            CREATE TABLE IF NOT EXISTS blocks_t? (x INTEGER)
            CREATE TABLE blocks_t? AS SELECT x FROM blocks
            INSERT INTO blocks_t? VALUES (#)
            SELECT count(*), sum(x) FROM blocks_t?
            DROP TABLE IF EXISTS blocks_t? CASCADE
            DROP TABLE blocks_t?
            CREATE OR REPLACE VIEW blocks_v AS SELECT x FROM blocks_t?
            SELECT count(*) FROM blocks_v
            DROP VIEW IF EXISTS blocks_v
            SELECT table_name FROM information_schema.tables WHERE table_name LIKE 'blocks!_%' ESCAPE '!' ORDER BY 1
            SET application_name = 'n#'
            SET LOCAL application_name = 'local#'
            RESET application_name
            SHOW application_name
            SHOW application_name
            SHOW transaction_isolation
            SHOW transaction_read_only
            SET TRANSACTION READ ONLY
            SET TRANSACTION READ WRITE
            SET TRANSACTION ISOLATION LEVEL REPEATABLE READ
            SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ
            RESET ALL
            FETCH 1 FROM c?
            """.lines().toList();

    private static Postgres postgres;

    private final List<WireSession> ours = new ArrayList<>();
    private final List<WireSession> theirs = new ArrayList<>();
    private final List<String> transcript = new ArrayList<>();

    private interface Exchange {
        String on(WireSession session) throws IOException;
    }

    @BeforeAll
    static void startPostgres() {
        postgres = new Postgres();
    }

    @AfterAll
    static void stopPostgres() throws SQLException {
        postgres.close();
        CLUSTER.execute(0, DROP_ALL);
    }

    @BeforeEach
    void connect() throws IOException {
        for (int node = 0; node < 2; node++) {
            ours.add(new WireSession(CLUSTER.url(node)));
            theirs.add(new WireSession(postgres.url()));
        }
        play(DROP_ALL + "; CREATE TABLE blocks (x INTEGER NOT NULL)");
    }

    @AfterEach
    void disconnect() throws IOException {
        for (int session = 0; session < 2; session++) {
            ours.get(session).close();
            theirs.get(session).close();
        }
    }

    @Test
    void aBlockSeesItsOwnWritesAndOthersSeeThemAtTheCommit() throws IOException {
        play("""
                BEGIN
                INSERT INTO blocks VALUES (1)
                other: INSERT INTO blocks VALUES (10)
                SELECT x FROM blocks ORDER BY x
                INSERT INTO blocks SELECT x + 100 FROM blocks
                CREATE TABLE blocks_t1 AS SELECT x FROM blocks; CREATE TABLE blocks_t2 (x INTEGER)
                CREATE VIEW blocks_v AS SELECT x FROM blocks_t1 UNION ALL SELECT x FROM blocks_t2
                INSERT INTO blocks_t2 VALUES (7)
                SELECT x FROM blocks_v ORDER BY x
                SELECT table_name FROM information_schema.tables WHERE table_name IN ('blocks_v', 'blocks_t2') ORDER BY 1
                other: SELECT x FROM blocks_v
                other: SELECT table_name FROM information_schema.tables WHERE table_name IN ('blocks_v', 'blocks_t2')
                COMMIT
                other: SELECT x FROM blocks_v ORDER BY x
                BEGIN; DROP TABLE blocks_t1 CASCADE; CREATE TABLE blocks_t1 (y TEXT); INSERT INTO blocks_t1 VALUES ('new')
                SELECT * FROM blocks_t1
                ROLLBACK
                SELECT x FROM blocks_v ORDER BY x
                """);
    }

    @Test
    void repeatableReadKeepsTheSnapshotOfItsFirstQueryUnderEverySpelling() throws IOException {
        for (String begin : List.of(
                "BEGIN ISOLATION LEVEL REPEATABLE READ",
                "BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
                "BEGIN; SET transaction_isolation = 'repeatable read'",
                "START TRANSACTION ISOLATION LEVEL REPEATABLE READ NOT DEFERRABLE; COMMIT AND CHAIN",
                "SET default_transaction_isolation = 'REPEATABLE READ'; COMMIT; BEGIN",
                "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ; COMMIT; BEGIN",
                "BEGIN")) {
            play(begin + """

                    other: INSERT INTO blocks VALUES (1)
                    SELECT 1
                    other: INSERT INTO blocks VALUES (2)
                    INSERT INTO blocks VALUES (4)
                    SELECT count(*), sum(x) FROM blocks
                    SHOW TRANSACTION ISOLATION LEVEL
                    SET TRANSACTION ISOLATION LEVEL READ COMMITTED
                    COMMIT; RESET ALL
                    """);
        }
    }

    @Test
    void readOnlyIsObeyedUnderEverySpelling() throws IOException {
        ours.add(new WireSession(CLUSTER.url(2), "options", "-c default_transaction_read_only=on"));
        theirs.add(new WireSession(postgres.url(), "options", "-c default_transaction_read_only=on"));
        same(2, "from the start", session -> session.query("INSERT INTO blocks VALUES (1)"));
        same(2, "and lifted", session -> session.query("BEGIN READ WRITE; INSERT INTO blocks VALUES (1); COMMIT"));
        play("""
                BEGIN READ ONLY; CREATE TABLE blocks_t1 (x INTEGER)
                ROLLBACK; BEGIN READ ONLY; ROLLBACK AND CHAIN; DROP TABLE blocks
                ROLLBACK
                BEGIN; INSERT INTO blocks VALUES (1); SET transaction_read_only = on; SAVEPOINT s; SET TRANSACTION READ WRITE
                ROLLBACK TO s; CREATE USER somebody
                ROLLBACK TO s; COMMIT
                BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; RELEASE s; INSERT INTO blocks VALUES (2); COMMIT
                SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY
                INSERT INTO blocks VALUES (3)
                SHOW transaction_read_only
                DISCARD ALL
                SET TRANSACTION READ ONLY
                INSERT INTO blocks VALUES (4)
                """);
    }

    @Test
    void nowIsWhenTheBlockBegan() throws IOException {
        play("""
                BEGIN
                CREATE TABLE blocks_t1 AS SELECT now() AS began, statement_timestamp() AS ran
                SELECT began = now(), began = transaction_timestamp(), began < ran, ran < statement_timestamp() FROM blocks_t1
                COMMIT
                SELECT began < now(), now() = statement_timestamp() FROM blocks_t1
                """);
    }

    @Test
    void statementsSentTogetherAreOneTransaction() throws IOException {
        play("""
                INSERT INTO blocks VALUES (1); SET application_name = 'lost'; INSERT INTO blocks VALUES (NULL)
                SHOW application_name
                INSERT INTO blocks VALUES (2); COMMIT; INSERT INTO blocks VALUES (3); SELECT x FROM nowhere
                INSERT INTO blocks VALUES (4); BEGIN; INSERT INTO blocks VALUES (5)
                DISCARD ALL
                COMMIT
                INSERT INTO blocks VALUES (6); SELECT count(*) FROM blocks
                INSERT INTO blocks VALUES (7); SAVEPOINT s
                CREATE USER blocks_one; CREATE USER blocks_one
                CREATE USER blocks_one; CREATE USER blocks_two
                BEGIN; DROP USER blocks_one; ROLLBACK; DROP USER blocks_one, blocks_two
                """);
        same(
                0,
                "a bad batch",
                session -> session.batch("INSERT INTO blocks VALUES (8)", "INSERT INTO blocks VALUES (NULL)"));
        same(0, "no Sync yet", session -> session.executeAndFlush("INSERT INTO blocks VALUES (9)"));
        play("other: " + LOOK);
        same(0, "the Sync", WireSession::batch);
        play("other: " + LOOK);
    }

    @Test
    void aFlushThatIsWaitedForSavesNothingBeforeTheSync() throws IOException {
        same(0, "no Sync yet", session -> session.executeAndFlush("INSERT INTO blocks VALUES (1)"));
        play("other: " + LOOK);
        same(0, "an error, and the Sync", session -> session.batch("INSERT INTO blocks VALUES (NULL)"));
        play("other: " + LOOK);
    }

    @Test
    void aPortalReadsTheSnapshotOfItsBind() throws IOException {
        play("BEGIN; INSERT INTO blocks VALUES (1)");
        same(0, "bind", session -> {
            session.bind("early", LOOK);
            return session.batch();
        });
        play("""
                INSERT INTO blocks VALUES (2)
                other: INSERT INTO blocks VALUES (4)
                """);
        same(0, "execute", session -> session.fetchOne("early"));
    }

    @Test
    void invalidMessagesAreRefused() throws IOException {
        String none = "\0\0";
        String oneValue = "\0\1\0\0\0\0017";
        // Each is a message's type and its body.
        for (List<String> messages : List.of(
                List.of("Ptwice\0SELECT 1\0" + none, "Ptwice\0SELECT 2\0" + none),
                List.of("Bp\0twice\0" + none.repeat(3), "Bp\0twice\0" + none.repeat(3)),
                List.of("Bp\0twice\0" + none.repeat(3), "CPp\0", "Bp\0twice\0" + none.repeat(3), "Ep\0" + none + none),
                List.of("B\0twice\0" + none + oneValue + none),
                List.of("CStwice\0", "Ptwice\0SELECT $1::int, '$2'\0" + none),
                List.of("B\0twice\0" + none + oneValue + none, "E\0" + none + none),
                List.of("B\0twice\0" + none + "\0\2" + "\0\0\0\0017".repeat(2) + none),
                List.of("B\0twice\0" + "\0\1\0\2" + oneValue + none),
                List.of("B\0twice\0" + none + oneValue + "\0\1\0\2", "E\0" + none + none))) {
            same(0, messages.toString(), session -> {
                messages.forEach(message -> session.send(message.charAt(0), message.substring(1)));
                return session.batch();
            });
        }
    }

    /** Some drivers name a statement after its text, and so prepare it under that name again after an error. */
    @Test
    void aStatementThatCouldNotBePreparedLeavesItsNameFree() throws IOException {
        Exchange prepare = session -> {
            session.send('P', "named\0SELECT * FROM blocks_late\0\0\0");
            session.send('D', "Snamed\0");
            return session.batch();
        };
        same(0, "before its table is there", prepare);
        play("""
                BEGIN; SELECT 1 / 0
                """);
        same(0, "in a failed block", prepare);
        play("""
                ROLLBACK
                BEGIN; CREATE TABLE blocks_late (n INTEGER)
                """);
        same(0, "with its table", prepare);
        same(0, "once too often", prepare);
        play("ROLLBACK");
    }

    @Test
    void cursorsAndPortalsLastAsLongAsThePartOfTheBlockThatOpenedThem() throws IOException {
        play("""
                DECLARE c CURSOR FOR SELECT 1
                BEGIN; INSERT INTO blocks VALUES (1), (2), (3), (4)
                DECLARE early CURSOR FOR SELECT x FROM blocks ORDER BY x
                """);
        same(0, "open", session -> session.openPortal("before", "SELECT x FROM blocks ORDER BY x"));
        play("""
                INSERT INTO blocks VALUES (0); SAVEPOINT s
                DECLARE late CURSOR FOR SELECT x FROM blocks ORDER BY x; FETCH 1 FROM early; FETCH 1 FROM late
                """);
        same(0, "open", session -> session.openPortal("after", "SELECT x FROM blocks ORDER BY x"));
        same(0, "a bad COPY", session -> session.copy("blocks", "5\nsix\n"));
        play("""
                FETCH 1 FROM early
                ROLLBACK TO s; FETCH ALL FROM early
                FETCH 1 FROM late
                ROLLBACK TO s
                """);
        same(0, "a good COPY", session -> session.copy("blocks", "7\n8\n"));
        same(0, "still open", session -> session.fetchOne("before"));
        play("SAVEPOINT t");
        same(0, "closed", session -> session.fetchOne("after"));
        play("ROLLBACK TO t; COMMIT; FETCH 1 FROM early");
        same(0, "closed", session -> session.fetchOne("before"));
    }

    @Test
    void randomStatements() throws IOException {
        Random random = new Random(Long.getLong("firstSeed", 1));
        boolean hasFailed = false;
        for (int message = 0; message < RANDOM_MESSAGES; message++) {
            // After an error PostgreSQL chains to the default modes. We keep them, as its manual says.
            String chain = hasFailed ? "" : " AND CHAIN";
            String[] statements = Stream.generate(() -> draw(random).replace(" AND CHAIN", chain))
                    .limit(random.nextInt(3) == 0 ? random.nextInt(2, 5) : 1)
                    .toArray(String[]::new);
            String text = String.join("; ", statements);
            boolean extended = random.nextBoolean();
            same(0, (extended ? "extended: " : "") + text, session -> {
                String heard = extended ? session.batch(statements) : session.query(text);
                if (text.contains("INSERT INTO blocks_t")) {
                    // The table may be missing and the block read-only. Either is a true reason to refuse.
                    heard = heard.replaceAll("error (42P01|25006)", "error 42P01 or 25006");
                }
                // Among other statements, we warn of a SET LOCAL only if it is last, and so can have no effect.
                return statements.length > 1 ? heard.replaceAll("warning 25P01, (SET|error)", "$1") : heard;
            });
            hasFailed = transcript.getLast().endsWith(", E");
            play("other: " + (random.nextInt(8) == 0 ? "INSERT INTO blocks VALUES (1)" : LOOK));
        }
    }

    private static String draw(Random random) {
        return Pattern.compile("[#?]")
                .matcher(STATEMENTS.get(random.nextInt(STATEMENTS.size())))
                .replaceAll(
                        mark -> String.valueOf(1 + random.nextInt(mark.group().equals("#") ? 1000 : 2)));
    }

    /** Each line is one message. */
    private void play(String script) throws IOException {
        for (String line : script.lines().toList()) {
            same(line.startsWith("other: ") ? 1 : 0, line, session -> session.query(line.replace("other: ", "")));
        }
    }

    private void same(int session, String label, Exchange exchange) throws IOException {
        String expected = exchange.on(theirs.get(session));
        transcript.add(label + "  ->  " + expected);
        assertThat(exchange.on(ours.get(session)))
                .as(() -> String.join("\n", transcript.subList(Math.max(0, transcript.size() - 30), transcript.size())))
                .isEqualTo(expected);
    }
}
