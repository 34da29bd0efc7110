package dev.tideline.columns.wire;

/** The numbers under which views are stored. Each stands for what SQL meant to some releases. */
public final class Dialects {
    /** Revision 0. A sum of integers was a BIGINT, and an average a double. */
    public static final int INTEGER_SUMS = 1;

    /** Revision 1. A quotient had a fixed scale, and a root or a logarithm was a double. */
    public static final int FIXED_QUOTIENTS = 2;

    /** Revision 4. There was still no TIMESTAMPTZ, but hours that were added to a truncated date followed the session's zone. */
    public static final int IMITATED_ZONES = 3;

    /** Revision 8. As in all before it, {@code pg_catalog.name} meant what the bare name did, even a user's aggregate. */
    public static final int AGGREGATES_IN_CATALOG = 4;

    /** Revision 10. As in all before it, {@code round('1.5', 2)} was a double. */
    public static final int ROUNDED_DOUBLES = 5;

    public static final int CURRENT = 6;

    /**
     * Revision 12. As in all before it, {@code (SELECT * ...)} gave its output no name. That release stored 6, as the next did, so
     * the upgrade gives its views this number. The next dialect is 8.
     */
    public static final int UNNAMED_STARS = 7;

    private Dialects() {}
}
