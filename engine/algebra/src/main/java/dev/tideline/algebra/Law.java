package dev.tideline.algebra;

import java.util.Set;

/** What can be proved of a merge. */
public enum Law {
    ASSOCIATIVE,
    COMMUTATIVE,
    /** Merging with the empty state changes nothing. */
    IDENTITY,
    /**
     * Lift and merge compute what the aggregate means, as stated in ordinary mathematics. An analyst's
     * formulas are their own meaning, and need only have one for every input: no division by zero.
     */
    SPECIFIED,
    IDEMPOTENT,
    RISES,
    FALLS,
    /** Rises if no argument is negative, and falls if none is positive. */
    FOLLOWS_SIGN;

    /** What it takes to split the work between machines and merge the parts in any order. */
    public static final Set<Law> MERGEABLE = Set.of(ASSOCIATIVE, COMMUTATIVE, IDENTITY, SPECIFIED);
}
