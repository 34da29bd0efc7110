package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.acceptance.sql.RandomExpressions.Sort;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends the same SQL to a cluster and to PostgreSQL, and compares names, rows and SQLSTATEs. For a
 * longer hunt, set {@code -Dfuzz.count} and {@code -Dfuzz.firstSeed}.
 */
class SameAsPostgresTest {
    private static final int COUNT = Integer.getInteger("fuzz.count", 1500);
    private static final long FIRST_SEED = Long.getLong("fuzz.firstSeed", 0);

    static final List<String> CASE_FILES = List.of(
            "expressions",
            "whole-rows",
            "queries",
            "windows",
            "corners",
            "intervals",
            "functions",
            "traps",
            "fuzzed",
            "grammar",
            "grouping-sets",
            "guards",
            "rare-forms",
            "sums",
            "unasked");
    static final List<String> SCRIPT_FILES = List.of(
            "constraints",
            "identities",
            "user-functions",
            "keys",
            "analysis",
            "zeros",
            "reports",
            "catalog",
            "views",
            "columns",
            "orders",
            "small-types",
            "padded-text",
            "enums",
            "arrays",
            "json",
            "corrections",
            "schemas",
            "indexes",
            "alter");

    private static Postgres postgres;
    private static TestCluster cluster;
    private static Twins twins;

    @BeforeAll
    static void start() throws SQLException {
        postgres = new Postgres();
        cluster = TestCluster.start(5);
        twins = new Twins(postgres.connect(), cluster.connect(0));
        twins.createTables();
    }

    @AfterAll
    static void stop() throws Exception {
        for (AutoCloseable server : new AutoCloseable[] {cluster, postgres}) {
            if (server != null) {
                server.close();
            }
        }
    }

    @ParameterizedTest
    @FieldSource("CASE_FILES")
    void writtenCases(String file) throws IOException {
        assertThat(differences(twins, cases(file))).isEmpty();
    }

    @Test
    void validStatementsThatWeLackAreRefusedAsUnsupported() throws IOException, SQLException {
        checkUnsupported(postgres, twins);
    }

    static void checkUnsupported(Postgres postgres, Twins twins) throws IOException, SQLException {
        List<String> statements = cases("unsupported").toList();
        try (Connection reference = postgres.connect()) {
            reference.setAutoCommit(false);
            for (String statement : statements) {
                reference.createStatement().execute(statement);
                reference.rollback();
            }
        }
        assertThat(statements)
                .allSatisfy(statement -> assertThat(
                                Answer.of(twins.tideline(), statement).error())
                        .as(statement)
                        .isEqualTo("0A000"));
    }

    @Test
    void operatorsBindAsInPostgresOrAreRefused() {
        List<String> valid = OperatorChains.queries()
                .filter(query -> Answer.of(twins.postgres(), query).error() == null)
                .toList();
        List<String> accepted = valid.stream()
                .filter(query ->
                        !"0A000".equals(Answer.of(twins.tideline(), query).error()))
                .toList();
        assertThat(valid).hasSizeGreaterThan(800);
        assertThat(accepted).hasSizeGreaterThan(valid.size() * 9 / 10);
        assertThat(differences(twins, accepted.stream())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "select3",
                "random/expr",
                "random/select",
                "random/aggregates",
                "random/groupby",
                "index/in/10/",
                "index/view/10/"
            })
    void sqlLogicScripts(String family) throws Exception {
        LogicScripts scripts = new LogicScripts(List.of(twins), FIRST_SEED);
        scripts.run(family, 1, COUNT / 5);
        assertThat(scripts.wrong).isEmpty();
        assertThat(scripts.failed.keySet()).allMatch(error -> error.startsWith("0A000"));
        assertThat(scripts.same).as("refused: %s", scripts.failed).hasValueGreaterThan(COUNT / 5 * 9 / 10);
    }

