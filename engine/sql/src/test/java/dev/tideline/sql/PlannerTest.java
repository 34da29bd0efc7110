package dev.tideline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.Table;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The shapes of plans. Their meanings are compared with PostgreSQL's in the acceptance tests. */
class PlannerTest {
    private static final Planner PLANNER = new Planner(Evaluator::fold);
    private static final Table TABLE = new Table(
            1,
            "t",
            ((Statement.CreateTable)
                            Statements.parse(
                                    "CREATE TABLE t (k INT NOT NULL, i INT, s SMALLINT, d DECIMAL(9,2), f FLOAT, day DATE, at TIMESTAMP)"))
                    .columns(),
            List.of(),
            1);
    private static final Planner.Context CONTEXT = new Planner.Context(
            name -> Optional.of(TABLE).filter(_ -> name.equals("t")), List.of(), Instant.parse("2026-03-01T10:00:00Z"));

    @Test
    void aTableFromBeforeTheLimitOnColumnsCanStillBeRead() {
        List<Column> columns = IntStream.range(0, 3000)
                .mapToObj(n -> new Column("c" + n, Type.INTEGER, true))
                .toList();
        Planner.Context context = new Planner.Context(
                _ -> Optional.of(new Table(1, "wide", columns, List.of(), 1)), List.of(), Instant.EPOCH);
        assertThat(PLANNER.plan((Statement.Query) Statements.parse("SELECT * FROM wide"), context)
                        .columns())
                .hasSize(3000);
        assertThatThrownBy(() -> PLANNER.plan((Statement.Query) Statements.parse("SELECT *, * FROM wide"), context))
                .hasMessageContaining("columns");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            5 < i                                          ; i > 5
            s IN (1, 2)                                    ; s IN (1, 2)
            i >= 1.5                                       ; i > 1
            i < -1.5                                       ; i <= -2
            d = 2                                          ; d = 2.00
            d > 0.125                                      ; d > 0.12
            f > 5000                                       ; f > 5000
            at < DATE '2026-01-01' + INTERVAL '7' DAY      ; at < '2026-01-08 00:00:00'
            at > now() - INTERVAL '1 hour'                 ; at > '2026-03-01 09:00:00'
            day <= DATE '1998-12-01' - INTERVAL '90' DAY   ; day <= '1998-09-02'
            at::date > '2026-01-01'                        ; at >= '2026-01-02 00:00:00'
            d::int = 2                                     ; CAST(d AS INTEGER) = 2
            s < 100000                                     ; CAST(s AS INTEGER) < 100000
            """)
    void aColumnComparedWithAConstantIsLeftBareWhereThatMeansTheSame(String written, String planned) {
        Plan.Filter filter =
                (Plan.Filter) plan("SELECT k FROM t WHERE " + written).inputs().getFirst();
        assertThat(Expressions.print(filter.condition(), TABLE.columns())).isEqualTo(planned);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            i IN (SELECT i FROM t)                            ; SEMI
            NOT i <> ALL (SELECT i FROM t)                    ; SEMI
            EXISTS (SELECT 1 FROM t u WHERE u.i = t.k)        ; SEMI
            NOT EXISTS (SELECT 1 FROM t u WHERE u.i < t.k)    ; ANTI
            k NOT IN (SELECT k FROM t)                        ; ANTI
            k NOT IN (SELECT i FROM t)                        ; NOT_IN
            i > (SELECT avg(i) FROM t u WHERE u.k = t.k)      ; LEFT
            """)
    void aSubqueryInAConditionIsOneJoin(String condition, JoinKind kind) {
        assertThat(steps(plan("SELECT k FROM t WHERE k > 0 AND " + condition)).filter(Plan.Join.class::isInstance))
                .singleElement()
                .satisfies(join -> assertThat(((Plan.Join) join).kind()).isEqualTo(kind));
    }

    @Test
    void onlyALimitThatIsUsedTwiceIsSorted() {
        String few = "WITH few AS (SELECT k FROM t LIMIT 5) ";
        assertThat(steps(plan(few + "SELECT * FROM few"))).noneMatch(Plan.Sort.class::isInstance);
        assertThat(steps(plan(few + "SELECT * FROM few a, few b")).filter(Plan.Sort.class::isInstance))
                .hasSize(2);
    }

