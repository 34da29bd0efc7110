package dev.tideline.plan.physical;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;

/** How many times dearer a row of a fragment is than one of a grouping by a number. It is rough, and only speed depends on it. */
public final class RowCost {
    private static final double TEXT = 0.5;
    private static final double WINDOW = 4;
    private static final double NUMERIC_CALL = 4;
    private static final double MOST = 16;

    private RowCost() {}

    public static double of(PlanFragment fragment) {
        return Math.min(
                MOST,
                1
                        + fragment.subtree().stream()
                                .mapToDouble(node -> of(node.operation()))
                                .sum());
    }

    private static double of(Operation operation) {
        return switch (operation) {
            case Operation.Exchange exchange ->
                TEXT
                        * exchange.columns().stream()
                                .filter(column -> column.type().layout() == Type.Layout.TEXT)
                                .count();
            case Operation.Window _ -> WINDOW;
            case Operation.Aggregate grouping ->
                NUMERIC_CALL
                        * grouping.step().calls().stream()
                                .filter(call -> call.result().type().isNumeric())
                                .count();
            case Operation.Filter filter -> of(filter.step().condition());
            case Operation.Project project ->
                project.step().expressions().stream().mapToDouble(RowCost::of).sum();
            default -> 0;
        };
    }

    private static double of(Expression value) {
        return value instanceof Call call
                ? (call.type().isNumeric() ? NUMERIC_CALL : 0)
                        + call.arguments().stream().mapToDouble(RowCost::of).sum()
                : 0;
    }
}
