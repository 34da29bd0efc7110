package dev.tideline.plan;

import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * If a semi or anti join asks only whether {@code x < y} for some right row, then the greatest y matches
 * every left row that any y does, and the other right rows can be dropped. So for the mirror images,
 * for a function of y that {@linkplain Monotonic keeps order}, and for such tests joined by AND and OR with others of the left row alone.
 */
public final class Witness {
    private Witness() {}

    /** An order of the right rows, limited to its first, which can stand for them all. */
    public static Optional<Plan.Sort> best(Plan.Join join) {
        if (join.kind() != JoinKind.SEMI && join.kind() != JoinKind.ANTI) {
            return Optional.empty();
        }
        return order(join).map(key -> new Plan.Sort(join.right(), List.of(key), 1));
    }

    /** If the residual only gets truer as one right column rises, or as it falls: that column, its best value first. */
    public static Optional<SortKey> order(Plan.Join join) {
        Set<Optional<SortKey>> orders = new HashSet<>();
        addOrders(join.residual(), Plans.width(join.left()), orders);
        return join.keys().isEmpty() && orders.size() == 1 ? orders.iterator().next() : Optional.empty();
    }

    /** Adds an order for each test that reads the right row: an empty one unless the test is such an inequality. */
    private static void addOrders(Expression condition, int leftWidth, Set<Optional<SortKey>> orders) {
        if (Expressions.readsOnly(condition, 0, leftWidth)) {
            return;
        }
        if (!(condition instanceof Call call)) {
            orders.add(Optional.empty());
            return;
        }
        switch (call.function()) {
            case AND, OR -> call.arguments().forEach(part -> addOrders(part, leftWidth, orders));
            case LESS, LESS_OR_EQUAL -> orders.add(order(call.arguments(), leftWidth));
            case GREATER, GREATER_OR_EQUAL -> orders.add(order(call.arguments().reversed(), leftWidth));
            default -> orders.add(Optional.empty());
        }
    }

    private static Optional<SortKey> order(List<Expression> lesserFirst, int leftWidth) {
        for (int side = 0; side < 2; side++) {
            if (Monotonic.subject(lesserFirst.get(side)) instanceof Reference reference
                    && reference.column() >= leftWidth
                    && Expressions.readsOnly(lesserFirst.get(1 - side), 0, leftWidth)) {
                return Optional.of(new SortKey(reference.column() - leftWidth, side == 1, false));
            }
        }
        return Optional.empty();
    }
}
