package dev.tideline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.text.Zone;
import dev.tideline.plan.Plan;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredViewsTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT TRUE = TRUE = TRUE; 42601
            SELECT 1::nosuch.int4; 42704
            SELECT nosuch.t.a FROM (SELECT 1 AS a) t; 42P01
            SELECT sum(n) & 7 FROM (SELECT 9::bigint AS n) t; 42883
            SELECT repeat(s, sum(n)) FROM (SELECT 'ab' AS s, 2::bigint AS n) t GROUP BY s; 42883
            SELECT max(d) + sum(n) FROM (SELECT date '2020-01-01' AS d, 2::bigint AS n) t; 42883
            SELECT gcd(sum(n), 4) FROM (SELECT 10::bigint AS n) t; 0A000
            SELECT bit_or(sum(n)) OVER () FROM (SELECT 10::bigint AS n) t; 42883
            SELECT (sum(n) / 4) & 7 FROM (SELECT 10::bigint AS n) t; 42883
            """)
    void aMistakeIsRefusedUnlessAnEarlierBuildSavedItInAView(String query, String state) {
        assertThatThrownBy(() -> plan(query, query))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.state().code()).isEqualTo(state));
        assertThat(plan("SELECT * FROM saved", query).columns()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            gcd(%s, 4)
            lcm(6, %s)
            bit_or(%s) OVER ()
            bit_and(%s / 4) OVER ()
            (%s / 4) & 7
            (%s / 4 * 4 + 1) & 7
            repeat('ab', abs(-(%s / 4)))
            round(max(n)::numeric(20, 0) / 4, %s / 5)
            """)
    void anOldViewsSumIsABigintWhereOnlyAnIntegerIsTaken(String expression) {
        assertThat(viewOf(expression.formatted("sum(n)"))).isEqualTo(viewOf(expression.formatted("sum(n)::bigint")));
    }

    /** A known issue, and expected to fail. Take it out of the README when it passes. */
    @Test
    void anOldViewThatPassesOnAQuotientOfASumStillOpens() {
        String view = "SELECT q & 7 FROM (SELECT sum(n) / 4 AS q FROM (SELECT 10::bigint AS n) t) s";
        assertThatThrownBy(() -> plan("SELECT * FROM saved", view))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.state().code()).isEqualTo("42883"));
        Assumptions.abort("Known issue old-view-gives-a-sum-to-an-integer-operator");
    }

    private static Plan viewOf(String expression) {
        return plan("SELECT * FROM saved", "SELECT " + expression + " FROM (SELECT 10::bigint AS n) t");
    }

    private static Plan plan(String query, String view) {
        Planner.Context context = new Planner.Context(
                _ -> Optional.empty(),
                _ -> Optional.of(new Planner.View(view, List.of("a"))),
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
