package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import java.util.List;

/** Under ORDER BY and LIMIT, only the rows that are kept ask for a subquery that the order does not read. */
final class TopRowsBeforeLookups {
    private TopRowsBeforeLookups() {}

    static Plan apply(Plan plan) {
        if (!(plan instanceof Plan.Sort top) || top.limit() == Plan.Sort.ALL) {
            return plan;
        }
        List<Expression> columns = Expressions.references(top.columns());
        List<Expression> keys = Lists.map(top.keys(), key -> columns.get(key.column()));
        return Plans.mapInputs(top, input -> beneath(input, top, keys));
    }

    /** @param keys the values that it sorts by, over the step's columns */
    private static Plan beneath(Plan step, Plan.Sort top, List<Expression> keys) {
        if (step instanceof Plan.Project project) {
            List<Expression> defined = Lists.map(keys, key -> Expressions.substitute(key, project.expressions()));
            return Plans.mapInputs(step, input -> beneath(input, top, defined));
        }
        if (step instanceof Plan.Join join
                && GuardLookups.isLookup(join)
                && keys.stream().allMatch(key -> Expressions.readsOnly(key, 0, Plans.width(join.left())))) {
            Plan deeper = beneath(join.left(), top, keys);
            return Plans.withInputs(
                    join, List.of(deeper == join.left() ? best(deeper, top, keys) : deeper, join.right()));
        }
        return step;
    }

    private static Plan best(Plan rows, Plan.Sort top, List<Expression> keys) {
        Projector sortable = Projector.extending(rows);
        List<SortKey> order = Lists.map(Plans.positions(0, keys.size()), index -> {
            SortKey key = top.keys().get(index);
            return new SortKey(sortable.add(keys.get(index)), key.descending(), key.nullsFirst());
        });
        return Plans.select(new Plan.Sort(sortable.build(), order, top.limit()), Plans.positions(0, Plans.width(rows)));
    }
}
