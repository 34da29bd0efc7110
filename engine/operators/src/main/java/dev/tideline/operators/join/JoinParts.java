package dev.tideline.operators.join;

/** Which of an outer join's three kinds of row are wanted: matches, unmatched left rows, and unmatched right ones. */
public record JoinParts(boolean matches, boolean lefts, boolean rights) {
    public static final JoinParts ALL = new JoinParts(true, true, true);
}
