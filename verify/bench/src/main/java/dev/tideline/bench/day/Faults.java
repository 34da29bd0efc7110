package dev.tideline.bench.day;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeoutException;

/** Who slows and kills the nodes: the driver, or their own machines. */
interface Faults {
    /** The nodes that a phase slows or kills. */
    Set<Integer> victims(DayPhase phase, int leader, List<Integer> alive);

    /** Returns when the phase's lead-in is to begin. */
    void awaitTurn(DayPhase phase, Duration leadIn) throws InterruptedException, TimeoutException;

    /** Begins the fault, without waiting. */
    void impose(DayPhase phase, Set<Integer> victims);

    /** Lets slow nodes run again. Dead ones stay dead. */
    void lift();
}
