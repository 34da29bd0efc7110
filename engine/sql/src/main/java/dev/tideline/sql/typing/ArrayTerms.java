package dev.tideline.sql.typing;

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
import dev.tideline.plan.Function;
import dev.tideline.sql.tree.ComparisonOperator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** The syntax that only arrays have: ARRAY[...], subscripts, and ANY. A JSONB takes subscripts too. */
public final class ArrayTerms {
    private static final Set<Function> CASTS = Set.of(Function.CAST, Function.OID_CAST, Function.NAME_OID);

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
            return subscript(Coercions.vectorAsArray(value), plus(index, 1));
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
                    low.map(bound -> plus(bound, 1)),
                    high.map(bound -> plus(bound, 1)));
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
                .mapToObj(elements::get)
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

    /** Whether it is an INT2VECTOR or an OIDVECTOR, or a cast of one to an array, which keeps its subscripts. */
    static boolean countsFromZero(TypedExpression term) {
        return term.is(Type.Kind.INT2VECTOR)
                || term.is(Type.Kind.OIDVECTOR)
                || (term.is(Type.Kind.ARRAY)
                        && term.value() instanceof Call cast
                        && CASTS.contains(cast.function())
                        && countsFromZero(TypedExpression.of(cast.arguments().getFirst())));
    }

    /** Only the expression shows that an array counts from zero. Its value does not, so it cannot be passed on or printed. */
    public static void refuseLowerBound(TypedExpression term) {
        if (term.is(Type.Kind.ARRAY) && countsFromZero(term)) {
            throw SqlException.notSupported(
                    "A vector that is cast to an array counts from zero. Such a result, unless it is sliced as in (indkey::int2[])[:],");
        }
    }

    /** A call that has an INT2VECTOR or an OIDVECTOR among its arguments. Those that give subscripts count from zero. */
    static TypedExpression callWithVector(Library library, String name, List<TypedExpression> arguments) {
        List<TypedExpression> arrays =
                arguments.stream().map(Coercions::vectorAsArray).toList();
        return switch (name) {
            case "array_lower", "array_upper" -> plus(library.call(name, arrays), -1);
            case "generate_subscripts" ->
                library.call(
                        "generate_series",
                        List.of(
                                callWithVector(library, "array_lower", arguments),
                                callWithVector(library, "array_upper", arguments)));
            case "array_length", "cardinality", "array_to_string", "coalesce", "@>", "<@", "&&" ->
                library.call(name, arrays);
            default -> {
                if (!name.equals("array_position") || arguments.size() != 2) {
                    throw SqlException.notSupported(name + " of an INT2VECTOR or an OIDVECTOR");
                }
                yield plus(library.call(name, arrays), -1);
            }
        };
    }

    private static TypedExpression plus(TypedExpression number, long more) {
        return Arithmetic.apply(Function.ADD, number, TypedExpression.of(new Literal(more, Type.INTEGER)));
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
