package dev.tideline.acceptance.clients;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The tools that analysts already have, each the real one, over TLS and with a password. Holds docs/use/clients.md to its word. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ToolsTest {
    /** Its three rows are certain at once, and it then counts on, slowly, and is never final. A client that shows them shows rows early. */
    static final String ENDLESS =
            "WITH RECURSIVE n (x) AS (SELECT 1::bigint UNION ALL SELECT x + length(md5(repeat(x::text, 999))) / 32 FROM n)"
                    + " SELECT x FROM n WHERE x <= 3";

    private static final TestCluster CLUSTER = TestCluster.create(5, "768m");
    private static final String SCRIPTS = "src/test/resources/clients/";

    @TempDir
    Path folder;

    @BeforeAll
    static void start() throws SQLException {
        CLUSTER.local().secure().start();
        CLUSTER.execute(0, """
                CREATE USER ada PASSWORD 'lovelace' IN ROLE writer;
                ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT INSERT ON TABLES TO ada;
                CREATE TABLE parcels (id BIGINT NOT NULL, flag BOOLEAN, small SMALLINT, price DECIMAL(12,3), huge DECIMAL(38,2), ratio DOUBLE PRECISION,
                    rough REAL, label VARCHAR(20), due DATE, seen TIMESTAMP, wait INTERVAL) PARTITION BY HASH (id) PARTITIONS 4;
                INSERT INTO parcels VALUES (1, true, -7, 3.5, -123456789012345678901234567890.25, 0.25, 1.5, 'é, "x"', '1969-12-01', '2026-01-02 03:04:05.678901', '1 day');
                INSERT INTO parcels (id) VALUES (2);
                CREATE VIEW labels AS SELECT label FROM parcels;
                GRANT ALL ON parcels TO ada""");
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void psqlDescribesCopiesPointsAtMistakesShowsRowsEarlyAndCancels() throws Exception {
        Path in = Files.writeString(folder.resolve("in.csv"), "1,\"a,b\"\n2,\n");
        Path out = folder.resolve("out.csv");
        try (Screen psql = new Screen("psql -X -n -P pager=off '" + url(1) + "'")) {
            psql.shows("tideline=>").type("\\dt parc*", "Enter").shows("public \\| parcels \\| table \\| tideline");
            psql.type("\\d parcels", "Enter").shows("label +\\| character varying\\(20\\)");
            psql.type("\\dn \\l", "Enter").shows("(?s)List of schemas.* public.*List of databases.* tideline");
            psql.type("\\du a* \\ds \\df", "Enter")
                    .shows("(?s) ada +\\| +\\| \\{writer}.*Did not find any relations.*List of functions");
            psql.type("CREATE TABLE copied (n INTEGER, note TEXT);", "Enter").shows("\nCREATE TABLE\n");
            psql.type("\\copy copied FROM '" + in + "' CSV", "Enter").shows("COPY 2");
            psql.type("\\copy (SELECT * FROM copied ORDER BY n) TO '" + out + "' CSV", "Enter")
                    .shows("(?s)COPY 2.*COPY 2");
            assertThat(out).hasSameTextualContentAs(in);
            psql.type("SELECT current_user, '\uD835\uDC00' \\; SELECT wieght FROM parcels;", "Enter")
                    .shows("(?s) ada +\\|.*LINE 1: SELECT current_user, '.' ; SELECT wieght FROM parcels;\n {42}\\^");
            psql.type("\\set FETCH_COUNT 1", "Enter", "SELECT * FROM (" + ENDLESS + ") e;", "Enter")
                    .shows(" 1\n 2\n 3");
            psql.type("C-c").shows("canceling statement due to user request");
            psql.type("\\unset FETCH_COUNT", "Enter", "COPY (" + ENDLESS + ") TO STDOUT;", "Enter")
                    .shows("\n1\n2\n3");
            psql.type("C-c").shows("(?s)user request.*user request");
            psql.type("SELECT 6 * 7;", "Enter").shows(" 42\n");
        }
    }

    @Test
    void jdbcSkipsADeadHostAndFetchesRowsEarly() throws SQLException {
        String hosts = "127.0.0.1:1," + address(2) + "," + address(3);
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://" + hosts + "/tideline?targetServerType=primary&" + tls(),
                        "ada",
                        "lovelace");
                PreparedStatement early = connection.prepareStatement(ENDLESS + " AND x >= ?")) {
            connection.setAutoCommit(false);
            early.setFetchSize(1);
            // From the fifth time on, the driver names the statement and reads binary.
            for (int time = 0; time < 7; time++) {
                early.setLong(1, 1 + time % 3);
                try (ResultSet rows = early.executeQuery()) {
                    assertThat(rows.next()).isTrue();
                    assertThat(rows.getLong(1)).isEqualTo(1 + time % 3);
                }
            }
        }
    }

    @Test
    void jdbcMetadataDescribesTablesAndFindsNoKeys() throws SQLException {
        try (Connection connection = CLUSTER.connect(2)) {
            DatabaseMetaData about = connection.getMetaData();
            assertThat(pick(about.getCatalogs(), "TABLE_CAT")).containsExactly("tideline");
            assertThat(pick(about.getSchemas(), "TABLE_SCHEM")).contains("public", "system");
            assertThat(pick(
                            about.getTables(null, "public", "%els", new String[] {"TABLE", "VIEW"}),
                            "TABLE_NAME",
                            "TABLE_TYPE"))
                    .containsExactly("parcels|TABLE", "labels|VIEW");
            assertThat(pick(about.getTables(null, null, null, null), "TABLE_SCHEM", "TABLE_NAME"))
                    .contains("system|nodes");
            assertThat(pick(
                            about.getColumns(null, null, "parcels", "%"),
                            "COLUMN_NAME",
                            "TYPE_NAME",
                            "COLUMN_SIZE",
                            "IS_NULLABLE"))
                    .hasSize(11)
                    .containsSubsequence(
                            "id|int8|19|NO", "price|numeric|12|YES", "label|varchar|20|YES", "wait|interval|49|YES");
            assertThat(pick(about.getTypeInfo(), "TYPE_NAME")).contains("int8", "numeric", "interval");
            for (ResultSet none : List.of(
                    about.getPrimaryKeys(null, "public", "parcels"),
                    about.getImportedKeys(null, "public", "parcels"),
                    about.getExportedKeys(null, "public", "parcels"),
                    about.getIndexInfo(null, "public", "parcels", false, true),
                    about.getFunctions(null, "public", "%"),
                    about.getUDTs(null, "public", "%", null),
                    about.getBestRowIdentifier(null, "public", "parcels", 0, true),
                    about.getProcedures(null, "public", "%"))) {
                assertThat(none.next()).isFalse();
            }
            assertThat(pick(about.getTablePrivileges(null, "public", "parcels"), "GRANTEE", "PRIVILEGE"))
                    .contains("ada|DELETE", "reader|SELECT");
            CLUSTER.execute(0, "CREATE TABLE indexed (a INTEGER, b TEXT)", "CREATE INDEX by_b ON indexed (b, a)");
            assertThat(pick(about.getIndexInfo(null, "public", "indexed", false, true), "INDEX_NAME", "COLUMN_NAME"))
                    .containsExactly("by_b|b", "by_b|a");
            assertThat(about.getSQLKeywords()).contains("ilike");
            assertThat(about.getMaxColumnNameLength()).isEqualTo(63);
            assertThat(about.getDefaultTransactionIsolation()).isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
        }
    }

    @Test
    void privilegesFollowRoles() throws SQLException {
        CLUSTER.execute(0, "CREATE USER rita PASSWORD 'lovelace' IN ROLE reader");
        String url = "jdbc:postgresql://" + address(2) + "/tideline?hideUnprivilegedObjects=true&" + tls();
        String query = "SELECT has_table_privilege(c.oid, 'SELECT'), has_table_privilege(c.oid, 'insert, DELETE')"
                + " FROM pg_class c WHERE relname = 'parcels'";
        try (Connection reader = DriverManager.getConnection(url, "rita", "lovelace");
                Connection writer = DriverManager.getConnection(url, "ada", "lovelace")) {
            assertThat(TestCluster.query(reader, query)).containsExactly("t|f");
            assertThat(TestCluster.query(writer, query)).containsExactly("t|t");
            DatabaseMetaData about = reader.getMetaData();
            assertThat(pick(about.getTables(null, "public", "parcels", null), "TABLE_NAME"))
                    .containsExactly("parcels");
            assertThat(pick(about.getSchemas(), "TABLE_SCHEM")).contains("public");
            assertThat(pick(about.getTypeInfo(), "TYPE_NAME")).contains("int8");
        }
    }

    @Test
    void informationSchemaTakesOrdinarySql() throws SQLException {
        assertThat(CLUSTER.query(3, """
                        SELECT table_name, table_type, count(*), max(numeric_precision), view_definition
                        FROM information_schema.tables JOIN information_schema.columns USING (table_schema, table_name)
                            LEFT JOIN information_schema.views USING (table_schema, table_name)
                        WHERE table_schema IN (SELECT schema_name FROM information_schema.schemata) AND table_name ~ '^(lab|parc)els'
                        GROUP BY 1, 2, 5 ORDER BY 1"""))
                .containsExactly("labels|VIEW|1|NULL|SELECT label FROM parcels;", "parcels|BASE TABLE|11|64|NULL");
        String views = "table_constraints, key_column_usage, referential_constraints, routines"
                .replaceAll("\\w+", "information_schema.$0");
        assertThat(CLUSTER.query(3, "SELECT 1 FROM pg_tables, pg_views, " + views))
                .isEmpty();
        assertThat(CLUSTER.query(3, "SELECT 'a::regproc OPERATOR(pg_catalog.=)' FROM pg_database"))
                .containsExactly("a::regproc OPERATOR(pg_catalog.=)");
        assertFails("0A000", () -> CLUSTER.execute(3, "CREATE TABLE pg_class (x INTEGER)"));
    }

    @Test
    void psycopgFillsPandas() {
        // Debian's packages are for Debian's Python, whatever else is on the path.
        assertOk(Finished.run("", "/usr/bin/python3", SCRIPTS + "analyst.py", url(3), ENDLESS));
    }

    @Test
    void nodePostgresReadsAndWrites() {
        Finished install = Finished.run(
                "",
                "npm",
                "install",
                "--prefix",
                "target/node",
                "--prefer-offline",
                "--no-audit",
                "--ignore-scripts",
                "pg@8.23.1",
                "pg-cursor@2.22.1");
        assertThat(install.exitCode()).as(install.errors()).isZero();
        assertOk(Finished.run(
                "", "env", "NODE_PATH=target/node/node_modules", "node", SCRIPTS + "application.js", url(4), ENDLESS));
    }

    @Test
    void duckDbReadsWhatIsExportedAndLoadTakesItBack() throws Exception {
        String query = "SELECT * FROM parcels ORDER BY id";
        CLUSTER.execute(0, "CREATE TABLE returned AS SELECT * FROM parcels WHERE false");
        Path parquet = export("parcels", "parcels.parquet");
        Path csv = export(query, "parcels.csv.gz");
        Path large = export(
                "SELECT n, 'row ' || n AS name FROM generate_series(1, 500) a, generate_series(1, 400) n",
                "large.parquet");
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
            String asText = "SELECT columns(*)::text FROM '%s' ORDER BY id";
            assertThat(TestCluster.query(duck, asText.formatted(parquet)))
                    .containsExactly(
                            "1|true|-7|3.500|-123456789012345678901234567890.25|0.25|1.5|é, \"x\"|1969-12-01|2026-01-02 03:04:05.678901|1 day",
                            "2" + "|NULL".repeat(10));
            assertThat(TestCluster.query(duck, "SELECT column_type FROM (DESCRIBE '" + parquet + "')"))
                    .containsExactly(
                            "BIGINT BOOLEAN SMALLINT DECIMAL(12,3) DECIMAL(38,2) DOUBLE FLOAT VARCHAR DATE TIMESTAMP VARCHAR"
                                    .split(" "));
            assertThat(TestCluster.query(duck, "SELECT count(*), sum(n), max(name) FROM '" + large + "'"))
                    .containsExactly("200000|40100000|row 99");
        }
        assertThat(Finished.tideline("load", "--url", url(1), "returned", parquet.toString(), csv.toString())
                        .output())
                .startsWith("Saved 4 rows");
        assertThat(CLUSTER.query(0, "SELECT DISTINCT * FROM returned ORDER BY id"))
                .isEqualTo(CLUSTER.query(0, query));
    }

    @Test
    void averagesQuotientsAndPowersAreExportedAsNumbers() throws Exception {
        CLUSTER.execute(0, """
                CREATE TABLE ratios AS SELECT n, avg(n) AS mean, -1 / (n * 3.0) AS third, round(power(1.15, n), 2) AS grown,
                  nullif(n, n) / 2.0 AS nothing, 'é' || n AS name FROM generate_series(1, 3) n GROUP BY n""");
        CLUSTER.execute(0, "CREATE TABLE ratios_again AS SELECT * FROM ratios WHERE false");
        Path exact = export("ratios", "ratios.parquet");
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
            String types = "SELECT string_agg(column_type, ' ') FROM (DESCRIBE '%s')";
            assertThat(TestCluster.query(duck, types.formatted(exact)))
                    .containsExactly("INTEGER DECIMAL(38,18) DECIMAL(38,20) DECIMAL(38,2) DECIMAL(38,18) VARCHAR");
        }
        assertThat(Finished.tideline("load", "--url", url(1), "ratios_again", exact.toString())
                        .output())
                .startsWith("Saved 3 rows");
        assertThat(CLUSTER.query(0, "SELECT * FROM ratios_again ORDER BY n"))
                .isEqualTo(CLUSTER.query(0, "SELECT * FROM ratios ORDER BY n"));
    }

    @Test
    void numbersThatNoDecimalHoldsAreExportedWithAllTheirDigits() throws Exception {
        CLUSTER.execute(0, """
                CREATE TABLE spans AS SELECT n, 1e6 + (1 / (n * 3.0)) * (1 / (n * 3.0)) AS square,
                  exp(100.0 * (n - 2)) AS spread, n * 1e400 AS huge FROM generate_series(1, 3) n""");
        CLUSTER.execute(0, "CREATE TABLE spans_again AS SELECT * FROM spans WHERE false");
        String file = folder.resolve("spans.parquet").toString();
        Finished export = Finished.tideline("export", "--url", url(0), "spans", file);
        assertThat(Finished.tideline("load", "--url", url(1), "spans_again", file)
                        .output())
                .startsWith("Saved 3 rows");
        assertThat(CLUSTER.query(0, "SELECT * FROM spans_again ORDER BY n"))
                .isEqualTo(CLUSTER.query(0, "SELECT * FROM spans ORDER BY n"));
        assertThat(export.errors()).contains("\"square\" is text", "\"spread\" is text", "\"huge\" is text");
    }

    @Test
    void anExportThatFailsLeavesTheOldFile() throws Exception {
        Path file = Files.writeString(folder.resolve("kept.csv"), "old");
        String failsLate = ENDLESS.replace("/ 32", "/ 32 + 0 * (1 / (5000 - x))");
        Finished run = Finished.tideline("export", "--url", url(0), failsLate, file.toString());
        assertThat(run.errors()).contains("ERROR 22012", "Nothing was written");
        assertThat(run.exitCode()).isOne();
        assertThat(file).hasContent("old");
        assertThat(folder.toFile().list()).containsExactly("kept.csv");
    }

    private Path export(String source, String name) {
        Finished run = Finished.tideline(
                "export", "--url", url(0), source, folder.resolve(name).toString());
        assertThat(run.errors()).startsWith("FINAL: ");
        assertThat(run.exitCode()).isZero();
        return folder.resolve(name);
    }

    private static void assertOk(Finished script) {
        assertThat(script.lines()).as(script.errors()).containsExactly("ok");
    }

    private static List<String> pick(ResultSet results, String... labels) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (results.next()) {
            List<String> values = new ArrayList<>();
            for (String label : labels) {
                values.add(results.getString(label));
            }
            rows.add(String.join("|", values));
        }
        return rows;
    }

    private static String url(int node) {
        return "postgresql://ada:lovelace@" + address(node) + "/tideline?" + tls();
    }

    private static String address(int node) {
        return "127.0.0.1:" + URI.create(CLUSTER.url(node)).getPort();
    }

    private static String tls() {
        return "sslmode=verify-full&sslrootcert="
                + CLUSTER.local().dataDirectory(0).resolve("authority.pem");
    }
}
