package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Parses COPY, with its options in parentheses or in the older form that psql still sends. */
final class CopyStatements {
    private static final Set<String> OPTIONS = Set.of("format", "header", "delimiter", "null", "quote", "escape");

    private CopyStatements() {}

    static Statement read(Tokens tokens) {
        if (tokens.accept("(")) {
            Statement.Query query = Statement.Query.read(tokens);
            tokens.expect(")", "to");
            return new Statement.CopyTo(query, format(tokens, "stdout"));
        }
        String table = TableNames.of(tokens.dottedName());
        List<String> columns = tokens.list(tokens::name);
        if (columns.isEmpty() && tokens.accept("from", "stdin", "(", "format", "batches", ")")) {
            return new Statement.CopyBatches(table);
        }
        if (tokens.accept("from")) {
            return new Statement.CopyFrom(table, columns, format(tokens, "stdin"));
        }
        tokens.expect("to");
        String chosen = columns.isEmpty()
                ? "*"
                : columns.stream().map(CopyStatements::quote).collect(Collectors.joining(", "));
        Statement.Query query = Statement.Query.read(new Tokens("SELECT " + chosen + " FROM " + quote(table)));
        return new Statement.CopyTo(query, format(tokens, "stdout"));
    }

    private static Statement.CopyFormat format(Tokens tokens, String stream) {
        if (!tokens.accept(stream)) {
            throw SqlException.notSupported("COPY with a file or program on the server (use psql's \\copy)");
        }
        tokens.accept("with");
        Map<String, Option> options = new HashMap<>();
        for (Option option : tokens.sees("(") ? tokens.list(() -> Option.read(tokens)) : olderOptions(tokens)) {
            if (!OPTIONS.contains(option.name())) {
                throw SqlException.notSupported("The COPY option " + option.name());
            }
            if (options.put(option.name(), option) != null) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
            }
        }
        boolean csv = orElse(options, "format", "text").choose("csv", "text");
        Option quote = orElse(options, "quote", "\"");
        if (!csv && (options.containsKey("quote") || options.containsKey("escape"))) {
            throw SqlException.notSupported("QUOTE or ESCAPE in any format but CSV");
        }
        return unambiguous(new Statement.CopyFormat(
                csv,
                orElse(options, "header", "false").isOn(),
                orElse(options, "delimiter", csv ? "," : "\t").character(),
                orElse(options, "null", csv ? "" : "\\N").value(),
                quote.character(),
                orElse(options, "escape", quote.value()).character()));
    }

    /** Refuses a format in which a field's end, a quote or a NULL could be mistaken for another. */
    private static Statement.CopyFormat unambiguous(Statement.CopyFormat format) {
        String reserved = format.csv() ? String.valueOf(format.quote()) : "\\.abcdefghijklmnopqrstuvwxyz0123456789";
        if (reserved.indexOf(format.delimiter()) >= 0) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER, "COPY delimiter cannot be \"" + format.delimiter() + "\"");
        }
        if (format.nullText()
                .chars()
                .anyMatch(character -> character == format.delimiter()
                        || character == '\n'
                        || character == '\r'
                        || format.csv() && character == format.quote())) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER,
                    "COPY's NULL text cannot hold the delimiter, the quote or a line break");
        }
        return format;
    }

    private static List<Option> olderOptions(Tokens tokens) {
        List<Option> options = new ArrayList<>();
        while (!tokens.atEnd()) {
            String name = tokens.name();
            tokens.accept("as");
            options.add(
                    switch (name) {
                        case "csv", "binary" -> new Option("format", name);
                        case "delimiter", "null", "quote", "escape" -> new Option(name, tokens.string());
                        default -> new Option(name, "true");
                    });
        }
        return options;
    }

    private static Option orElse(Map<String, Option> options, String name, String usual) {
        return options.getOrDefault(name, new Option(name, usual));
    }

    private static String quote(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
