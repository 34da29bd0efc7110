package dev.tideline.plan;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.text.ValueText;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import java.util.List;
import java.util.Locale;

/** Prints expressions for people. All goes into one buffer, since copying the text at each level of a deep one takes seconds. */
public final class ExpressionText {
    private final StringBuilder text = new StringBuilder();
    private final List<String> names;

    private ExpressionText(List<String> names) {
        this.names = names;
    }

    public static String of(Expression expression, List<String> names) {
        return new ExpressionText(names).add(expression).text.toString();
    }

    private ExpressionText add(Expression expression) {
        return switch (expression) {
            case Reference reference -> add(names.get(reference.column()));
            case Literal literal -> add(literal(literal));
            case Call call -> addCall(call);
        };
    }

    private ExpressionText add(String part) {
        Cancellation.check();
        text.append(part);
        return this;
    }

    private static String literal(Literal literal) {
        if (literal.value() == null) {
            return "NULL";
        }
        String text = ValueText.format(literal.type(), literal.value());
        return switch (literal.type().kind()) {
            case BOOLEAN -> Expressions.isTrue(literal) ? "TRUE" : "FALSE";
            case SMALLINT, INTEGER, BIGINT, DECIMAL, NUMERIC, REAL, DOUBLE -> text;
            default -> "'" + text.replace("'", "''") + "'";
        };
    }

    private ExpressionText addCall(Call call) {
        List<Expression> arguments = call.arguments();
        String symbol = symbol(call.function());
        if (symbol != null) {
            return addArguments(call, arguments, " " + symbol + " ");
        }
        return switch (call.function()) {
            case NOT -> add("NOT ").addArgument(call, arguments.getFirst());
            case NEGATE -> add("-").addArgument(call, arguments.getFirst());
            case IS_NULL, IS_NOT_NULL, IS_TRUE ->
                addArgument(call, arguments.getFirst())
                        .add(" " + call.function().name().replace('_', ' '));
            case IN ->
                addArgument(call, arguments.getFirst())
                        .add(" IN (")
                        .addArguments(call, arguments.subList(1, arguments.size()), ", ")
                        .add(")");
            case LOOK_UP, NAME_OID -> add("catalog(").add(arguments.getFirst()).add(")");
            case CAST, SATURATING_CAST, EXACT_CAST ->
                add("CAST(").addArgument(call, arguments.getFirst()).add(" AS " + call.type() + ")");
            default ->
                add(call.function().name().toLowerCase(Locale.ROOT) + "(")
                        .addArguments(call, arguments, ", ")
                        .add(")");
        };
    }

    private ExpressionText addArguments(Call call, List<Expression> arguments, String separator) {
        for (int index = 0; index < arguments.size(); index++) {
            add(index == 0 ? "" : separator).addArgument(call, arguments.get(index));
        }
        return this;
    }

    private ExpressionText addArgument(Call call, Expression argument) {
        return argument instanceof Call inner && needsBrackets(inner, call)
                ? add("(").add(argument).add(")")
                : add(argument);
    }

    private static boolean needsBrackets(Call inner, Call outer) {
        int outside = binding(outer.function());
        return outside < Integer.MAX_VALUE && binding(inner.function()) <= outside;
    }

    private static int binding(Function function) {
        return switch (function) {
            case AND, OR -> 1;
            case NOT -> 2;
            case IS_NULL, IS_NOT_NULL, IS_TRUE, IN -> 3;
            case ADD, SUBTRACT -> 4;
            case MULTIPLY, DIVIDE, MODULO, NEGATE -> 5;
            default -> symbol(function) == null ? Integer.MAX_VALUE : 3;
        };
    }

    private static String symbol(Function function) {
        return switch (function) {
            case AND, OR -> function.name();
            case EQUAL -> "=";
            case NOT_EQUAL -> "<>";
            case LESS -> "<";
            case LESS_OR_EQUAL -> "<=";
            case GREATER -> ">";
            case GREATER_OR_EQUAL -> ">=";
            case NOT_DISTINCT -> "IS NOT DISTINCT FROM";
            case ADD -> "+";
            case SUBTRACT -> "-";
            case MULTIPLY -> "*";
            case DIVIDE -> "/";
            case MODULO -> "%";
            default -> null;
        };
    }
}