    /** Each line may be any statement, and must succeed or fail as in PostgreSQL. */
    @ParameterizedTest
    @FieldSource("SCRIPT_FILES")
    void writtenScripts(String file) throws IOException {
        assertThat(differences(twins, cases(file))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, (SELECT max(id) FROM b) FROM %s",
                "SELECT id FROM %s WHERE k IN (SELECT k + 0 FROM b) OR id > (SELECT 3)",
                "SELECT q.id, c.id FROM %s LEFT JOIN c ON c.id = q.k",
                "SELECT id, count(*) OVER (), lag(id) OVER () FROM %s"
            })
    void theRowsOfASortedSubqueryReachTheClientInItsOrder(String form) {
        String query = form.formatted("(SELECT * FROM a ORDER BY id * 17 % 41) q");
        assertThat(Answer.of(twins.postgres(), query).difference(Answer.of(twins.tideline(), query), true))
                .isEmpty();
    }

    @Test
    void rowsComeInTheOrderThatARecursionOrAUnionGivesThem() throws IOException, SQLException {
        try (Connection connection = cluster.connect(1)) {
            connection.createStatement().execute("SET statement_timeout = '60s'");
            checkSequences(new Twins(twins.postgres(), connection));
        }
    }

    static void checkSequences(Twins twins) throws IOException {
        for (String query : cases("sequences").toList()) {
            assertThat(Answer.of(twins.postgres(), query).difference(Answer.of(twins.tideline(), query), true))
                    .as(query)
                    .isEmpty();
        }
    }

