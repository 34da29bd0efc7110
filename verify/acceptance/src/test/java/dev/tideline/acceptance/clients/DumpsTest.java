package dev.tideline.acceptance.clients;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.acceptance.sql.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** pg_dump carries what PostgreSQL has no statement for. */
class DumpsTest {
    @Test
    void aDumpKeepsKeysRetentionForeignTablesAndAggregates(@TempDir Path lake) throws Exception {
        try (TestCluster cluster = TestCluster.start(5);
                Postgres postgres = new Postgres()) {
            String url = cluster.url(0);
            cluster.execute(
                    0,
                    "CREATE USER ann PASSWORD 'a long password' IN ROLE writer",
                    "CREATE LOCATION lake '" + lake + "'",
                    "COPY (SELECT 1::bigint AS a, 2::bigint AS b) TO '" + lake + "/pairs' (FORMAT parquet)",
                    """
                    CREATE TABLE legs (gone int, "it's" bigint, day date) PARTITION BY HASH (day, "it's") PARTITIONS 7;
                    ALTER TABLE legs DROP gone; INSERT INTO legs VALUES (1, current_date);
                    ALTER TABLE legs SET (retention = '90 days', retention_column = day, sort_key = '"it''s", day');
                    CREATE FOREIGN TABLE pairs FROM PARQUET '%s/pairs';
                    ALTER TABLE pairs RENAME a TO c; ALTER TABLE pairs RENAME b TO a;
                    COMMENT ON TABLE pairs IS 'two'; GRANT SELECT ON pairs TO ann;
                    CREATE AGGREGATE total(x BIGINT) RETURNS BIGINT STATE (s BIGINT) LIFT (x) MERGE (a.s + b.s) FINALIZE (s);
                    CREATE MATERIALIZED VIEW days AS SELECT day FROM legs; CREATE VIEW summed AS SELECT total(a) FROM pairs""".formatted(lake));
            assertThat(dump(url)).contains("PARTITIONS 7", "90 days", "sort_key", "FROM PARQUET", "LIFT (x)");
            String asAnn = url.replaceFirst("//[^@]*@", "//ann:a%20long%20password@");
            assertThat(Finished.run("ALTER AGGREGATE total(bigint) OWNER TO ann", "psql", "-X", asAnn)
                            .errors())
                    .contains("owner");
            cluster.execute(0, "ALTER AGGREGATE total(bigint) OWNER TO ann");
            String dump = dump(url);
            cluster.execute(0, "DROP TABLE legs, pairs CASCADE; DROP AGGREGATE total");

            restore(dump, url);

            assertThat(dump(url)).isEqualTo(dump).contains("total(bigint) OWNER TO ann");
            assertThat(cluster.query(1, "TABLE summed")).containsExactly("2");
            assertThat(cluster.query(1, "TABLE pg_constraint")).isEmpty();

            restore(dump(url, "--clean", "--if-exists"), url);
            restore(dump(url, "--clean", "--quote-all-identifiers"), url);
            String archive = lake.resolve("archive").toString();
            dump(url, "-Fc", "-f", archive);
            Finished restored = Finished.run("", "pg_restore", "--clean", "-d", url, archive);
            assertThat(restored.exitCode()).as(restored.errors()).isZero();
            assertThat(dump(url)).isEqualTo(dump);

            String table = dump(url, "-Ox", "-t", "legs");
            restore(table, postgres.url());
            cluster.execute(0, "DROP TABLE legs CASCADE");
            restore(dump(postgres.url(), "-Ox", "--no-table-access-method"), url);
            assertThat(dump(url, "-Ox", "-t", "legs")).isEqualTo(table);
        }
    }

