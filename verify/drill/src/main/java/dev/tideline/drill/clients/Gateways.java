package dev.tideline.drill.clients;

import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.RoamingClient;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.Recorder;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.postgresql.PGConnection;

/** Sends one statement on a fresh connection, and says how it ended. It never waits for ever. */
public final class Gateways {
    public static final Duration PATIENCE = Duration.ofSeconds(60);

    private final List<String> urls;
    private final Map<Integer, Integer> successors;
    private final Recorder clock;
    private final Duration patience;

    public Gateways(List<String> urls, Recorder clock) {
        this(new CopyOnWriteArrayList<>(urls), new ConcurrentHashMap<>(), clock, PATIENCE);
    }

    private Gateways(List<String> urls, Map<Integer, Integer> successors, Recorder clock, Duration patience) {
        this.urls = urls;
        this.successors = successors;
        this.clock = clock;
        this.patience = patience;
    }

    public Gateways withPatience(Duration other) {
        return new Gateways(urls, successors, clock, other);
    }

    /** The node with the next number. */
    public void add(String url) {
        urls.add(url);
    }

    /** From now on, what is meant for one node goes to another, and is recorded so. */
    public void redirect(int node, int successor) {
        successors.put(node, successor);
    }

    public int count() {
        return urls.size();
    }

    public Call run(int node, String sql) {
        return run(node, "", sql, _ -> {});
    }

    /** Uses the simple protocol, and hands over each row as it arrives. */
    public Call run(int node, String settings, String sql, Consumer<String[]> rows) {
        return attempt(node, progress -> {
            try (StreamingClient client = new StreamingClient(progress.url)) {
                if (!settings.isEmpty()) {
                    client.run(settings);
                }
                progress.sending();
                client.run(sql, new StreamingClient.Listener() {
                    @Override
                    public void row(String[] values) {
                        rows.accept(values);
                    }

                    @Override
                    public void completed(String tag) {
                        progress.completed = true;
                    }
                });
            }
        });
    }

    /** Like {@link #run}, for a read that goes on elsewhere if its node slows or dies. */
    Call runAndResume(int node, String settings, String sql, Consumer<String[]> rows) {
        return attempt(node, progress -> {
            try (RoamingClient client = new RoamingClient(List.of(progress.url))) {
                progress.sending();
                client.run(settings + "; " + sql, rows::accept);
                progress.completed = true;
            }
        });
    }

    interface Dialogue {
        void hold(StreamingClient client) throws SQLException;
    }

    /** Several statements on one connection, which is then dropped. */
    Call converse(int node, Dialogue dialogue) {
        return attempt(node, progress -> {
            try (StreamingClient client = new StreamingClient(progress.url)) {
                progress.sending();
                dialogue.hold(client);
                progress.completed = true;
            }
        });
    }

    /** Uses the PostgreSQL JDBC driver. */
    public Call copy(int node, String settings, String table, String csv) {
        return attempt(node, progress -> {
            try (Connection connection = Connections.open(progress.url);
                    Statement statement = connection.createStatement()) {
                statement.execute(settings);
                progress.sending();
                connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY " + table + " FROM STDIN (FORMAT csv)", new StringReader(csv));
                progress.completed = true;
            }
        });
    }

    private Call attempt(int node, Conversation conversation) {
        while (successors.containsKey(node)) {
            node = successors.get(node);
        }
        Progress progress = new Progress(urls.get(node));
        // Interrupting a virtual thread closes the socket that it waits on.
        Thread thread = Thread.startVirtualThread(() -> {
            try {
                conversation.hold(progress);
            } catch (SQLException | IOException | RuntimeException e) {
                progress.failure = e;
            }
        });
        boolean gaveUp;
        try {
            gaveUp = !thread.join(patience);
            thread.interrupt();
            thread.join();
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
        String message = progress.completed ? "" : String.valueOf(progress.failure);
        return new Call(node, progress.start, clock.now(), progress.state(gaveUp), message);
    }

    private interface Conversation {
        void hold(Progress progress) throws SQLException, IOException;
    }

    private final class Progress {
        final String url;
        long start = clock.now();
        boolean sent;
        boolean completed;
        Exception failure;

        Progress(String url) {
            this.url = url;
        }

        void sending() {
            start = clock.now();
            sent = true;
        }

        String state(boolean gaveUp) {
            if (completed) {
                return Call.OK;
            } else if (!sent) {
                return Call.NOT_SENT;
            } else if (gaveUp) {
                return Call.CLIENT_GAVE_UP;
            } else if (failure instanceof SQLException e && e.getSQLState() != null) {
                return e.getSQLState().startsWith("08") ? Call.CONNECTION_LOST : e.getSQLState();
            }
            return failure instanceof IOException ? Call.CONNECTION_LOST : "no SQLSTATE";
        }
    }
}