    /** All pairs would be 40 billion. The cast fails on the rows that each condition drops. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "n > (SELECT max(id) FROM c)",
                "n NOT IN (SELECT id FROM c)",
                "NOT EXISTS (SELECT 1 FROM c WHERE id >= n)",
                "(SELECT count(*) FROM c WHERE id >= n) = 0",
                "(n > 100 OR n - 7 IN (SELECT m FROM generate_series(1, 100) g (m)))",
                "n > (SELECT max(id) FROM c) AND code::int = m AND random() < 2",
                "n > (SELECT max(id) FROM c) AND (code::int, 1) = (m, 1)",
                "n > (SELECT max(id) FROM c) AND m + n > (SELECT min(id) FROM c)"
            })
    void anEqualityThatCanFailIsStillAKeyAfterASubquery(String guard) throws SQLException {
        assertCountsCodes("coded, (SELECT n AS m FROM coded) o WHERE " + guard + " AND code::int = m");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LEFT JOIN c ON c.id = m WHERE n > 7",
                "LEFT JOIN c ON c.id = m WHERE n > (SELECT max(id) FROM c)",
                "LEFT JOIN c ON c.id = m + n LEFT JOIN c z ON z.id = c.k WHERE n NOT IN (SELECT id FROM c)",
                "LEFT JOIN c ON c.id = m WHERE n > (SELECT max(id) FROM c) AND c.id IS NULL",
                "JOIN c ON c.id = 1 WHERE n > (SELECT max(id) FROM c)",
                "WHERE EXISTS (SELECT 1 FROM c WHERE id = 7 AND id < n AND id <> m)"
            })
    void anEqualityThatCanFailIsStillAKeyBeneathOtherJoins(String rest) throws SQLException {
        assertCountsCodes("coded CROSS JOIN (SELECT n AS m FROM coded) o " + rest + " AND code::int = m");
    }

    /** PostgreSQL tries the equality first, so it is asked what the subquery comes to. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "a, b o, c WHERE %s AND 10 / a.k = c.id",
                "a, b o WHERE %s AND 10 / a.k = o.id",
                "a, b o WHERE %s AND 100 / a.k > 20 AND 10 / a.k = o.id + 1",
                "a CROSS JOIN b o LEFT JOIN c ON c.id = o.id WHERE %s AND 10 / a.k = o.id",
                "a, b o WHERE %s AND 10 / a.k = 10 / o.k"
            })
    void aSubqueryThatReadsTwoItemsGuardsAnEquality(String form) {
        String query = "SELECT a.id, o.id FROM " + form;
        Answer expected = Answer.of(twins.postgres(), query.formatted("a.k > 0 AND a.k <> o.id"));
        Answer actual = Answer.of(twins.tideline(), query.formatted("a.k IN (SELECT id FROM c z WHERE z.id <> o.id)"));
        assertThat(expected.difference(actual, false)).isEmpty();
    }

    @Test
    void aCorrelationThatCanFailIsStillAKeyAfterASubquery() throws SQLException {
        assertCountsCodes("""
                (SELECT n, n % 2 AS k FROM coded) o WHERE EXISTS (SELECT 1 FROM coded i
                  WHERE i.n > 7 AND i.n % 7 + 1 IN (SELECT id FROM c WHERE id >= o.k) AND i.code::int = o.n)""");
    }

    private static void assertCountsCodes(String rows) throws SQLException {
        twins.tideline().createStatement().execute("""
                CREATE TABLE IF NOT EXISTS coded AS
                SELECT n, CASE WHEN n > 7 THEN n::text ELSE 'none' END AS code FROM generate_series(1, 200000) g (n)""");
        try (Connection connection = cluster.connect(2)) {
            connection.createStatement().execute("SET statement_timeout = '60s'");
            Answer answer = Answer.of(connection, "SELECT count(*) FROM " + rows);
            assertThat(answer.message()).isNull();
            assertThat(answer.rows()).containsExactly(List.of(new BigDecimal(199_993)));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a WHERE %s", "a, c WHERE %s AND 10 / a.k = c.id"})
    void subqueriesMayAlternateWithConditionsThatCanFail(String form) {
        List<String> conditions = new ArrayList<>();
        for (int step = 0; step < 12; step++) {
            conditions.add("(SELECT count(*) FROM b WHERE b.k < a.k * %d) > 0".formatted(step + 1));
            conditions.add("100 / a.k > " + step);
        }
        conditions.add("100 / (a.k + 1) < 50 AND (SELECT max(b.id / (a.k - 1)) FROM b) > 0");
        // PostgreSQL would try the divisions first, so it is asked what all that comes to.
        Answer expected = Answer.of(twins.postgres(), "SELECT a.id FROM " + form.formatted("a.k > 1"));
        Answer actual =
                Answer.of(twins.tideline(), "SELECT a.id FROM " + form.formatted(String.join(" AND ", conditions)));
        assertThat(expected.rows()).isNotEmpty();
        assertThat(expected.difference(actual, false)).isEmpty();
    }

    @Test
    void randomSubqueriesFailOnlyOnRowsThatAreAskedFor() {
        assertThat(seeds(0).limit(COUNT / 5)
                        .mapToObj(seed -> differenceInSubqueries(seed, RandomSubqueries::query))
                        .flatMap(Optional::stream)
                        .limit(30))
                .isEmpty();
    }

    @Test
    void soDoThoseInARecursiveTerm() {
        assertThat(seeds(0).limit(COUNT / 8)
                        .mapToObj(seed -> differenceInSubqueries(seed, RandomSubqueries::inRecursion))
                        .flatMap(Optional::stream)
                        .filter(difference -> !difference.contains("correlated by more than equalities"))
                        .limit(30))
                .isEmpty();
    }

    /**
     * Where the quotient by zero bears on the answer, there must be an error. Where it does not, PostgreSQL may still meet
     * it, and either outcome will do.
     */
    private static Optional<String> differenceInSubqueries(long seed, Function<RandomSubqueries, String> form) {
        String query = form.apply(new RandomSubqueries(seed, "10 / %s"::formatted));
        Answer expected = Answer.of(twins.postgres(), query);
        Answer actual = Answer.of(twins.tideline(), query);
        Stream<Answer> references = expected.error() == null || actual.error() != null
                ? Stream.of(expected)
                : Stream.of("10 / nullif(%s, 0)", "coalesce(10 / nullif(%s, 0), 99) * 1")
                        .map(total ->
                                Answer.of(twins.postgres(), form.apply(new RandomSubqueries(seed, total::formatted))));
        return references
                .flatMap(reference -> reference.difference(actual, false).stream())
                .findFirst()
                .map(how -> query + "\n    " + how);
    }

