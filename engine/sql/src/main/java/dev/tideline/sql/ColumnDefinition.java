package dev.tideline.sql;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.parse.ExpressionGrammar;
import dev.tideline.sql.parse.TypeGrammar;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.syntax.TypeName;
import java.util.List;
import java.util.Optional;

/** A column, as CREATE TABLE and ADD COLUMN write it. */
record ColumnDefinition(Column column, Optional<String> defaultText) {
    private static final List<String> CONSTRAINTS =
            List.of("primary", "unique", "check", "references", "foreign", "constraint", "generated");

    static ColumnDefinition read(Tokens tokens) {
        refuseConstraint(tokens);
        String name = tokens.name();
        if (tokens.sees(",") || tokens.sees(")")) {
            throw SqlException.notSupported("A column's name without its type");
        }
        TypeName type = TypeGrammar.type(tokens).plain();
        Optional<String> before = optionalDefault(tokens);
        boolean nullable = tokens.accept("null") || !tokens.accept("not", "null");
        Optional<String> defaultText = before.or(() -> optionalDefault(tokens));
        refuseConstraint(tokens);
        Column column = new Column(name, type.type(), nullable, type.longest());
        column.requireStorable();
        return new ColumnDefinition(column, defaultText);
    }

    static String defaultText(Tokens tokens) {
        String rest = tokens.rest();
        int start = tokens.peek().offset();
        ExpressionGrammar.expression(tokens);
        if (!tokens.parameters().isEmpty()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "a default cannot have parameters");
        }
        return rest.substring(0, tokens.peek(-1).end() - start);
    }

    private static Optional<String> optionalDefault(Tokens tokens) {
        return tokens.accept("default") ? Optional.of(defaultText(tokens)) : Optional.empty();
    }

    private static void refuseConstraint(Tokens tokens) {
        tokens.refuse("%s on a column", "collate");
        if (CONSTRAINTS.stream().anyMatch(tokens::sees)) {
            throw SqlException.notSupported("A constraint other than NOT NULL");
        }
    }
}