    @Test
    void constraintsAreRestoredAndUndropped() throws Exception {
        try (TestCluster cluster = TestCluster.start(5)) {
            String url = cluster.url(0);
            cluster.execute(0, """
        CREATE TABLE depots (id serial PRIMARY KEY, built timestamp(0), code text UNIQUE, docks int CHECK ((docks) > (0)));
        CREATE TYPE size AS ENUM ('small', 'large'); CREATE TABLE sized (s size DEFAULT 'small'::size, c char(3));
        INSERT INTO sized VALUES ('large', 'a'); CREATE VIEW larger AS SELECT s FROM sized WHERE s > 'small'::size;
        CREATE SCHEMA app; CREATE TYPE app."My Stage" AS ENUM ('a'); CREATE TABLE app.staged (s app."My Stage"[], g geometry(Point, 4326), d STRUCT("order" int));
        CREATE FUNCTION staged_rows() RETURNS SETOF app.staged LANGUAGE sql AS 'TABLE app.staged'; CREATE VIEW orders AS SELECT (d).order FROM app.staged;
        CREATE TABLE visits (depot int REFERENCES depots ON DELETE CASCADE NOT ENFORCED, n int);
        INSERT INTO depots (code, docks) VALUES ('a', 2); INSERT INTO visits VALUES (1, -1); CREATE UNIQUE INDEX ON visits (n);
        ALTER TABLE visits ADD CHECK (n > 0) NOT VALID; ALTER TABLE depots RENAME docks TO "Docks\"""");
            cluster.execute(0, "ALTER SYSTEM SET keep_history = '1 hour'");
            String dump = dump(url);
            assertThat(dump)
                    .contains(
                            "PRIMARY KEY (id)",
                            "UNIQUE (code)",
                            "ON DELETE CASCADE NOT ENFORCED",
                            "NOT VALID",
                            "CREATE TYPE public.size AS ENUM",
                            "c character(3)",
                            "g geometry(Point,4326)",
                            "UNIQUE INDEX",
                            "(\"Docks\") > (0)");

            restore(dump(url, "--clean"), url);
            assertThat(dump(url)).isEqualTo(dump);
            cluster.execute(0, "DROP TABLE depots, visits", "UNDROP TABLE visits", "UNDROP TABLE depots");

            assertThat(dump(url)).isEqualTo(dump);
            cluster.execute(
                    0,
                    "CREATE TABLE t (a int PRIMARY KEY)",
                    "DROP TABLE t",
                    "CREATE TABLE t (a int PRIMARY KEY)",
                    "UNDROP TABLE t AS old_t");
            assertFails("23505", () -> cluster.execute(1, "INSERT INTO depots VALUES (2, NULL, 'a', 1)"));
            assertFails("23514", () -> cluster.execute(1, "INSERT INTO depots VALUES (2, NULL, 'b', 0)"));
            assertThat(cluster.query(2, "INSERT INTO depots DEFAULT VALUES RETURNING id"))
                    .containsExactly("2");
        }
    }

    @Test
    void aViewThatNamesAnIndexIsRestored() throws Exception {
        try (TestCluster cluster = TestCluster.start(5)) {
            String url = cluster.url(0);
            cluster.execute(0, """
                    CREATE TABLE legs (n int); CREATE INDEX by_n ON legs (n);
                    CREATE VIEW named AS SELECT 'by_n'::regclass::text AS a; CREATE VIEW above AS TABLE named""");
            String dump = dump(url);
            cluster.execute(0, "DROP VIEW named CASCADE; DROP TABLE legs");

            restore(dump, url);
            restore(dump(url, "--clean"), url);
            restore(dump(url, "--clean", "--quote-all-identifiers"), url);

            assertThat(dump(url)).isEqualTo(dump);
            assertThat(cluster.query(1, "TABLE above")).containsExactly("by_n");
        }
    }

    @Test
    void computedDecimalsAreRestoredWithTheirDigitsAndNeverRounded() throws Exception {
        try (TestCluster cluster = TestCluster.start(5)) {
            String figures =
                    " AS SELECT avg(n) AS mean, 1e-30 / 3 AS tiny, ARRAY[0.50] AS list, 0.5 AS half FROM generate_series(1, 2) n";
            cluster.execute(0, "CREATE TABLE means" + figures);
            cluster.execute(0, "CREATE TABLE keyed PARTITION BY HASH (mean) PARTITIONS 3" + figures);
            List<String> rows = cluster.query(0, "TABLE means");
            String dump = dump(cluster.url(0));
            cluster.execute(0, "DROP TABLE means, keyed");

            restore(dump, cluster.url(0));

            for (String table : List.of("means", "keyed")) {
                assertThat(cluster.query(0, "TABLE " + table)).isEqualTo(rows);
                assertThatThrownBy(() -> cluster.execute(0, "INSERT INTO " + table + " (half) VALUES (0.25)"))
                        .hasFieldOrPropertyWithValue("SQLState", "22003");
            }
        }
    }

