package dev.tideline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * After any definitions, renames and drops, every user's reads and writes give the same before and after a dump and a backup.
 * {@code -DfirstSeed} and {@code -Dseeds} draw other scripts.
 */
class RestoredDefinitionsTest {
    private static final int FIRST_SEED = Integer.getInteger("firstSeed", 1);
    private static final int SEEDS = Integer.getInteger("seeds", 16);
    private static final int ROUNDS = 14;

    private static final String USERS = "CREATE USER ada IN ROLE writer; CREATE USER bob IN ROLE reader";
    private static final String SETTINGS = "SET app.regions = 'north,west'";

    /** What the scripts never draw. */
    private static final String RARE = """
            REVOKE CREATE ON SCHEMA public FROM writer; GRANT CREATE ON SCHEMA public TO bob;
            ALTER DEFAULT PRIVILEGES FOR ROLE PUBLIC IN SCHEMA public REVOKE SELECT ON TABLES FROM reader;
            ALTER DEFAULT PRIVILEGES FOR ROLE bob IN SCHEMA public GRANT UPDATE ON TABLES TO ada;
            CREATE TABLE pay (who text); INSERT INTO pay VALUES ('ada'), ('bob'); ALTER TABLE pay ENABLE ROW LEVEL SECURITY;
            CREATE USER auditor;
            CREATE MATERIALIZED VIEW lower_stored AS SELECT who FROM pay ORDER BY who LIMIT 5;
            CREATE MATERIALIZED VIEW upper_fresh AS SELECT who, count(*) FROM lower_stored GROUP BY who;
            CREATE FUNCTION stored_rows() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT count(*) FROM lower_stored);
            CREATE TYPE stage AS ENUM ('new', 'done'); CREATE TABLE jobs (s stage); INSERT INTO jobs VALUES ('new'), ('done');
            ALTER TABLE jobs ENABLE ROW LEVEL SECURITY; GRANT SELECT ON jobs, lower_stored TO PUBLIC;
            CREATE POLICY open ON jobs USING (s = 'new'::stage AND stored_rows() > 0 AND EXISTS (TABLE lower_stored));
            CREATE VIEW of_system AS SELECT * FROM system.columns WHERE table_name = 'jobs'; ALTER TABLE jobs RENAME s TO stage;
            CREATE TABLE notes (who text); INSERT INTO notes VALUES ('ada'), ('bob'); ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
            CREATE POLICY audits ON notes TO auditor USING (true); CREATE POLICY own ON notes TO auditor, ada USING (who = current_user);
            GRANT SELECT ON notes TO PUBLIC;
            DROP TABLE notes; DROP USER auditor; UNDROP TABLE notes""";

    @TempDir
    static Path vault;

    private static final List<String> CHANGED_ROWS = new ArrayList<>();
    private static Map<String, String> before = Map.of();
    private static String dump = "";

