package dev.tideline.dataflow.protocol;

/**
 * Attempts at splits: all of them, those after a failure, those beside a slow one, and those wasted.
 *
 * @param processorNanos the time that threads have spent on rows
 */
public record Counts(long tasks, long retries, long hedges, long duplicatesDropped, long processorNanos) {
    public static final Counts NONE = new Counts(0, 0, 0, 0);

    public Counts(long tasks, long retries, long hedges, long duplicatesDropped) {
        this(tasks, retries, hedges, duplicatesDropped, 0);
    }

    public static Counts ofProcessor(long nanos) {
        return new Counts(0, 0, 0, 0, nanos);
    }

    public Counts plus(Counts other) {
        return new Counts(
                tasks + other.tasks,
                retries + other.retries,
                hedges + other.hedges,
                duplicatesDropped + other.duplicatesDropped,
                processorNanos + other.processorNanos);
    }
}
