package dev.tideline.plan.rewrite;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Function;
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
 * @param limits the LIMITs between. Once one of them is full, deeper rows add nothing.
 * @param looksAhead a window needs rows after those that the sort takes. {@code rows} has only those that have them.
 * @param padding the outer joins between that have the recursion on a padded side
 */
record DepthOrder(
        Plan.Recursion recursion,
        Plan rows,
        int key,
        List<Plan.Sort> limits,
        boolean looksAhead,
        List<PaddingJoin> padding) {
    /** Stands for a key that is the same in all rows. */
    private static final int CONSTANT = -1;

    private DepthOrder(Plan.Recursion recursion, Plan rows, int key) {
        this(recursion, rows, key, List.of(), false, List.of());
    }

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
            case Plan.Sort limit -> through(step, 0, keys).map(found -> found.beneath(limit));
            case Plan.Limit _ when Plans.isSorted(step) -> through(step, 0, keys);
            // A window without keys takes its rows in the order that they have.
            case Plan.Window window
            when window.partition().isEmpty() && window.order().isEmpty() && rowsAhead(window) < Long.MAX_VALUE ->
                through(step, 0, within(keys, 0, Plans.width(window.input())))
                        .map(found -> found.withRowsAhead(rowsAhead(window), keys.get(key)));
            case Plan.Join join -> throughJoin(join, keys.get(key) < Plans.width(join.left()) ? 0 : 1, keys);
            case Plan.Union union -> firstBranch(union, keys);
            default -> Optional.empty();
        };
    }

    private static Optional<DepthOrder> through(Plan step, int input, List<Integer> keys) {
        List<Plan> inputs = new ArrayList<>(step.inputs());
        return trace(inputs.get(input), keys)
                .map(found -> found.under(rows -> {
                    inputs.set(input, rows);
                    return Plans.withInputs(step, inputs);
                }));
    }

    private static Optional<DepthOrder> throughJoin(Plan.Join join, int side, List<Integer> keys) {
        int width = Plans.width(join.left());
        Optional<DepthOrder> found =
                through(join, side, side == 0 ? within(keys, 0, width) : within(keys, width, Plans.width(join)));
        if (join.kind() != JoinKind.FULL && (side == 0 || join.kind() == JoinKind.INNER)) {
            return found;
        }
        // Once a LIMIT beneath it is full, its padded rows are due, though the recursion has not ended.
        return found.filter(order -> order.limits.isEmpty()).map(order -> order.paddedBy(join, side));
    }

    private DepthOrder paddedBy(Plan.Join join, int side) {
        // The join among the rows may lack some branches of a union.
        List<PaddingJoin> both = List.of(new PaddingJoin(join, side), new PaddingJoin((Plan.Join) rows, side));
        return new DepthOrder(recursion, rows, key, limits, looksAhead, Lists.join(padding, both));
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
        return new DepthOrder(recursion, step.apply(rows), key, limits, looksAhead, padding);
    }

    private DepthOrder beneath(Plan.Sort limit) {
        List<Plan.Sort> all = new ArrayList<>(limits);
        all.add(limit);
        return new DepthOrder(recursion, rows, key, all, looksAhead, padding);
    }

    /** Keeps the rows of a window that have so many after them, as a column that is never NULL shows. */
    private DepthOrder withRowsAhead(long count, int column) {
        if (count == 0) {
            return this;
        }
        Plan.Window window = (Plan.Window) rows;
        Frame.Edge edge = new Frame.Edge.Rows(count);
        List<WindowCall> calls = new ArrayList<>(window.calls());
        calls.add(new WindowCall.Pick(
                column, 0, new Frame(edge, edge), window.columns().get(column).orNull()));
        Plan probing = new Plan.Window(window.input(), List.of(), List.of(), window.tieBreakers(), calls);
        Expression isThere = Expressions.test(
                Function.IS_NOT_NULL, Expressions.references(probing.columns()).getLast());
        Plan complete = Plans.select(new Plan.Filter(probing, isThere), Plans.positions(0, Plans.width(window)));
        return new DepthOrder(recursion, complete, key, limits, true, padding);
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

    private static long rowsAhead(Plan.Window window) {
        return window.calls().stream()
                .mapToLong(call -> switch (call) {
                    case WindowCall.Position _ -> 0;
                    case WindowCall.Pick pick -> rowsAhead(pick.frame());
                    case WindowCall.Total total -> rowsAhead(total.frame());
                })
                .reduce(0, Math::max);
    }

    private static long rowsAhead(Frame frame) {
        return frame.end() instanceof Frame.Edge.Rows(long offset) ? offset : Long.MAX_VALUE;
    }
}
