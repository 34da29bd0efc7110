package dev.tideline.drill.soak;

import java.util.List;
import java.util.stream.IntStream;

/** One gauge of one node, in each third of a run. The first third is for warming up. */
record Trend(int node, Gauge gauge, List<Long> levels) {
    static Trend of(int node, Gauge gauge, List<Long> readings) {
        int count = readings.size();
        return new Trend(
                node,
                gauge,
                IntStream.range(0, 3)
                        .mapToObj(third -> gauge.level(readings.subList(third * count / 3, (third + 1) * count / 3)))
                        .toList());
    }

    long rise() {
        return levels.get(2) - levels.get(1);
    }

    boolean levelsOff() {
        return rise() <= gauge.slack;
    }

    @Override
    public String toString() {
        return "%-8s %-30s node %d: %,9d %,9d %,9d   (may rise by %,d)"
                .formatted(
                        levelsOff() ? "level" : "GROWING",
                        gauge.label,
                        node,
                        levels.get(0),
                        levels.get(1),
                        levels.get(2),
                        gauge.slack);
    }
}
