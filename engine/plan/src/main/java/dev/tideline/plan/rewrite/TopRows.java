package dev.tideline.plan.rewrite;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.List;

/** A sort under a LIMIT need keep only as many rows as the LIMIT can reach, and under LIMIT 0 nothing need run. */
final class TopRows {
    private TopRows() {}

    static Plan apply(Plan plan) {
        if (plan instanceof Plan.Limit none && none.count() == 0 || plan instanceof Plan.Sort top && top.limit() == 0) {
            return new Plan.Rows(plan.columns(), List.of());
        }
        if (!(plan instanceof Plan.Limit limit)) {
            return plan;
        }
        if (limit.input() instanceof Plan.Project project && project.input() instanceof Plan.Sort sort) {
            return Plans.withInputs(project, List.of(apply(Plans.withInputs(limit, List.of(sort)))));
        }
        if (!(limit.input() instanceof Plan.Sort sort) || limit.count() > Plan.Sort.ALL - limit.offset()) {
            return plan;
        }
        Plan top = new Plan.Sort(sort.input(), sort.keys(), Math.min(sort.limit(), limit.offset() + limit.count()));
        return limit.offset() == 0 ? top : Plans.withInputs(limit, List.of(top));
    }
}
