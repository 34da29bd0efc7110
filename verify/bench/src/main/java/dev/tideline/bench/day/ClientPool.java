package dev.tideline.bench.day;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The analysts' connections and the feeds', each with a thread. Every node's analysts have their own queue, so a slow
 * node keeps getting its share of the queries, and holds up nobody else's in the driver.
 */
final class ClientPool implements AutoCloseable {
    /** Also the most commits that are ever in flight, so the oracle tries at most 256 subsets of them. */
    private static final int FEEDS = 8;

    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

    private interface Connector {
        ClientConnection connect(String url) throws SQLException;
    }

    private final List<String> urls;
    private final List<BlockingQueue<PendingRequest>> queries = new ArrayList<>();
    private final BlockingQueue<PendingRequest> commits = new LinkedBlockingQueue<>();
    private Consumer<PendingRequest> committer = commits::add;
    private final List<Client> clients = new ArrayList<>();
    private final List<Thread> threads;
    private final Set<Integer> killed = ConcurrentHashMap.newKeySet();

    /** All as the administrator. */
    ClientPool(List<String> urls, int analysts, String settings) {
        this(urls, analysts, settings, AnalystLogins.NONE);
    }

    ClientPool(List<String> urls, int analysts, String settings, AnalystLogins users) {
        this.urls = urls;
        urls.forEach(_ -> queries.add(new LinkedBlockingQueue<>()));
        for (int analyst = 0; analyst < Math.max(analysts, urls.size()); analyst++) {
            int node = analyst % urls.size();
            int seat = analyst / urls.size();
            clients.add(new Client(
                    node, seat, queries.get(node), url -> ClientConnection.forQueries(users.url(url, seat), settings)));
        }
        feedNodes(urls.size()).forEach(node -> clients.add(new Client(node, 0, commits, ClientConnection::forCommits)));
        threads = clients.stream()
                .map(client -> Thread.ofPlatform().daemon().start(client::run))
                .toList();
    }

    /** Spread evenly, starting at the first node that verify/bench/machine slows. */
    static List<Integer> feedNodes(int nodes) {
        return IntStream.range(0, FEEDS)
                .mapToObj(feed -> (4 + feed * nodes / FEEDS) % nodes)
                .toList();
    }

    /** Call before the first commit. */
    void sendCommitsTo(Consumer<PendingRequest> other) {
        committer = other;
    }

    void submit(PendingRequest job) {
        if (job.arrival.request().isCommit()) {
            committer.accept(job);
        } else {
            queries.get(job.arrival.node()).add(job);
        }
    }

    /** A client that loses one of these nodes moves to another and asks again. To lose any other node is a failure. */
    void expectDeathOf(Set<Integer> nodes) {
        killed.addAll(nodes);
    }

    boolean allConnected() {
        return clients.stream().allMatch(client -> client.session != null);
    }

    List<Integer> survivors() {
        return IntStream.range(0, urls.size())
                .filter(node -> !killed.contains(node))
                .boxed()
                .toList();
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }

    /** Only its own thread changes it. */
    private final class Client {
        private final int seat;
        private final BlockingQueue<PendingRequest> queue;
        private final Connector connector;
        private int node;
        private volatile @Nullable ClientConnection session;

        /** The seat tells a node's clients apart, so that they scatter when it dies. */
        Client(int node, int seat, BlockingQueue<PendingRequest> queue, Connector connector) {
            this.node = node;
            this.seat = seat;
            this.queue = queue;
            this.connector = connector;
        }

        void run() {
            try {
                while (true) {
                    try {
                        connected();
                    } catch (SQLException _) {
                        // The next job connects again, and reports the error as its own.
                    }
                    serve(queue.take());
                }
            } catch (InterruptedException _) {
                disconnect();
            }
        }

        private void serve(PendingRequest job) throws InterruptedException {
            while (!job.result.isDone()) {
                try {
                    ClientConnection current = connected();
                    if (job.beginTry(node, current) && !job.finish(current.send(job.arrival))) {
                        disconnect();
                    }
                } catch (SQLException failure) {
                    recover(job, failure);
                }
            }
        }

        /** A commit is repeated until it is saved, even once it counts as failed, so that its outcome is known. */
        private void recover(PendingRequest job, SQLException failure) throws InterruptedException {
            disconnect();
            String state = String.valueOf(failure.getSQLState());
            if (state.startsWith("08") && killed.contains(node)) {
                List<Integer> others = survivors();
                node = others.get((node + seat) % others.size());
            } else if (job.arrival.request().isCommit()) {
                if (!state.equals("40003")) {
                    job.noteFailure(failure);
                }
                Thread.sleep(RETRY_PAUSE);
            } else {
                job.noteFailure(failure);
                job.finish(ClientConnection.Reply.NONE);
            }
        }

        private ClientConnection connected() throws SQLException {
            ClientConnection current = session;
            if (current == null) {
                current = connector.connect(urls.get(node));
                session = current;
            }
            return current;
        }

        private void disconnect() {
            ClientConnection current = session;
            session = null;
            if (current != null) {
                current.abort();
            }
        }
    }
}
