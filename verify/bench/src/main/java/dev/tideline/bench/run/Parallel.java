package dev.tideline.bench.run;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

public final class Parallel {
    private Parallel() {}

    /** Runs each task on a thread of its own. */
    public static <T> List<T> all(List<Callable<T>> tasks) {
        try (var threads = Executors.newCachedThreadPool()) {
            List<T> results = new ArrayList<>();
            for (Future<T> result : threads.invokeAll(tasks)) {
                results.add(result.get());
            }
            return results;
        } catch (InterruptedException | ExecutionException failure) {
            throw new IllegalStateException(failure.getMessage(), failure);
        }
    }
}