    @Test
    void anAverageOfIntervalsDoesNotOverflowWhereTheirSumDoes() {
        String query = "SELECT %s(interval '100000 years 1 hour') FROM a";
        assertThat(Answer.of(twins.tideline(), query.formatted("avg")).rows())
                .containsExactly(List.of("100000 years 01:00:00"));
        assertThat(Answer.of(twins.tideline(), query.formatted("sum")).error()).isEqualTo("22008");
    }

    @Test
    void anAverageKeepsAtLeastEighteenDigitsHoweverLargeItIs() {
        String query = "SELECT %s(x::decimal(38,0))::text FROM (VALUES (%s), (%s), (%s)) v (x)";
        assertThat(Answer.of(twins.tideline(), query.formatted("avg", 1, 1, 0)).rows())
                .containsExactly(List.of("0.66666666666666666667"));
        assertThat(Answer.of(twins.tideline(), query.formatted("avg", "9e37", "-9e37", "-1e20"))
                        .rows())
                .containsExactly(List.of("-33333333333333333333.333333333333333333"));
        assertThat(Answer.of(twins.tideline(), query.formatted("avg", "1e20", "1e20", "1e20"))
                        .rows())
                .containsExactly(List.of("100000000000000000000.000000000000000000"));
        assertThat(Answer.of(twins.tideline(), query.formatted("sum", "9e37", "1e37", 0))
                        .error())
                .isEqualTo("22003");
    }

    @Test
    void realsAndIntervalsTravelInBinary() throws SQLException {
        List<Answer> answers = new ArrayList<>();
        for (Connection connection : List.of(twins.postgres(), twins.tideline())) {
            try (PreparedStatement statement =
                    connection.prepareStatement("SELECT ? * f::real, ? + (ts - dt) FROM c ORDER BY id")) {
                statement.unwrap(org.postgresql.PGStatement.class).setPrepareThreshold(-1);
                statement.setFloat(1, 0.1f);
                statement.setObject(2, new org.postgresql.util.PGInterval("1 mon -2 days 03:00:00"));
                answers.add(Answer.of(statement.executeQuery()));
            }
        }
        assertThat(answers.getFirst().difference(answers.getLast(), true)).isEmpty();
    }

    /** PostgreSQL may give either, depending on its plan and on where the rows lie. Here timing chooses, and there is no third outcome. */
    @Test
    void aFailingRowThatIsNotNeededGivesItsErrorOrATrueAnswer() throws SQLException {
        try (Connection connection = cluster.connect(4)) {
            connection.createStatement().execute("SET tideline.task_failure_rate = 0.2");
            for (int id = 1; id <= 40; id++) {
                Answer answer = Answer.of(connection, "SELECT (id - %1$d) / (id - %1$d) FROM a LIMIT 2".formatted(id));
                assertThat(answer.error() == null ? answer.rows() : answer.error())
                        .isIn("22012", Collections.nCopies(2, List.of(BigDecimal.ONE)));
            }
        }
    }

