package dev.tideline.plan.check;

import dev.tideline.algebra.Motion;

/**
 * The rules that {@code verify/proofs/coq} proves sound, cell for cell. The build hands every cell to Coq, and
 * fails if Coq's own table differs. The checker reads this table; the planner never does.
 */
public final class RuleTable {
    public enum Step {
        SCAN,
        FILTER,
        PROJECT,
        UNION,
        DISTINCT,
        AGGREGATE,
        HAVING,
        INNER_JOIN,
        SEMI_JOIN,
        ANTI_JOIN,
        LEFT_JOIN,
        FULL_JOIN,
        INTERSECT,
        EXCEPT,
        SORT,
        WINDOW,
        LIMIT,
        RECURSION
    }

    public enum Timing {
        AT_ONCE,
        AFTER_RIGHT,
        MATCHES_FIRST,
        BY_FRONTIER,
        AT_END
    }

    /** What must be shown before a step may use a timing. */
    public enum Premise {
        ALWAYS,
        IF_THRESHOLD,
        IF_REASONS,
        NEVER
    }

    /** How two values are compared. Whether equality counts makes no difference to ABOVE and BELOW. */
    public enum Relation {
        ABOVE,
        BELOW,
        SAME
    }

    private RuleTable() {}

    public static Premise rule(Step step, Timing timing) {
        return switch (timing) {
            case AT_ONCE ->
                switch (step) {
                    case SCAN, FILTER, PROJECT, UNION, DISTINCT, INNER_JOIN, SEMI_JOIN, INTERSECT, LIMIT, RECURSION ->
                        Premise.ALWAYS;
                    case HAVING -> Premise.IF_THRESHOLD;
                    case AGGREGATE, ANTI_JOIN, LEFT_JOIN, FULL_JOIN, EXCEPT, SORT, WINDOW -> Premise.NEVER;
                };
            case AFTER_RIGHT ->
                switch (step) {
                    case UNION, INNER_JOIN, SEMI_JOIN, ANTI_JOIN, LEFT_JOIN, INTERSECT, EXCEPT -> Premise.ALWAYS;
                    default -> Premise.NEVER;
                };
            case MATCHES_FIRST -> step == Step.LEFT_JOIN || step == Step.FULL_JOIN ? Premise.ALWAYS : Premise.NEVER;
            case BY_FRONTIER ->
                switch (step) {
                    case ANTI_JOIN, LEFT_JOIN, FULL_JOIN, EXCEPT, SORT, WINDOW, DISTINCT, AGGREGATE, HAVING ->
                        Premise.IF_REASONS;
                    default -> Premise.NEVER;
                };
            case AT_END -> Premise.ALWAYS;
        };
    }

    public static Motion negate(Motion motion) {
        return switch (motion) {
            case RISING -> Motion.FALLING;
            case FALLING -> Motion.RISING;
            case FIXED, UNKNOWN -> motion;
        };
    }

    public static Motion add(Motion left, Motion right) {
        if (left == Motion.FIXED || right == Motion.FIXED) {
            return left == Motion.FIXED ? right : left;
        }
        return left == right ? left : Motion.UNKNOWN;
    }

    /** Whether a comparison of two moving values, once it has this truth value, keeps it. */
    public static boolean keeps(Relation relation, boolean truth, Motion left, Motion right) {
        return switch (add(left, negate(right))) {
            case FIXED -> true;
            case RISING -> relation == (truth ? Relation.ABOVE : Relation.BELOW);
            case FALLING -> relation == (truth ? Relation.BELOW : Relation.ABOVE);
            case UNKNOWN -> false;
        };
    }
}
