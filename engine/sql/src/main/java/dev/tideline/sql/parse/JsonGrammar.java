package dev.tideline.sql.parse;

import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.JsonPathCall;
import dev.tideline.sql.tree.ExpressionNode.NamedArgument;
import dev.tideline.sql.tree.JsonClauses;
import dev.tideline.sql.tree.JsonClauses.Behavior;
import dev.tideline.sql.tree.JsonClauses.Outcome;
import dev.tideline.sql.tree.JsonClauses.Wrapper;
import dev.tideline.sql.tree.TypeNode;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The standard's ways to query JSON. PostgreSQL's own are plain operators and functions. */
final class JsonGrammar {
    private JsonGrammar() {}

    /** What follows the opening parenthesis of JSON_EXISTS, JSON_VALUE or JSON_QUERY. */
    static ExpressionNode pathCall(String function, Token first, Tokens tokens) {
        ExpressionNode document = formatted(tokens);
        tokens.expect(",");
        ExpressionNode path = ExpressionGrammar.expression(tokens);
        JsonClauses clauses = clauses(tokens);
        tokens.expect(")");
        return new JsonPathCall(function, document, path, clauses, Spans.from(first, tokens));
    }

    private static JsonClauses clauses(Tokens tokens) {
        List<NamedArgument> passing = tokens.accept("passing") ? tokens.separated(() -> variable(tokens)) : List.of();
        TypeNode returning = null;
        if (tokens.accept("returning")) {
            returning = TypeGrammar.type(tokens);
            tokens.refuse("%s", "format json");
        }
        Wrapper wrapper = wrapper(tokens);
        boolean omitsQuotes = tokens.accept("omit", "quotes");
        if (omitsQuotes || tokens.accept("keep", "quotes")) {
            tokens.accept("on", "scalar", "string");
        }
        Behavior onEmpty = null;
        Behavior onError = behavior(tokens);
        if (onError != null && tokens.accept("on", "empty")) {
            onEmpty = onError;
            onError = behavior(tokens);
        }
        if (onError != null) {
            tokens.expect("on", "error");
        }
        return new JsonClauses(passing, returning, wrapper, omitsQuotes, onEmpty, onError);
    }

    private static ExpressionNode formatted(Tokens tokens) {
        ExpressionNode value = ExpressionGrammar.expression(tokens);
        tokens.refuse("%s", "format json");
        return value;
    }

    private static NamedArgument variable(Tokens tokens) {
        Token first = tokens.peek();
        ExpressionNode value = formatted(tokens);
        tokens.expect("as");
        return new NamedArgument(tokens.name(), value, Spans.from(first, tokens));
    }

    private static Wrapper wrapper(Tokens tokens) {
        Wrapper wrapper = Wrapper.NONE;
        if (tokens.accept("with")) {
            wrapper = tokens.acceptOneOf(Wrapper.CONDITIONAL, Wrapper.UNCONDITIONAL)
                    .orElse(Wrapper.UNCONDITIONAL);
        } else if (!tokens.accept("without")) {
            return wrapper;
        }
        tokens.accept("array");
        tokens.expect("wrapper");
        return wrapper;
    }

    private static @Nullable Behavior behavior(Tokens tokens) {
        return tokens.acceptOneOf(Outcome.values())
                .or(() -> tokens.accept("empty") ? Optional.of(Outcome.EMPTY_ARRAY) : Optional.empty())
                .map(outcome ->
                        new Behavior(outcome, outcome == Outcome.DEFAULT ? ExpressionGrammar.expression(tokens) : null))
                .orElse(null);
    }
}
