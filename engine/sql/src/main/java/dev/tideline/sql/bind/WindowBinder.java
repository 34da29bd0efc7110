package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Frame;
import dev.tideline.plan.Function;
import dev.tideline.plan.WindowCall;
import dev.tideline.plan.WindowCall.Position.Kind;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.Over;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.WindowNode;
import dev.tideline.sql.typing.Arithmetic;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Literals;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Binds the window functions of one SELECT. The rarer ones are arithmetic on positions and counts. */
final class WindowBinder {
    /** No aggregate may take the place of one of these. */
    static final Set<String> FUNCTIONS = Set.of(
            "row_number",
            "rank",
            "dense_rank",
            "percent_rank",
            "cume_dist",
            "ntile",
            "first_value",
            "last_value",
            "nth_value",
            "lag",
            "lead");

    private final Scope scope;
    private final ExpressionBinder binder;
    private final List<Select.NamedWindow> namedWindows;
    private final Map<List<Object>, WindowStep> steps = new LinkedHashMap<>();

    /** These work out the edges of frames, before any other step. */
    private final Map<List<Object>, WindowStep> edgeSteps = new LinkedHashMap<>();

    private final Map<List<Object>, NonNullValues> withoutNulls = new LinkedHashMap<>();
    private final Map<ExpressionNode, TypedExpression> keysByText = new LinkedHashMap<>();
    private final List<Joining> joinings = new ArrayList<>();

    /** A call with {@link SharedTies}, which joins its step only once those beside it are known. */
    private record Joining(ExpressionNode call, Compound compound, WindowStep step, Frame frame) {
        Measure measure() {
            return compound.parts().getFirst();
        }
    }

    WindowBinder(Scope scope, List<Select.NamedWindow> namedWindows) {
        this.scope = scope;
        this.binder = new ExpressionBinder(scope);
        this.namedWindows = namedWindows;
    }

    void apply(List<Over> calls) {
        Map<ExpressionNode, Expression> results = new IdentityHashMap<>();
        calls.forEach(call -> bind(call).ifPresent(result -> results.put(call, result)));
        joinings.forEach(joining -> results.put(joining.call(), linedUp(joining)));
        edgeSteps
                .values()
                .forEach(step -> scope.block().replace(step.over(scope.block().relation())));
        // PostgreSQL works out OVER () last, and so in the order that the other windows leave.
        boolean ordered = !scope.block().relation().order().isEmpty();
        steps.values().stream()
                .sorted(Comparator.comparing(step -> ordered && !step.hasKeys()))
                .forEach(step ->
                        scope.block().replace(step.keepingOrder(scope.block().relation())));
        withoutNulls
                .values()
                .forEach(values ->
                        scope.block().replace(values.over(scope.block().relation())));
        scope.block().remember(results);
    }

    private Expression linedUp(Joining joining) {
        List<Measure> beside = joinings.stream()
                .filter(other -> other.step() == joining.step())
                .map(Joining::measure)
                .toList();
        return joining.compound()
                .value(measure -> total(SharedTies.settle(measure, beside), joining.step(), joining.frame()));
    }

    /** Empty for a {@link Joining}. */
    private Optional<Expression> bind(Over over) {
        WindowNode window = resolve(over.window(), namedWindows);
        List<Expression> partition = window.partition().stream()
                .map(node -> Coercions.sortable(key(node)))
                .toList();
        List<WindowStep.Key> written = window.order().stream()
                .map(key -> Ordering.key(key, key(key.value())))
                .toList();
        FrameBinder frames = new FrameBinder(
                scope,
                window,
                written,
                () -> step(steps, partition, written).position(Kind.DENSE_RANK),
                () -> step(edgeSteps, partition, written));
        WindowStep step = step(steps, partition, frames.order());
        Frame frame = frames.frame(step);
        FunctionCall call = over.call();
        if (frame.exclusion() != Frame.Exclusion.NO_OTHERS && call.name().matches("(first|last|nth)_value")) {
            throw Syntax.unsupported(call.span(), "EXCLUDE in the frame of " + call.name());
        }
        if (over.ignoresNulls()) {
            return Optional.of(ignoringNulls(call, partition, step, frame));
        }
        if (!AggregateCalls.isAggregate(call, scope.binding())) {
            if (call.distinct()) {
                throw Syntax.unsupported(call.span(), "DISTINCT in a call of " + call.name());
            }
            return Optional.of(function(
                    call.name(), call.arguments().stream().map(binder::term).toList(), step, frame));
        }
        Compound compound = AggregateCalls.read(call, scope, written);
        if (SharedTies.concern(compound.parts().getFirst())) {
            joinings.add(new Joining(over, compound, step, frame));
            return Optional.empty();
        }
        return Optional.of(compound.value(measure -> total(measure, step, frame)));
    }

