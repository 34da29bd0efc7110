package dev.tideline.algebra.state;

import dev.tideline.algebra.term.Fold;
import dev.tideline.columns.Vector;
import java.util.List;

/** An accumulator whose state is one fold. All that is left to say is how to finalize. */
abstract class FoldAccumulator implements Accumulator {
    final Words words;

    FoldAccumulator(Fold fold) {
        this.words = new Words(fold);
    }

    @Override
    public void ensureGroups(int groups) {
        words.ensureGroups(groups);
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        words.add(groups, count, inputs(arguments));
    }

    @Override
    public List<Vector> lift(int[] each, int count, List<Vector> arguments) {
        return words.liftByCopying(count, inputs(arguments))
                .orElseGet(() -> Accumulator.super.lift(each, count, arguments));
    }

    /** The arguments in the order in which the fold reads them. */
    List<Vector> inputs(List<Vector> arguments) {
        return arguments;
    }

    @Override
    public void merge(int[] groups, int count, List<Vector> states) {
        words.merge(groups, count, states);
    }

    @Override
    public List<Vector> export(int[] groups, int count) {
        return words.export(groups, count);
    }

    @Override
    public long retainedBytes() {
        return words.retainedBytes();
    }
}
