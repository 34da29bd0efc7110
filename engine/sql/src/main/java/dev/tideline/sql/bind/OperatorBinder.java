package dev.tideline.sql.bind;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.Between;
import dev.tideline.sql.tree.ExpressionNode.Is;
import dev.tideline.sql.tree.ExpressionNode.Like;
import dev.tideline.sql.typing.Arithmetic;
import dev.tideline.sql.typing.Coercions;
import dev.tideline.sql.typing.Conditions;
import dev.tideline.sql.typing.Library;
import dev.tideline.sql.typing.SimilarPatterns;
import dev.tideline.sql.typing.TypedExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What an operator means, once its operands are bound. */
final class OperatorBinder {
    private OperatorBinder() {}

    static TypedExpression prefix(String operator, TypedExpression operand) {
        if (!operator.equals("-") && !operator.equals("+")) {
            throw SqlException.notSupported("The operator " + operator + " before a value");
        }
        return Arithmetic.sign(operator.equals("-"), operand);
    }

    static TypedExpression infix(Binding binding, String operator, TypedExpression left, TypedExpression right) {
        return switch (operator) {
            case "*" -> Arithmetic.apply(Function.MULTIPLY, left, right);
            case "/" -> Arithmetic.apply(Function.DIVIDE, left, right);
            case "%" -> Arithmetic.apply(Function.MODULO, left, right);
            case "^" -> binding.library().call("power", List.of(left, right));
            case "+", "-", "||", "&", "|", "#", "~", "~*", "!~", "!~*" ->
                binding.library().call(operator, List.of(left, right));
            case "~~", "!~~", "~~*", "!~~*" -> {
                List<TypedExpression> texts = Stream.of(Coercions.withPadding(left), right)
                        .map(term -> operator.endsWith("*") ? binding.library().call("lower", List.of(term)) : term)
                        .toList();
                yield TypedExpression.of(Conditions.notIf(
                        operator.startsWith("!"),
                        binding.library().call("like", texts).value()));
            }
            default -> {
                if (!Library.has(operator)) {
                    throw SqlException.notSupported("The operator " + operator);
                }
                yield binding.library().call(operator, List.of(left, right));
            }
        };
    }

    /** Text compares by its bytes, so these collations change nothing. */
    static TypedExpression collate(TypedExpression value, List<String> collation) {
        if (!String.join(".", collation).matches("(pg_catalog\\.)?(default|C|POSIX|ucs_basic)")) {
            throw SqlException.notSupported("COLLATE with any collation but \"C\"");
        }
        if (value instanceof TypedExpression.Typed(Expression typed)
                && !List.of(Type.Kind.TEXT, Type.Kind.BPCHAR)
                        .contains(typed.type().element().kind())) {
            throw new SqlException(SqlState.TYPE_MISMATCH, "collations are not supported by type " + typed.type());
        }
        return value;
    }

    static Expression is(Is test, TypedExpression value) {
        String words = (test.negated() ? "IS NOT " : "IS ") + test.property();
        return switch (test.property()) {
            case NULL, UNKNOWN ->
                Expressions.test(test.negated() ? Function.IS_NOT_NULL : Function.IS_NULL, ofAnyType(value));
            case TRUE, FALSE -> {
                Expression asked =
                        Conditions.notIf(test.property() == Is.Property.FALSE, Coercions.condition(value, words));
                yield Conditions.notIf(test.negated(), Expressions.test(Function.IS_TRUE, asked));
            }
        };
    }

    /** Leaves a parameter's type to its other uses. */
    private static Expression ofAnyType(TypedExpression term) {
        if (term.is(Type.Kind.RECORD)) {
            throw SqlException.notSupported("IS NULL of a row");
        }
        return term instanceof TypedExpression.Untyped untyped ? new Literal(untyped.text(), Type.TEXT) : term.value();
    }

    static Expression between(Between test, TypedExpression value, TypedExpression first, TypedExpression second) {
        if (test.value() instanceof ExpressionNode.Row) {
            throw SqlException.notSupported("BETWEEN of rows");
        }
        Expression within = within(value, first, second);
        if (test.symmetric()) {
            within = Conditions.or(List.of(within, within(value, second, first)));
        }
        return Conditions.notIf(test.negated(), within);
    }

    private static Expression within(TypedExpression value, TypedExpression low, TypedExpression high) {
        return Expressions.and(List.of(
                Conditions.compare(Function.GREATER_OR_EQUAL, value, low),
                Conditions.compare(Function.LESS_OR_EQUAL, value, high)));
    }

    /** @param written the value, the pattern and any escape */
    static Expression like(Library library, Like test, List<TypedExpression> written) {
        List<TypedExpression> terms = new ArrayList<>(written);
        terms.set(0, Coercions.withPadding(terms.getFirst()));
        TypedExpression matches = switch (test.kind()) {
            case LIKE -> library.call("like", terms);
            case ILIKE -> {
                if (terms.size() == 3 && !isCaseless(terms.getLast())) {
                    throw SqlException.notSupported("A letter or an expression as the ESCAPE of ILIKE");
                }
                yield library.call(
                        "like",
                        terms.stream()
                                .map(term -> library.call("lower", List.of(term)))
                                .toList());
            }
            case SIMILAR ->
                library.call("~", List.of(terms.getFirst(), regularExpression(terms.subList(1, terms.size()))));
        };
        return Conditions.notIf(test.negated(), matches.value());
    }

    private static TypedExpression regularExpression(List<TypedExpression> patternAndEscape) {
        // Another use of a parameter may have made it a text.
        return SimilarPatterns.asRegularExpression(patternAndEscape.stream()
                .map(term ->
                        term instanceof TypedExpression.Typed(Literal(String text, Type type)) && type.equals(Type.TEXT)
                                ? new TypedExpression.Untyped(text)
                                : term)
                .toList());
    }

    private static boolean isCaseless(TypedExpression escape) {
        return escape instanceof TypedExpression.Untyped untyped
                && (untyped.text() == null || untyped.text().codePoints().noneMatch(Character::isLetter));
    }
}