    @Test
    void quotedTimesAreRestoredAsTheSameMomentsInAnyZone() throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            String url = cluster.url(0);
            cluster.execute(0, """
                    SET TIME ZONE 'Asia/Tokyo'; CREATE USER ann PASSWORD 'a long password' IN ROLE reader;
                    CREATE TABLE pings (
                        at timestamptz DEFAULT '2026-03-01 09:30' CHECK (at >= '2026-03-01' OR day < '2026-03-01'),
                        day date DEFAULT '2026-03-02', marks timestamptz[] DEFAULT '{2026-03-01,NULL}');
                    INSERT INTO pings (at) VALUES ('2026-03-01 00:00'), ('2026-03-01 12:00');
                    ALTER TABLE pings ENABLE ROW LEVEL SECURITY;
                    CREATE POLICY early ON pings USING (at < '2026-03-01 06:00' AND 'pings'::regclass IS NOT NULL);
                    CREATE VIEW late AS SELECT at, '2026-03-01' AS note FROM pings WHERE at > timestamptz '2026-03-01 06:00'
                        UNION SELECT '2026-07-01', '';
                    CREATE VIEW above AS SELECT count(*) FROM late
                        WHERE at IN ('2026-03-01 12:00', '2026-06-30 15:00Z') AND pg_has_role('reader', 'member') IS NOT NULL;
                    CREATE MATERIALIZED VIEW kept AS SELECT count(*) FROM pings WHERE at = ANY ('{"2026-03-01 12:00"}')""");
            assertFails(
                    "0A000", () -> cluster.execute(0, "ALTER TABLE pings ADD CHECK ('pings'::regclass IS NOT NULL)"));
            String dump = dump(url);
            cluster.execute(0, "DROP TABLE pings CASCADE");

            restore("SET TIME ZONE 'America/Denver';" + dump, url);

