package dev.tideline.dataflow.host;

import com.sun.management.OperatingSystemMXBean;
import dev.tideline.columns.Heap;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.Threads;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.plan.physical.FileAccess;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The host of a real node: the network's thread for control, and one compute thread for each core. */
public final class ThreadedHost implements Host, AutoCloseable {
    /** The rest of the node. No method may block. */
    public interface Cluster {
        int self();

        int nodeCount();

        boolean takesNoWork(int node);

        default boolean hasCutLinks(int node) {
            return false;
        }

        default boolean saysItIsSlow(int node) {
            return false;
        }

        default boolean isListedAsUp(int node) {
            return true;
        }

        default boolean isConnecting(int node) {
            return false;
        }

        default long usualLagNanos() {
            return 0;
        }

        default long lagNanos() {
            return 0;
        }

        void send(int node, byte[] message);

        default void sendRows(int node, byte[] message) {
            send(node, message);
        }

        default void sendWithin(long waitNanos, int node, byte[] message) {
            send(node, message);
        }

        Snapshot latestSnapshot();

        SpillFile newSpillFile(int copies);

        default Optional<FileAccess> files() {
            return Optional.empty();
        }
    }

    /** Enough to keep a disk busy. With many more, a slow disk's answers would take so long that it passed for hung. */
    private static final int READERS_PER_CORE = 3;

    /** Enough for a few reads of every job in a crowd. */
    private static final int MOST_SCAN_READERS = 1024;

    private static final Logger LOG = LoggerFactory.getLogger(ThreadedHost.class);

    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private final Cluster cluster;
    private final Sizes sizes;
    private final ScheduledExecutorService controlLoop;
    private final int cores;
    private final ComputePool pool;
    private final ExecutorService readers;
    private final ExecutorService scanReaders;

    public ThreadedHost(Cluster cluster, ScheduledExecutorService controlLoop, int cores, long budgetBytes) {
        this(
                cluster,
                controlLoop,
                cores,
                cores,
                Sizes.parse(System.getProperty("tideline.sizes", ""))
                        .orElse(Sizes.USUAL.with(Memory.of(budgetBytes, cores))));
    }

    /** For a rehearsal, which takes the paths of a large node on few threads. */
    public ThreadedHost(Cluster cluster, ScheduledExecutorService controlLoop, int cores, int threads, Sizes sizes) {
        this.sizes = sizes;
        this.cluster = cluster;
        this.controlLoop = controlLoop;
        this.cores = cores;
        this.pool = new ComputePool(threads, controlLoop);
        this.readers = Threads.pool(
                READERS_PER_CORE * threads,
                Thread.ofPlatform().name("read-ahead").daemon().factory());
        this.scanReaders = Threads.pool(
                MOST_SCAN_READERS,
                Thread.ofPlatform().name("read-ahead").daemon().factory());
    }

    @Override
    public int self() {
        return cluster.self();
    }

    @Override
    public int nodeCount() {
        return cluster.nodeCount();
    }

    @Override
    public boolean takesNoWork(int node) {
        return cluster.takesNoWork(node);
    }

    @Override
    public boolean hasCutLinks(int node) {
        return cluster.hasCutLinks(node);
    }

    @Override
    public boolean saysItIsSlow(int node) {
        return cluster.saysItIsSlow(node);
    }

    @Override
    public boolean isListedAsUp(int node) {
        return cluster.isListedAsUp(node);
    }

    @Override
    public boolean isConnecting(int node) {
        return cluster.isConnecting(node);
    }

    @Override
    public int cores() {
        return cores;
    }

    @Override
    public Sizes sizes() {
        return sizes;
    }

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public long processorNanos() {
        long used = SYSTEM.getProcessCpuTime();
        return used < 0 ? nanos() : used;
    }

    @Override
    public long processorNanos(Thread thread) {
        return ComputeThreads.cpuNanos(thread);
    }

    @Override
    public long usualLagNanos() {
        return cluster.usualLagNanos();
    }

    @Override
    public long lagNanos() {
        return cluster.lagNanos();
    }

    @Override
    public long random() {
        return ThreadLocalRandom.current().nextLong();
    }

    @Override
    public void send(int node, byte[] message) {
        cluster.send(node, message);
    }

    @Override
    public void sendRows(int node, byte[] message) {
        if (isLarge()) {
            cluster.sendRows(node, message);
        } else {
            cluster.send(node, message);
        }
    }

    @Override
    public void sendWithin(long waitNanos, int node, byte[] message) {
        cluster.sendWithin(waitNanos, node, message);
    }

    @Override
    public void control(Runnable task) {
        controlLoop.execute(() -> runDecision(task));
    }

    @Override
    public void controlAfter(long delayNanos, Runnable task) {
        controlLoop.schedule(() -> runDecision(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void compute(Runnable task) {
        compute(task, nanos());
    }

    @Override
    public void compute(Runnable task, long sinceNanos) {
        pool.add(() -> runLogged(task), sinceNanos);
    }

    @Override
    public void computeShort(Runnable task, long sinceNanos) {
        pool.addShort(() -> runLogged(task), sinceNanos);
    }

    @Override
    public void computeFirst(Runnable task) {
        pool.addFirst(() -> runLogged(task));
    }

    @Override
    public FileAccess files() {
        return cluster.files().orElseGet(Host.super::files);
    }

    @Override
    public void read(Runnable task) {
        readers.execute(() -> runLogged(task));
    }

    @Override
    public void readAhead(Runnable task) {
        scanReaders.execute(() -> runLogged(task));
    }

    @Override
    public int computeBacklog() {
        return pool.backlog();
    }

    @Override
    public boolean isTurnOver(long startedAt) {
        return nanos() - startedAt > pool.turnNanos();
    }

    @Override
    public Snapshot latestSnapshot() {
        return cluster.latestSnapshot();
    }

    @Override
    public SpillFile newSpillFile() {
        return cluster.newSpillFile(1);
    }

    @Override
    public SpillFile newMirroredSpillFile() {
        return cluster.newSpillFile(2);
    }

    @Override
    public void close() {
        pool.close();
        readers.shutdownNow();
        scanReaders.shutdownNow();
    }

    /** Half a decision could count a split and lose its rows. */
    private static void runDecision(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            Heap.haltIfOutOfMemory(failure);
            LOG.error("A dataflow decision failed", failure);
        }
    }

    private static void runLogged(Runnable task) {
        try {
            task.run();
        } catch (OutOfMemoryError failure) {
            LOG.warn("A dataflow task failed", Heap.survive(failure));
        } catch (RuntimeException | Error failure) {
            LOG.error("A dataflow task failed", failure);
        }
    }
}
