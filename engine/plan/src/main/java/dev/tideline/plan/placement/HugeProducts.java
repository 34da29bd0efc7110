package dev.tideline.plan.placement;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Estimates;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * The products that the gateway makes at its client's pace. None of a task's rows can leave before it ends, which for
 * these may be never. All their rows go to the client, so their inputs bring the gateway fewer, however large those prove.
 */
public final class HugeProducts {
    private static final double MIN_ROWS = 10_000_000;

    /** A task can afford to multiply its rows by less. */
    private static final double MIN_FACTOR = 32;

    private HugeProducts() {}

    /** Whether a node is one. Any other join on the gateway is hoped to be small, or belongs to a recursion's step. */
    public static boolean includes(PhysicalNode node) {
        return node.operation() instanceof Operation.Join join
                && join.method() == Operation.Join.Method.ON_GATEWAY
                && isProduct(join.step())
                && node.origin().thoughtSmall().isEmpty()
                && node.origin().step().filter(step -> !Plans.readsFound(step)).isPresent();
    }

    /** Whether a condition that has let so few pairs pass is better tried by the workers. */
    public static boolean isSparse(long tried, long passed) {
        return tried > MIN_ROWS && tried > MIN_FACTOR * passed;
    }

    /** By identity. */
    static Set<Plan> in(Plan root, Estimates estimates, LargeSteps large) {
        Set<Plan> found = Collections.newSetFromMap(new IdentityHashMap<>());
        collect(root, estimates, large, found);
        return found;
    }

    /** Returns whether it found any. A product above one must keep the same pace. */
    private static boolean collect(Plan step, Estimates estimates, LargeSteps large, Set<Plan> found) {
        if (!(step instanceof Plan.Project || step instanceof Plan.Union || isProduct(step))) {
            return false;
        }
        if (step instanceof Plan.Join join && !Expressions.isTrue(join.residual()) && large.contains(join)) {
            return false;
        }
        boolean any = false;
        for (Plan input : step.inputs()) {
            any |= collect(input, estimates, large, found);
        }
        if (isProduct(step) && (any || isHuge(step, estimates))) {
            found.add(step);
            return true;
        }
        return any;
    }

    private static boolean isHuge(Plan product, Estimates estimates) {
        return estimates.rows(product) > MIN_ROWS
                && product.inputs().stream().allMatch(input -> estimates.rows(input) >= MIN_FACTOR);
    }

    /** A condition may only say that values differ, as nearly all pairs do. Any other may drop nearly all. */
    private static boolean isProduct(Plan step) {
        return step instanceof Plan.Join join
                && join.kind() == JoinKind.INNER
                && join.keys().isEmpty()
                && (Expressions.isTrue(join.residual())
                        || Expressions.conjuncts(join.residual()).stream()
                                .allMatch(part ->
                                        part instanceof Expression.Call call && call.function() == Function.NOT_EQUAL));
    }
}
