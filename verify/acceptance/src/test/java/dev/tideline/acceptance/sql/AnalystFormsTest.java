package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Forms that need generated input, or that PostgreSQL 15 must be taught. */
class AnalystFormsTest {
    private static final List<String> SCALARS =
            List.of("1", "2", "0", "-2.50", "\"a\"", "\"ab\"", "\"\"", "true", "false", "null");

    @AutoClose
    private static Postgres postgres;

    private static Twins twins;

    private final Random random = new Random(Long.getLong("firstSeed", 1));

    @BeforeAll
    @Timeout(300)
    static void start() throws Exception {
        postgres = new Postgres();
        twins = new Twins(postgres.connect(), new InProcessCluster().connect());
        twins.createTables();
        twins.postgres().createStatement().execute("""
                CREATE EXTENSION fuzzystrmatch; CREATE EXTENSION tablefunc;
                CREATE FUNCTION time_bucket(interval, timestamp) RETURNS timestamp RETURN date_bin($1, $2, '2000-01-03');
                CREATE FUNCTION time_bucket(interval, timestamptz) RETURNS timestamptz RETURN date_bin($1, $2, '2000-01-03Z');
                CREATE FUNCTION time_bucket(interval, date) RETURNS date RETURN date_bin($1, $2::timestamp, '2000-01-03');
                CREATE AGGREGATE any_value(integer) (SFUNC = int4smaller, STYPE = integer)""");
    }

    @Test
    void functionsOfOtherDialectsMeanWhatTheirDefinitionsSay() throws Exception {
        twins.execute("SET TIME ZONE 'Asia/Kolkata'");
        assertThat(List.of(
                                "SELECT a.t, b.t, levenshtein(a.t || a.id, b.t || b.k) FROM a, b",
                                "SELECT n, m, levenshtein(left(repeat(md5(n::text), 3), n), substr(repeat(md5((n + m % 2)::text), 3), m, n + m - 3)) FROM generate_series(2, 70) n, generate_series(1, 6) m",
                                "SELECT levenshtein(repeat('a', 256), 'b')",
                                "SELECT time_bucket('5 hours', ts), time_bucket('1 week', dt), time_bucket('1 day', ts::timestamptz) FROM a",
                                "SELECT k, any_value(i), any_value(i) FILTER (WHERE p) FROM a GROUP BY k")
                        .stream()
                        .flatMap(query -> twins.difference(query).stream()))
                .isEmpty();
    }

    @Test
    void crosstabIsTablefuncs() {
        assertThat("""
                crosstab('SELECT k, id, t FROM a ORDER BY 1, 2') AS c (k integer, x text, y text, z text)
                crosstab('SELECT p, id, i FROM a ORDER BY id DESC;') AS c (p boolean, x integer, y integer)
                crosstab('VALUES (2, 0, 1), (2, 0, 2), (1, 0, NULL), (2, 0, 4)') AS c (n integer, x integer, y integer) LIMIT 2
                crosstab('SELECT k, t, id % 4, d FROM a ORDER BY 1, id', 'VALUES (3), (0), (9)') AS c (k bigint, t text, x float8, y numeric, z text)
                crosstab($$SELECT t, k, count(*) FROM a GROUP BY 1, 2 ORDER BY 1$$, 'SELECT generate_series(1, 2)') AS c (t text, x int, y int) WHERE x > 0
                crosstab('SELECT 1, m, m * 100 FROM generate_series(1, 12) m ORDER BY 1') AS c (k int, jan int, feb int, mar int)
                crosstab('SELECT 1, m = 1, m FROM generate_series(1, 2) m ORDER BY 1', $$VALUES ('t'), ('f')$$) AS c (k int, yes int, no int)
                crosstab('SELECT k, id, i FROM nothing', 'SELECT 1') AS c (k int, x int)
                crosstab('SELECT k, k, i FROM a ORDER BY 1', 'SELECT 1') AS c (k int, x int, y int)
                crosstab('SELECT k, i FROM a') AS c (k int, x int)
                crosstab('SELECT k, k, i FROM missing') AS c (k int, x int)""".lines().flatMap(call -> twins.difference("SELECT * FROM " + call).stream()))
                .isEmpty();
        assertThat(twins.difference(
                        "CREATE VIEW turned AS SELECT * FROM crosstab('SELECT k, k, k FROM a') AS c (k int, x int)"))
                .get()
                .asString()
                .contains("crosstab in a view");
        assertThat(
                        twins.difference(
                                "SELECT * FROM crosstab('SELECT k, k, k FROM a', 'SELECT 2 UNION ALL SELECT 1') AS c (k int, x int, y int)"))
                .get()
                .asString()
                .contains("use VALUES or ORDER BY");
    }

