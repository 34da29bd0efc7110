package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.sql.parse.ExpressionGrammar;
import dev.tideline.sql.parse.QueryGrammar;
import dev.tideline.sql.parse.TypeGrammar;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import dev.tideline.sql.syntax.TypeName;
import dev.tideline.sql.tree.ExpressionNode;
import dev.tideline.sql.tree.FromNode;
import dev.tideline.sql.tree.QueryNode.Select;
import dev.tideline.sql.tree.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Parses the statements about a session's settings, cursors and prepared statements. */
final class SessionStatements {
    private SessionStatements() {}

    static Statement set(Tokens tokens) {
        boolean local = !tokens.accept("session") && tokens.accept("local");
        if (tokens.peek(1).kind() == Token.Kind.STRING && tokens.accept("schema")) {
            return new Statement.SetSetting("search_path", schema(tokens.string()), local);
        }
        if (!tokens.peek(1).is("=")
                && !tokens.peek(1).is("to")
                && !tokens.peek(1).is(".")) {
            if (tokens.accept("role")) {
                Token role = tokens.peek();
                if (role.kind() == Token.Kind.QUOTED && role.text().equals("none")) {
                    // Whoever quotes a name means a user, and must not be left with the login's rights.
                    throw new SqlException(
                            SqlState.RESERVED_NAME, "role name \"none\" is reserved. Use RESET ROLE or SET ROLE NONE.");
                }
                return new Statement.SetSetting(
                        "role", tokens.peek().kind() == Token.Kind.STRING ? tokens.string() : tokens.name(), local);
            }
            tokens.refuse("SET %s", "authorization", "session authorization", "names", "constraints");
        }
        String name = settingName(tokens);
        if (!tokens.accept("=") && !tokens.accept("to") && !name.equals("timezone")) {
            throw tokens.peek().syntaxError();
        }
        if (tokens.accept("default") || (name.equals("timezone") && tokens.accept("local"))) {
            return new Statement.ResetSetting(name, local);
        }
        if (name.equals("timezone") && tokens.accept("interval")) {
            String offset = tokens.string();
            String unit = !tokens.accept("hour", "to", "minute") && tokens.accept("hour") ? " hours" : "";
            return new Statement.SetSetting(name, "INTERVAL " + offset + unit, local);
        }
        List<String> values = new ArrayList<>();
        do {
            values.add(name.equals("search_path") ? schema(Option.value(tokens)) : Option.value(tokens));
        } while (tokens.accept(","));
        return new Statement.SetSetting(name, String.join(", ", values), local);
    }

    /** As a search path lists it. */
    private static String schema(String name) {
        return name.matches("[a-z_][a-z0-9_]*") ? name : QuotingFunctions.delimited(name);
    }

    static Statement declare(Tokens tokens) {
        String cursor = tokens.name();
        tokens.accept("insensitive");
        tokens.accept("no", "scroll");
        if (!tokens.accept("cursor", "for") && !tokens.accept("cursor", "without", "hold", "for")) {
            throw SqlException.notSupported("A binary, scrolling or held cursor");
        }
        return new Statement.Declare(cursor, SubscribeStatements.queryOrSubscription(tokens));
    }

    static Statement fetch(Tokens tokens) {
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

    static Statement reset(Tokens tokens) {
        return new Statement.ResetSetting(settingName(tokens));
    }

    static Statement show(Tokens tokens) {
        return new Statement.ShowSetting(settingName(tokens));
    }

    static Statement close(Tokens tokens) {
        return new Statement.Close(nameOrAll(tokens));
    }

    static Statement deallocate(Tokens tokens) {
        tokens.accept("prepare");
        return new Statement.Deallocate(nameOrAll(tokens));
    }

    static Statement prepare(Tokens tokens) {
        if (tokens.sees("transaction") && tokens.peek(1).kind() == Token.Kind.STRING) {
            throw SqlException.notSupported("PREPARE TRANSACTION");
        }
        String name = tokens.name();
        List<Type> types = tokens.list(() -> {
            TypeName type = TypeGrammar.type(tokens).plain();
            return type.type();
        });
        tokens.expect("as");
        Token first = tokens.peek();
        if (!QueryGrammar.startsQuery(first) && !first.isOneOf(Set.of("insert", "update", "delete", "merge"))) {
            throw first.syntaxError();
        }
        String text = tokens.rest();
        StatementGrammar.read(tokens);
        return new Statement.Prepare(name, types, text);
    }

    static Statement execute(Tokens tokens) {
        Statement execute =
                new Statement.Execute(tokens.name(), tokens.list(() -> ExpressionGrammar.expression(tokens)));
        if (!tokens.parameters().isEmpty()) {
            throw SqlException.notSupported("A parameter among the arguments of EXECUTE");
        }
        return execute;
    }

    static Statement lock(Tokens tokens) {
        tokens.accept("table");
        List<List<String>> paths = tokens.separated(() -> {
            tokens.accept("only");
            return tokens.dottedName();
        });
        if (tokens.accept("in", "access", "share", "mode")) {
            tokens.accept("nowait");
            return new Statement.KeepTables(
                    paths.stream().map(path -> reading(path, List.of())).toList());
        }
        Statement.LockTables.Mode mode = Statement.LockTables.Mode.ACCESS_EXCLUSIVE;
        if (tokens.accept("in")) {
            mode = tokens.acceptOneOf(Statement.LockTables.Mode.values())
                    .orElseThrow(() -> tokens.peek().syntaxError());
            tokens.expect("mode");
        }
        return new Statement.LockTables(paths.stream().map(TableNames::of).toList(), mode, !tokens.accept("nowait"));
    }

    static Statement analyze(Tokens tokens) {
        tokens.accept("verbose");
        return new Statement.Analyze(tokens.atEnd() ? List.of() : tokens.separated(() -> reading(tokens)));
    }

    /** A query of the table that comes next, and of any columns that are listed after it. */
    private static Statement.Query reading(Tokens tokens) {
        tokens.accept("only");
        return reading(
                tokens.dottedName(),
                tokens.list(() -> new ExpressionNode.ColumnName(List.of(tokens.name()), Span.NONE)));
    }

    private static Statement.Query reading(List<String> path, List<ExpressionNode> columns) {
        FromNode table = new FromNode.TableName(path, Span.NONE);
        List<ExpressionNode> values = new ArrayList<>(columns);
        values.add(new ExpressionNode.NullLiteral(Span.NONE));
        return new Statement.Query(new Select(Select.of(values).items(), table, Span.NONE), List.of());
    }

    static Statement unlisten(Tokens tokens) {
        if (!tokens.accept("*")) {
            tokens.name();
        }
        return new Statement.Unlisten();
    }

    static Statement discard(Tokens tokens) {
        tokens.refuse("DISCARD %s", "plans", "sequences");
        if (tokens.accept("temp") || tokens.accept("temporary")) {
            return new Statement.DiscardTemporary();
        }
        tokens.expect("all");
        return new Statement.DiscardAll();
    }

    private static String settingName(Tokens tokens) {
        if (tokens.accept("time", "zone")) {
            return "timezone";
        }
        if (tokens.accept("transaction", "isolation", "level")) {
            return "transaction_isolation";
        }
        return String.join(".", tokens.dottedName()).toLowerCase(Locale.ROOT);
    }

    private static Optional<String> nameOrAll(Tokens tokens) {
        return tokens.accept("all") ? Optional.empty() : Optional.of(tokens.name());
    }
}
