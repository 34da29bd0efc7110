package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.MavenJars;
import dev.tideline.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The real programs. Each migrates a schema to its first version, then to its second, and then finds nothing to do. */
@Timeout(300)
class MigrationToolsTest {
    private static final String FILES = "src/test/resources/migrations/";
    private static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();
    private static final Path JARS = Path.of("target/migration-tools").toAbsolutePath();

    @AutoClose
    private static final TestCluster cluster = TestCluster.start(5);

    @BeforeAll
    static void install() {
        MavenJars.fetch(FILES + "pom.xml", JARS);
    }

    @Test
    void flyway() throws SQLException {
        List<String> ran = Stream.of("1", "2", "2")
                .map(version -> run(JAVA, "-cp", JARS + "/*", FILES + "RunFlyway.java", jdbcUrl(), version)
                        .lines()
                        .getLast())
                .toList();
        assertThat(ran).containsExactly("ran 1", "ran 1", "ran 0");
        assertMigrated("by_flyway");
    }

    @Test
    void liquibase() throws SQLException {
        cluster.execute(0, "CREATE SCHEMA by_liquibase");
        for (int changeSets : List.of(1, 2, 2)) {
            run(
                    JAVA,
                    "-cp",
                    JARS + "/*",
                    "liquibase.integration.commandline.LiquibaseCommandLine",
                    "--analytics-enabled=false",
                    "update-count",
                    "--count=" + changeSets,
                    "--url=" + jdbcUrl(),
                    "--username=tideline",
                    "--default-schema-name=by_liquibase",
                    "--changelog-file=" + FILES + "liquibase.yaml");
        }
        assertMigrated("by_liquibase");
    }

    @Test
    void alembic() throws SQLException {
        run(
                "/usr/bin/python3",
                "-m",
                "pip",
                "install",
                "-q",
                "--upgrade",
                "--target",
                "target/alembic",
                "alembic==1.20.0",
                "sqlalchemy==2.1.1");
        cluster.execute(0, "CREATE SCHEMA by_alembic");
        for (String revision : List.of("first", "head", "head")) {
            run(
                    "env",
                    "PYTHONPATH=target/alembic",
                    "URL=" + cluster.url(1),
                    "/usr/bin/python3",
                    "-B",
                    "-m",
                    "alembic",
                    "-c",
                    FILES + "alembic.ini",
                    "upgrade",
                    revision);
        }
        assertMigrated("by_alembic");
    }

    private static void assertMigrated(String schema) throws SQLException {
        assertThat(cluster.query(2, "SELECT id, code, rating + 1 FROM " + schema + ".carriers ORDER BY id"))
                .containsExactly("1|north|5", "2|south|6", "3|east|4");
    }

    private static String jdbcUrl() {
        return "jdbc:" + cluster.url(1).replaceFirst("//[^@]*@", "//");
    }

    private static Finished run(String... command) {
        Finished finished = Finished.run("", command);
        assertThat(finished.exitCode())
                .as(finished.output() + finished.errors())
                .isZero();
        return finished;
    }
}