    /** A subquery or a draw gets a new variable each time that it is bound. Equal windows must be one step, to settle ties alike. */
    private TypedExpression key(ExpressionNode node) {
        return keysByText.computeIfAbsent(node, binder::term);
    }

    private WindowStep step(
            Map<List<Object>, WindowStep> among, List<Expression> partition, List<WindowStep.Key> order) {
        return among.computeIfAbsent(List.of(partition, order), _ -> new WindowStep(scope.binding(), partition, order));
    }

    private static Expression total(Measure measure, WindowStep step, Frame frame) {
        if (measure.distinct() || !measure.aggregate().mergeable()) {
            throw SqlException.notSupported(
                    "DISTINCT, a percentile or an aggregate that cannot be merged, over a window,");
        }
        return step.total(measure, frame);
    }

    /** The window, with what it takes from one of the named windows filled in. */
    private static WindowNode resolve(WindowNode own, List<Select.NamedWindow> named) {
        String name = own.base();
        if (name == null) {
            return own;
        }
        int index = named.stream().map(Select.NamedWindow::name).toList().indexOf(name);
        if (index < 0) {
            throw LocatedError.at(
                    own.span(), new SqlException(SqlState.UNDEFINED_OBJECT, "window \"" + name + "\" does not exist"));
        }
        WindowNode base = resolve(named.get(index).window(), named.subList(0, index));
        if (own.isBareName()) {
            return base;
        }
        if (!own.partition().isEmpty()
                || !own.order().isEmpty() && !base.order().isEmpty()
                || base.frame() != null) {
            throw FrameBinder.invalid("a window cannot override or copy parts of window \"" + name + "\"");
        }
        return new WindowNode(
                null,
                false,
                base.partition(),
                own.order().isEmpty() ? base.order() : own.order(),
                own.frame(),
                own.span());
    }

    private Expression function(String name, List<TypedExpression> arguments, WindowStep step, Frame frame) {
        return switch (name + "/" + arguments.size()) {
            case "row_number/0" -> step.position(Kind.ROW_NUMBER);
            case "rank/0" -> step.position(Kind.RANK);
            case "dense_rank/0" -> step.position(Kind.DENSE_RANK);
            case "percent_rank/0" -> {
                Expression others = whole(Function.SUBTRACT, step.total(Measure.ROW_COUNT, Frame.WHOLE), one());
                yield share(
                        whole(Function.SUBTRACT, step.position(Kind.RANK), one()),
                        whole(Function.GREATEST, others, one()));
            }
            case "cume_dist/0" ->
                share(step.total(Measure.ROW_COUNT, Frame.THROUGH_PEERS), step.total(Measure.ROW_COUNT, Frame.WHOLE));
            case "ntile/1" -> tile(step, Literals.bigint(positive(arguments.getFirst(), name)));
            case "first_value/1" -> step.pick(name, arguments.getFirst().value(), 0, frame);
            case "last_value/1" -> step.pick(name, arguments.getFirst().value(), WindowCall.Pick.LAST, frame);
            case "nth_value/2" ->
                step.pick(name, arguments.getFirst().value(), positive(arguments.getLast(), name) - 1, frame);
            case "lag/1", "lag/2", "lag/3", "lead/1", "lead/2", "lead/3" -> neighbour(name, arguments, step);
            default ->
                throw SqlException.notSupported(
                        "The window function %s of %d arguments".formatted(name, arguments.size()));
        };
    }

