package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Cancellation;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.ProcessorMeter;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Runs one query's gateway operators: one event at a time, in order, ahead of scans. */
final class Strand {
    /** After this many events in a row, other work gets a turn. */
    private static final int BURST = 16;

    private final Host host;
    private final ProcessorMeter processor;
    private final Cancellation.Signal signal;
    private final Consumer<Throwable> onFailure;
    private final ArrayDeque<Runnable> events = new ArrayDeque<>();
    private boolean scheduled;
    private boolean stopped;

    Strand(Host host, ProcessorMeter processor, Cancellation.Signal signal, Consumer<Throwable> onFailure) {
        this.host = host;
        this.processor = processor;
        this.signal = signal;
        this.onFailure = onFailure;
    }

    synchronized void post(Runnable event) {
        if (stopped) {
            return;
        }
        events.add(event);
        if (!scheduled) {
            scheduled = true;
            host.computeFirst(this::run);
        }
    }

    synchronized void stop() {
        stopped = true;
        events.clear();
    }

    private void run() {
        try {
            processor.begin();
            for (int count = 0; count < BURST; count++) {
                Runnable event = take();
                if (event == null) {
                    return;
                }
                Cancellation.run(host.stopping(signal), event);
            }
            host.compute(this::run);
        } catch (RuntimeException | Error failure) {
            stop();
            onFailure.accept(failure);
        } finally {
            processor.end();
        }
    }

    private synchronized Runnable take() {
        scheduled = !events.isEmpty();
        return events.poll();
    }
}
