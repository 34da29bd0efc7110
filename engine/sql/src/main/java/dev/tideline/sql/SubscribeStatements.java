package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.syntax.Tokens;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;

/** Parses {@code SUBSCRIBE [TO] query [FROM NOW | FROM COMMIT n] [WITH (PROGRESS, AFTER n)]}. */
final class SubscribeStatements {
    private SubscribeStatements() {}

    static Statement.Read queryOrSubscription(Tokens tokens) {
        return tokens.accept("subscribe") ? subscribe(tokens) : Statement.Query.read(tokens);
    }

    static Statement.Subscribe subscribe(Tokens tokens) {
        tokens.accept("to");
        Statement.Query query = Statement.Query.read(tokens);
        OptionalLong since = tokens.accept("from", "commit") ? commit(Option.value(tokens)) : OptionalLong.empty();
        boolean onlyInserts = since.isPresent() || tokens.accept("from", "now");
        OptionalLong after = OptionalLong.empty();
        boolean progress = false;
        if (tokens.sees("with", "(")) {
            tokens.expect("with");
            Set<String> named = new HashSet<>();
            for (Option option : tokens.list(() -> Option.read(tokens))) {
                if (!named.add(option.name())) {
                    throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
                }
                switch (option.name()) {
                    case "progress" -> progress = option.isOn();
                    case "after" -> after = commit(option.value());
                    default -> throw SqlException.notSupported("The SUBSCRIBE option " + option.name());
                }
            }
        }
        if (onlyInserts && after.isPresent() && after.getAsLong() < since.orElse(Long.MAX_VALUE)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "AFTER names a commit from before the subscription began. To resume one that said FROM NOW, say FROM COMMIT and the first commit that it reported.");
        }
        return new Statement.Subscribe(query, onlyInserts, since, after, progress);
    }

    private static OptionalLong commit(String text) {
        if (!text.matches("\\d{1,18}")) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "\"%s\" is not the number of a commit".formatted(text));
        }
        return OptionalLong.of(Long.parseLong(text));
    }
}
