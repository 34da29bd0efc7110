package dev.tideline.algebra;

import dev.tideline.algebra.state.Accumulator;
import dev.tideline.columns.RowErrors;
import dev.tideline.columns.Vector;
import java.util.Arrays;
import java.util.List;

/** Another accumulator's very states and merges, so it has that one's proofs. Only finishing differs. */
record TriedAccumulator(Accumulator states, AggregateFunction.Tried function) implements Accumulator {
    @Override
    public void ensureGroups(int groups) {
        states.ensureGroups(groups);
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        states.add(groups, count, arguments);
    }

    @Override
    public void merge(int[] groups, int count, List<Vector> others) {
        states.merge(groups, count, others);
    }

    @Override
    public List<Vector> export(int[] groups, int count) {
        return states.export(groups, count);
    }

    @Override
    public Vector finish(int[] groups, int count) {
        RowErrors.Computation results =
                (from, some) -> states.finish(Arrays.copyOfRange(groups, from, from + some), some);
        return function.givesError()
                ? RowErrors.errors(results, count)
                : RowErrors.values(results, count, function.resultType(), null);
    }

    @Override
    public long retainedBytes() {
        return states.retainedBytes();
    }
}
