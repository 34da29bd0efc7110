package dev.tideline.sql.typing;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.OrderedKey;
import dev.tideline.columns.PaddedTextType;
import dev.tideline.columns.PlaceLimit;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Function;
import dev.tideline.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Conversions: those that happen by themselves, those on storing a value, and those asked for. */
public final class Coercions {
    private Coercions() {}

    public static Expression cast(Expression expression, Type type) {
        if (expression.type().equals(type)) {
            return expression.type().isMarkedUnlike(type) ? relabelled(expression, type) : expression;
        }
        boolean isNull = expression instanceof Literal literal && literal.value() == null;
        if (isNull) {
            return new Literal(null, type);
        }
        return byFunction(expression, type)
                .or(() -> Moments.castInStyle(expression, type))
                .orElseGet(() -> type.element().equals(Type.TIMESTAMPTZ)
                                || expression.type().element().equals(Type.TIMESTAMPTZ)
                        ? Moments.inSession().cast(expression, type)
                        : new Call(Function.CAST, List.of(expression), type));
    }

    /** For a value that stands in for another. Equal expressions share one, though only one of them may be a VARCHAR. */
    public static Expression markedAs(Expression standIn, Expression original) {
        return standIn.type().equals(original.type()) ? cast(standIn, original.type()) : standIn;
    }

    /** Between TEXT and VARCHAR no value changes, so the result equals the expression. */
    private static Expression relabelled(Expression expression, Type type) {
        return switch (expression) {
            case Literal literal -> new Literal(literal.value(), type);
            case Reference reference -> new Reference(reference.column(), type);
            case Call call -> new Call(call.function(), call.arguments(), type);
        };
    }

    /** The conversions that CAST leaves to a function, so that nothing which knows about CAST takes them to keep order. */
    private static Optional<Expression> byFunction(Expression value, Type type) {
        if (type.equals(Type.TEXT)) {
            ArrayTerms.refuseLowerBound(TypedExpression.of(value));
        }
        Type from = value.type();
        if ((from.kind() == Type.Kind.BPCHAR) != (type.kind() == Type.Kind.BPCHAR)
                && !from.equals(Type.TEXT)
                && !type.equals(Type.TEXT)) {
            return Optional.of(cast(cast(value, Type.TEXT), type));
        }
        if (!from.equals(from.asArray()) && type.isArray()) {
            return Optional.of(cast(new Call(Function.OID_CAST, List.of(value), from.asArray()), type));
        }
        if (from.isArray() == type.isArray() && Types.isOidCast(from.element(), type.element())) {
            return Optional.of(new Call(Function.OID_CAST, List.of(value), type));
        }
        if (from.isArray()
                && type.isArray()
                && byFunction(new Reference(0, from.element()), type.element()).isPresent()) {
            throw SqlException.notSupported("A cast of %s to %s".formatted(from, type));
        }
        if (from.equals(Type.JSONB) && (Types.isNumber(type) || type.equals(Type.BOOLEAN))) {
            Literal kind = Literals.text(type.equals(Type.BOOLEAN) ? "boolean" : "number");
            Expression text = new Call(Function.JSONB_SCALAR, List.of(value, kind), Type.TEXT);
            return Optional.of(cast(type.isInteger() ? cast(text, Type.numeric(0)) : text, type));
        }
        if (from.isPlace() && type.isPlace() && !from.equals(type)) {
            return Optional.of(new Call(
                    type.equals(Type.GEOGRAPHY) ? Function.TO_GEOGRAPHY : Function.TO_GEOMETRY, List.of(value), type));
        }
        if (type.equals(Type.TIME) && from.isTime()) {
            return Optional.of(new Call(Function.TIME_OF_TIMESTAMP, List.of(cast(value, Type.TIMESTAMP)), type));
        }
        if (!from.equals(type) && Set.of(from, type).equals(Set.of(Type.TIME, Type.INTERVAL))) {
            return Optional.of(new Call(
                    type.equals(Type.TIME) ? Function.TIME_OF_INTERVAL : Function.INTERVAL_OF_TIME,
                    List.of(value),
                    type));
        }
        return Optional.empty();
    }

    /** The term as a value of a type that holds it without being asked, if that type is one. */
    public static Optional<Expression> implicit(TypedExpression term, Type type) {
        if (term instanceof TypedExpression.Untyped untyped) {
            return Optional.of(cast(untyped.as(type), type));
        }
        if (term instanceof TypedExpression.Typed(Expression value)
                && Types.common(type, value.type()).equals(Optional.of(type))) {
            return Optional.of(cast(value, type));
        }
        return Optional.empty();
    }

    public static Expression condition(TypedExpression term, String clause) {
        return implicit(term, Type.BOOLEAN)
                .orElseThrow(() -> new SqlException(
                        SqlState.TYPE_MISMATCH,
                        "argument of %s must be BOOLEAN, not %s".formatted(clause, term.typeName())));
    }

