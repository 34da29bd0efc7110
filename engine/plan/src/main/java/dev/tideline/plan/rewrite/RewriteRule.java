package dev.tideline.plan.rewrite;

/** The rewrites that only make a plan cheaper or earlier. A test can leave any of them out, and must get the same answer. */
public enum RewriteRule {
    DISTINCT_IN_ONE_PASS,
    SORT_REMOVAL,
    NOT_IN_AS_ANTI_JOIN,
    SIMPLIFY_OUTER_JOINS,
    DROP_EMPTY_INPUTS,
    FUSE_GROUPINGS,
    FILTER_BEFORE_EXTREME,
    SEMI_JOIN_REDUCTION,
    ORDER_JOINS,
    PUSH_SEMI_JOINS,
    KEYS_FOR_PRODUCTS,
    KEYS_THAT_CAN_FAIL,
    COUNTS_SIDE_BY_SIDE,
    GROUP_BEFORE_JOIN,
    PASS_KEYS_DOWN,
    KEEP_REPEATS_ALIKE,
    BROADCAST_SMALL_SIDE,
    DROP_DERIVED_KEYS,
    DROP_DEFAULTS,
    INNER_AS_SEMI_JOIN,
    EXTREME_AS_SEMI_JOIN,
    DISTINCT_RIGHT_SIDE,
    NARROW_SUMS,
    TOP_ROWS
}
