package dev.tideline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.server.system.CatalogRoutines;
import dev.tideline.sql.Planner;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.upgrade.ViewUpgrade;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views of 55de217c whose text is now refused or means something else. Each is translated, or has a problem in system.old_views. */
class UnlistedViewsTest {
    private static final String WITH_CALLS =
            "SELECT %s AS a FROM (SELECT format_type(23, -1), 't'::regclass, has_table_privilege('t', 'select')) s";

    @Test
    void aGroupingOfAnEnclosingQuerysColumn() {
        assertLost(
                "SELECT (SELECT grouping(n) GROUP BY n) AS a FROM generate_series(1, 3) n GROUP BY ROLLUP (n)",
                Type.INTEGER);
        assertTranslated(
                "SELECT (SELECT grouping(n) GROUP BY n) AS a FROM generate_series(1, 3) n GROUP BY n",
                Type.INTEGER,
                "SELECT 0");
    }

    @Test
    void anArrayThatCountsFromZero() {
        assertTranslated("SELECT coalesce(NULL::int2[], '5 6'::int2vector) AS a", Type.arrayOf(Type.SMALLINT), "[:]");
    }

    @Test
    void anArrayThatWouldNowBeAText() {
        assertTranslated("SELECT TIME '12:00' || '{}' AS a", Type.arrayOf(Type.TIME), "CAST('{}'");
        assertTranslated("SELECT ((('1')::json||('{}'))[1] || '{2}')::text AS a", Type.TEXT, "CAST('{2}'");
        assertTranslated("SELECT NULL || TIME '12:00' AS a", Type.arrayOf(Type.TIME), "CAST(NULL");
        assertThat(upgraded("SELECT TIME '12:00' || '{}'::time[] AS a", Type.arrayOf(Type.TIME)))
                .isInstanceOf(ViewUpgrade.Kept.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT x)",
                "(((SELECT x)))",
                "(VALUES ((TABLE w)))",
                "(TABLE w)",
                "(WITH q AS (TABLE w) TABLE q)",
                "((TABLE w) UNION (TABLE w))",
                "((TABLE w) ORDER BY 1 LIMIT 1)",
                "(WITH q AS (TABLE w) (TABLE q))",
                "(SELECT x FROM w WHERE x::text LIKE (SELECT 1) || '%' OFFSET 0)",
                "(SELECT x -- it\n)",
                "(SELECT ARRAY[x])[1]",
                "(ARRAY(TABLE w))[1]",
                "w.x",
                "\"x\"",
                "((x))",
                "nullif(x, NULL)",
                "CASE WHEN EXISTS (TABLE w) THEN (SELECT x) END",
                "max(x)",
                "max(x) FILTER (WHERE true)",
                "lag(x) OVER (ORDER BY x)",
                "mode() WITHIN GROUP (ORDER BY x)",
                "(array_agg(x ORDER BY x))[1]",
                "unnest(ARRAY[x])",
                "least(unnest(ARRAY[x]), x)"
            })
    void aConstantMayBeJoinedToAnyOperand(String operand) {
        for (String join : List.of(operand + "||'{}'", "'{}'||" + operand)) {
            String query = "WITH w AS (SELECT %s AS x) SELECT (%s)::text AS a FROM w";
            String ofNumber = query.formatted("1", join);
            assertThat(upgraded(ofNumber, Type.TEXT)).isEqualTo(new ViewUpgrade.Kept(ofNumber));
            assertTranslated(query.formatted("TIME '12:00'", join), Type.TEXT, "CAST('{}'");
        }
    }

    @Test
    void aFormBehindCallsOfTheCatalogsFunctions() {
        assertTranslated(
                WITH_CALLS.formatted("coalesce(NULL::int2[], '5 6'::int2vector)"), Type.arrayOf(Type.SMALLINT), "[:]");
        assertTranslated(WITH_CALLS.formatted("(TIME '12:00' || '{}')::text"), Type.TEXT, "CAST('{}'");
    }

    @Test
    void aViewThatNeedsASessionIsKept() {
        for (String output : List.of(
                "'a'", "date_trunc(current_setting('my.unit'), now())::text", "'nowhere'::regnamespace::text")) {
            assertThat(upgraded(WITH_CALLS.formatted(output), Type.TEXT)).isInstanceOf(ViewUpgrade.Kept.class);
        }
    }

    private static void assertTranslated(String query, Type type, String part) {
        assertThat(upgraded(query, type))
                .isInstanceOfSatisfying(
                        ViewUpgrade.Kept.class, kept -> assertThat(kept.query()).contains(part));
    }

    private static void assertLost(String query, Type type) {
        assertThat(upgraded(query, type)).isInstanceOf(ViewUpgrade.Lost.class);
    }

    private static ViewUpgrade.Outcome upgraded(String query, Type type) {
        Namespace onlyFunctions = new Namespace() {
            @Override
            public Optional<Found> find(String written) {
                return Optional.empty();
            }

            @Override
            public List<Routine> routines(String name) {
                return CatalogRoutines.named(name);
            }
        };
        return ViewUpgrade.of(
                query,
                Dialects.AGGREGATES_IN_CATALOG,
                List.of(new Column("a", type, true)),
                new Planner.Context(_ -> Optional.empty(), List.of(), Instant.EPOCH).within(onlyFunctions),
                Evaluator::fold);
    }
}
