package dev.tideline.server.wire;

import dev.tideline.server.session.Database;
import dev.tideline.server.session.Settings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps one client's {@link Memento}s up to date. Only the session's thread uses it. */
final class Mementos {
    /** A node takes none back that is longer. */
    static final int MOST_BYTES = 1 << 20;

    private record Told(Prepared prepared, int revision) {}

    private final MessageWriter out;
    private final Database database;
    private final Map<String, Told> statements = new HashMap<>();
    private final Set<String> tooLong = new HashSet<>();
    private Memento.@Nullable NodeNews node;
    private Memento.@Nullable SessionState session;

    Mementos(MessageWriter out, Database database) {
        this.out = out;
        this.database = database;
    }

    /** The client has brought it, and so must be told when it goes. */
    void brought(String name, Prepared statement) {
        statements.put(name, new Told(statement, statement.revision()));
    }

    /**
     * Call before each ReadyForQuery.
     *
     * @param requestEnds the Syncs and Queries that it answers. A COPY ignores Syncs, and an error skips Queries.
     */
    void sendChanges(Settings settings, Map<String, Prepared> prepared, int requestEnds) {
        for (int unanswered = 1; unanswered < requestEnds; unanswered++) {
            out.begin(Memento.UNANSWERED_TYPE).end();
        }
        Database.Standing standing = database.standing();
        var nodeNow = new Memento.NodeNews(standing.cluster(), standing.others(), standing.slow());
        if (!nodeNow.equals(node)) {
            node = nodeNow;
            nodeNow.write(out);
        }
        prepared.forEach((name, statement) -> {
            Told now = new Told(statement, statement.revision());
            if (!now.equals(statements.put(name, now))) {
                send(name, statement);
            }
        });
        if (statements.size() > prepared.size()) {
            statements.keySet().stream()
                    .filter(name -> !prepared.containsKey(name))
                    .forEach(name -> new Memento.StatementGone(name).write(out));
            statements.keySet().retainAll(prepared.keySet());
            tooLong.retainAll(prepared.keySet());
        }
        // Drivers parse the unnamed statement anew for each use. One that does not is told that there is none.
        boolean isTied = !settings.mayGoOnElsewhere() || tooLong.stream().anyMatch(name -> !name.isEmpty());
        var sessionNow = new Memento.SessionState(settings.carried(), isTied, settings.takenLoadId());
        if (!sessionNow.equals(session)) {
            session = sessionNow;
            sessionNow.write(out);
        }
    }

    private void send(String name, Prepared statement) {
        WireMessage kept = statement.memento(name).message();
        if (kept.length() > MOST_BYTES) {
            tooLong.add(name);
            new Memento.StatementGone(name).write(out);
        } else {
            tooLong.remove(name);
            out.begin(kept.type()).bytes(kept.body()).end();
        }
    }
}
