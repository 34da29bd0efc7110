package dev.tideline.cli.client;

import dev.tideline.columns.SqlException;
import dev.tideline.server.session.EffectCalls;
import dev.tideline.server.wire.WireMessage;
import dev.tideline.sql.Statement;
import dev.tideline.sql.Statements;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a client has sent for one ReadyForQuery, kept until that comes. It is looked into only if its node fails. */
final class OpenRequest {
    private static final int MOST_BYTES = 1 << 20;

    /** The most that it may have done, in rising order. */
    enum Effect {
        /** Nothing that outlasts its node. */
        READS,
        WRITES,
        /** It may have begun a block or set a load id, on which later statements would rely. So may whatever is not known. */
        TIES
    }

    /**
     * @param queries they share a transaction, and so its moment and perhaps its snapshot
     * @param takesSomeRows whether an Execute stops at a number of rows
     */
    record Content(Effect effect, int queries, boolean takesSomeRows) {}

    final long startedNanos = System.nanoTime();
    private final List<WireMessage> messages = new ArrayList<>();
    private long bytes;
    private boolean complete;
    private boolean abandoned;

    void add(WireMessage message) {
        bytes += message.body().length + Long.BYTES;
        if (bytes <= MOST_BYTES) {
            messages.add(message);
        }
        complete = message.type() == 'Q' || message.type() == 'S';
    }

    boolean isComplete() {
        return complete;
    }

    /** It has been cancelled, or is otherwise not to be sent again. */
    void abandon() {
        abandoned = true;
    }

    boolean isAbandoned() {
        return abandoned;
    }

    List<WireMessage> messages() {
        return messages;
    }

    /** @param prepared all that each of the session's statements may be, by name. It adds its own, though a Parse may fail. */
    Content content(Map<String, Set<String>> prepared) {
        List<Statement> statements = new ArrayList<>();
        // Within one request, a Bind is reached only if every Parse before it has succeeded.
        Map<String, Set<String>> own = new HashMap<>();
        boolean takesSomeRows = false;
        Effect effect = bytes > MOST_BYTES ? Effect.TIES : Effect.READS;
        try {
            for (WireMessage sent : messages) {
                WireMessage message = new WireMessage(sent.type(), sent.body());
                switch (message.type()) {
                    case 'Q' -> statements.addAll(parse(message.string()));
                    case 'P' -> {
                        String name = message.string();
                        String text = message.string();
                        own.put(name, Set.of(text));
                        prepared.computeIfAbsent(name, _ -> new LinkedHashSet<>())
                                .add(text);
                    }
                    case 'B' -> {
                        message.string(); // The portal.
                        String name = message.string();
                        own.getOrDefault(name, prepared.getOrDefault(name, Set.of()))
                                .forEach(text -> statements.addAll(parse(text)));
                    }
                    case 'E' -> {
                        message.string();
                        takesSomeRows |= message.int32() > 0;
                    }
                    case 'D', 'C', 'H', 'S' -> {}
                    default -> effect = Effect.TIES;
                }
            }
        } catch (SqlException _) {
            effect = Effect.TIES;
        }
        int queries = 0;
        for (Statement statement : statements) {
            effect = effectOf(statement).compareTo(effect) > 0 ? effectOf(statement) : effect;
            queries += statement instanceof Statement.Query || statement instanceof Statement.CopyTo ? 1 : 0;
        }
        return new Content(effect, queries, takesSomeRows);
    }

    private static List<Statement> parse(String text) {
        return Statements.locate(text).stream().map(Statements.Part::parse).toList();
    }

    private static Effect effectOf(Statement statement) {
        return switch (statement) {
            case Statement.Query _ when EffectCalls.in(statement).isPresent() -> Effect.TIES;
            case Statement.CopyTo copy when copy.query() instanceof Statement.Subscribe -> Effect.TIES;

            // Its header goes with whichever row comes first, so another node cannot carry on with it.
            case Statement.CopyTo copy when copy.format().binary() -> Effect.TIES;
            case Statement.Query _, Statement.CopyTo _, Statement.ShowSetting _, Statement.Empty _ -> Effect.READS;
            case Statement.Deallocate _, Statement.ResetSetting _ -> Effect.READS;
            case Statement.SetSetting set ->
                set.name().equalsIgnoreCase("tideline.load_id") ? Effect.TIES : Effect.READS;
            case Statement.Explain explain -> effectOf(explain.subject());
            case Statement.WritesRows _ when !(statement instanceof Statement.CreateTableAs) -> Effect.WRITES;
            case Statement.Administers _, Statement.Operate _ -> Effect.WRITES;
            default -> Effect.TIES;
        };
    }
}
