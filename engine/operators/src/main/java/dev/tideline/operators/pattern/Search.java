package dev.tideline.operators.pattern;

import dev.tideline.columns.TextView;

/** Finds one pattern's matches in one text after another. For one thread. */
sealed interface Search permits GreedySearch, LazySearch {
    void begin(TextView text);

    /** Finds the first match that starts at this place or later, and returns whether there is one. */
    boolean find(TextView text, int from);

    /** Where each group of the last match begins and ends, or {@link Automaton#NONE}. Group zero is the whole match. */
    int[] bounds();
}
