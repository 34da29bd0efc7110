package dev.tideline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.plan.Plan;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.upgrade.ViewUpgrade;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredViewsTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT TRUE = TRUE = TRUE; 42601
            SELECT 1 ORDER BY 1 FETCH FIRST (NULL) ROWS WITH TIES; 2201W
            SELECT 1::nosuch.int4; 42704
            SELECT nosuch.t.a FROM (SELECT 1 AS a) t; 42P01
            """)
    void aMistakeIsRefusedUnlessAnEarlierBuildSavedItInAView(String query, String state) {
        assertThatThrownBy(() -> plan(query, query))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.state().code()).isEqualTo(state));
        assertThat(plan("SELECT * FROM saved", query).columns()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
        SELECT user, to, localtime, (table) FROM check; SELECT "user", "to", "localtime", "table" FROM "check"
        SELECT create, a desc FROM t primary ORDER BY desc desc; SELECT "create", a AS desc FROM t "primary" ORDER BY "desc" DESC
        SELECT f(variadic - 1), a BETWEEN asymmetric - 1 AND 2; SELECT f("variadic" - 1), a BETWEEN "asymmetric" - 1 AND 2
        SELECT a LIKE grant, b grant; SELECT a LIKE "grant", b AS grant
        SELECT 1 FROM t AS order; SELECT 1 FROM t "order"
        SELECT 1 AS 'A', t.a 'b', abs(1) 'c'; SELECT 1 "A", t.a b, abs(1) c
        SELECT a = b = c, a = b = ANY (SELECT c); SELECT (a = b) = c, a = (b = ANY (SELECT c))
        SELECT a IS DISTINCT FROM b IS NULL; SELECT (a IS DISTINCT FROM b) IS NULL
        SELECT cast(a, 'int'), substring(a FROM 1, 2); SELECT a::int, substring(a, 1, 2)
        SELECT extract(('day') FROM a) ilike; SELECT extract(day FROM a) AS ilike
        SELECT abs(SELECT 1); SELECT abs((SELECT 1))
        SELECT normalize(a, b) OVER (), json_value(a); SELECT "normalize"(a, b) OVER (), "json_value"(a)
        VALUES 1, (2) + 3, ROW(4), (SELECT 5); VALUES (1), (2 + 3), (4), ((SELECT 5))
        """)
    void anOldViewIsReadAsItsReleaseReadIt(String old, String today) {
        assertThat(Statements.parseOldView(old)).isEqualTo(Statements.parse(today));
    }

    @Test
    void anOldViewMayListValuesAfterWhen() {
        String view = "SELECT CASE %s THEN 3 END FROM generate_series(1, 3) n";
        assertThat(plan("TABLE saved", view.formatted("n WHEN 1, 2")))
                .isEqualTo(plan("TABLE saved", view.formatted("WHEN n IN (1, 2)")));
    }

    @Test
    void anOldViewReadsATimeThatTheSessionsZoneMaySkip() {
        assertThat(ViewUpgrade.of(
                        "SELECT to_timestamp('2020-03-29 01', 'YYYY-MM-DD HH24')",
                        Dialects.INTEGER_SUMS,
                        List.of(new Column("a", Type.TIMESTAMP, true)),
                        new Planner.Context(_ -> Optional.empty(), List.of(), Instant.EPOCH),
                        expression -> expression))
                .isEqualTo(new ViewUpgrade.Kept(
                        "SELECT timezone('UTC', to_timestamp('2020-03-29 01', 'YYYY-MM-DD HH24', 'UTC'))"));
    }

    @Test
    void aViewThatCouldNotBeReadIsNotMade() {
        String create = "CREATE VIEW v AS SELECT (coalesce(NULL::int2[], '5 6'::int2vector))%s AS a";
        assertThatThrownBy(() -> describe(create.formatted(""))).hasMessageContaining("counts from zero");
        assertThat(describe(create.formatted("[:]")).columns()).hasSize(1);
    }

    private static Planner.ViewDescription describe(String create) {
        return new Planner(expression -> expression)
                .describe(
                        (Statement.CreateView) Statements.parse(create),
                        new Planner.Context(_ -> Optional.empty(), List.of(), Instant.EPOCH));
    }

    private static Plan plan(String query, String view) {
        Planner.Context context = new Planner.Context(
                _ -> Optional.of(new Namespace.View(
                        "public.saved", view, List.of("a"), true, Optional.empty(), _ -> Optional.empty())),
                _ -> Optional.empty(),
                List.of(),
                "tideline",
                Instant.EPOCH,
                Instant.EPOCH,
                0,
                Zone.UTC);
        return new Planner(expression -> expression).plan((Statement.Query) Statements.parse(query), context);
    }
}
