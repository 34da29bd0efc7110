package dev.tideline.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.text.Zone;
import dev.tideline.plan.Plan;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredViewsTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT TRUE = TRUE = TRUE; 42601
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
