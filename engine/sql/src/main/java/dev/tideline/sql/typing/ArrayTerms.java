package dev.tideline.sql.typing;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.OrderedKey;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.sql.tree.ComparisonOperator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The syntax that only arrays have: ARRAY[...], subscripts, and ANY. A JSONB takes subscripts too. */
public final class ArrayTerms {
    private static final Set<Function> CASTS = Set.of(Function.CAST, Function.OID_CAST, Function.NAME_OID);

    private static final Expression NO_SHIFT = new Literal(0L, Type.INTEGER);

    private ArrayTerms() {}

    public static Expression of(List<TypedExpression> elements) {
        if (elements.isEmpty()) {
            throw new SqlException(
                    SqlState.INDETERMINATE_TYPE,
                    "cannot determine type of empty array. Cast it, as in ARRAY[]::integer[].");
        }
        List<Expression> unified = Coercions.unify(elements, "ARRAY");
        Type common = unified.getFirst().type();
        if (!common.isDecimal()) {
            return new Call(Function.ARRAY_OF, unified, Type.arrayOf(common));
        }
        List<Expression> own = elements.stream()
                .map(element -> Coercions.typed(element, common))
                .toList();
        Type type = own.stream()
                .map(Expression::type)
                .reduce((left, right) -> Types.commonElement(left, right).orElseThrow())
                .orElseThrow();
        return new Call(
                Function.ARRAY_OF,
                own.stream().map(element -> Coercions.cast(element, type)).toList(),
                Type.arrayOf(type));
    }

    public static TypedExpression subscript(TypedExpression value, TypedExpression index) {
        if (value.is(Type.Kind.JSONB)) {
            return Signatures.call("jsonb_extract_path", value, step(index));
        }
        if (countsFromZero(value)) {
            return subscript(Coercions.vectorAsArray(value), fromOne(value, index));
        }
        // PostgreSQL's names, which are texts here, take subscripts from zero. Tools ask only for the first letter.
        if (value.is(Type.Kind.TEXT) && index.value() instanceof Literal(Long place, Type _) && place == 0) {
            return Signatures.call("left", value, TypedExpression.of(Literals.bigint(1)));
        }
        Expression array = array(value);
        return TypedExpression.of(new Call(
                Function.ARRAY_ELEMENT,
                List.of(array, place(index)),
                array.type().element()));
    }

    public static Expression slice(
            TypedExpression value, Optional<TypedExpression> low, Optional<TypedExpression> high) {
        if (countsFromZero(value)) {
            return slice(
                    Coercions.vectorAsArray(value),
                    low.map(bound -> fromOne(value, bound)),
                    high.map(bound -> fromOne(value, bound)));
        }
        Expression array = array(value);
        return new Call(
                Function.ARRAY_SLICE,
                List.of(
                        array,
                        low.map(ArrayTerms::place).orElse(Literals.bigint(1)),
                        high.map(ArrayTerms::place).orElse(Literals.bigint(Long.MAX_VALUE))),
                array.type());
    }

