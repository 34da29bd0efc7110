package dev.tideline.suite;

import dev.tideline.suite.Weights.Weight;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Decides when each class runs, and on which processors. Those that judge time get processors that nothing else uses,
 * out of a few that are set aside until the last of them has ended. The others share the rest. Nothing enforces what those
 * reserve, so none starts while the machine is crowded.
 */
final class Schedule {
    private static final int MAX_CORES_SET_ASIDE = 10;
    private static final int MAX_GIGABYTES_SET_ASIDE = 12;

    /** Threads for each processor. Over one, so that none idles. */
    private static final double MOST_CROWDING = 1.25;

    /** As {@link Crowding#measure}. */
    interface Gauge {
        double read() throws InterruptedException;
    }

    interface Runner<T> {
        T run(TestClass test, List<Integer> processors) throws Exception;
    }

    private final List<Integer> processors;
    private final Machine machine;
    private final Weights weights;
    private final Gauge crowding;
    private volatile List<Integer> shared;

    Schedule(List<Integer> processors, Machine machine, Weights weights, Gauge crowding) {
        this.processors = processors;
        this.machine = machine;
        this.weights = weights;
        this.crowding = crowding;
        shared = processors;
    }

    <T> List<T> run(List<TestClass> queue, Runner<T> runner) throws InterruptedException, ExecutionException {
        Future<List<T>> timed = startTimed(queue.stream().filter(this::isTimed).toList(), runner);
        List<Future<T>> started = new ArrayList<>();
        for (TestClass test : queue) {
            if (!isTimed(test)) {
                machine.awaitRoom(weights.of(test));
                awaitCalm();
                started.add(machine.start(weights.of(test), () -> runner.run(test, shared)));
            }
        }
        return Stream.concat(Machine.awaitAll(started).stream(), timed.get().stream())
                .toList();
    }

    /** A quarter of the cores are always given out, so other programs' load cannot stop the suite. */
    private void awaitCalm() throws InterruptedException {
        boolean isCrowded = true;
        while (isCrowded && machine.isOverAQuarterReserved()) {
            isCrowded = crowding.read() > MOST_CROWDING;
        }
    }

    private boolean isTimed(TestClass test) {
        return weights.of(test).kind() == Weights.Kind.TIMED;
    }

    private <T> Future<List<T>> startTimed(List<TestClass> tests, Runner<T> runner) throws InterruptedException {
        List<Weight> wanted = tests.stream().map(weights::of).toList();
        int cores =
                Math.min(wanted.stream().mapToInt(Weight::cores).sum(), Math.min(MAX_CORES_SET_ASIDE, machine.cores()));
        int gigabytes = Math.min(wanted.stream().mapToInt(Weight::gigabytes).sum(), MAX_GIGABYTES_SET_ASIDE);
        Queue<Integer> free = new ConcurrentLinkedQueue<>(processors.subList(0, cores));
        shared = processors.subList(cores, processors.size());
        return machine.start(new Weight(cores, gigabytes, Weights.Kind.TIMED), () -> {
            try {
                var setAside = new Machine(cores, gigabytes);
                List<Future<T>> started = new ArrayList<>();
                for (TestClass test : tests) {
                    int count = Math.min(weights.of(test).cores(), cores);
                    started.add(setAside.start(weights.of(test), () -> runAlone(test, count, free, runner)));
                }
                return Machine.awaitAll(started);
            } finally {
                shared = processors;
            }
        });
    }

    private static <T> T runAlone(TestClass test, int cores, Queue<Integer> free, Runner<T> runner) throws Exception {
        List<Integer> own = Stream.generate(free::remove).limit(cores).sorted().toList();
        try {
            return runner.run(test, own);
        } finally {
            free.addAll(own);
        }
    }
}
