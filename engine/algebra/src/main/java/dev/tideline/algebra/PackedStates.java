package dev.tideline.algebra;

import dev.tideline.algebra.state.Accumulator;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Gives each group's partial state in place of its result, so that it can be kept and merged with later rows. */
public record PackedStates(Accumulator whole) implements Accumulator {
    /** The merge is the same, and so has the same laws. A packed state has no order, and so no direction. */
    static Aggregate of(Aggregate whole) {
        return new ProvedAggregate(
                Type.TEXT,
                whole.stateTypes(),
                whole.mergeable() ? Set.copyOf(Law.MERGEABLE) : Set.of(),
                () -> new PackedStates(whole.newAccumulator()));
    }

    /** The columns that {@link #merge} takes. */
    public static List<Vector> unpack(Vector packed, List<Type> stateTypes) {
        List<VectorBuilder> columns =
                stateTypes.stream().map(VectorBuilder::new).toList();
        for (int row = 0; row < packed.size(); row++) {
            Utf8Span state = Utf8Span.of(packed, row);
            int at = state.from();
            for (int column = 0; column < columns.size(); column++) {
                at = PackedArray.read(state.bytes(), at, stateTypes.get(column).layout(), columns.get(column));
            }
        }
        return columns.stream().map(VectorBuilder::build).toList();
    }

    @Override
    public Vector finish(int[] groups, int count) {
        List<Vector> states = export(groups, count);
        VectorBuilder packed = new VectorBuilder(Type.TEXT);
        IntStream.range(0, count)
                .forEach(row -> packed.add(PackedArray.join(states.stream()
                        .map(part -> PackedArray.of(part, row, row + 1))
                        .toList())));
        return packed.build();
    }

    @Override
    public void ensureGroups(int groups) {
        whole.ensureGroups(groups);
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        whole.add(groups, count, arguments);
    }

    @Override
    public void merge(int[] groups, int count, List<Vector> states) {
        whole.merge(groups, count, states);
    }

    @Override
    public List<Vector> export(int[] groups, int count) {
        return whole.export(groups, count);
    }

    @Override
    public List<Vector> lift(int[] each, int count, List<Vector> arguments) {
        return whole.lift(each, count, arguments);
    }

    @Override
    public long retainedBytes() {
        return whole.retainedBytes();
    }
}
