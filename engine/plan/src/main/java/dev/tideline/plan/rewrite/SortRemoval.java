package dev.tideline.plan.rewrite;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;

/** Joins and groupings take their input in any order, so a sort beneath one would be a barrier for nothing. */
final class SortRemoval {
    private SortRemoval() {}

    static Plan apply(Plan plan) {
        return plan instanceof Plan.Join || plan instanceof Plan.Grouped
                ? Plans.mapInputs(plan, SortRemoval::unsorted)
                : plan;
    }

    private static Plan unsorted(Plan plan) {
        return switch (plan) {
            case Plan.Sort sort when sort.limit() == Plan.Sort.ALL -> unsorted(sort.input());
            case Plan.Project _, Plan.Filter _ -> Plans.mapInputs(plan, SortRemoval::unsorted);
            default -> plan;
        };
    }
}
