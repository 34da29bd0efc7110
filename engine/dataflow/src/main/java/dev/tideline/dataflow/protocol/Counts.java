package dev.tideline.dataflow.protocol;

/** Attempts at splits: all of them, those after a failure, those beside a slow one, and those wasted. */
public record Counts(long tasks, long retries, long hedges, long duplicatesDropped) {
    public static final Counts NONE = new Counts(0, 0, 0, 0);

    public Counts plus(Counts other) {
        return new Counts(
                tasks + other.tasks,
                retries + other.retries,
                hedges + other.hedges,
                duplicatesDropped + other.duplicatesDropped);
    }
}
