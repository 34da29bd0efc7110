package dev.tideline.plan.rewrite;

import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;

/** Most steps take their input in any order, so a sort beneath one would be a barrier for nothing. */
final class SortRemoval {
    private SortRemoval() {}

    static Plan apply(Plan plan) {
        boolean anyOrder = switch (plan) {
            case Plan.Join _, Plan.Grouped _, Plan.Sort _ -> true;
            case Plan.Window window -> !window.sortKeys().isEmpty() || window.isRepeatable();
            default -> false;
        };
        return anyOrder ? Plans.mapInputs(plan, SortRemoval::unsorted) : plan;
    }

    private static Plan unsorted(Plan plan) {
        return switch (plan) {
            case Plan.Sort sort when sort.limit() == Plan.Sort.ALL -> unsorted(sort.input());
            case Plan.Project _, Plan.Filter _ -> Plans.mapInputs(plan, SortRemoval::unsorted);
            default -> plan;
        };
    }
}
