package dev.tideline.plan.rewrite;

import dev.tideline.columns.Batch;
import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlException;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * A LIMIT that takes a recursion's first rows sorts them by depth, and a sort waits for the recursion's end, which the
 * LIMIT may be there to bring about. So the recursion is given a horizon: the least depth at which the LIMIT is full.
 * Joins and filters decide where that is, so it is found by iterative deepening, with trial runs on the same snapshot.
 */
public final class Horizons {
    /** Runs a plan that gives one row. */
    public interface Trials {
        Batch onlyRow(Plan plan);
    }

    private Horizons() {}

    /** Takes a plan that has not been rewritten. Returns the very same one if no LIMIT in it sorts by depth. */
    public static Plan set(Plan original, UnaryOperator<Plan> repeatable, Trials trials) {
        Plan plan = original;
        for (Optional<DepthGoal> next; (next = next(plan)).isPresent(); ) {
            DepthGoal goal = next.get();
            Plan settled = goal.settled(new DepthTrials(goal.order(), repeatable, trials));
            Plan before = plan;
            // Copies of a LIMIT that is read twice are equal, and are settled together.
            plan = DeepStack.call(
                    () -> Plans.transformUp(before, step -> step.equals(goal.step()) ? Plans.unshared(settled) : step));
        }
        Plan bounded = plan;
        if (DeepStack.call(() -> neverEnds(bounded))) {
            throw SqlException.notSupported(
                    "Taking the rows of an endless recursion in order, in a correlated subquery or beneath a step that needs them all,");
        }
        return bounded;
    }

    /** Inner LIMITs go first, since a trial must end. But one that an outer LIMIT may never fill is settled with that. */
    private static Optional<DepthGoal> next(Plan plan) {
        List<DepthGoal> all = DeepStack.call(() -> goals(plan));
        return all.stream()
                .filter(inner -> all.stream()
                        .flatMap(outer -> outer.order().limits().stream())
                        .noneMatch(limit -> limit == inner.step()))
                .findFirst();
    }

    private static List<DepthGoal> goals(Plan step) {
        List<DepthGoal> found = new ArrayList<>();
        for (Plan input : step.inputs()) {
            found.addAll(goals(input));
        }
        if (step instanceof Plan.Sort sort) {
            FirstRows.of(sort).ifPresent(found::add);
        } else {
            FirstRowsOfEachKey.of(step).filter(_ -> !neverEnds(step)).ifPresent(found::add);
        }
        return found;
    }

    private static boolean hasARow(Plan seed) {
        return seed instanceof Plan.Project project
                ? hasARow(project.input())
                : seed instanceof Plan.Rows rows && !rows.rows().isEmpty();
    }

    private static boolean neverEnds(Plan step) {
        return switch (step) {
            case Plan.Limit limit when !Plans.isSorted(limit) -> false;
            case Plan.Recursion recursion
            when recursion.countsDepth() && !recursion.distinct() && recursion.isEndless() -> hasARow(recursion.seed());
            default -> step.inputs().stream().anyMatch(Horizons::neverEnds);
        };
    }
}
