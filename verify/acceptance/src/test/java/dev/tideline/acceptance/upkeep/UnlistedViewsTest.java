package dev.tideline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.KnownIssue;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.wire.Dialects;
import dev.tideline.sql.Planner;
import dev.tideline.sql.upgrade.ViewUpgrade;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Views of 55de217c that are now refused, and so should have a problem in system.old_views. */
class UnlistedViewsTest {
    @Test
    @KnownIssue(name = "upgrade-changes-views-of-55de217c-without-listing-them", failsWith = "Kept")
    void aGroupingOfAnEnclosingQuerysColumn() {
        assertLost("SELECT (SELECT grouping(n)) AS a FROM generate_series(1, 3) n GROUP BY n", Type.INTEGER);
    }

    @Test
    @KnownIssue(name = "upgrade-changes-views-of-55de217c-without-listing-them", failsWith = "Kept")
    void anArrayThatCountsFromZero() {
        assertLost("SELECT coalesce(NULL::int2[], '5 6'::int2vector) AS a", Type.arrayOf(Type.SMALLINT));
    }

    private static void assertLost(String query, Type type) {
        assertThat(ViewUpgrade.of(
                        query,
                        Dialects.AGGREGATES_IN_CATALOG,
                        List.of(new Column("a", type, true)),
                        new Planner.Context(_ -> Optional.empty(), List.of(), Instant.EPOCH),
                        expression -> expression))
                .isInstanceOf(ViewUpgrade.Lost.class);
    }
}
