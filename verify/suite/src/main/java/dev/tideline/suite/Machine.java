package dev.tideline.suite;

import dev.tideline.suite.Weights.Weight;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;

/** Starts jobs in the order given, each once its cores and memory are free. A job larger than the machine runs alone. */
final class Machine {
    private final int cores;
    private final int gigabytes;
    private final Semaphore freeCores;
    private final Semaphore freeGigabytes;

    Machine(int cores, int gigabytes) {
        this.cores = cores;
        this.gigabytes = gigabytes;
        freeCores = new Semaphore(cores);
        freeGigabytes = new Semaphore(gigabytes);
    }

    /** Waits for room, so a large job is never overtaken by the small ones behind it. Only one thread may call it. */
    <T> Future<T> start(Weight weight, Callable<T> job) throws InterruptedException {
        int takenCores = Math.min(weight.cores(), cores);
        int takenGigabytes = Math.min(weight.gigabytes(), gigabytes);
        freeCores.acquire(takenCores);
        freeGigabytes.acquire(takenGigabytes);
        var task = new FutureTask<T>(() -> {
            try {
                return job.call();
            } finally {
                freeCores.release(takenCores);
                freeGigabytes.release(takenGigabytes);
            }
        });
        Thread.ofPlatform().start(task);
        return task;
    }

    /** Until its cores are free. It reserves nothing. */
    void awaitRoom(Weight weight) throws InterruptedException {
        int wanted = Math.min(weight.cores(), cores);
        freeCores.acquire(wanted);
        freeCores.release(wanted);
    }

    boolean isOverAQuarterReserved() {
        return 4 * (cores - freeCores.availablePermits()) > cores;
    }

    int cores() {
        return cores;
    }

    static <T> List<T> awaitAll(List<Future<T>> futures) throws InterruptedException, ExecutionException {
        List<T> results = new ArrayList<>();
        for (Future<T> future : futures) {
            results.add(future.get());
        }
        return results;
    }
}
