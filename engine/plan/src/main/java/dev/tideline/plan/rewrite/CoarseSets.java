package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Grouping sets in two parts, whose groups together are the original's. Where the finest groups are nearly as many as the
 * rows, nothing is gained by starting from them. But the sets that lack one of the keys may share far fewer subtotals.
 *
 * @param coarse the sets that lack the key
 * @param coarseSets how many those are
 */
record CoarseSets(Plan.Aggregate fine, Plan.Aggregate coarse, int coarseSets) {
    /** One for each key that several sets lack, those with the most such sets first. Both parts read the grouping's input. */
    static List<CoarseSets> of(Plan.Aggregate grouping) {
        List<CoarseSets> ways = new ArrayList<>();
        if (grouping.input() instanceof Plan.Project masked
                && masked.input() instanceof Plan.Join product
                && product.right() instanceof Plan.Rows sets
                && grouping.keys().stream()
                        .anyMatch(key -> tellsApart(masked.expressions().get(key), product, sets))
                && Plans.hasOneAnswer(product.left())
                && !Plans.hasRecursion(product.left())
                && !Plans.readsFound(product.left())) {
            for (int flag : Plans.positions(0, Plans.width(sets))) {
                List<List<Object>> lacking = sets.rows().stream()
                        .filter(set -> valueOf(set, flag, sets).equals(Expression.FALSE))
                        .toList();
                List<List<Object>> others = new ArrayList<>(sets.rows());
                others.removeAll(lacking);
                if (lacking.size() > 1 && !others.isEmpty()) {
                    ways.add(new CoarseSets(
                            only(new Plan.Rows(sets.columns(), others), grouping, masked, product),
                            only(new Plan.Rows(sets.columns(), lacking), grouping, masked, product),
                            lacking.size()));
                }
            }
        }
        ways.sort(Comparator.comparingInt(CoarseSets::coarseSets).reversed());
        return ways;
    }

    /** With such a key, no group has rows of two sets. */
    private static boolean tellsApart(Expression key, Plan.Join product, Plan.Rows sets) {
        int column = key instanceof Reference copy ? copy.column() - Plans.width(product.left()) : -1;
        return column >= 0
                && key.type().isInteger()
                && sets.rows().stream().map(set -> set.get(column)).distinct().count()
                        == sets.rows().size();
    }

    private static Plan.Aggregate only(
            Plan.Rows sets, Plan.Aggregate grouping, Plan.Project masked, Plan.Join product) {
        int width = Plans.width(product.left());
        List<Expression> values = Lists.map(masked.expressions(), value -> simplified(value, sets, width));
        Plan fewer = Plans.withInputs(product, List.of(product.left(), sets));
        return new Plan.Aggregate(new Plan.Project(fewer, values, masked.columns()), grouping.keys(), grouping.calls());
    }

    /** A key that all these sets lack no longer reads its column. */
    private static Expression simplified(Expression value, Plan.Rows sets, int firstFlag) {
        return value instanceof Call choice
                        && choice.function() == Function.CASE
                        && choice.arguments().size() == 3
                        && choice.arguments().getFirst() instanceof Reference flag
                        && flag.column() >= firstFlag
                        && sets.rows().stream()
                                .allMatch(set -> valueOf(set, flag.column() - firstFlag, sets)
                                        .equals(Expression.FALSE))
                ? choice.arguments().getLast()
                : value;
    }

    private static Literal valueOf(List<Object> set, int column, Plan.Rows sets) {
        return new Literal(set.get(column), sets.columns().get(column).type());
    }
}