    /** Converts the terms to one type, as the branches of a CASE or a UNION need. */
    public static List<Expression> unify(List<TypedExpression> terms, String construct) {
        return tryToUnify(terms)
                .orElseThrow(() -> new SqlException(
                        SqlState.TYPE_MISMATCH,
                        "%s types %s cannot be matched"
                                .formatted(
                                        construct,
                                        terms.stream()
                                                .map(TypedExpression::typeName)
                                                .distinct()
                                                .toList())));
    }

    static Optional<List<Expression>> tryToUnify(List<TypedExpression> terms) {
        return tryToUnify(terms, Coercions::cast);
    }

    /** As {@link #cast}, but a number that has too many digits for the type is still greater, or less, than all its values. */
    static Expression castToCompare(Expression expression, Type type) {
        Cancellation.check();
        if (type.equals(Type.TIMESTAMPTZ) && !expression.type().equals(type)) {
            return Moments.onlyCompared(cast(expression, type));
        }
        boolean mayNotFit =
                type.kind() == Type.Kind.DECIMAL && expression.type().wholeDigits() > type.wholeDigits();
        return mayNotFit ? new Call(Function.SATURATING_CAST, List.of(expression), type) : cast(expression, type);
    }

    static Optional<List<Expression>> tryToUnify(
            List<TypedExpression> terms, BiFunction<Expression, Type, Expression> conversion) {
        Type type = null;
        for (TypedExpression term : terms) {
            if (!(term instanceof TypedExpression.Untyped)) {
                Type own = term.value().type();
                type = type == null ? own : Types.common(type, own).orElse(null);
                if (type == null) {
                    return Optional.empty();
                }
            }
        }
        Type common = type == null ? Type.TEXT : type;
        List<Expression> values = new ArrayList<>();
        for (TypedExpression term : terms) {
            values.add(typed(term, common));
            common = Types.common(common, values.getLast().type()).orElseThrow();
        }
        Type target = common;
        values.replaceAll(value -> conversion.apply(value, target));
        if (target.equals(Type.JSONB) && !isOneStruct(values)) {
            values.replaceAll(Coercions::withoutFields);
        }
        values.forEach(value -> ArrayTerms.refuseLowerBound(TypedExpression.of(value)));
        return Optional.of(values);
    }

    private static boolean isOneStruct(List<Expression> values) {
        return values.stream()
                .allMatch(value -> value.type().isDeclaredAs(values.getFirst().type()));
    }

    /** One struct's types might round the fields of another. */
    private static Expression withoutFields(Expression json) {
        return json.type().fields().isEmpty() ? json : new Call(Function.CAST, List.of(json), Type.JSONB);
    }

    /** The term's value, taking the given type only if it has none of its own. */
    static Expression typed(TypedExpression term, Type fallback) {
        return term instanceof TypedExpression.Untyped untyped ? untyped.as(fallback) : term.value();
    }

    /** A value that sorts as the term does, and is the same for terms that SQL holds equal. */
    public static Expression sortable(TypedExpression term) {
        Cancellation.check();
        Expression value = term.value();
        return switch (value.type().key()) {
            case OrderedKey.Itself _ -> value;
            case OrderedKey.Derived _ when Intervals.is(term) -> Intervals.span(value);
            case OrderedKey.Derived key -> new Call(Function.KEY_OF, List.of(value), key.type());
            case OrderedKey.None _ -> throw value.type().noEquality();
        };
    }

    /** An INT2VECTOR or an OIDVECTOR, or the array that one was cast to, as an array that counts from one. Any other term is left as it is. */
    public static TypedExpression vectorAsArray(TypedExpression term) {
        if (!ArrayTerms.countsFromZero(term)) {
            return term;
        }
        Expression array = cast(term.value(), term.value().type().asArray());
        return TypedExpression.of(new Call(
                Function.ARRAY_SLICE,
                List.of(array, Literals.bigint(1), Literals.bigint(Long.MAX_VALUE)),
                array.type()));
    }

    /** Any other term is left as it is. */
    public static TypedExpression realAsDouble(TypedExpression term) {
        return term.is(Type.Kind.REAL) ? term.map(real -> cast(real, Type.DOUBLE)) : term;
    }

    static TypedExpression throughDouble(TypedExpression real, UnaryOperator<TypedExpression> function) {
        return function.apply(realAsDouble(real)).map(result -> cast(result, Type.REAL));
    }

    /** The term as INSERT stores it. */
    public static Expression store(TypedExpression term, Column column) {
        Expression value = typed(term, column.type());
        boolean mayRound = value.type().isNumeric()
                || value.type().layout() == Type.Layout.DOUBLE
                || value.type().scale() > column.type().scale();
        return mayRound && column.refusesRounding()
                ? new Call(Function.EXACT_CAST, List.of(value, Literals.text(column.name())), column.type())
                : assign(TypedExpression.of(value), column);
    }

