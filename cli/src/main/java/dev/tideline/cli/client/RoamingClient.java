package dev.tideline.cli.client;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.server.session.BoundsReport;
import dev.tideline.sql.Statements;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A client that leaves a slow or lost gateway for another node, since no replica can stand in for that one.
 * It moves only between statements and never repeats one. It takes its settings along, and stays for good
 * once the session holds anything else, such as a cursor or a load id.
 */
public final class RoamingClient implements AutoCloseable {
    private static final Duration PULSE = Duration.ofMillis(25);
    private static final Duration LATE = Duration.ofMillis(50);
    /** A collection makes one answer late. It takes a slow node to make several in a row. */
    private static final int LATE_IN_A_ROW = 3;

    /** A node that is silent for so long is given up in the middle of a statement, which then fails. */
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(20);

    /** A session that cannot move loses more by giving up, and so waits longer. */
    private static final Duration LONGEST_SILENCE_WHEN_TIED = Duration.ofSeconds(45);

    private static final int LOOKS_PER_SILENCE = 9;
    private static final int CANDIDATES = 3;
    private static final Set<String> BEGIN_STATE = Set.of("begin", "start", "declare");
    private static final Set<String> LEAVE_NO_STATE =
            Set.of("SELECT", "EXPLAIN", "SHOW", "INSERT", "COPY", "CREATE", "DROP");

    private record Gateway(int index, StreamingClient client) {}

    private final List<String> urls;
    private final Duration patienceWhenTied;
    private final List<String> settings = new ArrayList<>();
    private volatile Gateway gateway;
    private volatile boolean tied;
    private volatile Gateway foundSlow;
    private volatile boolean waiting;

    /** Starts at the first node that takes the connection. */
    public RoamingClient(List<String> urls) throws SQLException {
        this(urls, LONGEST_SILENCE_WHEN_TIED);
    }

    RoamingClient(List<String> urls, Duration patienceWhenTied) throws SQLException {
        this.urls = urls;
        this.patienceWhenTied = patienceWhenTied;
        this.tied = urls.size() == 1 || urls.stream().anyMatch(Connections::setsLoadId);
        for (int index = 0; gateway == null; index++) {
            try {
                Duration patience = index == urls.size() - 1 ? StreamingClient.PATIENTLY : StreamingClient.BRIEFLY;
                settle(new Gateway(index, new StreamingClient(urls.get(index), patience)));
            } catch (SQLException e) {
                if (index == urls.size() - 1) {
                    throw e;
                }
            }
        }
    }

    /** As {@link StreamingClient#run}. */
    public void run(String sql, StreamingClient.Listener listener) throws SQLException {
        if (!tied && (foundSlow == gateway || gateway.client().isClosed())) {
            move();
        }
        // By the text, and before it is sent: after an error or a lost connection, the reply may not say what was done.
        tied = tied || beginsState(sql);
        List<String> tags = new ArrayList<>();
        waiting = true;
        try {
            gateway.client().run(sql, new StreamingClient.Listener() {
                @Override
                public void row(String[] values) {
                    listener.row(values);
                }

                @Override
                public void described(List<Column> columns) {
                    listener.described(columns);
                }

                @Override
                public void notice(String message) {
                    listener.notice(message);
                }

                @Override
                public void progress(String sentence) {
                    listener.progress(sentence);
                }

                @Override
                public void bounds(BoundsReport report) {
                    listener.bounds(report);
                }

                @Override
                public void copied(byte[] line) {
                    listener.copied(line);
                }

                @Override
                public void completed(String tag) {
                    tags.add(tag.split(" ")[0]);
                    listener.completed(tag);
                }
            });
        } catch (SQLException e) {
            // The settings before the error were rolled back with it, unless there was a COMMIT, which ties the
            // session.
            tags.removeAll(List.of("SET", "RESET"));
            throw e;
        } finally {
            waiting = false;
            remember(sql, tags);
        }
    }

    /** The node that the last statement went to. */
    public String url() {
        return urls.get(gateway.index());
    }

    /** Stops the running statement, from any thread. If the node cannot be asked to, hanging up does it. */
    public void cancel() {
        try {
            gateway.client().cancel();
        } catch (IOException _) {
            close();
        }
    }

    public boolean hasMoreReady() {
        return gateway.client().hasMoreReady();
    }

