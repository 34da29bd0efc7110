package dev.tideline.sql.upgrade;

import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.tree.ExpressionNode.FunctionCall;
import dev.tideline.sql.tree.ExpressionNode.Subscript;
import dev.tideline.sql.tree.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Spells what 55de217c answered, and today's binder refuses, in a form that gives the same values. */
final class WithdrawnForms {
    private WithdrawnForms() {}

    static ViewUpgrade.Outcome outcome(WithdrawnFormTrial trial, List<Column> recorded) {
        return trial.outcome(recorded) instanceof ViewUpgrade.Kept kept
                ? kept
                : trial.of(withSlices(trial.of(withoutGroupings(trial.query()))))
                        .outcome(recorded);
    }

    /** Without grouping sets every GROUPING is zero, whichever query it belongs to. With them, the old answer may be wrong. */
    private static String withoutGroupings(String query) {
        if (Lexer.tokens(query).stream()
                .anyMatch(token -> token.is("rollup") || token.is("cube") || token.is("sets"))) {
            return query;
        }
        StringBuilder text = new StringBuilder(query);
        callsOf("grouping", new TextEdits(query, false)).stream()
                .sorted(Comparator.comparingInt(Span::start).reversed())
                .forEach(call -> text.replace(call.start(), call.end(), "(SELECT 0 AS grouping)"));
        return text.toString();
    }

    /** A slice counts from one, as the result of any coalesce did. */
    private static String withSlices(WithdrawnFormTrial trial) {
        TextEdits text = new TextEdits(trial.query(), false);
        List<Span> calls = new ArrayList<>(callsOf("coalesce", text));
        text.find(Subscript.class)
                .forEach(element -> calls.removeIf(call -> element.value() instanceof FunctionCall
                        && call.caret() == element.value().span().caret()));
        Map<Span, Type> types = trial.typesOf(calls);
        calls.stream()
                .filter(call -> types.getOrDefault(call, Type.TEXT).asArray().isArray())
                .forEach(call -> text.enclose(call, "((", ")[:])"));
        return text.edited();
    }

    private static List<Span> callsOf(String function, TextEdits text) {
        return text.find(FunctionCall.class).stream()
                .filter(call -> call.name().equals(function))
                .map(FunctionCall::span)
                .toList();
    }
}
