package dev.tideline.algebra;

/** What can be proved of a merge. */
public enum Law {
    ASSOCIATIVE,
    COMMUTATIVE,
    /** Merging with the empty state changes nothing. */
    IDENTITY,
    /** Lift and merge compute what the aggregate means, as stated in ordinary mathematics. */
    SPECIFIED,
    IDEMPOTENT,
    RISES,
    FALLS,
    /** Rises if no argument is negative, and falls if none is positive. */
    FOLLOWS_SIGN
}