    @BeforeAll
    static void define() throws SQLException {
        try (TestCluster cluster = TestCluster.start(1);
                Connection connection = cluster.connect(0)) {
            cluster.execute(0, USERS, "ALTER SYSTEM SET keep_history = '1 hour'");
            cluster.execute(0, RARE.split(";\\s", -1));
            assertThat(outcome(connection, SETTINGS)).doesNotStartWith("error");
            int defined = 0;
            for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
                defined += runScript(seed, connection);
            }
            assertThat(defined).isGreaterThan(SEEDS * ROUNDS / 2);
            before = observe(cluster);
            dump = dump(cluster);
            cluster.execute(0, "CREATE LOCATION vault '" + vault + "' FOR BACKUPS", "BACKUP TO vault");
        }
    }

    @Test
    void noChangeBeneathAPolicyChangesWhatItShows() {
        assertThat(CHANGED_ROWS).isEmpty();
    }

    @Test
    void aDumpIsRestoredToTheSameDatabase() throws SQLException {
        String text = dump;
        // The second dump is of definitions that the first has spelled.
        for (int round = 0; round < 2; round++) {
            try (TestCluster cluster = TestCluster.start(1)) {
                cluster.execute(0, USERS);
                Finished psql = Finished.run(text, "psql", "-Xqb", cluster.url(0));
                assertThat(psql.errors()).isEmpty();
                assertThat(differences(observe(cluster), text)).isEmpty();
                text = round == 0 ? dump(cluster) : text;
            }
        }
    }

    @Test
    void soIsABackup() throws SQLException {
        try (TestCluster cluster = TestCluster.start(1)) {
            cluster.execute(0, "CREATE LOCATION vault '" + vault + "' FOR BACKUPS", "RESTORE BACKUP FROM vault");
            assertThat(differences(observe(cluster), "")).isEmpty();
        }
    }

    /** Returns how many definitions were taken. */
    private static int runScript(int seed, Connection connection) {
        List<String> taken = new ArrayList<>();
        RandomDefinitions script = new RandomDefinitions(seed, statement -> {
            boolean isTaken = !outcome(connection, statement).startsWith("error");
            return isTaken && taken.add(statement);
        });
        assertThat(script.begin()).isTrue();
        int defined = 0;
        for (int round = 0; round < ROUNDS; round++) {
            defined += script.define() ? 1 : 0;
            if (round == ROUNDS / 3) {
                script.changeRightsOrDrop();
            } else if (round > ROUNDS / 3) {
                String rows = visibleRows(script, connection);
                script.alter();
                if (!visibleRows(script, connection).equals(rows)) {
                    CHANGED_ROWS.add(String.join(";\n", taken));
                }
            }
        }
        script.defineOverJoin();
        script.alter();
        return defined;
    }

    private static String visibleRows(RandomDefinitions script, Connection connection) {
        return as("bob", connection, "SELECT %s AS id FROM %s".formatted(script.idColumn(), script.guardedTable()));
    }

    /** What each user gets for each read and write, by the statement. */
    private static Map<String, String> observe(TestCluster cluster) throws SQLException {
        Map<String, String> seen = new TreeMap<>();
        try (Connection connection = cluster.connect(0)) {
            outcome(connection, SETTINGS);
            List<String> statements = new ArrayList<>();
            for (String row : TestCluster.query(connection, """
                    SELECT format('%I.%I', nspname, relname), relkind, quote_ident(attname)
                    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid AND attnum = 1
                    WHERE nspname NOT IN ('pg_catalog', 'information_schema', 'system')""")) {
                String[] parts = row.split("\\|", -1);
                statements.add("TABLE " + parts[0]);
                if (parts[1].equals("r")) {
                    statements.add("INSERT INTO %s SELECT * FROM %1$s".formatted(parts[0]));
                    statements.add("UPDATE %s SET %s = %2$s RETURNING *".formatted(parts[0], parts[2]));
                    statements.add("DELETE FROM " + parts[0]);
                }
            }
            statements.add("INSERT INTO pay VALUES ('cy'); REFRESH MATERIALIZED VIEW lower_stored; TABLE upper_fresh");
            for (String schema : TestCluster.query(
                    connection, "SELECT nspname FROM pg_namespace WHERE nspname = 'public' OR nspname LIKE '%main%'")) {
                statements.add("""
                        CREATE TABLE %s.later (n int);
                        SELECT grantee, privilege FROM system.grants WHERE schema_name = '%1$s' AND relation_name = 'later'""".formatted(schema));
            }
            for (String user : List.of("tideline", "ada", "bob")) {
                statements.forEach(statement -> seen.put(user + ": " + statement, as(user, connection, statement)));
            }
        }
        return seen;
    }

    private static List<String> differences(Map<String, String> after, String text) {
        assertThat(after.keySet()).isEqualTo(before.keySet());
        List<String> differences = new ArrayList<>();
        before.forEach((statement, outcome) -> {
            if (!outcome.equals(after.get(statement))) {
                String relation = statement.replaceAll("(?s).*?(\\w+\\.\\w+).*", "$1");
                differences.add("%s%ngave %s%nand then %s%n%s"
                        .formatted(
                                statement,
                                outcome,
                                after.get(statement),
                                List.of(text.split(";\n", -1)).stream()
                                        .filter(part -> part.contains("CREATE") && part.contains(relation + " "))
                                        .toList()));
            }
        });
        return differences.stream().limit(5).toList();
    }

    private static String as(String user, Connection connection, String statement) {
        assertThat(outcome(connection, "BEGIN; SET LOCAL ROLE " + user)).doesNotStartWith("error");
        String outcome = outcome(connection, statement);
        outcome(connection, "ROLLBACK");
        return outcome;
    }

    /** Of its last statement: the columns and the sorted rows, the count, or the state of an error that is not internal. */
    private static String outcome(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            String outcome = "";
            boolean hasRows = statement.execute(sql);
            while (hasRows || statement.getUpdateCount() >= 0) {
                outcome = hasRows ? rows(statement.getResultSet()) : "count " + statement.getUpdateCount();
                hasRows = statement.getMoreResults();
            }
            return outcome;
        } catch (SQLException error) {
            assertThat(error.getSQLState()).as(sql + ": " + error).doesNotMatch("(XX|08|58)...");
            return "error " + error.getSQLState();
        }
    }

    private static String rows(ResultSet results) throws SQLException {
        List<String> columns = new ArrayList<>();
        for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
            columns.add(results.getMetaData().getColumnLabel(column) + " "
                    + results.getMetaData().getColumnType(column));
        }
        return columns + " " + TestCluster.rows(results).stream().sorted().toList();
    }

    private static String dump(TestCluster cluster) {
        Finished dumped = Finished.run("", "pg_dump", cluster.url(0));
        assertThat(dumped.exitCode()).as(dumped.errors()).isZero();
        return dumped.output();
    }
}
