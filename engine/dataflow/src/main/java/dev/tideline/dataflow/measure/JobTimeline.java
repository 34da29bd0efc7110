package dev.tideline.dataflow.measure;

import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.QueryId;
import java.util.EnumMap;
import java.util.Map;

/** What one job spends its time on, on one node, for the {@link TimelineLog}. It does nothing while that is off. Thread-safe. */
public final class JobTimeline {
    /** What a driver does. The job as a whole is in the first of these that any of its drivers is in. */
    public enum State {
        ON_CORE,
        IN_LINE,
        READING,
        STORING,
        SHORT_OF_MEMORY,
        /** It has no task: it waits for more splits, or for their shuffled rows. */
        IDLE
    }

    private static final long NANOS_PER_MICRO = 1000;

    private final boolean isOn;
    private final Host host;
    private final QueryId query;
    private final Map<State, Integer> drivers = new EnumMap<>(State.class);
    private final Map<State, Long> nanos = new EnumMap<>(State.class);
    private final long startedAt;
    private long changedAt;
    private long processorNanos;
    private boolean hasEnded;

    public JobTimeline(Host host, QueryId query) {
        this.host = host;
        this.query = query;
        this.isOn = TimelineLog.isOn() && dev.tideline.dataflow.host.Lab.sampled(query);
        this.startedAt = host.nanos();
        this.changedAt = startedAt;
    }

    /** One driver has gone from one state to another. Those that concern a core must be told by the thread that has it. */
    public void moved(State from, State to) {
        if (!isOn) {
            return;
        }
        int sign = from == State.ON_CORE ? 1 : to == State.ON_CORE ? -1 : 0;
        long used = sign == 0 ? 0 : sign * host.processorNanos(Thread.currentThread());
        synchronized (this) {
            book();
            processorNanos += used;
            drivers.merge(from, -1, Integer::sum);
            drivers.merge(to, 1, Integer::sum);
        }
    }

    /**
     * Writes its line, once. A job that is idle ended when it became so, and any other is cut short now.
     *
     * @param stage the id of its fragment, which all nodes share
     * @param weight of the tasks that it began, in rows
     */
    public void end(int stage, boolean isShuffled, long weight) {
        if (!isOn) {
            return;
        }
        synchronized (this) {
            if (hasEnded) {
                return;
            }
            hasEnded = true;
            State last = state();
            if (last != State.IDLE || nanos.isEmpty()) {
                book();
            }
            // A turn that is still under way has only its start on the thread's clock.
            long processor = last == State.ON_CORE ? micros(State.ON_CORE) : processorNanos / NANOS_PER_MICRO;
            TimelineLog.write(
                    "job",
                    query.gateway(),
                    query.number(),
                    host.self(),
                    stage,
                    isShuffled ? 1 : 0,
                    last == State.IDLE && weight > 0 ? 0 : 1,
                    weight,
                    TimelineLog.now() - (host.nanos() - startedAt) / NANOS_PER_MICRO,
                    processor,
                    micros(State.ON_CORE),
                    micros(State.IN_LINE),
                    micros(State.READING),
                    micros(State.STORING),
                    micros(State.SHORT_OF_MEMORY),
                    micros(State.IDLE));
        }
    }

    private void book() {
        long now = host.nanos();
        nanos.merge(state(), now - changedAt, Long::sum);
        changedAt = now;
    }

    private State state() {
        for (State state : State.values()) {
            if (drivers.getOrDefault(state, 0) > 0) {
                return state;
            }
        }
        return State.IDLE;
    }

    private long micros(State state) {
        return nanos.getOrDefault(state, 0L) / NANOS_PER_MICRO;
    }
}
