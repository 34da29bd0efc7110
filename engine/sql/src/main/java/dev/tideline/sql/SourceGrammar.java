package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.MessageTarget;
import dev.tideline.columns.table.MessageTarget.Keep;
import dev.tideline.columns.table.MessageTarget.Origin;
import dev.tideline.columns.table.MessageTarget.Part;
import dev.tideline.sql.SourceStatement.Start;
import dev.tideline.sql.syntax.TableNames;
import dev.tideline.sql.syntax.Token;
import dev.tideline.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Parses CREATE, ALTER and DROP SOURCE. */
final class SourceGrammar {
    private static final int MOST_TABLES = 16;

    private SourceGrammar() {}

    static Statement create(Tokens tokens, boolean replace) {
        boolean ifNotExists = !replace && tokens.accept("if", "not", "exists");
        String name = tokens.name();
        tokens.expect("from", "connection");
        String connection = tokens.name();
        tokens.expect("topic");
        String topic = tokens.string();
        Start start = tokens.accept("start") ? start(tokens) : new Start.Earliest();
        List<SourceStatement.Into> targets = new ArrayList<>();
        do {
            targets.add(into(tokens));
        } while (tokens.sees("into"));
        if (targets.size() > MOST_TABLES) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, "A source writes to at most " + MOST_TABLES + " tables.");
        }
        MessageTarget.Tombstones tombstones = tokens.accept("on", "tombstone")
                ? oneOf(tokens, MessageTarget.Tombstones.SKIP, MessageTarget.Tombstones.DELETE)
                : MessageTarget.Tombstones.REFUSE;
        Optional<String> rejects =
                tokens.accept("rejects", "into") ? Optional.of(TableNames.of(tokens.dottedName())) : Optional.empty();
        int readers = tokens.accept("readers") ? tokens.integer() : 1;
        return new Statement.ChangeSource(
                name,
                new SourceStatement.Create(
                        replace, ifNotExists, connection, topic, start, targets, tombstones, rejects, readers));
    }

    static Statement alter(Tokens tokens) {
        return new Statement.ChangeSource(tokens.name(), change(tokens));
    }

    static Statement drop(Tokens tokens) {
        boolean ifExists = tokens.accept("if", "exists");
        return new Statement.ChangeSource(tokens.name(), new SourceStatement.Drop(ifExists));
    }

    private static SourceStatement change(Tokens tokens) {
        if (tokens.sees("pause") || tokens.sees("resume")) {
            return new SourceStatement.Pause(tokens.next().is("pause"));
        }
        if (tokens.accept("restart")) {
            return new SourceStatement.Restart(start(tokens));
        }
        if (tokens.accept("owner", "to")) {
            return new SourceStatement.Give(GrantStatements.user(tokens));
        }
        tokens.expect("skip", "partition");
        int partition = tokens.integer();
        tokens.expect("to");
        Token offset = tokens.next();
        if (offset.kind() != Token.Kind.NUMBER || !offset.text().matches("\\d{1,18}")) {
            throw offset.syntaxError();
        }
        return new SourceStatement.Skip(partition, Long.parseLong(offset.text()));
    }

    private static Start start(Tokens tokens) {
        tokens.expect("at");
        if (tokens.accept("earliest")) {
            return new Start.Earliest();
        }
        return tokens.accept("latest") ? new Start.Latest() : new Start.Time(tokens.string());
    }

    private static SourceStatement.Into into(Tokens tokens) {
        tokens.expect("into");
        String table = TableNames.of(tokens.dottedName());
        List<SourceStatement.Listed> columns = tokens.list(() -> listed(tokens));
        Optional<Keep> keep = tokens.accept("keep") ? Optional.of(oneOf(tokens, Keep.values())) : Optional.empty();
        return new SourceStatement.Into(
                table, columns, keep, keep.filter(Keep.GREATEST::equals).map(_ -> tokens.name()));
    }

    private static SourceStatement.Listed listed(Tokens tokens) {
        String column = tokens.name();
        Part part = Part.NAMED;
        List<String> path = new ArrayList<>();
        if (!tokens.accept("from")) {
            path.add(column);
        } else if (tokens.peek().kind() == Token.Kind.STRING) {
            part = Part.PATH;
            do {
                path.add(tokens.string());
            } while (tokens.accept("->"));
        } else if (tokens.peek().kind() == Token.Kind.QUOTED) {
            path.add(tokens.name());
        } else {
            part = oneOf(tokens, Part.KEY, Part.PARTITION, Part.OFFSET, Part.TIMESTAMP, Part.MESSAGE, Part.TOPIC);
        }
        long epochMicros = !path.isEmpty() && tokens.accept("epoch")
                ? oneOf(tokens, TimeUnit.SECONDS, TimeUnit.MILLISECONDS, TimeUnit.MICROSECONDS)
                        .toMicros(1)
                : 0;
        return new SourceStatement.Listed(column, new Origin(part, List.copyOf(path), epochMicros));
    }

    @SafeVarargs
    private static <E extends Enum<E>> E oneOf(Tokens tokens, E... choices) {
        return tokens.acceptOneOf(choices).orElseThrow(() -> tokens.peek().syntaxError());
    }
}
