package dev.tideline.dataflow.schedule;

/** How willingly a node is given work. Lower is better. */
final class Rank {
    static final int GOOD = 0;
    static final int LAST_RESORT = 10;
    /** It is more likely to fail than to be slow. */
    static final int UNFIT = 20;

    static final int UNUSABLE = 30;

    private Rank() {}
}