    @Test
    void generatedPathsFindWhatPostgresFinds() {
        assertThat(IntStream.range(0, Integer.getInteger("seeds", 1500))
                        .mapToObj(_ -> pathQuery())
                        .flatMap(query -> twins.difference(query).stream())
                        .limit(10))
                .isEmpty();
    }

    @Test
    void pathsAreSpelledAsInPostgres() {
        String query = """
                SELECT jsonb_path_query_array('{"नाम": 1, "ชื่อ": 2, "a": [0.2, 1], "a b": 4, "x~y": 5, "😀": 6, "1": 7, "q\\"": 8}',
                    '@path', '{"top speed": 90, "1": 2, "é": 3}')""";
        assertThat("""
                $.नाम
                $.ชื่อ
                $.x~y
                $.😀
                $."\\x61"
                $."\\u{61}"
                $."\\u{1F600}"
                $."\\ud83d\\ude00"
                $.\\u0061
                $.a\\ b
                $."\\q\\""
                $."\\x6"
                $."\\u61"
                $."\\u{110000}"
                $.1
                $.5a
                $.a[*] ? (@ > .5)
                $.a[*] ? (@ >= 1.)
                $.a[*] ? (@ < 1.e0 && @ > .1e0)
                $"top speed" + $1 + $é
                "a\\vb"
                $.a b""".lines().flatMap(path -> twins.difference(query.replace("@path", path)).stream()))
                .isEmpty();
    }

    private String pathQuery() {
        String document = "'" + json(3) + "'::jsonb";
        String path =
                "'" + oneOf("", "", "lax ", "strict ") + (random.nextInt(4) == 0 ? test("$", 2) : path("$", 2)) + "'";
        String call = "(%s, %s, '{\"v\": %s}'%s)"
                .formatted(document, path, json(random.nextInt(2)), oneOf("", ", true", ", silent => true"));
        return "SELECT "
                + oneOf(
                        "jsonb_path_query" + call,
                        "* FROM jsonb_path_query" + call,
                        "jsonb_path_query_array" + call,
                        "jsonb_path_query_array" + call,
                        "jsonb_path_query_first" + call,
                        "jsonb_path_exists" + call,
                        "jsonb_path_match" + call,
                        document
                                + oneOf(" @? ", " @@ ")
                                + path.replace("with $v", "with \"\"").replace("$v", "1"));
    }

    private String path(String start, int depth) {
        StringBuilder path = new StringBuilder(start);
        for (int steps = random.nextInt(3); steps > 0; steps--) {
            path.append(
                    depth > 0 && random.nextInt(4) == 0
                            ? " ? (" + test("@", depth - 1) + ")"
                            : oneOf(".a", ".a", ".\"b\"", ".*", "[*]", "[*]", "[0]", "[last]", "[1 to 2, 0]", ".**"));
        }
        if (path.indexOf("**") >= 0) {
            return path + oneOf("", "", ".size()", ".type().a", ".size()[0]");
        }
        return random.nextInt(4) > 0
                ? path.toString()
                : oneOf("%s.size()", "%s.type()", "%s.abs()", "%s.floor()", "-%s", "%s + 1.5", "2 * %s %% 3")
                        .formatted(path);
    }

    private String test(String start, int depth) {
        return switch (random.nextInt(depth == 0 ? 5 : 8)) {
            case 0 -> "exists (" + path(start, depth) + ")";
            case 1 -> path(start, depth) + " starts with " + oneOf("\"a\"", "$v");
            case 5 -> "!(" + test(start, depth - 1) + ")";
            case 6 -> "(" + test(start, depth - 1) + ") is unknown";
            case 7 -> test(start, depth - 1) + oneOf(" && ", " || ") + test(start, depth - 1);
            default ->
                path(start, depth) + oneOf(" == ", " != ", " < ", " >= ") + oneOf(json(0), json(0), "$v", path("$", 0));
        };
    }

    private String json(int depth) {
        return switch (depth == 0 ? 0 : random.nextInt(5)) {
            case 0 -> SCALARS.get(random.nextInt(SCALARS.size()));
            case 1, 2 ->
                IntStream.range(0, random.nextInt(4))
                        .mapToObj(_ -> json(depth - 1))
                        .collect(Collectors.joining(", ", "[", "]"));
            default -> "{\"a\": %s, \"%s\": %s}".formatted(json(depth - 1), oneOf("b", "c"), json(depth - 1));
        };
    }

    private String oneOf(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
