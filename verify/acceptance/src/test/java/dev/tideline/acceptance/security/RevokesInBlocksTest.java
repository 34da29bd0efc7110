package dev.tideline.acceptance.security;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.SharedCluster;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.Connections;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The latest grants decide, whatever a block's snapshot. In the admin's statements, an ampersand separates transactions. */
class RevokesInBlocksTest extends SharedCluster {
    private static final String OLD_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";

    private Connection ada;

    @BeforeAll
    static void createUsers() throws SQLException {
        CLUSTER.execute(
                0, "CREATE USER ada PASSWORD 'x' IN ROLE writer; CREATE USER bob PASSWORD 'x'; CREATE GROUP clerks");
    }

    @BeforeEach
    void makeTables() throws SQLException {
        CLUSTER.execute(0, """
                DROP SCHEMA IF EXISTS books, vault, hers CASCADE; DROP TABLE IF EXISTS mine; GRANT clerks TO ada;
                CREATE SCHEMA books; CREATE SCHEMA vault; CREATE TABLE books.pay AS SELECT 1 AS k;
                CREATE VIEW books.slips AS TABLE books.pay;
                GRANT USAGE ON SCHEMA books TO ada; GRANT ALL ON books.pay, books.slips TO clerks""");
        ada = Connections.open(CLUSTER.url(1).replaceFirst("//[^@]*@", "//ada:x@"));
    }

