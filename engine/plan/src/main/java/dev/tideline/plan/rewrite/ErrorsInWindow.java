package dev.tideline.plan.rewrite;

import static dev.tideline.plan.rewrite.HiddenErrors.NONE;
import static dev.tideline.plan.rewrite.HiddenErrors.firstOf;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Plan;
import dev.tideline.plan.SortKey;
import dev.tideline.plan.WindowCall;
import dev.tideline.plan.estimate.Bounds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A window over rows with {@link HiddenErrors}. To break a tie by a value is not to read it, so that raises nothing. */
final class ErrorsInWindow {
    private final Plan.Window window;
    private final HiddenErrors input;
    private final Projector rows;
    private final List<Integer> partition;
    private final List<SortKey> order;
    private final List<WindowCall> calls = new ArrayList<>();

    /** Of the partition's keys. Such rows make a partition of their own. */
    private final Expression strayError;

    private ErrorsInWindow(Plan.Window window, HiddenErrors input) {
        this.window = window;
        this.input = input;
        this.rows = Projector.extending(input.plan());
        this.partition = new ArrayList<>(window.partition());
        this.order = new ArrayList<>(window.order());
        this.strayError = input.errorIn(window.partition());
        if (!strayError.equals(NONE)) {
            partition.add(rows.add(strayError));
        }
    }

    /** For an input that has raised the errors of all that the window reads. */
    static HiddenErrors raising(Plan.Window window, HiddenErrors input) {
        return new ErrorsInWindow(window, input).withOwnCalls();
    }

    /** For row numbers, of which only the first is kept. A doubtful first row stands for whichever other might be. */
    static HiddenErrors ofFirstRows(Plan.Window window, HiddenErrors input) {
        ErrorsInWindow first = new ErrorsInWindow(window, input);
        Expression misplaced = first.orderError();
        if (!misplaced.equals(NONE)) {
            first.order.addFirst(new SortKey(first.rows.add(misplaced), false, false));
        }
        HiddenErrors numbered = first.withOwnCalls().doubtfulIf(misplaced);
        return numbered.unknownIf(
                numbered.rowError(),
                column -> column < input.width() && !window.partition().contains(column));
    }

    /** Each call takes the least error that it might meet in its partition. */
    static HiddenErrors of(Plan.Window window, HiddenErrors input, Bounds bounds) {
        ErrorsInWindow whole = new ErrorsInWindow(window, input);
        Expression doubt = firstOf(input.rowError(), whole.orderError());
        List<Integer> met = Lists.map(window.calls(), call -> {
            List<Integer> read = new ArrayList<>();
            call.remap(column -> {
                read.add(column);
                return column;
            });
            Expression error = firstOf(doubt, input.errorIn(read));
            return error.equals(NONE) ? -1 : whole.rows.add(error);
        });
        List<Expression> values = new ArrayList<>();
        List<Expression> errors = new ArrayList<>();
        for (WindowCall call : window.calls()) {
            int column = met.get(values.size());
            Expression error = column < 0 ? NONE : whole.result(least(column));
            if (call instanceof WindowCall.Total(AggregateCall total, Frame frame)
                    && ErrorsInGroups.mayFail(total, input.plan(), bounds)) {
                values.add(whole.result(new WindowCall.Total(ErrorsInGroups.tried(total, false), frame)));
                error = firstOf(error, whole.result(new WindowCall.Total(ErrorsInGroups.tried(total, true), frame)));
            } else {
                values.add(whole.result(call));
            }
            errors.add(error);
        }
        return whole.build(values, errors);
    }

    static HiddenErrors allDoubtfulIfAny(HiddenErrors input) {
        if (input.rowError().equals(NONE)) {
            return input;
        }
        HiddenErrors marked = input.plus(input.rowError(), "error");
        HiddenErrors all = input.over(new Plan.Window(
                marked.plan(),
                List.of(),
                List.of(),
                List.of(),
                List.of(least(marked.lastColumn().column()))));
        return all.doubtfulIf(all.lastColumn());
    }

    private static WindowCall least(int error) {
        return new WindowCall.Total(new AggregateCall(BuiltIn.MIN, List.of(error), HiddenErrors.COLUMN), Frame.WHOLE);
    }

    private Expression orderError() {
        return input.errorIn(Lists.map(window.order(), SortKey::column));
    }

    /** All columns must have been added before the first call. */
    private Expression result(WindowCall call) {
        if (!calls.contains(call)) {
            calls.add(call);
        }
        return new Reference(rows.width() + calls.indexOf(call), call.result().type());
    }

    private HiddenErrors withOwnCalls() {
        return build(
                Lists.map(window.calls(), this::result),
                Collections.nCopies(window.calls().size(), NONE));
    }

    private HiddenErrors build(List<Expression> values, List<Expression> errors) {
        Plan.Window built = new Plan.Window(rows.build(), partition, order, window.tieBreakers(), calls);
        return new HiddenErrors(
                        window.isRepeatable() && !built.isRepeatable() ? built.withoutTies() : built,
                        Lists.join(input.values(), values),
                        Lists.join(input.errors(), errors),
                        firstOf(input.rowError(), strayError))
                .unknownIf(strayError, column -> !window.partition().contains(column));
    }
}
