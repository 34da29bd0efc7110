package dev.tideline.plan;

import dev.tideline.columns.text.ValueText;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Prints expressions for people. */
public final class ExpressionText {
    private ExpressionText() {}

    public static String of(Expression expression, List<String> names) {
        return switch (expression) {
            case Reference reference -> names.get(reference.column());
            case Literal literal -> literal(literal);
            case Call call -> call(call, names);
        };
    }

    private static String literal(Literal literal) {
        if (literal.value() == null) {
            return "NULL";
        }
        String text = ValueText.format(literal.type(), literal.value());
        return switch (literal.type().kind()) {
            case BOOLEAN -> Expressions.isTrue(literal) ? "TRUE" : "FALSE";
            case TEXT, DATE, TIMESTAMP, INTERVAL -> "'" + text.replace("'", "''") + "'";
            default -> text;
        };
    }

    private static String call(Call call, List<String> names) {
        List<String> arguments = new ArrayList<>();
        for (Expression argument : call.arguments()) {
            String text = of(argument, names);
            arguments.add(argument instanceof Call inner && needsBrackets(inner, call) ? "(" + text + ")" : text);
        }
        String symbol = symbol(call.function());
        if (symbol != null) {
            return String.join(" " + symbol + " ", arguments);
        }
        return switch (call.function()) {
            case NOT -> "NOT " + arguments.getFirst();
            case NEGATE -> "-" + arguments.getFirst();
            case IS_NULL, IS_NOT_NULL, IS_TRUE ->
                arguments.getFirst() + " " + call.function().name().replace('_', ' ');
            case IN -> arguments.getFirst() + " IN (" + String.join(", ", arguments.subList(1, arguments.size())) + ")";
            case CAST, SATURATING_CAST, EXACT_CAST -> "CAST(" + arguments.getFirst() + " AS " + call.type() + ")";
            default -> call.function().name().toLowerCase(Locale.ROOT) + "(" + String.join(", ", arguments) + ")";
        };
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
