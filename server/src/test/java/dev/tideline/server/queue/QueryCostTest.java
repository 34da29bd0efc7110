package dev.tideline.server.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.Plan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QueryCostTest {
    @Test
    void aDeepPlanIsSizedOnASmallStack() {
        Plan plan = new Plan.Rows(List.of(), List.of());
        for (int depth = 0; depth < 100_000; depth++) {
            plan = new Plan.Limit(plan, 0, 1);
        }
        assertThat(QueryCost.of(plan, new Snapshot(0, Map.of()), 5).size()).isEqualTo(QuerySize.LOOKUP);
    }

    @Test
    void fewRowsNeedASeatIfTheyLieAllOverALargeCluster() {
        assertThat(QueryCost.ofRows(600_000, 800, 40).size()).isEqualTo(QuerySize.LARGE);
        assertThat(QueryCost.ofRows(600_000, 8, 40).size()).isEqualTo(QuerySize.SMALL);
        assertThat(QueryCost.ofRows(600_000, 800, 8).size()).isEqualTo(QuerySize.SMALL);
    }
}