    /** The right side of ANY or ALL. Without a type of its own, it is an array of the left side's. */
    public static Expression toSearch(TypedExpression value, TypedExpression array) {
        Expression typed = Coercions.typed(
                Coercions.vectorAsArray(array),
                Type.arrayOf(
                        value instanceof TypedExpression.Typed(Expression left)
                                ? left.type().element()
                                : Type.TEXT));
        if (!typed.type().isArray()) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
        }
        return typed;
    }

    /** The elements of a constant that is not NULL, each as the literal that would spell it. */
    public static List<TypedExpression> elements(Literal array) {
        Type type = array.type().element();
        Vector elements = PackedArray.elements(Utf8Span.of((String) array.value()), type);
        return IntStream.range(0, elements.size())
                .mapToObj(index -> {
                    Cancellation.check();
                    return elements.get(index);
                })
                .map(value -> value != null && type.isNumeric()
                        ? Literals.number(Numerics.number(value, type), false)
                        : new Literal(value, type))
                .map(TypedExpression::of)
                .toList();
    }

    public static Expression any(TypedExpression value, ComparisonOperator comparison, Expression array) {
        Expression left = Coercions.typed(value, array.type().element());
        // As in any comparison, a REAL meets another kind of number as a double.
        Type type = Types.commonElement(left.type(), array.type().element())
                .map(common -> common.equals(Type.REAL) ? Type.DOUBLE : common)
                .filter(common -> !(common.key() instanceof OrderedKey.None))
                .orElseThrow(() -> Coercions.undefined("comparison", List.of(value, TypedExpression.of(array))));
        long outcomes = switch (comparison) {
            case LESS -> 0b001;
            case EQUAL, NOT_DISTINCT -> 0b010;
            case GREATER -> 0b100;
            case LESS_OR_EQUAL -> 0b011;
            case GREATER_OR_EQUAL -> 0b110;
            case NOT_EQUAL, DISTINCT -> 0b101;
        };
        return new Call(
                Function.ANY_ELEMENT,
                List.of(
                        Coercions.cast(left, type),
                        Coercions.cast(array, Type.arrayOf(type)),
                        Literals.bigint(outcomes)),
                Type.BOOLEAN);
    }

    /** Whether it is an INT2VECTOR or an OIDVECTOR, or an array that may have been one, which keeps its subscripts. */
    static boolean countsFromZero(TypedExpression term) {
        return term instanceof TypedExpression.Typed(Expression value)
                && !shift(value).equals(NO_SHIFT);
    }

    /** What must be added to its subscripts for them to count from one. That can differ from row to row. */
    private static Expression shift(Expression value) {
        if (!value.type().equals(value.type().asArray())) {
            return new Literal(1L, Type.INTEGER);
        }
        if (!value.type().isArray() || !(value instanceof Call call)) {
            return NO_SHIFT;
        }
        if (call.function() != Function.COALESCE) {
            return CASTS.contains(call.function()) ? shift(call.arguments().getFirst()) : NO_SHIFT;
        }
        Expression later = NO_SHIFT;
        for (Expression choice : call.arguments().reversed()) {
            Expression own = shift(choice);
            later = own.equals(later)
                    ? own
                    : Conditions.choose(Expressions.test(Function.IS_NOT_NULL, choice), own, later);
        }
        return later;
    }

    /** Tools select {@code coalesce(proallargtypes, proargtypes::oid[])}. They get its elements, without the bounds. */
    public static void refuseAsOutput(TypedExpression term) {
        if (term.is(Type.Kind.ARRAY) && countsFromZero(term) && term.value() instanceof Call call) {
            Expression first = call.arguments().getFirst();
            if (first.type().isArray()) {
                refuseAsOutput(TypedExpression.of(first));
            } else {
                refuseLowerBound(term);
            }
        }
    }

    /** Only the expression shows that an array counts from zero. Its value does not, so it cannot be passed on or printed. */
    public static void refuseLowerBound(TypedExpression term) {
        if (term.is(Type.Kind.ARRAY) && countsFromZero(term)) {
            throw WithdrawnForm.ARRAY_FROM_ZERO.refusal();
        }
    }

    /** A call that has an INT2VECTOR or an OIDVECTOR among its arguments. Those that give subscripts count from zero. */
    static TypedExpression callWithVector(Library library, String name, List<TypedExpression> arguments) {
        List<TypedExpression> arrays =
                arguments.stream().map(Coercions::vectorAsArray).toList();
        return switch (name) {
            case "array_lower", "array_upper" -> asItCounts(arguments.getFirst(), library.call(name, arrays));
            case "coalesce" ->
                coalesce(arguments, () -> library.call(name, arrays).value().type());
            case "generate_subscripts" ->
                library.call(
                        "generate_series",
                        List.of(
                                callWithVector(library, "array_lower", arguments),
                                callWithVector(library, "array_upper", arguments)));
            case "array_length", "cardinality", "array_to_string", "@>", "<@", "&&" -> library.call(name, arrays);
            default -> {
                if (!name.equals("array_position") || arguments.size() != 2) {
                    throw SqlException.notSupported(name + " of an INT2VECTOR or an OIDVECTOR");
                }
                yield asItCounts(arguments.getFirst(), library.call(name, arrays));
            }
        };
    }

    /** Vectors of one type stay vectors. */
    private static TypedExpression coalesce(List<TypedExpression> choices, Supplier<Type> commonArray) {
        List<Type> types = choices.stream()
                .filter(TypedExpression.Typed.class::isInstance)
                .map(choice -> choice.value().type())
                .distinct()
                .toList();
        Type type = types.size() == 1 ? types.getFirst() : commonArray.get();
        return TypedExpression.of(new Call(
                Function.COALESCE,
                choices.stream()
                        .map(choice -> Coercions.cast(Coercions.typed(choice, type), type))
                        .toList(),
                type));
    }

    private static TypedExpression fromOne(TypedExpression array, TypedExpression subscript) {
        return Arithmetic.apply(Function.ADD, subscript, array.map(ArrayTerms::shift));
    }

    private static TypedExpression asItCounts(TypedExpression array, TypedExpression fromOne) {
        return Arithmetic.apply(Function.SUBTRACT, fromOne, TypedExpression.of(shift(array.value())));
    }

    private static Expression array(TypedExpression value) {
        if (!value.is(Type.Kind.ARRAY)) {
            throw new SqlException(SqlState.TYPE_MISMATCH, "cannot subscript type " + value.typeName());
        }
        return value.value();
    }

    private static Expression place(TypedExpression index) {
        return Coercions.cast(Coercions.assign(index, new Column("array subscript", Type.INTEGER, true)), Type.BIGINT);
    }

    private static TypedExpression step(TypedExpression index) {
        return index instanceof TypedExpression.Typed(Expression value)
                        && value.type().isInteger()
                ? TypedExpression.of(Coercions.cast(value, Type.TEXT))
                : index;
    }
}
