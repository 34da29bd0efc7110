package dev.tideline.bench.day;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Other machines slow and kill their own nodes by the clock, as the step {@code day} of verify/bench/machine has them do.
 *
 * @param unixTimes when nodes become slow, when the leader dies, and when the last node does
 */
record TimetabledFaults(int nodes, List<Long> unixTimes) implements Faults {
    private static final List<DayPhase> ORDER = List.of(DayPhase.SLOW, DayPhase.LEADER_DIES, DayPhase.NODE_DIES);

    @Override
    public Set<Integer> victims(DayPhase phase, int leader, List<Integer> alive) {
        if (phase.kills()) {
            return Set.of(phase == DayPhase.LEADER_DIES ? leader : nodes - 1);
        }
        return IntStream.range(0, Math.max(1, (nodes + 50) / 100))
                .mapToObj(victim -> 4 + 50 * victim)
                .collect(Collectors.toSet());
    }

    @Override
    public void awaitTurn(DayPhase phase, Duration leadIn) throws InterruptedException, TimeoutException {
        Instant start =
                Instant.ofEpochSecond(unixTimes.get(ORDER.indexOf(phase))).minus(leadIn);
        Duration wait = Duration.between(Instant.now(), start);
        if (wait.isNegative()) {
            throw new TimeoutException("The driver was %d s late for the fault."
                    .formatted(wait.negated().toSeconds()));
        }
        Thread.sleep(wait);
    }

    @Override
    public void impose(DayPhase phase, Set<Integer> victims) {}

    @Override
    public void lift() {}
}