    /** Retries, hedges, second passes and each use of a WITH query must all see one value for a row. */
    @Test
    void randomGivesEachRowOneValueInEveryAttempt() throws SQLException {
        twins.tideline()
                .createStatement()
                .execute(
                        "CREATE TABLE alike PARTITION BY HASH (k) PARTITIONS 16 AS SELECT n % 50 AS k FROM generate_series(1, 300000) n");
        try (Connection connection = cluster.connect(3)) {
            connection.createStatement().execute("SET tideline.task_failure_rate = 0.3");
            String query = """
                    WITH drawn AS (SELECT k, random() AS r FROM alike)
                    SELECT (SELECT count(*) FROM drawn x JOIN drawn y USING (k, r)), count(DISTINCT r), sum(r) - (SELECT sum(r) FROM drawn),
                      abs(avg(r) - 0.5) < 0.01 AND abs(variance(r) - 1 / 12.0) < 0.01 AND min(r) >= 0 AND max(r) < 1, sum(r) FROM drawn""";
            List<List<Object>> runs = Stream.generate(() -> Answer.of(connection, query))
                    .limit(2)
                    .peek(answer -> assertThat(answer.message()).isNull())
                    .map(answer -> answer.rows().getFirst())
                    .toList();
            BigDecimal all = new BigDecimal(300_000);
            assertThat(runs).allSatisfy(row -> assertThat(row).startsWith(all, all, 0.0, "t"));
            assertThat(runs.getFirst().getLast()).isNotEqualTo(runs.getLast().getLast());
            assertThat(TestCluster.query(connection, """
                    SELECT count(DISTINCT now() + k * interval '1 day'), min(now() + k * interval '1 day') = now() FROM alike""")).containsExactly("50|t");
        }
    }

