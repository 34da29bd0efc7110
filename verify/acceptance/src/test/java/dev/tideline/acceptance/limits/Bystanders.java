package dev.tideline.acceptance.limits;

import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** A client on every node, who asks a modest question of {@code numbers} over and over, and must always be answered. */
final class Bystanders implements AutoCloseable {
    private static final String QUESTION =
            "SELECT count(*), sum(n) FROM (SELECT count(*) AS n FROM numbers WHERE x < 100000 GROUP BY x % 1000) g";

    private final Queue<String> complaints = new ConcurrentLinkedQueue<>();
    private final AtomicLong answers = new AtomicLong();
    private final AtomicLong slowestNanos = new AtomicLong();
    private final List<Thread> clients;
    private final ReadWriteLock turns = new ReentrantReadWriteLock(true);
    private volatile boolean closed;

    Bystanders(TestCluster cluster) {
        clients = cluster.local().nodes().stream()
                .map(node -> Thread.ofPlatform().daemon().start(() -> ask(cluster, node)))
                .toList();
    }

    /** What has gone wrong since the last call. */
    List<String> takeComplaints() {
        List<String> taken = List.copyOf(complaints);
        complaints.removeAll(taken);
        return taken;
    }

    long answers() {
        return answers.get();
    }

    /** Since the last call. */
    Duration takeSlowest() {
        return Duration.ofNanos(slowestNanos.getAndSet(0));
    }

    /** Waits for the questions under way, and holds back the next until {@link #resume}. False if they outlast the patience. */
    boolean pause(long patienceNanos) throws InterruptedException {
        return turns.writeLock().tryLock(patienceNanos, TimeUnit.NANOSECONDS);
    }

    void resume() {
        turns.writeLock().unlock();
    }

    @Override
    public void close() throws InterruptedException {
        closed = true;
        for (Thread client : clients) {
            client.join();
        }
    }

    private List<String> askInTurn(Connection connection) throws SQLException {
        turns.readLock().lock();
        try {
            long startedAt = System.nanoTime();
            List<String> answer = TestCluster.query(connection, QUESTION);
            slowestNanos.accumulateAndGet(System.nanoTime() - startedAt, Math::max);
            return answer;
        } finally {
            turns.readLock().unlock();
        }
    }

    private void ask(TestCluster cluster, int node) {
        while (!closed) {
            try (Connection connection = cluster.connect(node)) {
                connection.createStatement().execute("SET statement_timeout = '20s'");
                for (; !closed; Thread.sleep(50)) {
                    List<String> answer = askInTurn(connection);
                    answers.incrementAndGet();
                    if (!answer.equals(List.of("1000|100000"))) {
                        complaints.add("Node %d answered %s".formatted(node, answer));
                    }
                }
            } catch (SQLException | InterruptedException error) {
                complaints.add("Node %d failed a bystander: %s".formatted(node, error));
                return;
            }
        }
    }
}
