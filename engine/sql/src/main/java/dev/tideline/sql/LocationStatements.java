package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.syntax.Tokens;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Parses CREATE, ALTER and DROP LOCATION. */
final class LocationStatements {
    private static final String OPTIONS = "OPTIONS (name 'value', ...), where a name is one of "
            + String.join(", ", new TreeSet<>(LocationStatement.Options.NAMES));

    private LocationStatements() {}

    static Statement create(Tokens tokens) {
        return discreetly(
                tokens,
                "CREATE LOCATION name 'url' [FOR BACKUPS], and perhaps " + OPTIONS,
                () -> new LocationStatement.Create(
                        tokens.name(),
                        tokens.string(),
                        tokens.accept("for", "backups"),
                        tokens.atEnd() ? new LocationStatement.Options(Map.of()) : options(tokens)));
    }

    static Statement alter(Tokens tokens) {
        return discreetly(
                tokens,
                "ALTER LOCATION name " + OPTIONS,
                () -> new LocationStatement.Alter(tokens.name(), options(tokens)));
    }

    static Statement drop(Tokens tokens) {
        boolean ifExists = tokens.accept("if", "exists");
        return new Statement.ChangeLocations(new LocationStatement.Drop(tokens.name(), ifExists));
    }

    private static LocationStatement.Options options(Tokens tokens) {
        tokens.expect("options");
        Map<String, String> values = new HashMap<>();
        for (Map.Entry<String, String> option : tokens.list(() -> Map.entry(tokens.name(), tokens.string()))) {
            if (!LocationStatement.Options.NAMES.contains(option.getKey())
                    || values.put(option.getKey(), option.getValue()) != null) {
                throw tokens.peek().syntaxError();
            }
        }
        return new LocationStatement.Options(Map.copyOf(values));
    }

    /** An ordinary syntax error quotes a token, which here might be a key. */
    private static Statement discreetly(Tokens tokens, String form, Supplier<LocationStatement> reading) {
        try {
            LocationStatement statement = reading.get();
            if (!tokens.atEnd()) {
                throw tokens.peek().syntaxError();
            }
            return new Statement.ChangeLocations(statement);
        } catch (SqlException e) {
            throw e.state() == SqlState.SYNTAX_ERROR
                    ? new SqlException(e.state(), "syntax error. The form is " + form)
                    : e;
        }
    }
}
