package dev.tideline.bench.day;

import dev.tideline.bench.run.Slowdown;
import dev.tideline.cli.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Signals to processes on this machine. */
final class LocalFaults implements Faults {
    private final List<ProcessHandle> processes;
    private final RandomGenerator random;
    private @Nullable Slowdown slowdown;

    LocalFaults(LocalCluster cluster, RandomGenerator random) {
        this.processes = cluster.nodes().stream()
                .map(node -> cluster.process(node).orElseThrow())
                .toList();
        this.random = random;
    }

    /** Any but the leader is one with a feed, so that it has clients of every class. */
    @Override
    public Set<Integer> victims(DayPhase phase, int leader, List<Integer> alive) {
        List<Integer> others = ClientPool.feedNodes(processes.size()).stream()
                .filter(node -> node != leader && alive.contains(node))
                .toList();
        return Set.of(phase == DayPhase.LEADER_DIES ? leader : others.get(random.nextInt(others.size())));
    }

    @Override
    public void awaitTurn(DayPhase phase, Duration leadIn) {}

    @Override
    public void impose(DayPhase phase, Set<Integer> victims) {
        List<ProcessHandle> chosen = victims.stream().map(processes::get).toList();
        if (phase.kills()) {
            chosen.forEach(ProcessHandle::destroyForcibly);
        } else {
            slowdown = new Slowdown(() -> chosen);
        }
    }

    @Override
    public void lift() {
        if (slowdown != null) {
            slowdown.close();
            slowdown = null;
        }
    }
}
