package dev.tideline.sql;

import dev.tideline.columns.DeepStack;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.sql.Statement.AboutUsers;
import dev.tideline.sql.syntax.Lexer;
import dev.tideline.sql.syntax.RareForms;
import dev.tideline.sql.syntax.Respelling;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Parses statements. Queries go to Calcite; the commands around them are simple enough to read here. */
public final class Statements {
    private static final Set<String> OTHER_COMMANDS = Set.of("""
            alter analyze call checkpoint cluster comment create delete do drop execute listen lock merge move \
            notify prepare refresh reindex truncate unlisten update vacuum""".split(" "));

    private final Tokens tokens;

    private final String text;

    private Statements(Tokens tokens, String text) {
        this.text = text;
        this.tokens = tokens;
    }

    /** A statement, and where it starts in a longer text. */
    public record Part(String text, int offset) {}

    /** The statements between semicolons, leaving out empty ones. */
    public static List<String> split(String text) {
        return locate(text).stream().map(Part::text).toList();
    }

    public static List<Part> locate(String text) {
        List<Part> statements = new ArrayList<>();
        int start = -1;
        for (Token token : Lexer.tokens(text)) {
            boolean ends = token.is(";") || token.kind() == Token.Kind.END;
            if (ends && start >= 0) {
                statements.add(new Part(text.substring(start, token.offset()).stripTrailing(), start));
                start = -1;
            } else if (!ends && start < 0) {
                start = token.offset();
            }
        }
        return statements;
    }

    /** Parses one statement, which may end in a semicolon. */
    public static Statement parse(String text) {
        return DeepStack.call(() -> read(text, false));
    }

    /** For text from the catalog, which an earlier build may have accepted though this one would not. */
    public static Statement parseStored(String text) {
        return DeepStack.call(() -> read(text, true));
    }

    static Statement.Query parseView(String text) {
        return (Statement.Query) parseStored(text);
    }

    private static Statement read(String text, boolean stored) {
        List<Token> all = Lexer.tokens(text);
        while (all.size() > 1 && all.get(all.size() - 2).is(";")) {
            all.remove(all.size() - 2);
        }
        Tokens tokens = new Tokens(all, stored);
        try {
            Statement statement = tokens.atEnd() ? new Statement.Empty() : new Statements(tokens, text).statement();
            if (!tokens.atEnd()) {
                throw tokens.peek().syntaxError();
            }
            return statement;
        } catch (SqlException failure) {
            if (failure.state() == SqlState.NOT_SUPPORTED) {
                throw (tokens.atEnd() ? tokens.peek(-1) : tokens.peek()).place(failure);
            }
            throw failure.state() == SqlState.SYNTAX_ERROR
                    ? RareForms.refusal(all).orElse(failure)
                    : failure;
        }
    }

    private Statement statement() {
        if (Respelling.startsQuery(tokens.peek())) {
            return QueryParser.parse(tokens);
        }
        if (UserStatements.read(tokens).orElse(null) instanceof AboutUsers statement) {
            return statement;
        }
        if (TransactionStatements.read(tokens).orElse(null) instanceof Statement statement) {
            return statement;
        }
        if (tokens.accept("create", "table")) {
            return TableStatements.create(tokens);
        }
        if (tokens.accept("alter", "table")) {
            return TableStatements.alter(tokens);
        }
        if (tokens.accept("drop", "table")) {
            return TableStatements.drop(tokens, false);
        }
        if (tokens.accept("drop", "view")) {
            return TableStatements.drop(tokens, true);
        }
        boolean replace = tokens.accept("create", "or", "replace", "view");
        if (replace || tokens.accept("create", "view")) {
            return TableStatements.createView(tokens, replace, text);
        }
        if (tokens.accept("create", "aggregate")) {
            return AggregateStatements.create(tokens);
        }
        if (tokens.accept("drop", "aggregate")) {
            return AggregateStatements.drop(tokens);
        }
        if (tokens.accept("alter", "node")) {
            return alterNode();
        }
        Token first = tokens.next();
        return switch (first.kind() == Token.Kind.WORD ? first.text() : "") {
            case "insert" -> TableStatements.insert(tokens);
            case "copy" -> CopyStatements.read(tokens);
            case "explain" -> explain();
            case "set" -> set();
            case "reset" -> new Statement.ResetSetting(settingName());
            case "show" -> new Statement.ShowSetting(settingName());
            case "declare" -> declare();
            case "fetch" -> fetch();
            case "close" -> new Statement.Close(nameOrAll());
            case "deallocate" -> {
                tokens.accept("prepare");
                yield new Statement.Deallocate(nameOrAll());
            }
            case "discard" -> {
                tokens.expect("all");
                yield new Statement.DiscardAll();
            }
            default -> throw OTHER_COMMANDS.contains(first.text()) ? unsupported(first) : first.syntaxError();
        };
    }

