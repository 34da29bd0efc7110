package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Parses a table's parameters, which stand where PostgreSQL has those of storage. */
final class TableParameters {
    private static final String SORT_KEY = "sort_key";
    private static final Set<String> ALL = Set.of(SORT_KEY, "retention", "retention_column");

    private TableParameters() {}

    static boolean areChanged(Tokens tokens) {
        return tokens.sees("set", "(") || tokens.sees("reset", "(");
    }

    /** {@code SET (name = value, ...)} or {@code RESET (name, ...)}. */
    static List<ObjectStatement.Action> changes(Tokens tokens) {
        boolean sets = !tokens.next().is("reset");
        Map<String, String> values = read(tokens, ALL, sets);
        List<ObjectStatement.Action> actions = new ArrayList<>();
        String key = values.remove(SORT_KEY);
        if (key != null) {
            actions.add(new ObjectStatement.SetSortKey(sets ? columns(key) : List.of()));
        }
        if (!values.isEmpty()) {
            actions.add(sets ? CorrectionStatements.retention(values) : new ObjectStatement.ResetRetention());
        }
        return actions;
    }

    /** Empty unless {@code WITH (sort_key = ...)} comes next. */
    static List<String> sortKeyOfNew(Tokens tokens) {
        if (!tokens.sees("with", "(")) {
            return List.of();
        }
        tokens.next();
        return columns(read(tokens, Set.of(SORT_KEY), true).getOrDefault(SORT_KEY, ""));
    }

    private static Map<String, String> read(Tokens tokens, Set<String> known, boolean hasValues) {
        Map<String, String> values = new HashMap<>();
        tokens.expect("(");
        do {
            Token name = tokens.peek();
            if (!known.contains(tokens.name())) {
                throw name.notSupported("The parameter " + name.text());
            }
            if (values.put(name.text(), hasValues ? value(tokens, name.text().equals(SORT_KEY)) : "") != null) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER, "parameter \"" + name.text() + "\" specified more than once");
            }
        } while (tokens.accept(","));
        tokens.expect(")");
        return values;
    }

    private static String value(Tokens tokens, boolean isListOfNames) {
        tokens.expect("=");
        if (!tokens.peek().isName()) {
            return tokens.string();
        }
        return isListOfNames ? QuotingFunctions.delimited(tokens.name()) : tokens.name();
    }

    private static List<String> columns(String text) {
        List<String> names;
        try {
            Tokens inside = new Tokens(text);
            names = inside.separated(inside::name);
            if (!inside.atEnd()) {
                throw inside.peek().syntaxError();
            }
        } catch (SqlException malformed) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "sort_key must be a list of columns, such as 'customer_id, depot_id'. RESET (sort_key) ends it.",
                    malformed);
        }
        if (Set.copyOf(names).size() < names.size()) {
            throw new SqlException(SqlState.DUPLICATE_COLUMN, "sort_key names a column twice");
        }
        return names;
    }
}
