package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Tempo;

/**
 * A ticking clock that stands still while this node does. After a pause of its own, a coordinator
 * would otherwise blame every peer whose answer it has simply not read yet.
 */
final class AwakeClock {
    private static final long GRACE = 3 * MILLISECOND;

    private final Host host;
    private final long leastTick;
    private final long mostCountedPause;
    private long briefPauses;
    private long origin;
    private long tickDueAt;

    /** @param mostCountedPause how much of each pause {@link #elapsed} counts */
    AwakeClock(Host host, Tempo tempo, long mostCountedPause) {
        this.leastTick = tempo.tickNanos();
        this.host = host;
        this.mostCountedPause = mostCountedPause;
        this.origin = host.nanos();
        this.tickDueAt = origin;
    }

    /** Nanoseconds awake since the clock was made. */
    long now() {
        return Math.min(host.nanos(), tickDueAt + GRACE) - origin;
    }

    /** The time for deadlines. It goes on through brief pauses, or a throttled node would stretch them as it does its work. */
    long elapsed() {
        return now() + briefPauses + currentPause();
    }

    private long currentPause() {
        return Math.clamp(host.nanos() - tickDueAt - GRACE, 0, mostCountedPause);
    }

    /** Asks for the next tick. They come less often as the work ages, since less then depends on a millisecond. */
    void scheduleTick(Runnable tick) {
        long awake = now();
        long real = host.nanos();
        long delay = Math.clamp(awake / 16, leastTick, 20 * MILLISECOND);
        briefPauses += currentPause();
        origin = real - awake;
        tickDueAt = real + delay;
        host.controlAfter(delay, tick);
    }
}
