package dev.tideline.algebra.term;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A cheaper fold that stands in for a full one while rows are few and their values modest.
 *
 * @param brief only ever merges one more row into a state, and never a row that escapes it
 * @param mostRows how many rows a brief state is proved to hold
 * @param widen each word of the full state that a brief one stands for, from its words as {@link Term.Input}s
 * @param helpsRuns whether it is also cheaper where row after row has the same group
 */
public record Shortcut(Fold brief, int mostRows, List<Term> widen, boolean helpsRuns) {
    /** Merges brief states into full ones. */
    public Fold emptying(Fold full) {
        return new Fold(full.name() + " of brief states", full.identity(), full.merge(), widen);
    }

    /** Merges into full states just those rows that the brief fold left out. */
    public Fold leftovers(Fold full) {
        List<Term> lift = IntStream.range(0, full.words())
                .mapToObj(word -> Term.Constant.ZERO.ifBelow(
                        brief.escapes(),
                        full.lift().get(word),
                        Term.of(full.identity().get(word))))
                .toList();
        return new Fold(full.name() + " of leftovers", full.identity(), full.merge(), lift, full.escapes());
    }
}
