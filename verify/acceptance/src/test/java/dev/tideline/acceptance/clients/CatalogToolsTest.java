package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.SharedCluster;
import dev.tideline.acceptance.sql.Postgres;
import dev.tideline.cli.LocalCluster;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real tools that read PostgreSQL's catalog. Each has a script in {@code src/test/resources/tools}. */
class CatalogToolsTest extends SharedCluster {
    @BeforeAll
    static void createTrips() throws SQLException {
        CLUSTER.execute(0, """
                CREATE TABLE trips (id bigint, carrier text, charge numeric(10,2), booked_at timestamp);
                INSERT INTO trips VALUES (1, 'north', 9.50, '2026-03-02 08:00'), (2, 'south', 20, '2026-04-09 17:30')""", "CREATE INDEX ON trips (id)", "CREATE VIEW v AS SELECT * FROM trips");
    }

    @ParameterizedTest
    @ValueSource(strings = {"psql", "pg_dump", "dbt", "asyncpg", "odbc", "dbplyr"})
    void aToolFromDebianWorks(String tool) {
        run(tool);
    }

    @Test
    void aDumpKeepsATablesPartitions() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE dumped_keys (id bigint) PARTITION BY HASH (id) PARTITIONS 7");
        Finished dump = Finished.run("", "pg_dump", CLUSTER.url(1), "-t", "dumped_keys");
        CLUSTER.execute(0, "DROP TABLE dumped_keys");
        assertThat(dump.exitCode()).as(dump.errors()).isZero();
        assertThat(dump.output()).as("its partitions").containsIgnoringCase("partition");
    }

    @Test
    void postgresImportsAndReadsATable() {
        try (Postgres hub = new Postgres()) {
            run("postgres_fdw", "HUB=" + hub.url());
        }
    }

    /** Each takes up to 1.5 GB, and needs micromamba. */
    @Tag("long")
    @ParameterizedTest
    @CsvSource({
        "psql, postgresql=18",
        "pg_dump, postgresql=18",
        "pgcli, pgcli=4.4.0",
        "sqlalchemy, sqlalchemy=2.0.50 pandas=3.0.6 psycopg=3.3.3 psycopg2=2.9.11",
        "ibis, ibis-framework=12.0.0 psycopg=3.3.3",
        "connectorx, connectorx=0.3.3 polars=1.5.0 pyarrow=17.0.0",
        "adbc, adbc-driver-postgresql=0.11.0 importlib_resources pyarrow",
        "superset, superset=4.1.2 flask-limiter=3.8.0 marshmallow=3.26.2 setuptools=80.10.2"
    })
    void aToolFromCondaForgeWorks(String tool, String packages, @TempDir Path folder) {
        Path home = folder.resolve(tool);
        Finished install =
                Finished.run("", ("micromamba create -q -y -c conda-forge -p " + home + " " + packages).split(" ", -1));
        assertThat(install.exitCode()).as(install.errors()).isZero();
        int webPort = IntStream.range(15000, 15100)
                .filter(LocalCluster::isFree)
                .findFirst()
                .orElseThrow();
        run(tool, "TOOL=" + home, "WEB_PORT=" + webPort, "PATH=" + home.resolve("bin") + ":" + System.getenv("PATH"));
    }

    private static void run(String tool, String... variables) {
        List<String> command = new ArrayList<>(List.of(
                "env",
                "URL=" + CLUSTER.url(1),
                "PORT=" + URI.create(CLUSTER.url(1)).getPort()));
        command.addAll(List.of(variables));
        command.addAll(List.of("bash", "-e", "src/test/resources/tools/" + tool + ".sh"));
        Finished script = Finished.run("", command.toArray(String[]::new));
        assertThat(script.exitCode()).as(script.output() + script.errors()).isZero();
    }
}
