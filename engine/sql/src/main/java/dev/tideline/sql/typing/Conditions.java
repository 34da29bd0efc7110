package dev.tideline.sql.typing;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Comparisons and logic. */
public final class Conditions {
    private Conditions() {}

    public static Expression compare(Function function, TypedExpression left, TypedExpression right) {

        // A REAL meets another kind of number as a double, though a CASE or a UNION would make both REAL.
        boolean mixed = left instanceof TypedExpression.Typed
                && right instanceof TypedExpression.Typed
                && left.is(Type.Kind.REAL) != right.is(Type.Kind.REAL);
        return new Call(
                function,
                comparable(
                        mixed
                                ? List.of(Coercions.realAsDouble(left), Coercions.realAsDouble(right))
                                : List.of(left, right),
                        function == Function.EQUAL || function == Function.NOT_EQUAL),
                Type.BOOLEAN);
    }

    /**
     * IN, with a list. As in PostgreSQL, two or more constant texts first get one type, in which the value has a say.
     *
     * @param fromElsewhere the members that name no column of this query, which count as constants for that
     */
    public static Expression in(
            TypedExpression value,
            List<TypedExpression> list,
            Set<TypedExpression> fromElsewhere,
            UnaryOperator<Expression> folder) {
        Predicate<TypedExpression> isFixed = member -> isConstant(member) || fromElsewhere.contains(member);
        List<TypedExpression> terms =
                Stream.concat(Stream.of(value), list.stream()).toList();
        if (TextTypes.compared(terms).isEmpty()) {
            return equalsAny(value, list, folder);
        }
        List<TypedExpression> constants = list.stream().filter(isFixed).toList();
        List<Expression> tests = new ArrayList<>();
        if (constants.size() > 1) {
            List<TypedExpression> alike =
                    Coercions.unify(
                                    Stream.concat(Stream.of(value), constants.stream())
                                            .toList(),
                                    "IN")
                            .stream()
                            .skip(1)
                            .map(TypedExpression::of)
                            .toList();
            tests.add(equalsAny(value, alike, folder));
        }
        list.stream()
                .filter(member -> constants.size() < 2 || !isFixed.test(member))
                .forEach(member -> tests.add(compare(Function.EQUAL, value, member)));
        return or(tests);
    }

    private static boolean isConstant(TypedExpression term) {
        return !(term instanceof TypedExpression.Typed(Expression typed))
                || Expressions.columnsUsed(typed).isEmpty();
    }

    /** Any texts in the list must be of one type. */
    public static Expression equalsAny(
            TypedExpression value, List<TypedExpression> list, UnaryOperator<Expression> folder) {
        List<TypedExpression> terms = new ArrayList<>(List.of(value));
        terms.addAll(list);
        if (terms.stream().anyMatch(term -> term.is(Type.Kind.REAL)) || hasColumnThatDecidesType(value, list)) {
            return inOneByOne(value, list, folder);
        }
        List<Expression> operands = comparable(terms, true);
        if (operands.getFirst() instanceof Call cast && cast.function() == Function.SATURATING_CAST) {
            // A member might saturate too, and then seem equal.
            return or(list.stream()
                    .map(member -> compare(Function.EQUAL, value, member))
                    .toList());
        }
        List<Expression> members = operands.subList(1, operands.size());
        // One that is folded only in part would no longer match the GROUP BY key that it repeats.
        members.replaceAll(member -> Expressions.columnsUsed(member).isEmpty() ? folder.apply(member) : member);
        if (members.size() > 1 && members.stream().allMatch(Literal.class::isInstance)) {
            return new Call(Function.IN, operands, Type.BOOLEAN);
        }
        return or(members.stream()
                .map(member -> Expressions.test(Function.EQUAL, operands.getFirst(), member))
                .toList());
    }

    /** Whether one type for all would change how the others are read or compared, for the sake of a member that is no constant. */
    private static boolean hasColumnThatDecidesType(TypedExpression value, List<TypedExpression> list) {
        boolean anyUntyped = list.stream().anyMatch(TypedExpression.Untyped.class::isInstance);
        return list.stream()
                .anyMatch(member -> member instanceof TypedExpression.Typed(Expression typed)
                        && !Expressions.columnsUsed(typed).isEmpty()
                        && !value.is(typed.type().kind())
                        && (anyUntyped || member.is(Type.Kind.DOUBLE)));
    }

    /** PostgreSQL gives two or more constants one type, in which the value has a say, and compares with all else one by one. */
    private static Expression inOneByOne(
            TypedExpression value, List<TypedExpression> list, UnaryOperator<Expression> folder) {
        Map<Boolean, List<TypedExpression>> members =
                list.stream().collect(Collectors.partitioningBy(Conditions::isConstant));
        List<TypedExpression> constants = members.get(true);
        if (constants.size() > 1) {
            constants = comparable(
                            Stream.concat(Stream.of(value), constants.stream()).toList(), true)
                    .stream()
                    .skip(1)
                    .map(folder)
                    .map(TypedExpression::of)
                    .toList();
        }
        return or(Stream.concat(constants.stream(), members.get(false).stream())
                .map(member -> compare(Function.EQUAL, value, member))
                .toList());
    }

    private static List<Expression> comparable(List<TypedExpression> terms, boolean isEquality) {
        List<Expression> values = Coercions.tryToUnify(textsAsCompared(terms), Coercions::castToCompare)
                .orElseThrow(() -> Coercions.undefined("comparison", terms));
        values.replaceAll(value -> isEquality && value.type().kind() == Type.Kind.ENUM
                ? Coercions.cast(value, Type.TEXT)
                : Coercions.sortable(TypedExpression.of(value)));
        return values;
    }

    static List<TypedExpression> textsAsCompared(List<TypedExpression> terms) {
        return TextTypes.compared(terms)
                .map(type -> terms.stream()
                        .map(term -> TypedExpression.of(Coercions.cast(Coercions.typed(term, type), type)))
                        .toList())
                .orElse(terms);
    }

    public static Expression or(List<Expression> alternatives) {
        return alternatives.size() == 1 ? alternatives.getFirst() : new Call(Function.OR, alternatives, Type.BOOLEAN);
    }

    public static Expression not(Expression condition) {
        return Expressions.test(Function.NOT, condition);
    }

    public static Expression notIf(boolean negated, Expression condition) {
        return negated ? not(condition) : condition;
    }

    /** CASE: conditions and results in pairs, then the ELSE result. */
    public static Expression choose(Expression... arguments) {
        return new Call(Function.CASE, List.of(arguments), arguments[1].type());
    }
}