    @AfterEach
    void disconnect() throws SQLException {
        ada.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            REVOKE USAGE ON SCHEMA books FROM ada | TABLE books.pay                     | 42501
            REVOKE USAGE ON SCHEMA books FROM ada | INSERT INTO books.pay VALUES (2)    | 42501
            REVOKE USAGE ON SCHEMA books FROM ada | DELETE FROM books.pay               | 42501
            REVOKE USAGE ON SCHEMA books FROM ada | SET search_path = books; TABLE pay  | 42P01
            REVOKE ALL ON books.pay FROM clerks   | CREATE TABLE mine (LIKE books.pay)  | 42501
            ALTER TABLE books.pay SET SCHEMA vault | TABLE books.pay                    | 42501
            REVOKE ALL ON books.pay FROM clerks & DROP TABLE books.pay CASCADE | TABLE books.pay   | 42501
            REVOKE ALL ON books.pay FROM clerks; DROP TABLE books.pay CASCADE  | TABLE books.pay   | 42501
            REVOKE ALL ON books.slips FROM clerks & DROP VIEW books.slips      | TABLE books.slips | 42501
            DROP TABLE books.pay CASCADE & REVOKE clerks FROM ada              | TABLE books.pay   | 42501
            REVOKE USAGE ON SCHEMA books FROM ada & DROP SCHEMA books CASCADE  | TABLE books.pay   | 42501
            ALTER TABLE books.pay SET SCHEMA vault & DROP TABLE vault.pay CASCADE | TABLE books.pay | 42501
            ALTER TABLE books.pay SET SCHEMA vault & DROP SCHEMA vault CASCADE | TABLE books.pay   | 42501
            """)
    void aLaterStatementIsRefused(String admins, String hers, String code) throws SQLException {
        run(OLD_SNAPSHOT);
        CLUSTER.execute(0, admins.split("&", -1));
        assertFails(code, () -> run(hers));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO books.pay VALUES (2)                    | REVOKE USAGE ON SCHEMA books FROM ada
            SET search_path = books; INSERT INTO pay VALUES (2) | REVOKE USAGE ON SCHEMA books FROM ada
            DELETE FROM books.pay WHERE k = 1                   | REVOKE SELECT ON books.pay FROM clerks
            CREATE TABLE mine AS TABLE books.slips              | REVOKE SELECT ON books.slips FROM clerks
            """)
    void theCommitAsksAgain(String hers, String admins) throws SQLException {
        run("BEGIN; " + hers);
        CLUSTER.execute(0, admins);
        assertFails("42501", () -> run("COMMIT"));
        assertThat(CLUSTER.query(0, "TABLE books.pay")).containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource({"admin, true", "admin, false", "clerks, true", "clerks, false"})
    void aBlocksOwnGrantGoesWithTheRoleThatAllowedIt(String role, boolean grantsFirst) throws SQLException {
        String grants = "GRANT USAGE ON SCHEMA vault TO ada; GRANT SELECT ON vault.gold TO ada";
        CLUSTER.execute(0, """
                CREATE TABLE vault.gold AS SELECT 1 AS k; REVOKE clerks FROM ada;
                ALTER SCHEMA vault OWNER TO clerks; ALTER TABLE vault.gold OWNER TO clerks""", "GRANT " + role + " TO ada");
        run(OLD_SNAPSHOT + "; " + (grantsFirst ? grants : ""));
        CLUSTER.execute(0, "REVOKE " + role + " FROM ada", "GRANT writer TO ada");
        assertFails("42501", () -> run(grantsFirst ? "TABLE vault.gold" : grants));
    }

    @Test
    void aDefinitionNeedsItsPrivilegeNow() throws SQLException {
        CLUSTER.execute(0, "GRANT CREATE ON SCHEMA books TO ada");
        run(OLD_SNAPSHOT);
        CLUSTER.execute(0, "REVOKE CREATE ON SCHEMA books FROM ada");
        assertFails("42501", () -> run("CREATE TABLE books.more (k int)"));
    }

    @Test
    void aViewNeedsTheRightOfItsLatestOwner() throws SQLException {
        run(OLD_SNAPSHOT);
        CLUSTER.execute(0, "ALTER VIEW books.slips OWNER TO bob; GRANT SELECT ON books.pay TO bob");
        assertThat(run("TABLE books.slips")).containsExactly("1");
        CLUSTER.execute(0, "REVOKE SELECT ON books.pay FROM bob");
        assertFails("42501", () -> run("TABLE books.slips"));
    }

    @Test
    void aForeignTableNeedsTheRightOfItsLatestOwner(@TempDir Path folder) throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE LOCATION shelf '" + folder + "'",
                "COPY books.pay TO '" + folder + "/pay' (FORMAT parquet)",
                "CREATE FOREIGN TABLE books.filed FROM PARQUET '" + folder + "/pay'",
                "GRANT SELECT ON books.filed TO ada");
        run(OLD_SNAPSHOT);
        CLUSTER.execute(0, "ALTER TABLE books.filed OWNER TO bob", "GRANT SELECT ON LOCATION shelf TO bob");
        assertThat(run("TABLE books.filed")).containsExactly("1");
        CLUSTER.execute(0, "REVOKE SELECT ON LOCATION shelf FROM bob");
        assertFails("42501", () -> run("TABLE books.filed"));
    }

    @Test
    void aDropAloneTakesNoRightFromAnOldSnapshot() throws SQLException {
        run(OLD_SNAPSHOT);
        CLUSTER.execute(0, "DROP SCHEMA books CASCADE", "CREATE TABLE mine (k int)");
        assertThat(run("TABLE books.pay UNION ALL TABLE books.slips")).containsExactly("1", "1");
    }

    @Test
    void systemTablesHeedTheLatestGrants() throws SQLException {
        String look = """
                SELECT (SELECT count(*) FROM system.tables WHERE table_name LIKE '%pay'),
                (SELECT count(*) FROM pg_class WHERE relname = 'pay'), has_table_privilege('books.pay', 'SELECT')::int""";
        run(OLD_SNAPSHOT);
        assertThat(run(look)).containsExactly("1|1|1");
        CLUSTER.execute(0, "REVOKE ALL ON books.pay FROM clerks");
        assertThat(run(look)).containsExactly("0|0|0");
    }

    @Test
    void aBlockMayUseWhatItHasMadeAndGranted() throws SQLException {
        run("CREATE TABLE mine (k int); REVOKE INSERT ON mine FROM ada");
        run(OLD_SNAPSHOT);
        CLUSTER.execute(0, "CREATE GROUP bystanders");
        run("""
                CREATE SCHEMA hers; CREATE TABLE hers.t AS TABLE books.pay; CREATE VIEW hers.v AS TABLE hers.t;
                GRANT INSERT ON mine TO ada; ALTER TABLE mine SET SCHEMA hers; INSERT INTO hers.mine TABLE hers.v; COMMIT""");
        assertThat(run("TABLE hers.mine")).containsExactly("1");
    }

    private List<String> run(String sql) throws SQLException {
        try (Statement statement = ada.createStatement()) {
            return statement.execute(sql) ? TestCluster.rows(statement.getResultSet()) : List.of();
        }
    }
}
