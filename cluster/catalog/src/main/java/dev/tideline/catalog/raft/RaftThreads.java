package dev.tideline.catalog.raft;

import dev.tideline.columns.Heap;
import dev.tideline.columns.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.ratis.util.Daemon;

/**
 * The threads of one run of Ratis. They start others at each change of role, and die if the system refuses. That ends the
 * run, which can only fall silent until there are threads to close it with.
 */
final class RaftThreads extends ThreadGroup {
    /** More than Ratis needs to close and start again. */
    private static final int ENOUGH_THREADS = 32;

    private final Consumer<Throwable> onRefusal;
    private volatile boolean wasRefused;

    RaftThreads(Consumer<Throwable> onRefusal) {
        super("raft");
        this.onRefusal = onRefusal;
    }

    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
        // A pool's thread is in this group too if one of these happened to start it, and a new run would not replace
        // it.
        if (thread instanceof Daemon
                && failure instanceof OutOfMemoryError refusal
                && Heap.isForWantOfThread(refusal)) {
            survive(refusal);
        } else {
            super.uncaughtException(thread, failure);
        }
    }

    /** For our own threads that call Ratis, which changes its role on them. Throws the error, unless a thread was refused. */
    void survive(OutOfMemoryError failure) {
        if (!Heap.isForWantOfThread(failure)) {
            throw failure;
        }
        wasRefused = true;
        onRefusal.accept(failure);
    }

    boolean wasRefused() {
        return wasRefused;
    }

    static boolean canStartEnough() {
        CompletableFuture<Void> end = new CompletableFuture<>();
        Thread.Builder probes = Thread.ofPlatform().name("raft-probe").daemon();
        List<Thread> started = new ArrayList<>();
        try {
            return IntStream.range(0, ENOUGH_THREADS)
                    .allMatch(_ -> Threads.tryExecute(probe -> started.add(probes.start(probe)), end::join));
        } finally {
            end.complete(null);
            awaitEnd(started);
        }
    }

    private static void awaitEnd(List<Thread> probes) {
        try {
            for (Thread probe : probes) {
                probe.join();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
