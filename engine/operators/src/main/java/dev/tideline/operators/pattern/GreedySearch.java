package dev.tideline.operators.pattern;

import dev.tideline.columns.TextView;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes the longest of the matches that start first. One pass backwards finds every place where one starts. */
final class GreedySearch implements Search {
    private final boolean isAnchored;
    private final Automaton forwards;
    private final Automaton backwards;
    private final @Nullable Captures captures;
    private final BitSet starts = new BitSet();
    private final int[] bounds;

    /** @param groups how many are wanted: all or none */
    GreedySearch(PatternDialect dialect, Part.Choice pattern, Automata automata, int groups) {
        isAnchored = pattern.isAnchored();
        forwards = automata.forwards(pattern);
        backwards = automata.backwards(new Part.Sequence(List.of(pattern, Part.anything())));
        bounds = new int[2 + 2 * groups];
        captures = groups == 0 ? null : new Captures(dialect, pattern, automata, bounds);
    }

    @Override
    public void begin(TextView text) {
        starts.clear();
        if (isAnchored) {
            starts.set(0);
        } else {
            backwards.markStarts(text, text.from(), text.to(), starts);
        }
    }

    @Override
    public boolean find(TextView text, int from) {
        int start = starts.nextSetBit(from - text.from());
        int end = start < 0 ? Automaton.NONE : forwards.longest(text, text.from() + start, text.to(), null);
        if (end == Automaton.NONE) {
            return false;
        }
        bounds[0] = text.from() + start;
        bounds[1] = end;
        if (captures != null) {
            captures.share(text);
        }
        return true;
    }

    @Override
    public int[] bounds() {
        return bounds;
    }
}
