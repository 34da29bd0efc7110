package dev.tideline.acceptance.security;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.Connections;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logins through a real LDAP server, on a secured cluster, by psql, JDBC, our own shell and HTTP. */
class CompanyLoginsTest extends SecuredCluster {
    @TempDir
    static Path folder;

    private static Slapd slapd;

    @BeforeAll
    static void start() throws IOException, InterruptedException, SQLException {
        slapd = new Slapd(folder.resolve("own"), "IP:127.0.0.1");
        Stream.of("analysts", "north", "payroll").forEach(slapd::addGroup);
        slapd.setMember("analysts", Slapd.group("north"), true);
        CLUSTER.execute(0, """
                CREATE DIRECTORY OPTIONS (url '%s', authority '%s', base '%s', bind_dn '%s', bind_password $$%s$$, name_attribute 'mail', leave_within '5 seconds');
                CREATE GROUP analysts FROM DIRECTORY 'CN=Analysts, %3$s' IN ROLE reader;
                CREATE GROUP payroll FROM DIRECTORY 'cn=payroll,%3$s';
                CREATE TABLE pay AS SELECT 1 AS n; REVOKE ALL ON pay FROM reader; GRANT SELECT ON pay TO payroll""".formatted(slapd.url(), slapd.authority(), Slapd.BASE, Slapd.ROOT, Slapd.ROOT_PASSWORD));
    }

    @AfterAll
    static void stop() {
        slapd.close();
    }

    @Test
    void aPersonAppearsAtTheFirstLoginWithTheRolesOfTheirGroups() throws SQLException {
        slapd.hire("ada", "north");
        assertThat(psql(
                                urlOf(1, "Ada@Firm.example", "ada-pw"),
                                "SELECT current_user, pg_has_role('analysts', 'USAGE'), pg_has_role('payroll', 'USAGE')")
                        .lines())
                .containsExactly("ada@firm.example|t|f");
        assertThat(run(urlOf(2, "ada@old.example", "ada-pw"), "SELECT current_user"))
                .containsExactly("ada@firm.example");
        assertThat(whoAmI("ada@firm.example:ada-pw")).isEqualTo("ada@firm.example 200");
        assertThat(whoAmI("ada@firm.example:wrong")).endsWith("401");
        try (Connection ada = Connections.open(urlOf(3, "ada"))) {
            assertFails("42501", () -> TestCluster.query(ada, "TABLE pay"));
            slapd.setMember("payroll", Slapd.person("ada"), true);
            awaitRows("SELECT 1 FROM system.members WHERE group_name = 'payroll' AND user_name = 'ada@firm.example'");
            assertThat(TestCluster.query(ada, "TABLE pay")).containsExactly("1");
        }
        assertFails("55000", () -> run(urlOf(0, "ada"), "ALTER USER CURRENT_USER PASSWORD 'own'"));
        CLUSTER.execute(0, "CREATE SCHEMA AUTHORIZATION \"ada@firm.example\"");
        assertThat(run(
                        urlOf(4, "ada"),
                        "CREATE TABLE notes AS SELECT 7; SELECT current_schema, * FROM \"ada@firm.example\".notes"))
                .containsExactly("ada@firm.example|7");
    }

    @Test
    void nobodyElseGetsIn() throws SQLException {
        slapd.hire("bo", "analysts");
        slapd.hire("outsider");
        slapd.hire("team", "analysts");
        for (String name : List.of(
                "*",
                "b*@firm.example",
                " bo@firm.example",
                "bo@firm.example)(uid=*",
                "nobody@firm.example",
                "analysts")) {
            assertFails("28P01", () -> run(urlOf(1, name, "bo-pw"), "SELECT 1"));
        }
        assertFails("28P01", () -> run(urlOf(2, "bo@firm.example", "wrong"), "SELECT 1"));
        assertThat(whoAmI("bo@firm.example:")).endsWith("401");
        assertFails("28000", () -> run(urlOf(2, "outsider"), "SELECT 1"));
        CLUSTER.execute(0, "CREATE GROUP \"team@firm.example\" IN ROLE admin");
        assertFails("28000", () -> run(urlOf(3, "team"), "SELECT 1"));
        run(urlOf(3, "bo"), "SELECT 1");
        CLUSTER.execute(0, "ALTER USER \"bo@firm.example\" NOLOGIN");
        assertFails("28000", () -> run(urlOf(3, "bo@old.example", "bo-pw"), "SELECT 1"));
        assertThat(CLUSTER.query(0, "SELECT 1 FROM system.users WHERE user_name LIKE 'outsider%'"))
                .isEmpty();
    }

    @Test
    void ourClientShowsAPasswordOnlyToANodeWhoseCertificateItHasChecked() {
        slapd.hire("cy", "analysts");
        String unchecked = urlOf(1, "cy").replaceFirst("sslrootcert=[^&]*", "sslmode=require");
        assertThat(Finished.tideline("sql", "--url", unchecked, "-c", "SELECT 1")
                        .errors())
                .contains("sslrootcert");
        assertThat(Finished.tideline("sql", "--url", urlOf(1, "cy"), "-c", "SELECT current_user")
                        .output())
                .contains("cy@firm.example");
    }

