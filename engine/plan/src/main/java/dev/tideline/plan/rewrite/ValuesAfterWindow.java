package dev.tideline.plan.rewrite;

import dev.tideline.columns.Column;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.estimate.Range;
import dev.tideline.plan.estimate.Ranges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A window that is read twice sorts by all its columns, and so works out those that nothing reads. This first moves the
 * values that may fail to after the window, which carries what they are worked out from instead.
 */
public final class ValuesAfterWindow {
    /** A step cut in two. In the second part, the values that wait are calls, and all others are plain columns. */
    private record Split(Plan before, List<Expression> after) {
        int column(int early) {
            return ((Reference) after.get(early)).column();
        }
    }

    private ValuesAfterWindow() {}

    /** The very same step if it is no window, or no value need wait. */
    public static Plan apply(Plan step) {
        if (!(step instanceof Plan.Window window)) {
            return step;
        }
        BitSet read = new BitSet();
        // Renumbering visits every column that the window reads.
        window.remap(window.input(), column -> {
            read.set(column);
            return column;
        });
        Split split = split(window.input(), read);
        if (split.after().stream().allMatch(Reference.class::isInstance)) {
            return step;
        }
        Plan moved = window.remap(split.before(), split::column);
        List<Expression> results =
                Expressions.references(moved.columns()).subList(Plans.width(split.before()), Plans.width(moved));
        return new Plan.Project(moved, Lists.join(split.after(), results), window.columns());
    }

    /** @param early the columns that cannot wait */
    private static Split split(Plan step, BitSet early) {
        return switch (step) {
            case Plan.Project project -> project(project, early);
            case Plan.Filter(Plan input, Expression condition) -> {
                BitSet read = Expressions.columnsUsed(condition);
                read.or(early);
                Split split = split(input, read);
                yield new Split(
                        new Plan.Filter(split.before(), Expressions.remap(condition, split::column)), split.after());
            }
            default -> new Split(step, Expressions.references(step.columns()));
        };
    }

    private static Split project(Plan.Project project, BitSet early) {
        List<Expression> values = project.expressions();
        // Only a value that is passed on as it is may go on waiting. Formulas within formulas could double at each
        // level.
        BitSet read = new BitSet();
        for (int column = 0; column < values.size(); column++) {
            if (early.get(column) || !(values.get(column) instanceof Reference)) {
                Expressions.addColumnsUsed(values.get(column), read);
            }
        }
        Split input = split(project.input(), read);
        List<Column> available = input.before().columns();
        List<Expression> carried = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        List<Expression> after = new ArrayList<>();
        for (int column = 0; column < values.size(); column++) {
            Expression value = Expressions.substitute(values.get(column), input.after());
            if (early.get(column) || !shouldWait(value)) {
                after.add(new Reference(carried.size(), value.type()));
                carried.add(value);
                columns.add(project.columns().get(column));
                continue;
            }
            after.add(Expressions.replace(value, source -> {
                if (!carried.contains(source)) {
                    carried.add(source);
                    columns.add(available.get(source.column()));
                }
                return new Reference(carried.indexOf(source), source.type());
            }));
        }
        return new Split(new Plan.Project(input.before(), carried, columns), after);
    }

    /** The two zeros of a double tie, so a value that can tell them apart must itself be sorted by. */
    private static boolean shouldWait(Expression value) {
        return Ranges.of(value, _ -> Range.ANY).mayFail() && !Regrouping.splitsGroups(value);
    }
}
