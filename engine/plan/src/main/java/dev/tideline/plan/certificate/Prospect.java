package dev.tideline.plan.certificate;

/**
 * Why a step's frontier is expected to let rows go while the query runs normally. That is worth smaller pieces and
 * frequent looks. Without a prospect, the frontier is looked at only when the query stands still. It changes no answer.
 *
 * @param ordinal the table column whose least values are best scanned first, or {@link #ANY_ORDER}
 */
public record Prospect(Kind kind, int ordinal) {
    public static final int ANY_ORDER = -1;
    public static final Prospect NONE = new Prospect(Kind.NONE, ANY_ORDER);
    public static final Prospect PARTITIONS = new Prospect(Kind.PARTITIONS, ANY_ORDER);
    public static final Prospect VALUES = new Prospect(Kind.VALUES, ANY_ORDER);

    public enum Kind {
        NONE,
        /** Its keys hold a partition key. */
        PARTITIONS,
        /** One of its keys follows a column in which segments' bounds differ. */
        RANGES,
        /** Its aggregates can be settled before their groups are complete. */
        VALUES
    }

    public boolean exists() {
        return kind != Kind.NONE;
    }

    /** Whether whole keys are expected to be ruled out, one stretch or partition after another. */
    public boolean closesKeys() {
        return kind == Kind.PARTITIONS || kind == Kind.RANGES;
    }
}
