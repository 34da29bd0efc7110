package dev.tideline.bench.run;

/** @param cpuSeconds what all the nodes' processes used meanwhile */
public record TimedRun(Timings timings, double seconds, double cpuSeconds) {
    public double queriesPerSecond() {
        return timings.count() / seconds;
    }
}
