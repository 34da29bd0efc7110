package dev.tideline.acceptance.clients;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.KnownIssue;
import dev.tideline.acceptance.TestCluster;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;
import org.postgresql.copy.CopyManager;

/** Constants in defaults and in outputs. */
class ConstantsTest {
    private static final TestCluster CLUSTER = TestCluster.start(5);

    @BeforeAll
    static void createTable() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE no_rows (n int)");
    }

    @AfterAll
    static void stop() {
        CLUSTER.close();
    }

    @Test
    void aTieGoesToAnEnumsGreatestValueAndNotItsSpelling() throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE TYPE stage AS ENUM ('z', 'm', 'a')",
                "CREATE TABLE staged (k int, s stage, n int, ns int[])",
                "INSERT INTO staged VALUES (1, 'z', 1, '{9}'), (1, 'a', 2, '{10}'), (1, 'm', 3, '{-1}'), (1, NULL, 4, NULL)");
        assertThat(CLUSTER.query(0, "SELECT arg_max(s, k), arg_max(n, k), arg_min(s, k), arg_min(n, k) FROM staged"))
                .containsExactly("a|2|z|1");
        assertThat(CLUSTER.query(0, "SELECT DISTINCT arg_max(s, k) OVER () FROM staged"))
                .containsExactly("a");
        assertThat(CLUSTER.query(0, "SELECT arg_max(ns, k), arg_min(ns, k) FROM staged"))
                .containsExactly("{10}|{-1}");
    }

    @Test
    void aLargeDocumentDoesNotFailAnArgMax() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE documents (body jsonb, version int); INSERT INTO documents VALUES ('[2]', 2)");
        try (Connection connection = CLUSTER.connect(0);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO documents VALUES (?::jsonb, 1)")) {
            insert.setString(1, "[" + "1,".repeat(1_300_000) + "1]");
            insert.execute();
        }
        assertThat(CLUSTER.query(0, "SELECT arg_max(body, version) FROM documents"))
                .containsExactly("[2]");
    }

    @Test
    void aTieInArgMaxGoesToTheGreatestDocument() throws SQLException {
        assertThat(CLUSTER.query(0, "SELECT arg_max(body::jsonb, k) FROM (VALUES ('9', 1), ('10', 1)) v (body, k)"))
                .as("the greatest of the tied")
                .containsExactly("10");
        assertThat(CLUSTER.query(0, """
                        SELECT arg_min(body::jsonb, k), arg_min(n, k), arg_max(body::jsonb, k), arg_max(n, k)
                        FROM (VALUES ('9', 1, 1), ('10', 1, 2), ('[]', 1, 3), ('"a"', 1, 4)) v (body, k, n)""")).containsExactly("[]|3|10|2");
    }

    @Test
    void aLargeDocumentMayTieWithMany() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE tied (body jsonb)");
        try (Connection connection = CLUSTER.connect(0);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO tied VALUES (?::jsonb)")) {
            insert.setString(1, "[" + "1,".repeat(1_300_000) + "1]");
            insert.execute();
        }
        CLUSTER.execute(0, "INSERT INTO tied SELECT jsonb_build_array(n) FROM generate_series(2, 50000) n");
        assertThat(CLUSTER.query(0, "SELECT jsonb_array_length(arg_max(body, 1)), arg_min(body, 1) FROM tied"))
                .containsExactly("1300001|[2]");
    }

    @Test
    void aLongStringIsNotChargedByItsWords() throws SQLException {
        String words = "1 2,".repeat(1 << 18);
        assertThat(CLUSTER.query(0, "SELECT /* it's long */ length('" + words + "')"))
                .containsExactly("1048576");
        assertFails(
                "53200",
                () -> CLUSTER.execute(
                        0,
                        "CREATE FUNCTION long_body() RETURNS int[] LANGUAGE sql AS 'SELECT ARRAY["
                                + "1,".repeat(1 << 20) + "1]'"));
    }

    @Test
    void aKeyOnABpcharNeverHoldsTwoEqualValues() throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE TABLE keyed_mix (code bpchar PRIMARY KEY, other bpchar)",
                "INSERT INTO keyed_mix VALUES ('a', 'x '), ('b', 'y')");
        assertFails("23505", () -> CLUSTER.execute(0, "INSERT INTO keyed_mix VALUES ('a')"));
        assertFails("0A000", () -> CLUSTER.execute(0, "INSERT INTO keyed_mix VALUES ('a ')"));
        assertFails("0A000", () -> CLUSTER.execute(0, "UPDATE keyed_mix SET code = 'a ' WHERE code = 'b'"));
        assertFails("0A000", () -> CLUSTER.execute(0, "ALTER TABLE keyed_mix ADD UNIQUE (other)"));
        assertThat(CLUSTER.query(0, "SELECT other FROM keyed_mix WHERE code = 'a  '"))
                .containsExactly("x ");
    }

    /** Logs of earlier builds have such keys, so the catalog must go on taking them. */
    @Test
    void norDoesOneOnAnArrayOfThem() throws SQLException {
        CLUSTER.execute(
                0,
                "CREATE TABLE keyed_mixes (codes bpchar[] UNIQUE, others bpchar[])",
                "INSERT INTO keyed_mixes VALUES ('{a,NULL}', '{\"x \"}'), (NULL, '{x}')");
        assertFails("23505", () -> CLUSTER.execute(0, "INSERT INTO keyed_mixes VALUES ('{a,NULL}')"));
        assertFails("0A000", () -> CLUSTER.execute(0, "INSERT INTO keyed_mixes VALUES ('{\"a \",NULL}')"));
        CLUSTER.execute(0, "DELETE FROM keyed_mixes WHERE codes IS NULL");
        assertFails("0A000", () -> CLUSTER.execute(0, "ALTER TABLE keyed_mixes ADD UNIQUE (others)"));
    }

    @Test
    @KnownIssue(name = "bpchar-key-refuses-last-spaces", failsWith = "a BPCHAR with a key")
    void aKeyOnABpcharTakesLastSpaces() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE spaced_keys (code bpchar UNIQUE)", "INSERT INTO spaced_keys VALUES ('a ')");
        assertThat(CLUSTER.query(0, "TABLE spaced_keys")).containsExactly("a ");
    }

    @Test
    void aRecursionMayNotSeeTheSpacesThatItsUnionIgnores() {
        assertFails("0A000", () -> CLUSTER.query(0, """
                WITH RECURSIVE r (x) AS (SELECT 'a'::bpchar UNION SELECT CASE WHEN x LIKE 'a' THEN 'a ' ELSE 'b' END::bpchar FROM r)
                TABLE r"""));
    }

    @Test
    void theWhereOfACopyNamesItsTableAndCallsFunctions() throws Exception {
        CLUSTER.execute(
                0,
                "CREATE TABLE sieved (i int)",
                "CREATE FUNCTION doubled(a int) RETURNS int RETURN a * 2",
                "CREATE FUNCTION counted(a int) RETURNS bigint RETURN (SELECT count(*) FROM no_rows WHERE n = a)");
        try (Connection connection = CLUSTER.connect(0)) {
            CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
            copies.copyIn("COPY sieved FROM STDIN WHERE doubled(sieved.i) > 3", new StringReader("1\n2\n"));
            assertFails(
                    "0A000",
                    () -> copies.copyIn("COPY sieved FROM STDIN WHERE counted(i) = 0", new StringReader("5\n")));
        }
        assertFails(
                "0A000",
                () -> CLUSTER.execute(0, "INSERT INTO sieved VALUES (7) ON CONFLICT DO NOTHING RETURNING counted(i)"));
        assertThat(CLUSTER.query(0, "SELECT i FROM sieved")).containsExactly("2");
    }

    @Test
    void aPaddedTextKeepsItsPaddingBesideAText() throws SQLException {
        assertThat(CLUSTER.query(0, "SELECT concat(coalesce('a'::char(4), 'none'::text), '.')"))
                .containsExactly("a   .");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "coalesce(c, $1)",
                "CASE WHEN c > '' THEN c ELSE $1 END",
                "least(c, $1)",
                "(ARRAY[$1, c])[2]",
                "$1 WHERE false UNION ALL SELECT c",
                "coalesce(c, $1, $1)"
            })
    void aPreparedMixHasOneTypeWhateverItsParameter(String value) throws SQLException {
        try (Connection connection = CLUSTER.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("PREPARE mix AS SELECT " + value + " FROM (SELECT 'a'::char(4) AS c) codes");
            for (String given : List.of("'x'", "'none'", "NULL", "'longer'")) {
                assertThat(TestCluster.query(connection, "EXECUTE mix(" + given + ")"))
                        .containsExactly("a   ");
            }
        }
    }

    @Test
    void aParameterInBinaryIsReadAsOneInText() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE spaced (c char(4), b bpchar)");
        Finished python = Finished.run("", "/usr/bin/python3", "-c", """
                import psycopg, sys
                wire = psycopg.connect(sys.argv[1], autocommit=True).pgconn
                wire.exec_params(b"INSERT INTO spaced VALUES ($1, $2)", [b"a ", b"b  "], None, [1, 1])
                wire.prepare(b"mix", b"SELECT CASE WHEN b = $1 THEN c ELSE $2 END, b FROM spaced")
                wire.describe_prepared(b"mix")
                row = wire.exec_prepared(b"mix", [b"b ", b"none"], [1, 1])
                print(row.error_message or [row.get_value(0, 0), row.get_value(0, 1)])
                """, CLUSTER.url(0));
        assertThat(python.output().strip()).isEqualTo("[b'a   ', b'b  ']");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            a; 2; SELECT count(*) FROM codes WHERE c = $1 OR name LIKE concat($1, '%')
            a; 1; SELECT count(*) FROM codes WHERE $1 = c AND $1 ~ '^a$'
            "a "; "a ."; SELECT concat($1, '.') FROM (SELECT 1 FROM codes WHERE c = $1) found
            "a "; 1; SELECT count(*) FROM codes WHERE c IN ($1, 'q') AND c BETWEEN $1 AND $1
            "a "; 1; SELECT count(*) FROM codes WHERE $1 IN (c, 'q') AND $1 IN (SELECT c FROM codes)
            "a "; "a "; UPDATE codes SET b = $1 WHERE c = $1 RETURNING b
            "a "; "a   "; UPDATE codes SET c = $1 WHERE c = $1 RETURNING c
            """)
    void aParameterThatIsUsedTwiceTakesNoPadding(String given, String answer, String query) throws SQLException {
        try (Connection connection = CLUSTER.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TEMP TABLE codes (c char(4), name text, b bpchar)");
            statement.execute("INSERT INTO codes VALUES ('a', 'x', NULL), ('z', 'apple', NULL)");
            statement.execute("PREPARE twice AS " + query);
            assertThat(TestCluster.query(connection, "EXECUTE twice('" + given + "')"))
                    .containsExactly(answer);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            ARRAY[c] || $1; {"a   ","a   "}
            coalesce(ARRAY[c], $1); {"a   "}
            ARRAY[c] <@ $1; t
            c = ANY ($1); t
            """)
    void anArrayOfCharIsReadAlikeHoweverItIsSent(String value, String answer) throws Exception {
        Finished python = Finished.run("", "/usr/bin/python3", "-c", """
                import psycopg, struct, sys
                wire = psycopg.connect(sys.argv[1], autocommit=True).pgconn
                wire.exec_(f"PREPARE q AS SELECT {sys.argv[2]} FROM (SELECT 'a'::char(4) AS c) codes".encode())
                wire.describe_prepared(b"q")
                for row in (wire.exec_prepared(b"q", [b'{"a   "}']),
                            wire.exec_(b"EXECUTE q(ARRAY['a   '])"),
                            wire.exec_prepared(b"q", [struct.pack("!6i", 1, 0, 1042, 1, 1, 4) + b"a   "], [1])):
                    print((row.error_message or row.get_value(0, 0)).decode())
                """, CLUSTER.url(0), value);
        assertThat(python.output().lines()).containsExactly(answer, answer, answer);
    }

    @Test
    void anArrayOfCharHoldsItsElementsToTheirLength() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE short_codes AS SELECT ARRAY['a'::char(4)] AS codes");
        assertFails("22001", () -> CLUSTER.execute(0, "INSERT INTO short_codes VALUES ('{b,toolong}')"));
        CLUSTER.execute(0, "INSERT INTO short_codes VALUES ('{\"four  \",NULL}')");
        assertThat(CLUSTER.query(0, "TABLE short_codes")).containsExactlyInAnyOrder("{\"a   \"}", "{four,NULL}");
    }

    @Test
    void aDumpSpellsAJoinThatReadsANeighbourAndAnOuterName() throws Exception {
        CLUSTER.execute(
                0,
                "CREATE SCHEMA j; CREATE TABLE j.a (id int, x text)",
                "CREATE TABLE j.g (z int, y int); CREATE TABLE j.o (z int)",
                """
                CREATE VIEW j.v AS SELECT (
                    SELECT sum(joined.id)
                    FROM j.g, (j.a e JOIN generate_series(1, y) s ON id = z AND to_jsonb(e) ? 'x') joined) AS n
                FROM j.o""",
                "ALTER TABLE j.a ADD later int");
        assertThat(Finished.run("", "pg_dump", CLUSTER.url(0), "-n", "j").output())
                .as("the dumped view")
                .doesNotContain("a dump cannot spell");
    }

    @Test
    @KnownIssue(name = "dump-gives-up-a-join-with-outer-and-lateral-names", failsWith = "the dumped view")
    void soItDoesIfTheNeighbourHasTheOuterTablesName() throws Exception {
        CLUSTER.execute(
                0,
                "CREATE SCHEMA k; CREATE TABLE k.a (id int); CREATE TABLE k.g (y int); CREATE TABLE k.o (z int)",
                """
                CREATE VIEW k.v AS SELECT (
                    SELECT sum(p) FROM k.g o, (k.a e JOIN generate_series(1, y) s ON id = o.z AND to_jsonb(e) ? 'id') j (p)) AS n
                FROM k.o""",
                "ALTER TABLE k.a ADD later int");
        assertThat(Finished.run("", "pg_dump", CLUSTER.url(0), "-n", "k").output())
                .as("the dumped view")
                .doesNotContain("a dump cannot spell");
    }

    @Test
    @KnownIssue(name = "bpchar-parameter-loses-its-spaces", failsWith = "the stored spaces")
    void aParameterThatIsDeclaredABpcharKeepsItsSpaces() throws SQLException {
        CLUSTER.execute(0, "CREATE TABLE declared (b bpchar)");
        try (Connection connection = CLUSTER.connect(0);
                PreparedStatement insert = connection.prepareStatement("INSERT INTO declared VALUES (?)")) {
            insert.setObject(1, "a  ", Types.CHAR);
            insert.execute();
        }
        assertThat(CLUSTER.query(0, "TABLE declared")).as("the stored spaces").containsExactly("a  ");
    }

    @Test
    @KnownIssue(name = "char-comparisons-differ-in-subqueries", failsWith = "a text's last spaces")
    void aComparisonTellsATextFromAVarchar() throws SQLException {
        assertThat(CLUSTER.query(0, "SELECT 'a'::char(4) = 'a '::text, 'a'::char(4) = 'a '::varchar"))
                .as("a text's last spaces")
                .containsExactly("f|t");
    }

    @Test
    @KnownIssue(name = "mixed-lengths-lose-their-padding", failsWith = "beside a text")
    void nullifTellsATextFromAVarchar() throws SQLException {
        assertThat(CLUSTER.query(0, "SELECT nullif('a'::char(4), 'b'::text)"))
                .as("beside a text")
                .containsExactly("a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            one_length; c
            any_length; coalesce(c, 'x')
            """)
    void anArrayOfCharIsLoadedAndRestored(String table, String element, @TempDir Path folder) throws Exception {
        CLUSTER.execute(
                0,
                "CREATE TABLE %s AS SELECT ARRAY[%s, NULL] AS codes FROM (SELECT 'ab'::char(4) AS c) s UNION ALL SELECT NULL"
                        .formatted(table, element));
        String question = "SELECT codes, codes[1] = 'ab', length(codes[1]) FROM " + table + " ORDER BY codes";
        List<String> before = CLUSTER.query(0, question);
        String file = folder.resolve("codes.csv").toString();
        Finished.tideline("export", "--url", CLUSTER.url(0), table, file);
        CLUSTER.execute(0, "TRUNCATE " + table);
        Finished.tideline("load", "--url", CLUSTER.url(0), table, file);
        assertThat(CLUSTER.query(0, question)).isEqualTo(before);
        Finished dump = Finished.run("", "pg_dump", CLUSTER.url(0), "-t", table);
        CLUSTER.execute(0, "DROP TABLE " + table);
        Finished.run(dump.output(), "psql", "-Xq", CLUSTER.url(0));
        assertThat(CLUSTER.query(0, question)).isEqualTo(before);
    }

    @Test
    void aLongSeriesMayStandInASelectList() throws SQLException {
        assertThat(
                        CLUSTER.query(
                                0,
                                "SELECT count(x) FROM (SELECT generate_series(1, n) AS x FROM (VALUES (1), (20000000)) v (n)) s"))
                .containsExactly("20000001");
        assertThat(CLUSTER.query(0, """
                        SELECT count(*), count(y), sum(x), max(z)
                        FROM (SELECT generate_series(500000, 1, -1) x, unnest('{a,b}'::text[]) y, generate_series(1, 400000) z) s""")).containsExactly("500000|2|125000250000|400000");
        assertThat(CLUSTER.query(
                        0, "SELECT max(place) FROM generate_series(2, 2000000, 2) WITH ORDINALITY s (n, place)"))
                .containsExactly("1000000");
    }

    @Test
    void aDumpRestoresTablesWhoseDefaultsNameLaterOrDroppedOnes() throws Exception {
        CLUSTER.execute(
                0,
                "CREATE SCHEMA s; CREATE TABLE s.z (n int); CREATE TABLE s.gone (n int)",
                "CREATE TABLE s.a (later text DEFAULT 's.z'::regclass::text, dropped text DEFAULT 's.gone'::regclass::text)",
                "INSERT INTO s.a DEFAULT VALUES",
                "DROP TABLE s.gone CASCADE");
        Finished dump = Finished.run("", "pg_dump", CLUSTER.url(0), "-n", "s");
        CLUSTER.execute(0, "DROP SCHEMA s CASCADE");
        Finished.run(dump.output(), "psql", "-Xq", CLUSTER.url(0));
        assertThat(CLUSTER.query(0, "SELECT dropped FROM s.a")).containsExactly("s.gone");
        assertThat(CLUSTER.query(0, "INSERT INTO s.a DEFAULT VALUES RETURNING later"))
                .containsExactly("s.z");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            22012; SELECT 1 / 0 FROM no_rows
            22012; SELECT DISTINCT n + (1 % (2 - 2))::bigint FROM no_rows ORDER BY 1 LIMIT 0
            22012; WITH w AS (TABLE no_rows) SELECT sum(1.5 / 0::float8) FROM w
            22012; SELECT n FROM no_rows WHERE n > 1.0 / 0
            22003; SELECT 2147483647 + 1 FROM no_rows
            22012; INSERT INTO no_rows SELECT 1 / 0 FROM no_rows
            22012; CREATE TABLE never AS SELECT 1 / 0 AS n FROM no_rows
            """)
    void aConstantFailsWithoutARow(String state, String statement) {
        TestCluster.assertFails(state, () -> CLUSTER.execute(0, statement));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT CASE WHEN false THEN 1 / 0 END, coalesce(1, 1 / 0), false AND 1 / 0 = 1 FROM no_rows",
                "SELECT n FROM no_rows WHERE true OR 1 / 0 = 1",
                "SELECT n FROM (SELECT n, 1 / 0 FROM no_rows) s WHERE EXISTS (SELECT 1 / 0)",
                "WITH unread AS (SELECT 1 / 0) TABLE no_rows",
                "SELECT 1 / (current_date - current_date), n / 0 FROM no_rows",
                "SELECT 99999999999999999999999999999999999999 + 1 FROM no_rows",
                "CREATE VIEW failing AS SELECT n, 1 / 0 AS m FROM no_rows; SELECT n FROM failing",
                "CREATE MATERIALIZED VIEW unfilled AS SELECT 1 / 0 AS n FROM no_rows WITH NO DATA",
                "SELECT try_cast(1 / 0 AS int), 1::oid::regclass::int + 1 FROM no_rows",
                "SELECT 1::text::interval / 0 FROM no_rows",
                "PREPARE later AS SELECT 1 / 0"
            })
    void oneThatPostgresSparesDoesNot(String statement) {
        assertThatCode(() -> CLUSTER.execute(0, statement)).doesNotThrowAnyException();
    }

    @Test
    @KnownIssue(name = "round-substring-and-chinese-codes-differ", failsWith = "result type")
    void aDescribedRoundingTakesNotANumber() throws SQLException {
        try (Connection connection = CLUSTER.connect(0);
                PreparedStatement rounding = connection.prepareStatement("SELECT round(?, 2)")) {
            connection.setAutoCommit(false);
            rounding.unwrap(PGStatement.class).setPrepareThreshold(-1);
            rounding.setObject(1, "NaN", Types.OTHER);
            assertThat(rounding.executeQuery().next()).isTrue();
        }
    }
}
