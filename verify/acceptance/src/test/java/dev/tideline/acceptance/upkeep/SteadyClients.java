package dev.tideline.acceptance.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/** Clients that write, read and count copies without pause, and note whatever goes wrong. */
final class SteadyClients {
    static final int FIRST_ROWS = 40_000;

    private interface Step {
        void take(int node) throws SQLException;
    }

    private final TestCluster cluster;
    private final AtomicLong sent = new AtomicLong();
    private final AtomicLong saved = new AtomicLong();
    private final AtomicLong read = new AtomicLong();
    private final Queue<String> troubles = new ConcurrentLinkedQueue<>();
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean stopping;

    /** @param gateway asked before each statement */
    SteadyClients(TestCluster cluster, IntSupplier gateway) throws SQLException {
        this.cluster = cluster;
        cluster.execute(gateway.getAsInt(), """
                CREATE TABLE t PARTITION BY HASH (k) PARTITIONS 40 AS
                WITH RECURSIVE n(i) AS (SELECT 0 UNION SELECT i + 1 FROM n WHERE i < 199)
                SELECT a.i * 200 + b.i AS k, 1 AS one FROM n a, n b""");
        for (Step step : List.<Step>of(this::write, this::write, this::read, this::countCopies)) {
            threads.add(Thread.startVirtualThread(() -> {
                while (!stopping) {
                    try {
                        step.take(gateway.getAsInt());
                    } catch (SQLException e) {
                        troubles.add(e.getSQLState() + " " + e.getMessage());
                    }
                }
            }));
        }
    }

    void awaitWrites(int more) throws InterruptedException {
        long wanted = saved.get() + more;
        for (long end = System.nanoTime() + Duration.ofMinutes(2).toNanos(); saved.get() < wanted; ) {
            assertThat(System.nanoTime() - end)
                    .as("no writes, but %s", troubles)
                    .isNegative();
            Thread.sleep(50);
        }
    }

    /** Returns what went wrong. */
    List<String> stop() throws InterruptedException {
        stopping = true;
        for (Thread thread : threads) {
            thread.join();
        }
        System.out.println(saved + " writes and " + read + " queries; " + troubles.size() + " troubles");
        if (saved.get() == 0 || read.get() == 0) {
            troubles.add("too little succeeded");
        }
        return List.copyOf(troubles);
    }

    long rows() {
        return FIRST_ROWS + saved.get();
    }

    private void write(int node) throws SQLException {
        cluster.execute(node, "INSERT INTO t VALUES (" + (FIRST_ROWS + sent.getAndIncrement()) + ", 1)");
        saved.incrementAndGet();
    }

    private void read(int node) throws SQLException {
        long least = rows();
        String[] row = cluster.query(
                        node, "SELECT COUNT(*), SUM(n) FROM (SELECT k + 1, SUM(one) n FROM t GROUP BY 1) g")
                .getFirst()
                .split("\\|");
        long count = Long.parseLong(row[0]);
        if (!row[0].equals(row[1]) || count < least || count > FIRST_ROWS + sent.get()) {
            troubles.add("read " + List.of(row) + " after " + least + " rows were saved");
        }
        read.incrementAndGet();
    }

    private void countCopies(int node) throws SQLException {
        cluster.query(node, "SELECT segment FROM system.replicas GROUP BY segment HAVING COUNT(DISTINCT node) < 3")
                .forEach(segment -> troubles.add("segment " + segment + " had fewer than three copies"));
    }
}