    @Test
    void randomExpressionsOnExtremeValues() {
        assertThat(differences(twins, seeds(0).mapToObj(SameAsPostgresTest::riskyExpression)))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, tideline.barriers = 'needed'", "1, tideline.barriers = 'all'", "2, tideline.task_failure_rate = 0.1"
    })
    void randomQueries(int node, String setting) throws SQLException {
        try (Connection connection = cluster.connect(node)) {
            connection.createStatement().execute("SET " + setting);
            List<String> queries = thosePostgresTakes(seeds(node).mapToObj(seed -> new RandomQueries(seed).query()));
            assertThat(queries).hasSizeGreaterThan(COUNT * 99 / 100);
            assertThat(differences(new Twins(twins.postgres(), connection), queries.stream()))
                    .isEmpty();
        }
    }

    @Test
    void randomWholeRowsUnderOuterJoins() {
        List<String> queries =
                thosePostgresTakes(seeds(0).limit(COUNT / 3).mapToObj(seed -> new RandomWholeRows(seed).query()));
        assertThat(queries).hasSizeGreaterThan(COUNT / 3 * 9 / 10);
        assertThat(differences(twins, queries.stream())).isEmpty();
    }

    @Test
    void randomWindows() {
        List<String> queries =
                thosePostgresTakes(seeds(0).limit(COUNT / 3).mapToObj(seed -> new RandomQueries(seed).windowQuery()));
        assertThat(queries).hasSizeGreaterThan(COUNT / 3 * 99 / 100);
        assertThat(differences(twins, queries.stream())).isEmpty();
    }

    /** It refuses the odd FULL JOIN whose equality it has simplified away. */
    private static List<String> thosePostgresTakes(Stream<String> queries) {
        return queries.filter(query -> !"0A000"
                        .equals(Answer.of(twins.postgres(), "EXPLAIN " + query).error()))
                .toList();
    }

    /** PostgreSQL has no USING KEY, so it lists every path up to a cost that no best one reaches. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "min; 0; cost + e.id; true",
                "min; 0::numeric; cost + abs(e.d); cost < 3",
                "max; 30; least(cost, e.id); true",
                "min; 0::float8; cost * 2 + e.id / 4::float8; 300 - cost > 0",
                "max; 0; cost - e.id * 2; e.p"
            })
    void keyedRecursionFindsEachKeysBestValue(String best, String start, String cost, String condition) {
        String query = """
        WITH RECURSIVE r (node, cost) %s AS (SELECT 1, %s UNION
          SELECT e.id %% 8, %s FROM r JOIN a e ON e.k = r.node WHERE %s) %s""";
        Answer expected = Answer.of(
                twins.postgres(),
                query.formatted(
                        "",
                        start,
                        cost,
                        condition + " AND abs(cost) < 400 IS NOT FALSE",
                        "SELECT node, " + best + "(cost) AS cost FROM r GROUP BY node"));
        Answer actual = Answer.of(
                twins.tideline(),
                query.formatted("USING KEY (node, " + best + "(cost))", start, cost, condition, "SELECT * FROM r"));
        assertThat(expected.rows()).hasSizeGreaterThan(2);
        assertThat(expected.difference(actual, false)).isEmpty();
    }

    @Test
    void aKeyedRecursionShowsItsKeysZeroAsZero() throws SQLException {
        String query = """
                WITH RECURSIVE r (cost, x, n) USING KEY (min(cost), x, n) AS (
                  SELECT 0, '-0'::float8, 1 UNION SELECT cost + 1, %s, least(n + 1, 2) FROM r)
                SELECT n, x::text, cost FROM r""";
        assertThat(cluster.query(0, query.formatted("x"))).containsExactlyInAnyOrder("1|0|0", "2|0|1");
        assertThat(cluster.query(0, query.formatted("-x"))).containsExactlyInAnyOrder("1|0|0", "2|0|1");
        assertThat(cluster.query(0, query.formatted("x") + " ORDER BY cost LIMIT 1"))
                .containsExactly("1|0|0");
    }

    @Test
    void aZeroThatMayBeNegativeCostsNoStreamAndNoWindow() throws SQLException {
        List<String> distances = cluster.query(0, """
                EXPLAIN WITH RECURSIVE r (n, d) USING KEY (n, min(d)) AS (
                  SELECT 5::float8, 0 UNION SELECT round(n - 1), d + 1 FROM r WHERE d < 9)
                TABLE r""");
        assertThat(distances).anyMatch(line -> line.contains("once no pending row can beat it"));
        assertThat(cluster.query(0, "EXPLAIN SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY f) FROM x"))
                .noneMatch(line -> line.contains("Window"));
    }

    /** So says PostgreSQL 18, which has mended each. */
    @Test
    void valuesAtTheEdgesOfBucketsQuartersAndScales() throws SQLException {
        assertThat(cluster.query(0, """
                SELECT width_bucket(0.3::float8 - 0.1::float8 - 0.2::float8, -30, 0, 6), width_bucket(0.1::float8 + 0.7::float8, -1, 0.8, 9),
                  round(3e-2500, 2600) > 0, trunc(3e-2500, 2499) = 0""")).containsExactly("6|9|t|t");
        assertThat(cluster.query(0, """
                SELECT string_agg(extract(quarter FROM n * INTERVAL '1 month')::text, ' ' ORDER BY n)
                FROM unnest(ARRAY[-14, -12, -11, -3, -2, 0, 3, 14]) n""")).containsExactly("-1 -1 -4 -2 -1 1 2 1");
    }

    /** So says PostgreSQL 18. Version 15 gives an object of nulls, for a join alone. */
    @Test
    void anAliasedJoinThatIsPaddedIsANullRow() throws SQLException {
        assertThat(cluster.query(0, """
                SELECT n, to_jsonb(j) IS NULL FROM generate_series(1, 2) n
                LEFT JOIN ((SELECT 1 AS id) l CROSS JOIN (SELECT 5 AS k) r) j ON id = n""")).containsExactlyInAnyOrder("1|f", "2|t");
    }

    @Test
    void aLimitInAKeyedRecursionsStepTakesAnotherRecursionsFirstRows() {
        String query = """
                WITH RECURSIVE down (k) AS (SELECT 9 UNION ALL SELECT k - 1 FROM down WHERE k > 1),
                r (n, cost) %s AS (
                  SELECT 1, 0 UNION SELECT k, cost + 1 FROM r, (SELECT k FROM down LIMIT 2) few WHERE n = 1)
                SELECT * FROM r""";
        Answer actual = Answer.of(twins.tideline(), query.formatted("USING KEY (n, min(cost))"));
        assertThat(Answer.of(twins.postgres(), query.formatted("")).difference(actual, false))
                .isEmpty();
    }

    @Test
    void aValueThatIsReplacedDoesNotOverflowAboveAnotherKeyedRecursion() {
        assertThat(distancesAbove("inmost")).isEqualTo("3 2000000000");
    }

    @Test
    void norAboveTwo() {
        assertThat(distancesAbove("middle")).isEqualTo("3 2000000000");
    }

    /** The dear start is counted first, so it is followed before the other can replace it. */
    @Test
    void norAboveALimitOverCounting() {
        assertThat(distancesAbove("counted")).isEqualTo("3 2000000000");
    }

    /** Place 1 starts at a cost that cannot be added to, and is then reached for nothing. */
    private static Object distancesAbove(String start) {
        Answer answer = Answer.of(twins.tideline(), """
                WITH RECURSIVE inmost (place, cost) USING KEY (place, min(cost)) AS (
                  VALUES (0, 0), (1, 2000000000) UNION SELECT place, cost FROM inmost),
                middle (place, cost) USING KEY (place, min(cost)) AS (
                  SELECT * FROM inmost UNION SELECT place, cost FROM middle),
                counting (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM counting),
                counted AS (SELECT 1 - n, CASE n WHEN 0 THEN 2000000000 ELSE 0 END FROM counting LIMIT 2),
                best (place, cost) USING KEY (place, min(cost)) AS (
                  SELECT * FROM %s UNION SELECT dst, cost + length
                  FROM best JOIN (VALUES (0, 1, 0), (1, 2, 2000000000)) legs (src, dst, length) ON src = place)
                SELECT count(*) || ' ' || max(cost) FROM best""".formatted(start));
        return answer.error() != null
                ? answer.error()
                : answer.rows().getFirst().getFirst();
    }

    @Test
    void tpch() throws Exception {
        Tpch.load(twins, 0.02);
        for (int number = 1; number <= Tpch.QUERIES; number++) {
            assertThat(Answer.of(twins.postgres(), Tpch.query(number)).error()).isNull();
            assertThat(twins.difference(Tpch.query(number))).isEmpty();
        }
    }

    @Test
    void parametersTakeTheirTypesFromTheClientOrFromTheirPlace() throws SQLException {
        String query =
                "SELECT id, d * ?, ? || t FROM a WHERE ts >= ? AND i IN (?, ?) AND f IS DISTINCT FROM ? ORDER BY id LIMIT ?";
        List<Answer> answers = new ArrayList<>();
        for (Connection connection : List.of(twins.postgres(), twins.tideline())) {
            try (PreparedStatement statement = connection.prepareStatement(query)) {
                statement.setBigDecimal(1, new BigDecimal("1.125"));
                statement.setString(2, "é");
                statement.setObject(3, "2024-02-01", java.sql.Types.OTHER);
                statement.setLong(4, 0);
                statement.setObject(5, "1", java.sql.Types.OTHER);
                statement.setNull(6, java.sql.Types.DOUBLE);
                statement.setInt(7, 4);
                answers.add(Answer.of(statement.executeQuery()));
            }
        }
        assertThat(answers.getFirst().rows()).hasSize(4);
        assertThat(answers.getFirst().difference(answers.getLast(), true)).isEmpty();
    }

    @Test
    void aParameterHasOneTypeInAllItsUses() throws IOException, SQLException {
        checkParameters(twins);
    }

    static void checkParameters(Twins twins) throws IOException, SQLException {
        List<String> differences = new ArrayList<>();
        for (String line : cases("parameters").toList()) {
            List<String> parts = List.of(line.split(" ; "));
            List<String> texts = parts.subList(1, parts.size());
            Answer expected = Answer.withUntyped(twins.postgres(), parts.getFirst(), texts);
            assertThat(expected.message()).as(line).isNull();
            expected.difference(Answer.withUntyped(twins.tideline(), parts.getFirst(), texts), false)
                    .ifPresent(how -> differences.add(line + "\n    " + how));
        }
        assertThat(differences).isEmpty();
        String zoned = "SELECT id FROM a WHERE to_timestamp(id) >= $1 AND to_timestamp(id) < $1 + interval '1 day'";
        assertThat(Answer.withUntyped(twins.tideline(), zoned, List.of("1970-01-01 02:00:05+02"))
                        .rows())
                .hasSize(36);
    }

    /** Each is right whichever rows the LIMIT takes. PostgreSQL ends only under some of its plans, so it is not asked. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT n > 40 FROM r WHERE n NOT IN (SELECT id FROM a) LIMIT 1; 1
            SELECT n > 40 FROM r WHERE NOT EXISTS (SELECT 1 FROM a WHERE id = n) LIMIT 2; 2
            SELECT n + (SELECT max(id) FROM a) > 40 FROM r LIMIT 1; 1
            SELECT n <= 40 FROM r WHERE n IN (SELECT id FROM a) LIMIT 3; 3
            SELECT n > 7 OR id = n FROM r LEFT JOIN c ON id = n LIMIT 20; 20
            SELECT m < 5 FROM (SELECT DISTINCT n % 5 AS m FROM r) q LIMIT 5; 5
            SELECT n > 0 FROM (SELECT n FROM r OFFSET 5) q LIMIT 2; 2
            SELECT sum(n) = 110 AND count(DISTINCT n) = 10 FROM (SELECT n FROM r WHERE n % 2 = 0 LIMIT 10) q; 1
            , few AS (SELECT n FROM r LIMIT 10) SELECT TRUE FROM few x JOIN few y USING (n); 10
            """)
    void aLimitEndsARecursionThatHasNoOtherEnd(String query, int rows) throws SQLException {
        try (Connection connection = cluster.connect(1)) {
            connection.createStatement().execute("SET statement_timeout = '60s'");
            Answer answer =
                    Answer.of(connection, "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) " + query);
            assertThat(answer.message()).isNull();
            assertThat(answer.rows()).isEqualTo(Collections.nCopies(rows, List.of("t")));
        }
    }

    @Test
    void insertsConvertAndFillIn() throws SQLException {
        twins.execute("CREATE TABLE stored (n SMALLINT, price NUMERIC(6,1), note VARCHAR(40), day DATE)");
        twins.execute("INSERT INTO stored VALUES (2.5, 1.25, 7, '2026-01-01'), ('3', '2.349', true, NULL)");
        twins.execute("INSERT INTO stored VALUES (1 + 1)");
        twins.execute("INSERT INTO stored (day, n) SELECT ts, f FROM a");
        twins.execute("INSERT INTO stored (day, note) (SELECT '2026-02-03', NULL FROM c)");
        assertThat(twins.difference("SELECT * FROM stored")).isEmpty();
        Stream<String> refused = Stream.of(
                "INSERT INTO stored VALUES (40000)",
                "INSERT INTO stored (n) SELECT t FROM a",
                "INSERT INTO stored (n, day) VALUES (1)",
                "INSERT INTO stored (n) VALUES (1, 2)",
                "INSERT INTO stored (n, n) VALUES (1, 2)",
                "INSERT INTO stored (other) VALUES (1)");
        assertThat(differences(twins, refused)).isEmpty();
    }

    static Stream<String> cases(String file) throws IOException {
        try (InputStream cases = SameAsPostgresTest.class.getResourceAsStream("/sql/" + file + ".sql")) {
            return new String(cases.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("--"));
        }
    }

    private static String riskyExpression(long seed) {
        Random random = new Random(seed * 7919);
        RandomExpressions expressions = new RandomExpressions(random, true);
        String expression =
                expressions.of(expressions.pick(List.of(Sort.values())), List.of("x"), 1 + random.nextInt(2));
        return "SELECT " + expression + " FROM x WHERE id = " + (1 + random.nextInt(Twins.EXTREME_ROWS));
    }

    private static LongStream seeds(int part) {
        return LongStream.range(0, COUNT).map(index -> FIRST_SEED + (long) part * COUNT + index);
    }

    private static List<String> differences(Twins twins, Stream<String> queries) {
        return queries.flatMap(query -> twins.difference(query).stream())
                .limit(30)
                .toList();
    }
}