    /** Each copy of a LIMIT could pick another row. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT CASE %s WHEN 0 THEN 1 WHEN 1 THEN 2 WHEN 2 THEN 3 END
            SELECT CASE 1 + %s WHEN 0 THEN 1 WHEN 1 THEN 2 END FROM t
            SELECT CASE sum(i + %s) WHEN 0 THEN 1 WHEN 1 THEN 2 END FROM t
            SELECT CASE lag(%s) OVER () WHEN 0 THEN 1 WHEN 1 THEN 2 END FROM t
            SELECT CASE k IN %s WHEN TRUE THEN 1 WHEN FALSE THEN 2 END FROM t
            SELECT rank() OVER w, sum(i) OVER (w ROWS 1 PRECEDING) FROM t WINDOW w AS (ORDER BY i * %s)
            SELECT %s BETWEEN SYMMETRIC i AND k FROM t
            SELECT nullif(%s, i) IN (i, k) FROM t
            SELECT %s AS x FROM t GROUP BY GROUPING SETS ((x, i), (1))
            SELECT i + %1$s FROM t GROUP BY i + %1$s
            SELECT DISTINCT ON (i %% %1$s) k FROM t ORDER BY i %% %1$s
            SELECT i %% %1$s FROM t ORDER BY i %% %1$s
            """)
    void aSubqueryThatIsOneValueRunsOnce(String form) {
        assertThat(steps(plan(form.formatted("(SELECT k FROM t LIMIT 1)"))).filter(Plan.Limit.class::isInstance))
                .hasSize(1);
    }

    /** As one that was saved before these names were reserved. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "lag(i)",
                "lead(i)",
                "first_value(i)",
                "last_value(i)",
                "nth_value(i, 2)",
                "ntile(2)",
                "row_number()",
                "rank()",
                "dense_rank()",
                "percent_rank()",
                "cume_dist()"
            })
    void anAggregateCannotStandInForAWindowFunction(String call) {
        Planner.Context context = new Planner.Context(
                CONTEXT.names(),
                name -> fail("It would have called an aggregate named " + name),
                List.of(),
                CONTEXT.user(),
                CONTEXT.now(),
                CONTEXT.now(),
                0,
                Zone.UTC);
        String query = "SELECT " + call + " OVER (ORDER BY i) FROM t";
        assertThat(PLANNER.plan((Statement.Query) Statements.parse(query), context))
                .isEqualTo(plan(query));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "f RANGE NULL::float8 PRECEDING",
                "i RANGE BETWEEN 1 PRECEDING AND NULL::int FOLLOWING",
                "at RANGE NULL::interval PRECEDING",
                "f RANGE 'NaN'::float8 PRECEDING",
                "f RANGE 'NaN'::real PRECEDING"
            })
    void aRangeOffsetThatIsNoDistanceIsRefused(String frame) {
        assertRefused("SELECT count(*) OVER (ORDER BY " + frame + ") FROM t", "22013");
    }

    @ParameterizedTest
    @ValueSource(strings = {"i RANGE $1 PRECEDING", "f RANGE $1::float8 PRECEDING", "at RANGE $1::interval PRECEDING"})
    void aRangeOffsetCanBeDescribedBeforeItHasAValue(String frame) {
        var query = (Statement.Query) Statements.parse("SELECT count(*) OVER (ORDER BY " + frame + ") FROM t");
        assertThat(PLANNER.describe(query, CONTEXT).parameterTypes()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            date($1); TIMESTAMPTZ
            round($1, 2); NUMERIC
            trunc($1, 2); NUMERIC
            round($1); DOUBLE
            overlay($1 PLACING 'a'::bytea FROM 1); BYTEA
            substring('a'::text FROM $1); TEXT
            substring('a'::bytea FROM $1); BIGINT
            make_timestamp(2026, 1, 1, 0, 0, $1); DOUBLE
            make_interval(0, 0, 0, $1); INTEGER
            ($1, interval '1 day') OVERLAPS (at, at); TIMESTAMP
            bool_or($1); BOOLEAN
            stddev($1); DOUBLE
            at::time || $1; TEXT
            $1 || '1'::json; TEXT
            """)
    void aParameterGetsTheFormThatPostgresChooses(String call, Type.Kind kind) {
        var query = (Statement.Query) Statements.parse("SELECT " + call + " FROM t");
        assertThat(PLANNER.describe(query, CONTEXT).parameterTypes())
                .extracting(Type::kind)
                .containsExactly(kind);
    }

    @Test
    void describesAParameterByItsFirstUseInPostgresOrder() {
        assertThat(PLANNER.describe(
                                (Statement.Query) Statements.parse(
                                        "SELECT f / $1 FROM t WHERE i > $1 AND ($2 IS NULL OR day = $2)"),
                                CONTEXT)
                        .parameterTypes())
                .containsExactly(Type.DOUBLE, Type.DATE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT i + nowhere FROM t; nowhere
            SELECT i FROM t JOIN nowhere USING (i); nowhere
            SELECT 1, (SELECT nowhere(i)) FROM t; nowhere
            SELECT count(*), at FROM t; at FROM
            SELECT i FROM t ORDER BY i COLLATE x; COLLATE
            """)
    void anErrorSaysWhereItIs(String query, String culprit) {
        assertThatThrownBy(() -> PLANNER.plan((Statement.Query) Statements.parse(query), CONTEXT))
                .hasFieldOrPropertyWithValue("position", query.indexOf(culprit) + 1);
    }

    @Test
    void describesParametersByWhereTheyAreUsed() {
        Planner.Description description = PLANNER.describe(
                (Statement.Query) Statements.parse(
                        "SELECT $4, ntile($5) OVER () AS tile FROM t WHERE at > $2 AND i IN ($1, 3) LIMIT $3"),
                CONTEXT);
        assertThat(description.parameterTypes())
                .containsExactly(Type.INTEGER, Type.TIMESTAMP, Type.BIGINT, Type.TEXT, Type.BIGINT);
        assertThat(description.columns()).extracting(Column::name).containsExactly("?column?", "tile");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            t.i, 100 - v FROM r JOIN t ON t.k = n
            t.i, v * t.s FROM r JOIN t ON t.k = n
            t.i, v + 1 FROM r JOIN t ON t.k = n WHERE v > 3
            t.i, v + 1 FROM r JOIN t ON t.k = v
            t.i, v + 1 FROM t JOIN r ON t.k = v
            n, v + 1 FROM r WHERE v IS NULL
            n, v * 'Infinity'::float8 FROM r
            v, v + 1 FROM r
            n, v + 1 FROM r WHERE v NOT IN (SELECT i FROM t)
            """)
    void aKeyedRecursionInWhichAWorseRowCouldDeriveMoreIsRefused(String step) {
        assertRefused(
                "WITH RECURSIVE r (n, v) USING KEY (n, min(v)) AS (SELECT 1, 0 UNION SELECT " + step
                        + ") SELECT * FROM r",
                "42P19");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            0A000; SELECT at - at FROM t EXCEPT SELECT NULL
            0A000; SELECT (SELECT random() + k) FROM t
            0A000; SELECT count(DISTINCT i) OVER () FROM t
            0A000; SELECT (SELECT max(t.i) FROM t u) FROM t
            0A000; SELECT 1 FROM t FULL JOIN t u ON u.i IN (SELECT i FROM t)
            0A000; WITH RECURSIVE q AS (SELECT * FROM t), t AS (SELECT 1) SELECT * FROM q
            0A000; WITH RECURSIVE q (v) AS (SELECT 1 UNION ALL (SELECT v FROM q UNION ALL SELECT 7)) SELECT * FROM q
            42P02; SELECT $1
            """)
    void refuses(String state, String query) {
        assertRefused(query, state);
    }

    @Test
    void commonTablesCannotMultiplyWithoutLimit() {
        String doubling = IntStream.range(0, 40)
                .mapToObj(level ->
                        ", q%d AS (SELECT * FROM q%d UNION ALL SELECT * FROM q%<d)".formatted(level + 1, level))
                .collect(Collectors.joining("", "WITH q0 AS (SELECT * FROM t)", " SELECT * FROM q40"));
        assertRefused(doubling, "53200");
    }

    @Test
    void norCanTheOperandsOfNestedCases() {
        assertRefused(
                "SELECT " + "CASE ".repeat(40) + "i" + " WHEN 1 THEN 2 WHEN 3 THEN 4 END".repeat(40) + " FROM t",
                "53200");
    }

    @Test
    void groupingSetsShareOneReadingButAStatementMayNotHaveOverTenThousand() {
        assertThat(steps(plan("SELECT count(*) FROM t GROUP BY k, CUBE (i, s, d, f, day, at)"))
                        .filter(Plan.Scan.class::isInstance))
                .hasSize(1);
        assertRefused(String.join(" UNION ALL ", Collections.nCopies(10_001, "SELECT k FROM t")), "53200");
    }

    @Test
    void eachCorrelatedSubqueryAddsTheSameNumberOfReadings() {
        String query = "SELECT k" + ", (SELECT count(*) FROM t u WHERE u.i < t.i)".repeat(12) + " FROM t";
        assertThat(steps(plan(query)).filter(Plan.Scan.class::isInstance)).hasSize(1 + 2 * 12);
    }

    private static void assertRefused(String query, String state) {
        assertThatThrownBy(() -> plan(query))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.state().code()).isEqualTo(state));
    }

    private static Plan plan(String query) {
        return PLANNER.plan((Statement.Query) Statements.parse(query), CONTEXT);
    }

    private static Stream<Plan> steps(Plan plan) {
        return Stream.concat(Stream.of(plan), plan.inputs().stream().flatMap(PlannerTest::steps));
    }
}
