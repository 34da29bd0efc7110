package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Frame;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Shows that a sort takes a recursion's rows by depth, and that deeper rows can neither change nor precede what
 * shallower ones give.
 *
 * @param rows the sort's input, without the branches of a UNION ALL that come after the recursion's
 * @param key which of the sort's keys is the depth. Those before it are constants, or the number of a branch.
 */
record DepthOrder(Plan.Recursion recursion, Plan rows, int key) {
    /** Stands for a key that is the same in all rows. */
    private static final int CONSTANT = -1;

    /** The first such recursion. */
    static Optional<DepthOrder> of(Plan.Sort sort) {
        return trace(sort.input(), sort.keys().stream().map(SortKey::column).toList());
    }

    private static Optional<DepthOrder> trace(Plan step, List<Integer> keys) {
        int key = (int) keys.stream().takeWhile(column -> column == CONSTANT).count();
        if (key == keys.size()) {
            return Optional.empty();
        }
        boolean byLastColumn = keys.get(key) == Plans.width(step) - 1;
        return switch (step) {
            case Plan.Recursion recursion
            when recursion.countsDepth() && byLastColumn -> Optional.of(new DepthOrder(recursion, step, key));
            // A UNION's least depth for each row.
            case Plan.Aggregate groups
            when groups.input() instanceof Plan.Recursion recursion && recursion.countsDepth() && byLastColumn ->
                Optional.of(new DepthOrder(recursion, step, key));
            case Plan.Project project -> through(step, 0, sources(project, keys));
            case Plan.Filter _ -> through(step, 0, keys);
            case Plan.Sort sort when sort.limit() == Plan.Sort.ALL -> through(step, 0, keys);
            case Plan.Limit offset when offset.count() == Plan.Sort.ALL -> through(step, 0, keys);
            case Plan.Window window
            when looksOnlyBack(window) -> through(step, 0, within(keys, 0, Plans.width(window.input())));
            case Plan.Join join when join.kind() != JoinKind.FULL -> {
                int width = Plans.width(join.left());
                yield keys.get(key) < width
                        ? through(step, 0, within(keys, 0, width))
                        : through(step, 1, within(keys, width, Plans.width(join)))
                                .filter(_ -> join.kind() == JoinKind.INNER);
            }
            case Plan.Union union -> firstBranch(union, keys);
            default -> Optional.empty();
        };
    }

    private static Optional<DepthOrder> through(Plan step, int input, List<Integer> keys) {
        List<Plan> inputs = new ArrayList<>(step.inputs());
        return trace(inputs.get(input), keys).map(found -> found.under(rows -> {
            inputs.set(input, rows);
            return Plans.withInputs(step, inputs);
        }));
    }

    private static Optional<DepthOrder> firstBranch(Plan.Union union, List<Integer> keys) {
        List<Plan> earlier = new ArrayList<>();
        for (Plan branch : union.inputs()) {
            Optional<DepthOrder> found = trace(branch, keys);
            earlier.add(found.map(DepthOrder::rows).orElse(branch));
            if (found.isPresent()) {
                return found.map(it -> it.under(_ -> earlier.size() == 1 ? it.rows : Plans.withInputs(union, earlier)));
            }
        }
        return Optional.empty();
    }

    private DepthOrder under(UnaryOperator<Plan> step) {
        return new DepthOrder(recursion, step.apply(rows), key);
    }

    /** The keys as columns of the input, up to the first that is computed. */
    private static List<Integer> sources(Plan.Project project, List<Integer> keys) {
        List<Integer> sources = new ArrayList<>();
        for (int column : keys) {
            if (column == CONSTANT || project.expressions().get(column) instanceof Expression.Literal) {
                sources.add(CONSTANT);
            } else if (project.expressions().get(column) instanceof Expression.Reference copy) {
                sources.add(copy.column());
            } else {
                break;
            }
        }
        return sources;
    }

    /** Likewise, up to the first that is not among these columns. */
    private static List<Integer> within(List<Integer> keys, int from, int to) {
        return keys.stream()
                .takeWhile(column -> column == CONSTANT || column >= from && column < to)
                .map(column -> column == CONSTANT ? CONSTANT : column - from)
                .toList();
    }

    /** A window without keys takes its rows in the order that they have. */
    private static boolean looksOnlyBack(Plan.Window window) {
        return window.partition().isEmpty()
                && window.order().isEmpty()
                && window.calls().stream().allMatch(call -> switch (call) {
                    case WindowCall.Position _ -> true;
                    case WindowCall.Pick pick -> endsByOwnRow(pick.frame());
                    case WindowCall.Total total -> endsByOwnRow(total.frame());
                });
    }

    private static boolean endsByOwnRow(Frame frame) {
        return frame.end() instanceof Frame.Edge.Rows(long offset) && offset <= 0;
    }
}
