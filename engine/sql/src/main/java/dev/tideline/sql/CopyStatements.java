package dev.tideline.sql;

import dev.tideline.columns.SqlException;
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
            Statement.Query query = QueryParser.parse(tokens);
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
        Statement.Query query = QueryParser.parse(new Tokens("SELECT " + chosen + " FROM " + quote(table)));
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
            options.put(option.name(), option);
        }
        boolean csv = orElse(options, "format", "text").choose("csv", "text");
        Option quote = orElse(options, "quote", "\"");
        return new Statement.CopyFormat(
                csv,
                orElse(options, "header", "false").isOn(),
                orElse(options, "delimiter", csv ? "," : "\t").character(),
                orElse(options, "null", csv ? "" : "\\N").value(),
                quote.character(),
                orElse(options, "escape", quote.value()).character());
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
