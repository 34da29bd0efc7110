package dev.tideline.operators.expression;

import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Function;
import java.util.List;

/** CASE or COALESCE. A branch is evaluated only for the rows that take it. */
final class Choice extends Evaluator {
    private final boolean isCase;
    private final Type type;
    private final List<Evaluator> arguments;

    Choice(Call call, List<Evaluator> arguments) {
        this.isCase = call.function() == Function.CASE;
        this.type = call.type();
        this.arguments = arguments;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        int first = 0;
        Vector leading = isCase ? null : arguments.getFirst().evaluate(input);
        // As after an outer join, a whole batch often has a value or lacks one.
        while (!isCase && first < arguments.size() - 1 && Masks.isAll(leading.nulls(), input.size())) {
            leading = arguments.get(++first).evaluate(input);
        }
        return !isCase && (leading.nulls() == null || first == arguments.size() - 1)
                ? leading
                : choose(input, first, leading);
    }

    /** @param leading for COALESCE, the values of its argument number {@code first} */
    private Vector choose(ActiveRows input, int first, Vector leading) {
        Patchwork result = new Patchwork(type, input);
        int[] open = Masks.everyPosition(input.size());
        int openCount = input.size();
        int[] chosen = new int[openCount];
        for (int index = first; index < arguments.size() - 1 && openCount > 0; index += isCase ? 2 : 1) {
            ActiveRows remaining = input.narrow(open, openCount);
            int count;
            Vector values;
            if (isCase) {
                count = arguments.get(index).select(remaining, chosen);
                values = arguments.get(index + 1).evaluate(remaining.narrow(chosen, count));
            } else {
                values = index == first ? leading : arguments.get(index).evaluate(remaining);
                chosen = Masks.everyPosition(openCount);
                count = Masks.dropNulls(chosen, openCount, values.nulls());
                values = count == openCount ? values : input.scratchpad().gather(values, chosen, count);
            }
            if (count == input.size()) {
                return values;
            }
            openCount = take(open, openCount, chosen, count);
            result.add(values, chosen, count);
        }
        result.add(arguments.getLast().evaluate(input.narrow(open, openCount)), open, openCount);
        return result.build();
    }

    /** Moves positions out of {@code open}: those at the indexes in {@code chosen} replace those indexes. */
    private static int take(int[] open, int openCount, int[] chosen, int count) {
        for (int i = 0; i < count; i++) {
            int index = chosen[i];
            chosen[i] = open[index];
            open[index] = -1;
        }
        int kept = 0;
        for (int i = 0; i < openCount; i++) {
            int position = open[i];
            open[kept] = position;
            kept += ~position >>> 31;
        }
        return kept;
    }
}