    @Test
    void aLeaverLosesOpenSessionsAndANamesakeInheritsNothing() throws SQLException {
        slapd.hire("di", "analysts");
        try (Connection di = Connections.open(urlOf(4, "di"))) {
            CLUSTER.execute(
                    0,
                    "GRANT reader TO \"di@firm.example\"",
                    "CREATE USER portal PASSWORD 'x'",
                    "GRANT \"di@firm.example\" TO portal");
            slapd.delete(Slapd.person("di"));
            awaitRows("SELECT 1 FROM system.users WHERE user_name = 'di@firm.example' AND from_directory = 'left'");
            awaitRows(
                    "SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM system.connections WHERE user_name = 'di@firm.example')");
            assertThatThrownBy(() -> TestCluster.query(di, "SELECT 1")).isInstanceOf(SQLException.class);
        }
        assertFails("28P01", () -> run(urlOf(4, "di"), "SELECT 1"));
        assertFails("42501", () -> run(url(1, "portal", "x"), "SET ROLE \"di@firm.example\""));
        slapd.hire("di");
        assertFails("28000", () -> run(urlOf(4, "di"), "SELECT 1"));
        CLUSTER.execute(0, "DROP USER \"di@firm.example\"");
        assertThat(run(urlOf(4, "di"), "SELECT 1")).containsExactly("1");
    }

    @Test
    void aLeaversViewsKeepTheRightsOfHerGroupsAndNobodyElseDoes() throws SQLException {
        slapd.hire("ivy", "analysts", "payroll");
        run(urlOf(1, "ivy"), "SELECT 1");
        CLUSTER.execute(0, """
                CREATE VIEW paid AS TABLE pay; ALTER VIEW paid OWNER TO "ivy@firm.example";
                CREATE USER deputy PASSWORD 'x' IN ROLE reader; GRANT "ivy@firm.example" TO deputy""");
        assertThat(run(url(1, "deputy", "x"), "TABLE pay")).containsExactly("1");

        slapd.delete(Slapd.person("ivy"));
        awaitRows("SELECT 1 FROM system.users WHERE user_name = 'ivy@firm.example' AND from_directory = 'left'");

        assertThat(run(url(1, "deputy", "x"), "TABLE paid")).containsExactly("1");
        assertFails("42501", () -> run(url(1, "deputy", "x"), "TABLE pay"));
        CLUSTER.execute(0, "ALTER USER \"ivy@firm.example\" NOT FROM DIRECTORY");
        assertThat(CLUSTER.query(0, "SELECT 1 FROM system.members WHERE user_name = 'ivy@firm.example'"))
                .isEmpty();
    }

    @Test
    void anOldUserCanMoveToTheDirectoryAndKeepItsGrants() throws SQLException {
        slapd.hire("ed", "analysts");
        CLUSTER.execute(
                0, "CREATE USER \"ed@firm.example\" PASSWORD 'own'", "GRANT SELECT ON pay TO \"ed@firm.example\"");
        assertFails("28P01", () -> run(urlOf(1, "ed"), "SELECT 1"));
        CLUSTER.execute(0, "ALTER USER \"ed@firm.example\" FROM DIRECTORY");
        assertFails("28P01", () -> run(urlOf(1, "ed@firm.example", "own"), "SELECT 1"));
        assertThat(run(urlOf(1, "ed"), "TABLE pay")).containsExactly("1");
    }

    @Test
    void aDirectoryThatIsDownAdmitsNobodyAndLocksOutNoAdmin() throws SQLException, IOException, InterruptedException {
        slapd.hire("flo", "analysts");
        try (Connection flo = Connections.open(urlOf(2, "flo"))) {
            slapd.close();
            try {
                assertFails("58000", () -> run(urlOf(2, "flo"), "SELECT 1"));
                assertThat(whoAmI("flo@firm.example:flo-pw")).endsWith("503");
                assertThat(CLUSTER.query(
                                2, "SELECT from_directory FROM system.users WHERE user_name = 'flo@firm.example'"))
                        .containsExactly("present");
                assertThat(TestCluster.query(flo, "SELECT 1")).containsExactly("1");
            } finally {
                slapd.restart();
            }
        }
        assertThat(run(urlOf(2, "flo"), "SELECT 1")).containsExactly("1");
    }

