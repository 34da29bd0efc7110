package dev.tideline.server.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.function.Implementation;
import java.util.List;

/** As in PostgreSQL, {@code SELECT 1 / 0} fails even with no rows. This covers a statement's own outputs, where nothing guards them. */
final class ConstantErrors {
    private ConstantErrors() {}

    static void raise(Plan plan) {
        Plan step = plan;
        while (step instanceof Plan.Limit || step instanceof Plan.Sort) {
            step = step.inputs().getFirst();
        }
        if (step instanceof Plan.Project outputs) {
            outputs.expressions().forEach(ConstantErrors::raise);
        }
    }

    /** Arithmetic on literals is still there only if folding it failed. */
    private static void raise(Expression value) {
        if (value instanceof Expression.Call call
                && (call.function() == Function.CAST
                        || call.function().declaration().implementation() == Implementation.Kernel.ARITHMETIC)) {
            call.arguments().forEach(ConstantErrors::raise);
            if (call.function() != Function.CAST
                    && call.arguments().stream().allMatch(Expression.Literal.class::isInstance)) {
                Evaluator.of(call).evaluate(new Batch(1, List.of()));
            }
        }
    }
}