    /** A value of the column's type, held to its VARCHAR(n) or TIMESTAMP(p). A cast would cut a text that is too long. */
    public static Expression fitted(Expression value, Column column) {
        if (column.fractionDigits() < Column.ALL_FRACTION_DIGITS) {
            return new Call(
                    Function.FIT_TIME,
                    List.of(
                            value,
                            Literals.bigint(column.fractionDigits()),
                            Literals.bigint(column.type().equals(Type.TIME) ? 1 : 0)),
                    column.type());
        }
        if (column.type().isPlace()) {
            return fitted(value, column.placeLimit());
        }
        if (column.type().kind() == Type.Kind.BPCHAR && column.type().precision() > 0) {
            Column asVarchar =
                    new Column(column.name(), Type.TEXT, true, column.type().precision());
            return cast(fitted(cast(value, Type.TEXT), asVarchar), column.type());
        }
        return column.longest() > 0
                ? new Call(
                        Function.FIT_VARCHAR,
                        List.of(value, Literals.bigint(column.longest()), Literals.text(column.name())),
                        Type.VARCHAR)
                : value;
    }

    private static Expression fitted(Expression place, PlaceLimit limit) {
        return limit.equals(PlaceLimit.NONE)
                ? place
                : new Call(Function.FIT_PLACE, List.of(place, Literals.bigint(limit.modifier())), place.type());
    }

    public static Expression assign(TypedExpression term, Column column) {
        Expression value = typed(term, column.type());
        if (!assignable(value.type(), column.type())) {
            throw new SqlException(
                    SqlState.TYPE_MISMATCH,
                    "\"%s\" is of type %s but the expression is of type %s"
                            .formatted(column.name(), column.type(), value.type()));
        }
        return cast(value, column.type());
    }

    public static boolean assignable(Type from, Type to) {
        if (from.isArray() && to.isArray()) {
            return assignable(from.element(), to.element());
        }
        return to.equals(Type.TEXT)
                || to.kind() == Type.Kind.BPCHAR
                || Types.common(from, to).isPresent()
                || from.isJson() && to.isJson()
                || to.equals(Type.TIME) && from.isTime() && !from.equals(Type.DATE);
    }

    private static boolean castable(Type from, Type to) {
        if (from.isArray() && to.isArray()) {
            return castable(from.element(), to.element());
        }
        return assignable(from, to)
                || from.equals(Type.TEXT)
                || from.kind() == Type.Kind.BPCHAR
                || from.equals(Type.BOOLEAN) && to.equals(Type.INTEGER)
                || from.equals(Type.INTEGER) && to.equals(Type.BOOLEAN)
                || from.equals(Type.JSONB) && (Types.isNumber(to) || to.equals(Type.BOOLEAN));
    }

    public static TypedExpression explicit(TypedExpression term, TypeName name) {
        boolean isOpen = name.element().isOpenDecimal();
        Type type = name.isOpenDecimal() ? openDecimal(term) : name.type();
        Expression value = typed(term, type);
        if (isOpen && value.type().element().isDecimal() && value.type().isArray() == name.isArray()) {
            return TypedExpression.of(value);
        }
        Expression converted = explicit(TypedExpression.of(value), type);
        if (type.kind() == Type.Kind.BPCHAR && type.precision() > 0) {
            List<Expression> cut = List.of(cast(value, Type.TEXT), Literals.bigint(type.precision()));
            converted = cast(new Call(Function.LEFT, cut, Type.TEXT), type);
        }
        if (name.name().equals("varchar") && !name.modifiers().isEmpty()) {
            Literal length = Literals.bigint(name.modifiers().getFirst());
            converted = new Call(Function.LEFT, List.of(converted, length), type);
        }
        return TypedExpression.of(fitted(converted, name.placeLimit()));
    }

    public static Expression explicit(TypedExpression term, Type type) {
        Expression value = typed(term, type);
        if (!castable(value.type(), type)) {
            throw new SqlException(SqlState.CANNOT_CAST, "cannot cast type %s to %s".formatted(value.type(), type));
        }
        return cast(value, type);
    }

    /** A CHAR(n) as a text with its padding, for the few functions that see that. Any other term is left as it is. */
    public static TypedExpression withPadding(TypedExpression term) {
        if (!term.is(Type.Kind.BPCHAR)) {
            return term;
        }
        if (PaddedTextType.holdsSpaces(term.value().type())) {
            return term.map(value -> new Call(Function.WITH_SPACES, List.of(value), Type.TEXT));
        }
        TypedExpression text = term.map(value -> cast(value, Type.TEXT));
        Expression width = new Call(
                Function.GREATEST,
                List.of(
                        cast(Signatures.call("length", text).value(), Type.BIGINT),
                        Literals.bigint(term.value().type().precision())),
                Type.BIGINT);
        return Signatures.call("rpad", text, TypedExpression.of(width));
    }

    private static Type openDecimal(TypedExpression term) {
        return term instanceof TypedExpression.Typed(Expression value)
                        && value.type().isInteger()
                ? Type.decimal(value.type().wholeDigits(), 0)
                : Type.numeric(0);
    }

    public static SqlException undefined(String name, List<TypedExpression> arguments) {
        return new SqlException(
                SqlState.UNDEFINED_FUNCTION,
                "%s(%s) does not exist. An explicit cast may help."
                        .formatted(
                                name,
                                arguments.stream()
                                        .map(TypedExpression::typeName)
                                        .collect(Collectors.joining(", "))));
    }
}
