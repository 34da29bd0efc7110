package dev.tideline.acceptance.interleaving;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open blocks beside changes of definitions. One thread sends each story, so its order is known. */
class DefinitionRacesTest {
    private static final int STORIES_AT_ONCE = 4;

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(1, "1g");
        cluster.execute(0, "CREATE USER ada IN ROLE writer");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    @Timeout(1800)
    void anyTwoThatAreSavedLeaveWhatOneOfTheirOrdersLeaves() throws InterruptedException, ExecutionException {
        List<Future<List<String>>> stories = new ArrayList<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(STORIES_AT_ONCE)) {
            for (int first = 0; first < DefinitionRace.CHANGES.size(); first++) {
                for (int second = 0; second <= first; second++) {
                    String schema = "race_" + first + "_" + second;
                    String one = DefinitionRace.CHANGES.get(first);
                    String other = DefinitionRace.CHANGES.get(second);
                    stories.add(threads.submit(() -> DefinitionRace.faults(cluster, schema, one, other)));
                }
            }
        }
        List<String> faults = new ArrayList<>();
        for (Future<List<String>> story : stories) {
            faults.addAll(story.get());
        }
        assertThat(String.join("\n", faults)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE VIEW uses AS SELECT 'a'::stage::text AS label",
                "ALTER TABLE t ADD CHECK (note <> 'a'::stage::text)",
                "ALTER TABLE t ALTER note SET DEFAULT 'a'::stage::text",
                "CREATE POLICY p ON t USING (note <> 'a'::stage::text)",
                "CREATE FUNCTION f() RETURNS text LANGUAGE sql RETURN 'a'::stage::text"
            })
    void aTypeDoesNotGoBesideANewDefinitionThatNamesIt(String definition) throws SQLException {
        for (String loss : List.of("DROP TYPE stage", "ALTER TYPE stage RENAME TO phase")) {
            for (List<String> order : List.of(List.of(definition, loss), List.of(loss, definition))) {
                try (Connection block = cluster.connect(0)) {
                    String path = "SET search_path = typed";
                    run(
                            block,
                            "CREATE SCHEMA typed",
                            path,
                            "CREATE TYPE stage AS ENUM ('a'); CREATE TABLE t (note text)");
                    run(block, "BEGIN", order.getFirst());
                    cluster.execute(0, path, order.getLast());
                    assertFails("40001", () -> run(block, "COMMIT"));
                } finally {
                    cluster.execute(0, "DROP SCHEMA typed CASCADE");
                }
            }
        }
    }

    @Test
    void anOldSnapshotMissesNeitherAReferenceNorALostNotNull() throws SQLException {
        cluster.execute(0, "CREATE TABLE heads (id int PRIMARY KEY, n int NOT NULL); CREATE TABLE tails (head int)");
        for (List<String> story : List.of(
                List.of("ALTER TABLE tails ADD FOREIGN KEY (head) REFERENCES heads", "TRUNCATE heads CASCADE"),
                List.of("ALTER TABLE heads ALTER n DROP NOT NULL", "ALTER TABLE heads ALTER n SET NOT NULL"))) {
            try (Connection block = cluster.connect(0)) {
                run(block, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
                cluster.execute(0, story.getFirst());
                assertFails("40001", () -> run(block, story.getLast(), "COMMIT"));
            }
        }
    }

    @Test
    void aBlocksOwnCounterIsSavedWhoeverWritesLastAndWhateverBecomesOfTheTable() throws SQLException {
        cluster.execute(
                0,
                "BEGIN",
                "CREATE TABLE notes (id int GENERATED ALWAYS AS IDENTITY, v int); GRANT INSERT ON notes TO ada",
                "SET LOCAL ROLE ada",
                "INSERT INTO notes (v) VALUES (1)",
                "COMMIT",
                "INSERT INTO notes (v) VALUES (2)");
        assertThat(cluster.query(0, "SELECT id FROM notes")).containsExactlyInAnyOrder("1", "2");
        cluster.execute(
                0,
                "ALTER SYSTEM SET keep_history = '1 hour'",
                "BEGIN",
                "ALTER TABLE notes ALTER id RESTART WITH 100",
                "INSERT INTO notes (v) VALUES (3)",
                "DROP TABLE notes",
                "COMMIT",
                "UNDROP TABLE notes",
                "ALTER SYSTEM RESET keep_history",
                "INSERT INTO notes (v) VALUES (4)");
        assertThat(cluster.query(0, "SELECT id FROM notes")).containsExactlyInAnyOrder("1", "2", "100", "101");
    }

    @Test
    void aLoneSetvalIsRunAgain() throws SQLException, InterruptedException, ExecutionException {
        cluster.execute(0, "CREATE TABLE counted (id bigserial, n int); INSERT INTO counted (n) VALUES (0)");
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            Future<Void> setter = threads.submit(() -> {
                for (int round = 1; round <= 30; round++) {
                    cluster.execute(0, "SELECT setval('counted_id_seq', %d)".formatted(round * 1_000_000));
                }
                return null;
            });
            Callable<Void> writer = () -> {
                try (Connection client = cluster.connect(0)) {
                    while (!setter.isDone()) {
                        run(client, "INSERT INTO counted (id, n) VALUES (0, 1)");
                    }
                }
                return null;
            };
            threads.invokeAll(Collections.nCopies(3, writer));
            setter.get();
        }
        assertFails("22012", () -> cluster.execute(0, "SELECT setval('counted_id_seq', 5); SELECT 1 / 0"));
        assertFails("42P01", () -> cluster.execute(0, "SELECT setval('counted_id_seq', 5), setval('missing_seq', 5)"));
        assertThat(cluster.query(0, "INSERT INTO counted (n) VALUES (2) RETURNING id"))
                .containsExactly("30000001");
    }

    @Test
    void setvalSetsACounterThatIsUnusedOnlyInItsSnapshot() throws SQLException {
        cluster.execute(0, "CREATE TABLE fresh (id serial, n int); CREATE TABLE rival (id serial, n int)");
        String begin = "BEGIN ISOLATION LEVEL REPEATABLE READ";
        cluster.execute(0, begin, "SELECT setval('fresh_id_seq', 100)", "SELECT setval('fresh_id_seq', 200)", "COMMIT");
        assertThat(cluster.query(0, "INSERT INTO fresh (n) VALUES (1) RETURNING id"))
                .containsExactly("201");
        try (Connection block = cluster.connect(0)) {
            run(block, begin, "TABLE rival");
            cluster.execute(0, "INSERT INTO rival (n) VALUES (1)");
            assertFails("40001", () -> run(block, "SELECT setval('rival_id_seq', 100)", "COMMIT"));
        }
    }

    @Test
    void aNewColumnMayLoseWhatItWasAddedWith() throws SQLException {
        cluster.execute(
                0,
                "CREATE TABLE grown (gone int, kept int)",
                "ALTER TABLE grown ADD n int GENERATED ALWAYS AS IDENTITY, ALTER n DROP IDENTITY",
                "INSERT INTO grown VALUES (1, 1, 1)",
                "ALTER TABLE grown ADD a int NOT NULL DEFAULT 7, ALTER a DROP DEFAULT, ALTER a DROP NOT NULL",
                "ALTER TABLE grown DROP gone, ADD gone int DEFAULT 8, ALTER gone DROP DEFAULT",
                "INSERT INTO grown (kept, n) VALUES (2, 2)");
        assertThat(cluster.query(0, "SELECT concat(kept, ':', a, gone) FROM grown"))
                .containsExactlyInAnyOrder("1:78", "2:");
        assertFails("42703", () -> cluster.execute(0, "ALTER TABLE grown ADD b int, ALTER c DROP DEFAULT"));
        for (String both :
                List.of("ALTER b SET DEFAULT 2, ALTER b DROP DEFAULT", "ALTER b SET NOT NULL, ALTER b DROP NOT NULL")) {
            assertFails("42703", () -> cluster.execute(0, "ALTER TABLE grown ADD b int DEFAULT 1, " + both));
        }
    }

    @Test
    void blocksThatOnlyAppendLockNothingAtTheirCommits() throws SQLException {
        cluster.execute(0, "CREATE TABLE appended (id serial, note text)");
        try (Connection first = cluster.connect(0);
                Connection second = cluster.connect(0)) {
            for (Connection block : List.of(first, second)) {
                run(block, "SET lock_timeout = '20s'", "BEGIN", "LOCK appended IN ROW EXCLUSIVE MODE");
                run(block, "INSERT INTO appended (note) VALUES ('a') RETURNING id");
            }
            run(first, "COMMIT");
            run(second, "COMMIT");
        }
        assertThat(cluster.query(0, "SELECT count(DISTINCT id) FROM appended")).containsExactly("2");
    }

    @Test
    void aTextsDefaultIsCastAsItsRowsAre() throws SQLException {
        cluster.execute(
                0,
                "SET TIME ZONE 'UTC'",
                "CREATE TABLE texts (n text DEFAULT '007', seen text DEFAULT '2027-01-01 10:00'); INSERT INTO texts DEFAULT VALUES",
                "SET TIME ZONE 'Asia/Tokyo'",
                "ALTER TABLE texts ALTER n TYPE int USING n::int, ALTER seen TYPE timestamptz USING seen::timestamptz",
                "INSERT INTO texts DEFAULT VALUES");
        assertThat(cluster.query(0, "SELECT count(*) FROM texts GROUP BY n, seen"))
                .containsExactly("2");
    }

    @Test
    void aColumnTakesOtherFieldsWithoutAConversion() throws SQLException {
        cluster.execute(0, """
                CREATE TABLE weighed (s STRUCT(kg decimal(5,1)), j jsonb);
                INSERT INTO weighed VALUES ('{"kg": 5.26}', '{"kg": 5.26}')""");
        assertThat(cluster.query(0, "SELECT (s).kg FROM weighed")).containsExactly("5.3");
        cluster.execute(0, "ALTER TABLE weighed ALTER s TYPE STRUCT(kg decimal(5,2)), ALTER j TYPE STRUCT(kg text)");
        assertThat(cluster.query(0, "SELECT (s).kg, (j).kg FROM weighed")).containsExactly("5.26|5.26");
    }

    @Test
    void aConversionIsNoUpdate() throws SQLException {
        cluster.execute(
                0,
                "SET ROLE ada",
                "CREATE TABLE converted AS SELECT 1 AS id, 'x' AS note",
                "REVOKE UPDATE, SELECT ON converted FROM ada",
                "ALTER TABLE converted ALTER note TYPE jsonb USING to_jsonb(converted)");
        assertThat(cluster.query(0, "SELECT note FROM converted")).containsExactly("{\"id\": 1, \"note\": \"x\"}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ON DELETE CASCADE", "ON DELETE SET NULL", "ON UPDATE SET DEFAULT"})
    void aForeignKeysActionIsRefusedUnlessItIsNotEnforced(String action) throws SQLException {
        String create = "CREATE TEMP TABLE own (id int PRIMARY KEY, parent int REFERENCES own " + action;
        assertThat(assertFails("0A000", () -> cluster.execute(0, create + ")"))).contains("NOT ENFORCED");
        try (Connection client = cluster.connect(0)) {
            run(client, create + " NOT ENFORCED NOT NULL)");
            assertThat(
                            TestCluster.query(
                                    client,
                                    "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'own_parent_fkey' AND NOT convalidated"))
                    .containsExactly("FOREIGN KEY (parent) REFERENCES own(id) " + action + " NOT ENFORCED");
        }
    }

    @Test
    void aCascadeNeedsTheRightToTruncateEachTable() throws SQLException {
        cluster.execute(
                0,
                "CREATE TABLE shared (id int PRIMARY KEY); GRANT TRUNCATE ON shared TO ada",
                "CREATE TABLE guarded (id int REFERENCES shared); INSERT INTO guarded VALUES (1)");
        assertFails("42501", () -> cluster.execute(0, "SET ROLE ada", "TRUNCATE shared CASCADE"));
        cluster.execute(0, "SET ROLE ada", "TRUNCATE shared");
        assertThat(cluster.query(0, "TABLE guarded")).containsExactly("1");
    }

    @Test
    void noViewRestsOnAKeyThatCouldBeDropped() throws SQLException {
        cluster.execute(0, "CREATE TABLE named (id int PRIMARY KEY, name text)", "SELECT name FROM named GROUP BY id");
        assertFails("0A000", () -> cluster.execute(0, "CREATE VIEW names AS SELECT name FROM named GROUP BY id"));
    }

    @Test
    void aReaderSeesThatTheOwnerHasNotLostItsRights() throws SQLException {
        cluster.execute(
                0,
                "CREATE USER nightly IN ROLE reader; CREATE USER clerk",
                "CREATE SCHEMA books AUTHORIZATION ada; GRANT USAGE ON SCHEMA books TO nightly, clerk",
                "CREATE TABLE books.ledger (n int); ALTER TABLE books.ledger OWNER TO ada",
                "GRANT SELECT ON books.ledger TO nightly, clerk");
        try (Connection reader = cluster.connect(0)) {
            run(reader, "SET ROLE nightly");
            assertThat(TestCluster.query(reader, """
                            SELECT relacl FROM pg_class WHERE relname = 'ledger'
                            UNION ALL SELECT nspacl FROM pg_namespace WHERE nspname = 'books'"""))
                    .hasSize(2)
                    .allSatisfy(list ->
                            assertThat(list).contains("ada=", "nightly=").doesNotContain("clerk"));
        }
    }

    @Test
    void aUsersOptionsAreAllHeeded() throws SQLException {
        assertFails("42601", () -> cluster.execute(0, "CREATE USER twice IN ROLE reader IN ROLE writer"));
        assertFails("42601", () -> cluster.execute(0, "CREATE USER twice NOLOGIN LOGIN"));
    }

    static void run(Connection client, String... statements) throws SQLException {
        try (Statement statement = client.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }

    /** The SQLSTATE of the first that fails. */
    static Optional<String> failure(Connection client, String... statements) {
        try {
            run(client, statements);
            return Optional.empty();
        } catch (SQLException refusal) {
            return Optional.of(String.valueOf(refusal.getSQLState()));
        }
    }
}
