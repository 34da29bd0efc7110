package dev.tideline.plan.rewrite;

/** The rewrites that only make a plan cheaper or earlier. A test can leave any of them out, and must get the same answer. */
public enum RewriteRule {
    DISTINCT_IN_ONE_PASS,
    SORT_REMOVAL,
    NOT_IN_AS_ANTI_JOIN,
    SIMPLIFY_OUTER_JOINS,
    DROP_EMPTY_INPUTS,
    FUSE_GROUPINGS,
    /** The one exception: without it, a group of -0 shows the 0 that equals it. */
    KEEP_MINUS_ZERO,
    FILTER_BEFORE_EXTREME,
    SEMI_JOIN_REDUCTION,
    SUM_BEFORE_DIVIDING,
    SCALARS_BEFORE_SEMI_JOINS,
    SUM_BEFORE_SHIFTING,
    ORDER_JOINS,
    TRY_FILTERS_EARLY,
    OUTER_JOINS_LAST,
    PUSH_SEMI_JOINS,
    KEYS_FOR_PRODUCTS,
    KEYS_THAT_CAN_FAIL,
    COUNTS_SIDE_BY_SIDE,
    GROUP_BEFORE_JOIN,
    COMPUTE_BEFORE_JOIN,
    PASS_KEYS_DOWN,
    KEEP_REPEATS_ALIKE,
    BROADCAST_SMALL_SIDE,
    DROP_DERIVED_KEYS,
    DROP_DEFAULTS,
    INNER_AS_SEMI_JOIN,
    EXTREME_AS_SEMI_JOIN,
    DISTINCT_RIGHT_SIDE,
    NARROW_SUMS,
    TOP_ROWS,
    AVERAGES_AFTER_TOP
}
