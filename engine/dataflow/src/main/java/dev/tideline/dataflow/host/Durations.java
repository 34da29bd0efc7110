package dev.tideline.dataflow.host;

/** Dataflow counts time in nanoseconds, as {@link Host#nanos} does. */
public final class Durations {
    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1000 * MILLISECOND;

    private Durations() {}
}
