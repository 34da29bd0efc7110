package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.parse.ExpressionGrammar;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.ExpressionNode.ColumnName;
import dev.tideline.sql.tree.ExpressionNode.Star;
import dev.tideline.sql.tree.FromNode.TableName;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.SelectItem;
import dev.tideline.sql.tree.Span;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Parses COPY, with its options in parentheses or in the older form that psql still sends. */
final class CopyStatements {
    private static final Set<String> OPTIONS =
            Set.of("format", "header", "delimiter", "null", "quote", "escape", "encoding", "force_null");

    private CopyStatements() {}

    static Statement read(Tokens tokens) {
        if (tokens.accept("(")) {
            Statement.Read query = SubscribeStatements.queryOrSubscription(tokens);
            tokens.expect(")", "to");
            return to(query, tokens);
        }
        List<String> path = tokens.dottedName();
        String table = TableNames.of(path);
        List<String> columns = tokens.list(tokens::name);
        if (columns.isEmpty() && tokens.accept("from", "stdin", "(", "format", "batches", ")")) {
            return new Statement.CopyBatches(table);
        }
        if (tokens.accept("from")) {
            return new Statement.CopyFrom(table, columns, format(tokens, "stdin"), condition(tokens));
        }
        tokens.expect("to");
        return to(rowsOf(path, columns), tokens);
    }

    private static Optional<String> condition(Tokens tokens) {
        if (!tokens.accept("where")) {
            return Optional.empty();
        }
        String rest = tokens.rest();
        int start = tokens.peek().offset();
        ExpressionGrammar.expression(tokens);
        if (!tokens.parameters().isEmpty()) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "COPY cannot have parameters");
        }
        return Optional.of(rest.substring(0, tokens.peek(-1).end() - start));
    }

    private static Statement to(Statement.Read read, Tokens tokens) {
        return tokens.peek().kind() == Token.Kind.STRING && read instanceof Statement.Query query
                ? ForeignStatements.copy(query, tokens)
                : new Statement.CopyTo(read, format(tokens, "stdout"));
    }

    private static Statement.CopyFormat format(Tokens tokens, String stream) {
        if (!tokens.accept(stream)) {
            throw SqlException.notSupported("COPY with a file or program on the server (use psql's \\copy)");
        }
        tokens.accept("with");
        Map<String, Option> options = new HashMap<>();
        List<String> forceNull = new ArrayList<>();
        for (Option option :
                tokens.sees("(") ? tokens.list(() -> option(tokens, forceNull)) : olderOptions(tokens, forceNull)) {
            if (!OPTIONS.contains(option.name())) {
                throw SqlException.notSupported("The COPY option " + option.name());
            }
            if (options.put(option.name(), option) != null) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
            }
        }
        if (orElse(options, "format", "text").value().equalsIgnoreCase("binary")) {
            if (options.size() > 1) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "COPY takes no other option in BINARY mode");
            }
            return Statement.CopyFormat.BINARY;
        }
        boolean csv = orElse(options, "format", "text").choose("csv", "text");
        Option quote = orElse(options, "quote", "\"");
        if (!csv && (options.containsKey("quote") || options.containsKey("escape"))) {
            throw SqlException.notSupported("QUOTE or ESCAPE in any format but CSV");
        }
        Option header = orElse(options, "header", "false");
        boolean matchHeader = header.value().equalsIgnoreCase("match");
        if (!csv && !forceNull.isEmpty()) {
            throw SqlException.notSupported("FORCE_NULL in any format but CSV");
        }
        if (stream.equals("stdout") && (matchHeader || !forceNull.isEmpty())) {
            throw SqlException.notSupported("HEADER MATCH or FORCE_NULL in COPY TO");
        }
        return unambiguous(new Statement.CopyFormat(
                csv,
                matchHeader || header.isOn(),
                orElse(options, "delimiter", csv ? "," : "\t").character(),
                orElse(options, "null", csv ? "" : "\\N").value(),
                quote.character(),
                orElse(options, "escape", quote.value()).character(),
                encoding(orElse(options, "encoding", "UTF8").value()),
                matchHeader,
                List.copyOf(forceNull),
                false));
    }

    /** As in PostgreSQL, ASCII must keep its bytes, so that each row can be converted by itself. */
    private static Charset encoding(String name) {
        Charset encoding = Encodings.named(name);
        if (!encoding.canEncode() || !Arrays.equals("a\n".getBytes(encoding), new byte[] {'a', '\n'})) {
            throw SqlException.notSupported("COPY in the encoding " + name);
        }
        return encoding;
    }

    private static Option option(Tokens tokens, List<String> forceNull) {
        if (!tokens.accept("force_null")) {
            return Option.read(tokens);
        }
        if (tokens.sees("*")) {
            throw SqlException.notSupported("FORCE_NULL without a list of columns");
        }
        tokens.expect("(");
        Option option = forceNull(tokens, forceNull);
        tokens.expect(")");
        return option;
    }

    private static Option forceNull(Tokens tokens, List<String> columns) {
        do {
            columns.add(tokens.name());
        } while (tokens.accept(","));
        return new Option("force_null", "true");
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

    private static List<Option> olderOptions(Tokens tokens, List<String> forceNull) {
        List<Option> options = new ArrayList<>();
        while (!tokens.atEnd() && !tokens.sees("where")) {
            String name = tokens.name();
            tokens.accept("as");
            options.add(
                    switch (name) {
                        case "csv", "binary" -> new Option("format", name);
                        case "delimiter", "null", "quote", "escape", "encoding" -> new Option(name, tokens.string());
                        case "force" -> {
                            if (!tokens.accept("null") || tokens.sees("*")) {
                                throw SqlException.notSupported(
                                        "In COPY, any FORCE but FORCE NULL with a list of columns");
                            }
                            yield forceNull(tokens, forceNull);
                        }
                        default -> new Option(name, "true");
                    });
        }
        return options;
    }

    private static Option orElse(Map<String, Option> options, String name, String usual) {
        return options.getOrDefault(name, new Option(name, usual));
    }

    /** An empty list of columns means all of them. */
    private static Statement.Query rowsOf(List<String> table, List<String> columns) {
        Stream<ExpressionNode> values = columns.isEmpty()
                ? Stream.of(new Star(List.of(), Span.NONE))
                : columns.stream().map(name -> new ColumnName(List.of(name), Span.NONE));
        List<SelectItem> items =
                values.map(value -> new SelectItem(value, null, Span.NONE)).toList();
        return new Statement.Query(new Select(items, new TableName(table, Span.NONE), Span.NONE), List.of());
    }
}