    private SqlException unsupported(Token command) {
        boolean needsObject = command.is("create") || command.is("drop");
        String words = needsObject ? command.text() + " " + tokens.peek().text() : command.text();
        return SqlException.notSupported(words.toUpperCase(Locale.ROOT));
    }

    private Statement alterNode() {
        Token number = tokens.next();
        if (!number.text().matches("\\d{1,9}")) {
            throw number.syntaxError();
        }
        boolean drain = tokens.accept("drain");
        if (!drain) {
            tokens.expect("resume");
        }
        return new Statement.AlterNode(Integer.parseInt(number.text()), drain);
    }

    private Statement explain() {
        boolean json = false;
        boolean analyze = false;
        boolean witness = false;
        if (tokens.sees("(") && !Respelling.startsQuery(tokens.peek(1))) {
            for (Option option : tokens.list(() -> Option.read(tokens))) {
                switch (option.name()) {
                    case "format" -> json = option.choose("json", "text");
                    case "analyze" -> analyze = option.isOn();
                    case "witness" -> witness = option.isOn();
                    case "verbose", "costs", "timing", "summary", "buffers" -> {}
                    default -> throw SqlException.notSupported("The EXPLAIN option " + option.name());
                }
            }
        } else {
            analyze = tokens.accept("analyze");
            tokens.accept("verbose");
        }
        if (tokens.sees("explain")) {
            throw tokens.peek().syntaxError();
        }
        Statement subject = statement();
        boolean stores = subject instanceof Statement.Insert || subject instanceof Statement.CreateTableAs;
        if (!(subject instanceof Statement.Query) && !stores) {
            throw SqlException.notSupported("EXPLAIN of anything but a query, INSERT or CREATE TABLE AS");
        }
        if (stores && analyze) {
            throw SqlException.notSupported("EXPLAIN ANALYZE of a statement that writes");
        }
        if (witness && json) {
            throw SqlException.notSupported("EXPLAIN (WITNESS) in JSON");
        }
        return new Statement.Explain(subject, json, analyze, witness);
    }

    private Statement set() {
        boolean local = !tokens.accept("session") && tokens.accept("local");
        String name = settingName();
        if (!tokens.accept("=") && !tokens.accept("to") && !name.equals("timezone")) {
            throw tokens.peek().syntaxError();
        }
        if (tokens.accept("default") || name.equals("timezone") && tokens.accept("local")) {
            return new Statement.ResetSetting(name, local);
        }
        if (name.equals("timezone") && tokens.accept("interval")) {
            String offset = tokens.string();
            String unit = !tokens.accept("hour", "to", "minute") && tokens.accept("hour") ? " hours" : "";
            return new Statement.SetSetting(name, "INTERVAL " + offset + unit, local);
        }
        List<String> values = new ArrayList<>();
        do {
            values.add(Option.value(tokens));
        } while (tokens.accept(","));
        return new Statement.SetSetting(name, String.join(", ", values), local);
    }

    private String settingName() {
        if (tokens.accept("time", "zone")) {
            return "timezone";
        }
        if (tokens.accept("transaction", "isolation", "level")) {
            return "transaction_isolation";
        }
        return String.join(".", tokens.dottedName()).toLowerCase(Locale.ROOT);
    }

    private Statement declare() {
        String cursor = tokens.name();
        tokens.accept("insensitive");
        tokens.accept("no", "scroll");
        if (!tokens.accept("cursor", "for") && !tokens.accept("cursor", "without", "hold", "for")) {
            throw SqlException.notSupported("A binary, scrolling or held cursor");
        }
        return new Statement.Declare(cursor, QueryParser.parse(tokens));
    }

    private Statement fetch() {
        long count = 1;
        tokens.accept("forward");
        if (tokens.accept("all")) {
            count = Statement.Fetch.ALL;
        } else if (tokens.peek().kind() == Token.Kind.NUMBER) {
            count = tokens.integer();
            if (count == 0) {
                throw SqlException.notSupported("Fetching the current row again");
            }
        } else if (Stream.of("prior", "first", "last", "absolute", "relative", "backward", "-")
                .anyMatch(tokens::sees)) {
            throw SqlException.notSupported("Fetching in any direction but forward");
        } else {
            tokens.accept("next");
        }
        if (!tokens.accept("from")) {
            tokens.accept("in");
        }
        return new Statement.Fetch(tokens.name(), count);
    }

    private Optional<String> nameOrAll() {
        return tokens.accept("all") ? Optional.empty() : Optional.of(tokens.name());
    }
}
