package dev.tideline.sql.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.algebra.Law;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.sql.Planner;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.upgrade.ViewUpgrade.Kept;
import dev.tideline.sql.upgrade.ViewUpgrade.Lost;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Views that went through several upgrades, and awkward texts. OldDefinitionsTest compares answers with the old builds' own. */
class ViewUpgradeTest {
    private static final Table T = new Table(
            1,
            "t",
            List.of(new Column("n", Type.BIGINT, true), new Column("started_at", Type.TIMESTAMPTZ, true)),
            List.of(),
            1);

    @Test
    void aViewThatMeansTheSameKeepsItsText() {
        String query = "SELECT sum(n) AS now, 'now()' /* now() */ FROM t";
        assertThat(upgrade(query, Dialects.IMITATED_ZONES, Type.decimal(38, 0), Type.TEXT))
                .isEqualTo(new Kept(query));
    }

    @Test
    void aUsersAggregateIsStillCalledThoughItWasNamedInTheCatalog() {
        Statement.CreateAggregate own = (Statement.CreateAggregate)
                Statements.parse(
                        "CREATE AGGREGATE own(x NUMERIC) RETURNS BIGINT STATE (s NUMERIC) LIFT (x) MERGE (a.s + b.s) FINALIZE (s)");
        Planner.Context context = new Planner.Context(
                _ -> Optional.of(Namespace.Scanned.of(T)),
                name -> Optional.of(new Defined(own.definition(), List.copyOf(Law.MERGEABLE), ""))
                        .filter(_ -> name.equals("own")),
                List.of(),
                "tideline",
                Instant.EPOCH,
                Instant.EPOCH,
                0,
                Zone.UTC);
        String query = "SELECT %s(n) + %s(n) + pg_catalog.length('pg_catalog.own(n)') FROM t";
        for (int dialect : List.of(Dialects.IMITATED_ZONES, Dialects.AGGREGATES_IN_CATALOG)) {
            assertThat(ViewUpgrade.of(
                            query.formatted("pg_catalog.own", "\"pg_catalog\" . OWN"),
                            dialect,
                            List.of(new Column("c0", Type.BIGINT, true)),
                            context,
                            Evaluator::fold))
                    .isEqualTo(new Kept(query.formatted("\"own\"", "\"own\"")));
        }
    }

    @Test
    void operatorsAndDatesKeepTheirOldMeaning() {
        assertThat(upgrade("SELECT 2.0 ^ 0.5", Dialects.FIXED_QUOTIENTS, Type.DOUBLE))
                .isInstanceOfSatisfying(
                        Kept.class,
                        kept -> assertThat(kept.query())
                                .containsIgnoringWhitespaces("power(CAST(2.0 AS " + Type.DOUBLE));
        assertThat(upgrade("SELECT n::decimal(30,14) ^ (1 + 2) FROM t", Dialects.FIXED_QUOTIENTS, Type.decimal(38, 16)))
                .isInstanceOfSatisfying(
                        Kept.class,
                        kept -> assertThat(kept.query()).contains("'*'").doesNotContain("DOUBLE"));
        String square = "SELECT power(1.5, (1 + 1))";
        assertThat(upgrade(square, Dialects.FIXED_QUOTIENTS, Type.decimal(4, 2)))
                .isInstanceOfSatisfying(
                        Kept.class, kept -> assertThat(kept.query()).contains(square));
        assertThat(upgrade("SELECT to_char(DATE '2018-11-04', 'HH24')", Dialects.IMITATED_ZONES, Type.TEXT))
                .isEqualTo(new Kept("SELECT to_char(CAST(DATE '2018-11-04' AS TIMESTAMP), 'HH24')"));
    }

    @Test
    void aCommentDoesNotSwallowWhatIsAdded() {
        assertThat(upgrade(
                        "SELECT sum(n) -- all\n / 4, current_date -- today\nFROM t; -- end",
                        Dialects.INTEGER_SUMS,
                        Type.BIGINT,
                        Type.DATE))
                .isEqualTo(new Kept(
                        "SELECT CAST(sum(n) -- all\n AS BIGINT) / 4, CAST(timezone('UTC', now()) AS DATE)\nFROM t"));
    }

    @Test
    void afterAnEarlierUpgradeASumIsABigintOnlyWhereNothingElseIsTaken() {
        assertThat(upgrade(
                        "SELECT sum(n) & 7, sum(n) / 4 FROM t", Dialects.IMITATED_ZONES, Type.BIGINT, Type.numeric(18)))
                .isEqualTo(new Kept("SELECT CAST(sum(n) AS BIGINT) & 7, sum(n) / 4 FROM t"));
    }

    @Test
    void wholeDaysDidNotFollowTheZoneSoTheirTextIsKept() {
        String query = "SELECT (date_trunc('week', DATE '2020-03-29') + n * INTERVAL '%s')::text FROM t";
        assertThat(upgrade(query.formatted("1 day"), Dialects.IMITATED_ZONES, Type.TEXT))
                .isInstanceOf(Kept.class);
        assertThat(upgrade(query.formatted("1 hour"), Dialects.IMITATED_ZONES, Type.TEXT))
                .isInstanceOf(Lost.class);
    }

    /** It was saved as 2, and last answered 2.5. A cast would give 3. */
    @Test
    void aViewWhoseTypesContradictItsLastAnswersIsNotGuessedAt() {
        assertThat(upgrade("SELECT sum(n) / 4 FROM t", Dialects.FIXED_QUOTIENTS, Type.BIGINT))
                .isInstanceOf(Lost.class);
    }

    @Test
    void aStarNamesNoSubqueryInAnyEarlierDialect() {
        String query = "SELECT n FROM t NATURAL JOIN (SELECT (SELECT * FROM (SELECT n FROM t) one)%s) y";
        for (int dialect : List.of(Dialects.INTEGER_SUMS, Dialects.IMITATED_ZONES, Dialects.UNNAMED_STARS)) {
            assertThat(upgrade(query.formatted(""), dialect, Type.BIGINT))
                    .isEqualTo(new Kept(query.formatted(" AS \"?column?\"")));
        }
    }

    @Test
    void aViewThatNoLongerBindsIsLost() {
        assertThat(upgrade("SELECT gone FROM system.queries", Dialects.IMITATED_ZONES, Type.BIGINT))
                .isInstanceOf(Lost.class);
    }

    @Test
    void theStartOfAQueryIsKeptUnlessTheSessionsZoneWouldCount() {
        assertThat(upgrade("SELECT started_at FROM system.queries", Dialects.IMITATED_ZONES, Type.TIMESTAMP))
                .isEqualTo(
                        new Kept(
                                "SELECT timezone('UTC', \"c0\") FROM (\nSELECT started_at FROM system.queries\n) AS saved (\"c0\")"));
        assertThat(upgrade(
                        "SELECT n FROM system.queries WHERE started_at < now()", Dialects.IMITATED_ZONES, Type.BIGINT))
                .isInstanceOf(Lost.class);
    }

    private static ViewUpgrade.Outcome upgrade(String query, int dialect, Type... recorded) {
        List<Column> columns = IntStream.range(0, recorded.length)
                .mapToObj(index -> new Column("c" + index, recorded[index], true))
                .toList();
        return ViewUpgrade.of(
                query,
                dialect,
                columns,
                new Planner.Context(_ -> Optional.of(T), List.of(), Instant.EPOCH),
                Evaluator::fold);
    }
}
