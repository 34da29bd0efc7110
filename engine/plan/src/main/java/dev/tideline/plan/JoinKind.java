package dev.tideline.plan;

/** There is no right join: it is a left join with its inputs swapped. */
public enum JoinKind {
    INNER,
    LEFT,
    FULL,
    /** Left rows that have a match, once each. */
    SEMI,
    /** Left rows that have no match. */
    ANTI,
    /** NOT IN on one key: like ANTI, but a NULL on either side counts as a match. */
    NOT_IN;

    public boolean keepsRightColumns() {
        return this == INNER || this == LEFT || this == FULL;
    }
}