    /** Whether the connection is lost, with nowhere else to go. */
    public boolean isStranded() {
        return tied && gateway.client().isClosed();
    }

    @Override
    public void close() {
        gateway.client().close();
    }

    /** A load id cannot be taken along: set again elsewhere, it might make the next write a repeat of an earlier one. */
    private static boolean beginsState(String sql) {
        try {
            return Statements.split(sql).stream().anyMatch(statement -> {
                String text = statement.toLowerCase(Locale.ROOT);
                String verb = text.split("\\W", 2)[0];
                return BEGIN_STATE.contains(verb) || verb.equals("set") && text.contains("load_id");
            });
        } catch (SqlException _) {
            // The node will run none of it either.
            return false;
        }
    }

    private void remember(String sql, List<String> tags) {
        for (int index = 0; index < tags.size() && !tied; index++) {
            if (tags.get(index).equals("SET") || tags.get(index).equals("RESET")) {
                settings.add(Statements.split(sql).get(index));
            } else {
                tied = !LEAVE_NO_STATE.contains(tags.get(index));
            }
        }
    }

    /** To whichever of the next few nodes is ready first. */
    private void move() throws SQLException {
        int count = Math.min(CANDIDATES, urls.size() - 1);
        List<String> replay = List.copyOf(settings);
        CompletableFuture<Gateway> first = new CompletableFuture<>();
        AtomicInteger failures = new AtomicInteger();
        for (int step = 1; step <= count; step++) {
            int index = (gateway.index() + step) % urls.size();
            Thread.startVirtualThread(() -> {
                try {
                    StreamingClient client = new StreamingClient(urls.get(index), StreamingClient.BRIEFLY);
                    client.limitSilence(StreamingClient.BRIEFLY);
                    for (String setting : replay) {
                        client.run(setting);
                    }
                    client.limitSilence(Duration.ZERO);
                    if (!first.complete(new Gateway(index, client))) {
                        client.close();
                    }
                } catch (SQLException e) {
                    if (failures.incrementAndGet() == count) {
                        first.completeExceptionally(e);
                    }
                }
            });
        }
        try {
            Gateway next = first.join();
            gateway.client().close();
            settle(next);
        } catch (CompletionException e) {
            if (gateway.client().isClosed()) {
                throw (SQLException) e.getCause();
            }
        }
    }

    private void settle(Gateway next) {
        gateway = next;
        if (!tied) {
            Thread.startVirtualThread(() -> takePulse(next));
        }
        Thread.startVirtualThread(() -> hangUpIfFrozen(next));
    }

    /** A tied session has no pulse. While it waits, a login now and then tells a long statement from a frozen node. */
    private void hangUpIfFrozen(Gateway watched) {
        try {
            while (!watched.client().isClosed()) {
                Thread.sleep(patienceWhenTied.dividedBy(LOOKS_PER_SILENCE));
                if (tied && waiting && isSilent(urls.get(watched.index())) && waiting) {
                    watched.client().close();
                }
            }
        } catch (InterruptedException _) {
            // Nobody interrupts it.
        }
    }

    private boolean isSilent(String url) {
        try {
            new StreamingClient(url, patienceWhenTied).close();
            return false;
        } catch (SQLException e) {
            // A refusal is an answer.
            return e.getCause() instanceof SocketTimeoutException;
        }
    }

    /** A query's own time says nothing about its node, so while one runs, a second connection asks for nothing. */
    private void takePulse(Gateway watched) {
        try (StreamingClient pulse = new StreamingClient(urls.get(watched.index()), LONGEST_SILENCE)) {
            pulse.limitSilence(LONGEST_SILENCE);
            for (int late = 0; !tied && !watched.client().isClosed(); Thread.sleep(PULSE)) {
                if (waiting) {
                    long start = System.nanoTime();
                    pulse.run("");
                    late = System.nanoTime() - start > LATE.toNanos() ? late + 1 : 0;
                }
                if (late == LATE_IN_A_ROW && watched == gateway) {
                    foundSlow = watched;
                }
            }
        } catch (SQLException | InterruptedException e) {
            // A node that cannot be asked is no better than a slow one.
            if (watched == gateway) {
                foundSlow = watched;
            }
            if (!tied && e.getCause() instanceof SocketTimeoutException) {
                watched.client().close();
            }
        }
    }
}
