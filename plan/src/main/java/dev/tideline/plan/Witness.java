package dev.tideline.plan;

import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Reference;
import java.util.List;
import java.util.Optional;

/**
 * If a semi or anti join asks only whether {@code x < y} for some right row, then the greatest y matches
 * every left row that any y does, and the other right rows can be dropped. So for the mirror images.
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

    /** If one inequality alone decides a match: the right column in it, with the value that matches most first. */
    public static Optional<SortKey> order(Plan.Join join) {
        if (!join.keys().isEmpty() || !(join.residual() instanceof Call comparison)) {
            return Optional.empty();
        }
        int width = Plans.width(join.left());
        return switch (comparison.function()) {
            case LESS, LESS_OR_EQUAL -> order(comparison.arguments(), width);
            case GREATER, GREATER_OR_EQUAL -> order(comparison.arguments().reversed(), width);
            default -> Optional.empty();
        };
    }

    private static Optional<SortKey> order(List<Expression> lesserFirst, int leftWidth) {
        for (int side = 0; side < 2; side++) {
            if (withoutCasts(lesserFirst.get(side)) instanceof Reference reference
                    && reference.column() >= leftWidth
                    && Expressions.readsOnly(lesserFirst.get(1 - side), 0, leftWidth)) {
                return Optional.of(new SortKey(reference.column() - leftWidth, side == 1, false));
            }
        }
        return Optional.empty();
    }

    private static Expression withoutCasts(Expression expression) {
        return expression instanceof Call call && Casts.keepsOrder(call)
                ? withoutCasts(call.arguments().getFirst())
                : expression;
    }
}
