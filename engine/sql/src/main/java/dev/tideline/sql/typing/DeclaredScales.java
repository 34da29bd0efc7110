package dev.tideline.sql.typing;

import dev.tideline.algebra.AggregateFunction.BuiltIn;
import dev.tideline.columns.Column;
import dev.tideline.columns.PlaceLimit;
import dev.tideline.columns.Type;
import dev.tideline.plan.AggregateCall;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells which of a query's decimals have a scale that somebody declared: a table's column, or a cast to NUMERIC(p,s). A
 * table that is made from the query rounds later values to those. The others are plain NUMERICs in PostgreSQL, which never round.
 * All else that a column {@linkplain Column#longest declares}, such as the n of a VARCHAR(n), passes to the table by the same rules.
 */
public final class DeclaredScales {
    /**
     * What is declared of a value.
     *
     * @param longest as a column has it
     * @param isLeast it is open as a user's aggregate, but a scalar subquery takes the value of its one row in this way
     * @param isAbsent it is a NULL that the query did not write, which leaves its neighbours as they are declared
     */
    private record Scale(boolean isDeclared, int longest, boolean isLeast, boolean isAbsent) {
        static final Scale OPEN = new Scale(false, 0, false, false);
        static final Scale ABSENT = new Scale(false, 0, false, true);

        static Scale declared(int longest) {
            return new Scale(true, longest, false, false);
        }
    }

    private static final Set<Function> CHOICES =
            Set.of(Function.CASE, Function.COALESCE, Function.GREATEST, Function.LEAST);

    /** The very literals that marked casts were folded into. */
    private final Map<Expression, Scale> constants = new IdentityHashMap<>();

    private final boolean marksAllCasts;

    /** @param marksAllCasts if not, only casts to NUMERIC(p,s) are marked, and no length is kept */
    public DeclaredScales(boolean marksAllCasts) {
        this.marksAllCasts = marksAllCasts;
    }

    /** Folds as the given folder does, and remembers which constants were marked. */
    public UnaryOperator<Expression> watching(UnaryOperator<Expression> folder) {
        return expression -> {
            Expression folded = folder.apply(expression);
            if (folded instanceof Literal(Object value, Type type)
                    && scaleOf(expression, _ -> Scale.OPEN) instanceof Scale scale
                    && scale.isDeclared()) {
                folded = new Literal(value, type);
                constants.put(folded, scale);
            }
            // Folding its arguments would lose their marks.
            boolean choosesDecimal = expression instanceof Call call
                    && CHOICES.contains(call.function())
                    && call.type().element().kind() == Type.Kind.DECIMAL;
            return choosesDecimal && !(folded instanceof Literal) ? expression : folded;
        };
    }

    /** Notes a NULL that stands in for a value, as in NULLIF and ROLLUP. One that the query writes declares nothing. */
    void noteAbsent(Literal absent) {
        if (marksAllCasts) {
            constants.put(absent, Scale.ABSENT);
        }
    }

    /** The result of a cast that the query asks for. One that changes no value still takes away what was declared of it. */
    Expression marked(Expression cast, TypeName name) {
        if (cast.type().element().kind() == Type.Kind.DECIMAL && !name.element().isOpenDecimal()) {
            return mark(cast);
        }
        if (!marksAllCasts || !takesModifier(cast.type()) || !name.placeLimit().equals(PlaceLimit.NONE)) {
            return cast;
        }
        if (name.longest() > 0) {
            return mark(cast);
        }
        if (cast instanceof Call call
                && call.function() == Function.CAST
                && !call.arguments().getFirst().type().equals(call.type())) {
            return cast;
        }
        return cast instanceof Literal(Object value, Type type)
                ? new Literal(value, type)
                : new Call(Function.COALESCE, List.of(cast, new Literal(null, cast.type())), cast.type());
    }

    private static boolean takesModifier(Type type) {
        return switch (type.kind()) {
            case TEXT, DECIMAL, TIME, TIMESTAMP, TIMESTAMPTZ, GEOMETRY, GEOGRAPHY -> true;
            default -> false;
        };
    }

    /** Nothing else makes a cast to a value's own type. A text is the call of LEFT that cuts it to its length. */
    private static Expression mark(Expression cast) {
        return new Call(Function.CAST, List.of(cast), cast.type());
    }

    /** Listed rows hold bare values, so this marks the columns whose literals were all marked. */
    public Plan marked(Plan.Rows rows, List<List<Expression>> literals) {
        List<Expression> values = new ArrayList<>();
        for (Column column : rows.columns()) {
            int index = values.size();
            Expression value = new Reference(index, column.type());
            Scale scale = common(literals.stream().map(row -> constants.getOrDefault(row.get(index), Scale.OPEN)));
            if (scale.longest() > 0) {
                value = new Call(Function.LEFT, List.of(value, Literals.bigint(scale.longest())), Type.TEXT);
            }
            values.add(scale.isDeclared() ? mark(value) : value);
        }
        return new Plan.Project(rows, values, rows.columns());
    }

    /** The columns of a table that is made from a plan whose casts are marked. */
    public List<Column> columns(Plan plan) {
        List<Scale> scales = scales(plan);
        List<Column> columns = new ArrayList<>();
        for (Column column : plan.columns()) {
            column.requireStorable();
            Scale scale = scales.get(columns.size());
            Column plain = new Column(
                    column.name(), column.type(), true, marksAllCasts && scale.isDeclared() ? scale.longest() : 0);
            boolean open = column.type().element().kind() == Type.Kind.DECIMAL && !scale.isDeclared();
            columns.add(open ? neverRounding(plain) : plain);
        }
        return columns;
    }

    /** A decimal refuses further digits. An array is read element by element anyway, so it loses nothing by keeping them. */
    private static Column neverRounding(Column column) {
        Type type = column.type();
        return type.isArray()
                ? new Column(
                        column.name(), Type.arrayOf(Type.numeric(type.element().scale())), true)
                : column.withoutRounding();
    }

    /** The query's rows, in the types of the {@link #columns} of its table. */
    public static Plan asStored(Plan plan, List<Column> columns) {
        List<Expression> given = Expressions.references(plan.columns());
        List<Expression> values = IntStream.range(0, given.size())
                .mapToObj(index ->
                        Coercions.cast(given.get(index), columns.get(index).type()))
                .toList();
        return values.equals(given) ? plan : new Plan.Project(plan, values, columns);
    }

    private List<Scale> scales(Plan plan) {
        List<List<Scale>> inputs = plan.inputs().stream().map(this::scales).toList();
        int width = plan.columns().size();
        List<Scale> leading = switch (plan) {
            case Plan.Scan scan ->
                scan.columns().stream()
                        .map(column -> column.refusesRounding() ? Scale.OPEN : Scale.declared(column.longest()))
                        .toList();
            case Plan.Project project ->
                project.expressions().stream()
                        .map(value -> scaleOf(value, inputs.getFirst()::get))
                        .toList();
            case Plan.Grouped grouped ->
                Stream.concat(
                                grouped.keys().stream().map(inputs.getFirst()::get),
                                grouped.calls().stream().map(call -> scaleOf(call, inputs.getFirst())))
                        .toList();
            case Plan.Union _, Plan.SetOperation _ -> commonToAll(inputs, width);
            case Plan.Join join when isSetOperation(join) -> commonToAll(inputs, width);
            case Plan.Unary _, Plan.Join _, Plan.Unnest _ ->
                inputs.stream().flatMap(List::stream).toList();
            case Plan.Leaf _, Plan.Recursion _ -> List.of();
        };
        List<Scale> all = new ArrayList<>(leading.subList(0, Math.min(width, leading.size())));
        all.addAll(Collections.nCopies(width - all.size(), Scale.OPEN));
        return all;
    }

    /** Without ALL, INTERSECT and EXCEPT are joins on every column, in which NULLs match. */
    private static boolean isSetOperation(Plan.Join join) {
        return join.keys()
                .equals(IntStream.range(0, join.columns().size())
                        .mapToObj(column -> new Plan.Join.Key(column, column, true))
                        .toList());
    }

    private static List<Scale> commonToAll(List<List<Scale>> inputs, int width) {
        return IntStream.range(0, width)
                .mapToObj(column -> common(inputs.stream().map(input -> input.get(column))))
                .toList();
    }

    /** Whether the column that JOIN USING makes of two must be marked, since they are declared differently. Each plan has one. */
    public boolean areUnlike(Plan left, Plan right) {
        return marksAllCasts && !scales(left).equals(scales(right));
    }

    private static Scale scaleOf(AggregateCall call, List<Scale> input) {
        if (call.arguments().isEmpty()
                || !input.get(call.arguments().getFirst()).isDeclared()) {
            return Scale.OPEN;
        }
        Scale argument = input.get(call.arguments().getFirst());
        if (call.function() == BuiltIn.MIN) {
            return new Scale(false, argument.longest(), true, false);
        }
        return call.function() == BuiltIn.SINGLE_VALUE ? argument : Scale.OPEN;
    }

    private Scale scaleOf(Expression value, IntFunction<Scale> input) {
        if (!(value instanceof Call call)) {
            return value instanceof Reference reference
                    ? input.apply(reference.column())
                    : constants.getOrDefault(value, Scale.OPEN);
        }
        List<Expression> arguments = call.arguments();
        return switch (call.function()) {
            case CAST -> arguments.getFirst().type().equals(call.type()) ? ofMarked(arguments.getFirst()) : Scale.OPEN;
            case FIT_PLACE ->
                arguments.getLast() instanceof Literal(Long modifier, Type _)
                        ? Scale.declared(-modifier.intValue())
                        : Scale.OPEN;
            case OPAQUE -> scaleOf(arguments.getFirst(), input);
            case COALESCE, GREATEST, LEAST -> common(arguments.stream(), input);
            case CASE -> common(branches(arguments), input);
            case ONLY_VALUE ->
                scaleOf(
                        arguments.getFirst(),
                        column -> input.apply(column).isLeast()
                                ? Scale.declared(input.apply(column).longest())
                                : input.apply(column));
            default -> Scale.OPEN;
        };
    }

    private Scale common(Stream<Expression> values, IntFunction<Scale> input) {
        return common(values.map(value -> scaleOf(value, input)));
    }

    private static Scale common(Stream<Scale> scales) {
        return scales.filter(scale -> !scale.isAbsent())
                .reduce((one, other) -> one.equals(other) ? one : Scale.OPEN)
                .filter(Scale::isDeclared)
                .orElse(Scale.OPEN);
    }

    private static Scale ofMarked(Expression value) {
        return Scale.declared(
                value instanceof Call cut
                                && cut.function() == Function.LEFT
                                && cut.arguments().getLast() instanceof Literal(Long length, Type _)
                        ? length.intValue()
                        : 0);
    }

    /** The results of a CASE. The NULL of a scalar subquery without rows is not one. */
    private static Stream<Expression> branches(List<Expression> arguments) {
        if (arguments.size() == 3 && arguments.get(1) instanceof Call only && only.function() == Function.ONLY_VALUE) {
            return Stream.of(only);
        }
        return IntStream.range(0, arguments.size())
                .filter(index -> index % 2 == 1 || index == arguments.size() - 1)
                .mapToObj(arguments::get);
    }
}