    @Test
    void aServerThatTakesConnectionsAndSaysNothingIsPassedOver() throws SQLException, IOException {
        slapd.hire("hal", "analysts");
        String alter = "ALTER DIRECTORY OPTIONS (url '%s')";
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String url = "ldaps://127.0.0.1:" + silent.getLocalPort();
            assertFails("58000", () -> CLUSTER.execute(0, alter.formatted(url)));
            CLUSTER.execute(0, alter.formatted(url + " " + slapd.startTlsUrl()));
            assertThat(run(urlOf(0, "hal"), "SELECT 1")).containsExactly("1");
        } finally {
            CLUSTER.execute(0, alter.formatted(slapd.url()));
        }
    }

    @Test
    void onlyAServerWithTheRightCertificateIsUsed() throws SQLException, IOException, InterruptedException {
        slapd.hire("gil", "analysts");
        String alter = "ALTER DIRECTORY OPTIONS (url '%s', authority '%s')";
        // The library does not look for a loopback address on a certificate, but does for a name.
        try (Slapd other = new Slapd(folder.resolve("other"), "DNS:elsewhere.example")) {
            for (String url : Stream.of(other.url(), other.startTlsUrl())
                    .map(url -> url.replace("127.0.0.1", "localhost"))
                    .toList()) {
                assertFails("58000", () -> CLUSTER.execute(0, alter.formatted(url, slapd.authority())));
                assertThat(assertFails("58000", () -> CLUSTER.execute(0, alter.formatted(url, other.authority()))))
                        .contains("elsewhere.example");
            }
            CLUSTER.execute(0, alter.formatted(other.url() + " " + slapd.startTlsUrl(), slapd.authority()));
            assertThat(run(urlOf(3, "gil"), "SELECT 1")).containsExactly("1");
        } finally {
            CLUSTER.execute(0, alter.formatted(slapd.url(), slapd.authority()));
        }
        for (String bad : List.of(
                "url 'http://127.0.0.1'",
                "filter '(a'",
                "base 'firm'",
                "authority 'junk'",
                "leave_within '1 second'",
                "bind_password ''")) {
            assertFails("22023", () -> CLUSTER.execute(0, "ALTER DIRECTORY OPTIONS (" + bad + ")"));
        }
        assertFails("58000", () -> CLUSTER.execute(0, "ALTER DIRECTORY OPTIONS (base 'ou=none," + Slapd.BASE + "')"));
        assertFails("42501", () -> run(urlOf(3, "gil"), "DROP DIRECTORY"));
        assertThat(run(urlOf(3, "gil"), "TABLE system.directory")).isEmpty();
        assertThat(CLUSTER.query(0, "TABLE system.directory") + CLUSTER.logs())
                .doesNotContain(Slapd.ROOT_PASSWORD, "-pw");
    }

    @Test
    void aPersonInMoreGroupsThanASearchGivesLogsInAndKeepsNoLeaverIn() throws SQLException {
        Stream.of("max", "zoe").forEach(name -> slapd.hire(name, "analysts"));
        slapd.hire("service");
        run(urlOf(1, "max"), "SELECT 1");
        run(urlOf(1, "zoe"), "SELECT 1");
        slapd.addGroupsOf(Slapd.person("max"), 520);
        String alter = "ALTER DIRECTORY OPTIONS (bind_dn '%s', bind_password $$%s$$)";
        CLUSTER.execute(0, alter.formatted(Slapd.person("service"), "service-pw"));
        try {
            // The directory lists the oldest groups first.
            slapd.addGroup("late");
            slapd.setMember("late", Slapd.person("max"), true);
            CLUSTER.execute(0, "CREATE GROUP late FROM DIRECTORY '%s'".formatted(Slapd.group("late")));
            assertThat(run(urlOf(2, "max"), "SELECT pg_has_role('late', 'USAGE')"))
                    .containsExactly("t");
            slapd.delete(Slapd.person("zoe"));
            awaitRows("SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM system.members WHERE user_name = 'zoe@firm.example')");
        } finally {
            CLUSTER.execute(0, alter.formatted(Slapd.ROOT, Slapd.ROOT_PASSWORD));
        }
    }

    @Test
    void aNameMayBeginWithADottedCapitalI() throws SQLException {
        slapd.hireUnlisted("İpek", "analysts");
        CLUSTER.execute(0, "ALTER DIRECTORY OPTIONS (name_attribute 'uid')");
        try {
            assertThat(run(urlOf(0, "İpek", "pw"), "SELECT current_user")).containsExactly("ipek");
        } finally {
            CLUSTER.execute(0, "ALTER DIRECTORY OPTIONS (name_attribute 'mail')");
        }
    }

    private static String urlOf(int node, String person) {
        return urlOf(node, person + "@firm.example", person + "-pw");
    }

    private static String urlOf(int node, String name, String password) {
        return Connections.as(
                "postgresql://" + Connections.address(CLUSTER.url(node)) + "/tideline?sslrootcert=" + authority(),
                name,
                password);
    }

    private static String whoAmI(String nameAndPassword) {
        String page = "https://127.0.0.1:" + (Connections.port(URI.create(CLUSTER.url(0))) + 1) + "/whoami";
        return Finished.run(
                        "",
                        "curl",
                        "-s",
                        "--cacert",
                        authority().toString(),
                        "-u",
                        nameAndPassword,
                        "-w",
                        "%{http_code}",
                        page)
                .output()
                .replace("\n", " ");
    }

    private static void awaitRows(String query) throws SQLException {
        while (CLUSTER.query(0, query).isEmpty()) {
            LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
        }
    }
}
