package dev.tideline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The simple protocol and COPY, as psql speaks them. */
class PsqlTest extends SharedCluster {
    @Test
    void copyGoesInAndOutInBothFormats() {
        Finished run = psql(1, """
                CREATE TABLE notes (id INTEGER NOT NULL, note TEXT, due DATE) PARTITION BY HASH (id) PARTITIONS 4;
                COPY notes FROM STDIN;
                1\ttab\\there\t2026-01-02
                2\t\\N\t\\N
                \\.
                COPY notes (note, id) FROM STDIN WITH (FORMAT csv, HEADER);
                note,id
                "a, ""b""\",3
                "",4
                \\.
                COPY (SELECT * FROM notes ORDER BY id) TO STDOUT;
                COPY (SELECT id, note FROM notes ORDER BY id) TO STDOUT CSV HEADER;
                """);
        assertThat(run.errors()).isEmpty();
        assertThat(run.lines())
                .containsExactly(
                        "CREATE TABLE",
                        "COPY 2",
                        "COPY 2",
                        "1\ttab\\there\t2026-01-02",
                        "2\t\\N\t\\N",
                        "3\ta, \"b\"\t\\N",
                        "4\t\t\\N",
                        "id,note",
                        "1,tab\there",
                        "2,",
                        "3,\"a, \"\"b\"\"\"",
                        "4,\"\"");
    }

    @Test
    void aBadRowFailsTheWholeCopyAndIsNamed() {
        Finished run = psql(2, """
                CREATE TABLE weights (id INTEGER, kg DECIMAL(4,1));
                COPY weights FROM STDIN CSV;
                1,2.5
                2,heavy
                3,1
                \\.
                SELECT count(*) FROM weights;
                """);
        assertThat(run.errors()).contains("COPY weights, line 2, column kg", "heavy");
        assertThat(run.lines()).containsExactly("CREATE TABLE", "0");
    }

    @Test
    void fetchCountReadsThroughACursor() {
        Finished run = psql(3, "SELECT x FROM (VALUES (3), (1), (2), (4)) v(x) ORDER BY x;", "-v", "FETCH_COUNT=2");
        assertThat(run.errors()).isEmpty();
        assertThat(run.lines()).containsExactly("1", "2", "3", "4");
    }

    @Test
    void aStringOfStatementsIsRolledBackAtItsFirstError() throws SQLException {
        Finished run = psql(
                4,
                "",
                "-c",
                "CREATE TABLE steps (x INTEGER); INSERT INTO steps VALUES (1); COMMIT;"
                        + " INSERT INTO steps VALUES (4); SELECT 1/0; INSERT INTO steps VALUES (2)");
        assertThat(run.exitCode()).isOne();
        assertThat(psql(4, "", "-c", "INSERT INTO steps VALUES (3); SELEKT").exitCode())
                .isOne();
        assertThat(CLUSTER.query(0, "SELECT x FROM steps")).containsExactly("1");
    }

    @Test
    void tablesCanBeListedAndDescribed() throws SQLException {
        CLUSTER.execute(
                0, "CREATE TABLE listed (id BIGINT NOT NULL, price DECIMAL(5,2)) PARTITION BY HASH (id) PARTITIONS 3");
        Finished run = psql(0, "\\dt list*\n\\d listed\n");
        assertThat(run.errors()).isEmpty();
        assertThat(run.lines())
                .containsExactly("public|listed|table|tideline", "id|bigint||not null|", "price|numeric(5,2)|||");
    }

    @Test
    void viewsCanBeListedAndDescribed() throws SQLException {
        CLUSTER.execute(0, "CREATE VIEW shown (one) AS SELECT 1, 2::real AS two");
        Finished run = psql(1, "\\dv\n\\d shown\n\\d\n");
        assertThat(run.errors()).isEmpty();
        assertThat(run.lines())
                .startsWith("public|shown|view|tideline", "one|integer|||", "two|real|||")
                .containsSubsequence("two|real|||", "public|shown|view|tideline");
        assertThat(psql(1, "\\pset tuples_only off\n\\d+ shown\n").lines())
                .contains("View \"public.shown\"")
                .endsWith("SELECT one, two FROM (", "SELECT 1, 2::real AS two", ") AS outputs (one, two);");
        CLUSTER.execute(0, "CREATE OR REPLACE VIEW shown AS SELECT 1 AS one, 2::real AS two");
        assertThat(psql(1, "\\pset tuples_only off\n\\d+ shown\n").lines())
                .endsWith("SELECT 1 AS one, 2::real AS two;");
    }

    private static Finished psql(int node, String input, String... options) {
        List<String> command = List.of("psql", "-X", "-A", "-t", CLUSTER.url(node));
        return Finished.run(
                input, Stream.concat(command.stream(), Stream.of(options)).toArray(String[]::new));
    }
}
