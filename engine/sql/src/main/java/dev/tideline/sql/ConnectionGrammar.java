package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.syntax.Tokens;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Parses CREATE, ALTER and DROP CONNECTION. */
final class ConnectionGrammar {
    private ConnectionGrammar() {}

    static Statement create(Tokens tokens) {
        return define(tokens, true);
    }

    static Statement alter(Tokens tokens) {
        return define(tokens, false);
    }

    static Statement drop(Tokens tokens) {
        boolean ifExists = tokens.accept("if", "exists");
        return new Statement.ChangeConnections(new ConnectionStatement.Drop(tokens.name(), ifExists));
    }

    /** An ordinary syntax error quotes a token, which here might be a password. */
    private static Statement define(Tokens tokens, boolean isNew) {
        try {
            String name = tokens.name();
            Optional<String> brokers = Optional.empty();
            if (isNew || tokens.sees("to")) {
                tokens.expect("to", "kafka");
                brokers = Optional.of(tokens.string());
            }
            Map<String, String> options = tokens.accept("options") ? options(tokens) : Map.of();
            if (!tokens.atEnd() || (brokers.isEmpty() && options.isEmpty())) {
                throw tokens.peek().syntaxError();
            }
            return new Statement.ChangeConnections(new ConnectionStatement.Define(name, isNew, brokers, options));
        } catch (SqlException failure) {
            throw failure.state() == SqlState.SYNTAX_ERROR
                    ? new SqlException(
                            SqlState.SYNTAX_ERROR,
                            "syntax error. The form is %s CONNECTION name TO KAFKA 'host:port, ...' OPTIONS (name 'value', ...), where a name is one of %s"
                                    .formatted(
                                            isNew ? "CREATE" : "ALTER", String.join(", ", ConnectionStatement.OPTIONS)))
                    : failure;
        }
    }

    private static Map<String, String> options(Tokens tokens) {
        Map<String, String> values = new HashMap<>();
        for (Map.Entry<String, String> option : tokens.list(() -> Map.entry(tokens.name(), tokens.string()))) {
            if (!ConnectionStatement.OPTIONS.contains(option.getKey())
                    || values.put(option.getKey(), option.getValue()) != null) {
                throw tokens.peek().syntaxError();
            }
        }
        return Map.copyOf(values);
    }
}
