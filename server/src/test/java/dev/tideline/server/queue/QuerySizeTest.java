package dev.tideline.server.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.Plan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QuerySizeTest {
    @Test
    void aDeepPlanIsSizedOnASmallStack() {
        Plan plan = new Plan.Rows(List.of(), List.of());
        for (int depth = 0; depth < 100_000; depth++) {
            plan = new Plan.Limit(plan, 0, 1);
        }
        assertThat(QuerySize.of(plan, new Snapshot(0, Map.of()))).isEqualTo(QuerySize.LOOKUP);
    }
}