    private Expression ignoringNulls(FunctionCall call, List<Expression> partition, WindowStep step, Frame frame) {
        String name = call.name();
        List<TypedExpression> arguments =
                call.arguments().stream().map(binder::term).toList();
        if (!Syntax.calls(call, name)
                || !(name + "/" + arguments.size()).matches("(first|last)_value/1|nth_value/2|(lag|lead)/[123]")) {
            throw Syntax.unsupported(call.span(), "IGNORE NULLS in this call of " + name);
        }
        Expression value = arguments.getFirst().value();
        NonNullValues values = withoutNulls.computeIfAbsent(
                List.of(step, value), _ -> new NonNullValues(scope.binding(), partition, step, value));
        return switch (name) {
            case "first_value" -> values.nth(frame, 1);
            case "nth_value" -> values.nth(frame, positive(arguments.getLast(), name));
            case "last_value" -> values.last(frame);
            default -> {
                long distance = arguments.size() == 1 ? 1 : FrameBinder.constant(scope, arguments.get(1), name, 0);
                TypedExpression otherwise =
                        arguments.size() == 3 ? arguments.getLast() : new TypedExpression.Untyped(null);
                yield distance == 0
                        ? value
                        : values.neighbour(
                                name.equals("lag") ? -Math.max(distance, -Long.MAX_VALUE) : distance, otherwise);
            }
        };
    }

    private Expression neighbour(String name, List<TypedExpression> arguments, WindowStep step) {
        long distance = arguments.size() == 1 ? 1 : FrameBinder.constant(scope, arguments.get(1), name, 0);
        Frame.Edge edge = new Frame.Edge.Rows(name.equals("lag") ? -Math.max(distance, -Long.MAX_VALUE) : distance);
        Frame frame = new Frame(edge, edge);
        Expression value = step.pick(name, arguments.getFirst().value(), 0, frame);
        if (arguments.size() < 3) {
            return value;
        }
        List<Expression> results = Coercions.unify(List.of(TypedExpression.of(value), arguments.getLast()), name);
        Expression exists = Expressions.test(Function.EQUAL, step.total(Measure.ROW_COUNT, frame), one());
        return Conditions.choose(exists, results.getFirst(), results.getLast());
    }

    /** The first tiles take one row more each, until the remainder is used up. */
    private static Expression tile(WindowStep step, Expression tiles) {
        Expression rows = step.total(Measure.ROW_COUNT, Frame.WHOLE);
        Expression before = whole(Function.SUBTRACT, step.position(Kind.ROW_NUMBER), one());
        Expression small = whole(Function.DIVIDE, rows, tiles);
        Expression large = whole(Function.ADD, small, one());
        Expression largeTiles = whole(Function.MODULO, rows, tiles);
        Expression tile = Conditions.choose(
                Expressions.test(Function.LESS, before, whole(Function.MULTIPLY, largeTiles, large)),
                whole(Function.DIVIDE, before, large),
                whole(Function.DIVIDE, whole(Function.SUBTRACT, before, largeTiles), small));
        return Coercions.cast(whole(Function.ADD, tile, one()), Type.INTEGER);
    }

    private long positive(TypedExpression term, String function) {
        long value = FrameBinder.constant(scope, term, function, 1);
        if (value <= 0) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER, "argument of " + function + " must be greater than zero");
        }
        return value;
    }

    private static Expression share(Expression part, Expression all) {
        return Arithmetic.apply(
                        Function.DIVIDE, TypedExpression.of(Coercions.cast(part, Type.DOUBLE)), TypedExpression.of(all))
                .value();
    }

    private static Expression whole(Function function, Expression left, Expression right) {
        return new Call(function, List.of(left, right), Type.BIGINT);
    }

    private static Expression one() {
        return Literals.bigint(1);
    }
}