            assertThat(dump(url)).contains("'2026-03-01' AS note", "day < '2026-03-01')");
            assertThat(cluster.query(0, "TABLE above")).containsExactly("2");
            assertThat(cluster.query(0, "TABLE kept")).containsExactly("1");
            assertThat(Finished.run("SET ROLE ann; SELECT count(*) FROM pings", "psql", "-XqAt", url)
                            .lines())
                    .containsExactly("1");
            assertThat(cluster.query(0, """
                    INSERT INTO pings DEFAULT VALUES RETURNING at = '2026-03-01 00:30Z' AND marks[1] = '2026-02-28 15:00Z'""")).containsExactly("t");
        }
    }

    @Test
    void anIdentityIsASequenceToTools() throws Exception {
        try (TestCluster cluster = TestCluster.start(1);
                Postgres postgres = new Postgres()) {
            String url = cluster.url(0);
            String tables = """
                    CREATE TABLE a_b (c bigint GENERATED ALWAYS AS IDENTITY (START 100 INCREMENT 5) PRIMARY KEY, n int);
                    CREATE TABLE a (b_c smallint GENERATED BY DEFAULT AS IDENTITY (INCREMENT -1) PRIMARY KEY, n int);
                    CREATE TABLE "Un used" (n int, "Id" serial PRIMARY KEY)""";
            String draw = "INSERT INTO a_b (n) VALUES (1), (2); INSERT INTO a (n) VALUES (1), (2)";
            cluster.execute(0, tables, draw);
            assertThat(cluster.query(0, """
                    SELECT seqtypid::regtype, seqstart, seqincrement, seqmin, seqmax FROM pg_sequence
                    WHERE seqrelid = pg_get_serial_sequence('public.a', 'b_c')::regclass""")).containsExactly("smallint|-1|-1|-32768|-1");
            assertThat(cluster.query(0, """
                    SELECT identity_start, identity_increment, pg_get_serial_sequence(table_name, column_name)
                    FROM information_schema.columns WHERE table_name = 'a_b' ORDER BY ordinal_position""")).containsExactly("100|5|public.a_b_c_seq1", "NULL|NULL|NULL");
            String data = dump(url, "--data-only");
            String whole = dump(url, "-Ox");

            cluster.execute(0, "DROP TABLE a_b, a, \"Un used\"", tables);
            try (Connection loading = cluster.connect(0);
                    Statement beside = loading.createStatement()) {
                // As in a parallel restore.
                beside.execute("BEGIN; INSERT INTO a VALUES (7, 7)");
                restore(data, url);
                beside.execute("COMMIT");
            }
            cluster.execute(0, draw);
            assertThat(cluster.query(0, "INSERT INTO \"Un used\" (n) VALUES (0) RETURNING \"Id\""))
                    .containsExactly("1");
            restore(whole + "SET search_path = public;" + draw, postgres.url());

            assertThat(cluster.query(
                            0, "SELECT setval(pg_get_serial_sequence('a_b', 'c'), max(c) * 0 + 9000000) FROM a_b"))
                    .containsExactly("9000000");
            assertThat(cluster.query(0, "SELECT last_value, is_called FROM a_b_c_seq1"))
                    .containsExactly("9000000|t");
            assertThat(cluster.query(0, "INSERT INTO a_b (n) VALUES (3) RETURNING c"))
                    .containsExactly("9000005");
            cluster.execute(0, "SELECT setval('a_b_c_seq1', 7, false); INSERT INTO a_b (n) VALUES (4)");
            assertThat(cluster.query(0, "SELECT c FROM a_b WHERE n = 4")).containsExactly("7");
            assertFails("42P01", () -> cluster.execute(0, "SELECT setval('a_n_seq', 1)"));
            assertFails("0A000", () -> cluster.execute(0, "CREATE VIEW v AS TABLE a_b_c_seq"));

            cluster.execute(0, """
                    CREATE USER ann IN ROLE writer; REVOKE ALL ON a FROM reader;
                    ALTER TABLE a_b ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON a_b USING (c = 100)""");
            assertFails("42501", () -> cluster.execute(0, "SET ROLE ann", "SELECT setval('a_b_c_seq1', 1)"));
            assertFails("42501", () -> cluster.execute(0, "SET ROLE ann", "TABLE a_b_c_seq"));
            String asAnn =
                    "SET ROLE ann; TABLE a_b_c_seq1; SELECT last_value FROM pg_sequences WHERE sequencename LIKE 'a%'";
            assertThat(Finished.run(asAnn, "psql", "-XqAt", "-P", "null=-", url).lines())
                    .containsExactly("100|0|t", "-");
        }
    }

    @Test
    void aParallelRestoreAddsConstraintsAndPoliciesAfterTheRows(@TempDir Path folder) throws Exception {
        try (TestCluster cluster = TestCluster.start(1)) {
            String archive = folder.resolve("archive").toString();
            cluster.execute(0, """
                    CREATE TABLE depots (id serial PRIMARY KEY, day date); CREATE TABLE visits (depot int REFERENCES depots);
                    INSERT INTO depots (day) SELECT current_date FROM generate_series(1, 100000); INSERT INTO visits SELECT id FROM depots;
                    ALTER TABLE depots SET (retention = '90 days', retention_column = day); ALTER TABLE visits ADD CHECK (depot > 0) NOT VALID;
                    ALTER TABLE visits ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON visits USING (depot = 1)""");
            dump(cluster.url(0), "-Fc", "-f", archive);
            cluster.execute(0, "DROP TABLE visits, depots");

            Finished restored = Finished.run("", "pg_restore", "--jobs", "4", "-d", cluster.url(0), archive);

            assertThat(restored.exitCode()).as(restored.errors()).isZero();
            assertThat(cluster.query(0, "INSERT INTO depots DEFAULT VALUES RETURNING id > 100000"))
                    .containsExactly("t");
            assertThat(cluster.query(0, "SELECT count(*) FROM depots JOIN visits ON depot = id"))
                    .containsExactly("100000");
        }
    }

    /** Without the key that psql is given anew in each. */
    private static String dump(String... arguments) {
        Finished dump = Finished.run(
                "", Stream.concat(Stream.of("pg_dump"), Stream.of(arguments)).toArray(String[]::new));
        assertThat(dump.exitCode()).as(dump.errors()).isZero();
        return dump.output().replaceAll("(?m)^.(un)?restrict .*$", "");
    }

    private static void restore(String dump, String url) {
        Finished psql = Finished.run(dump, "psql", "-Xq", "-v", "ON_ERROR_STOP=1", url);
        assertThat(psql.exitCode()).as(psql.errors()).isZero();
    }
}
