package dev.tideline.dataflow.schedule;

/** How willingly a node is given work. Lower is better. */
final class Rank {
    static final int GOOD = 0;
    static final int LAST_RESORT = 1;
    static final int UNUSABLE = 2;

    private Rank() {}
}
