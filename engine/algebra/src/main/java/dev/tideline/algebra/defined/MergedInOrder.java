package dev.tideline.algebra.defined;

import dev.tideline.columns.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Runs an aggregate whose laws were not proved. It keeps a group's rows, and only at the end merges
 * them from left to right, in ascending order of their arguments.
 */
public final class MergedInOrder extends DefinedAccumulator<List<Ratio[]>> {
    private final long rowBytes;

    public MergedInOrder(Definition definition, List<Type> argumentTypes) {
        super(definition, argumentTypes);
        this.rowBytes = 32
                + argumentTypes.stream()
                        .mapToLong(type -> type.layout() == Type.Layout.WIDE ? 144 : 72)
                        .sum();
    }

    @Override
    List<Ratio[]> withRow(List<Ratio[]> rows, Ratio[] row) {
        List<Ratio[]> kept = rows == null ? new ArrayList<>(1) : rows;
        kept.add(row);
        return kept;
    }

    @Override
    List<Ratio[]> withExported(List<Ratio[]> rows, String exported) {
        for (String line : exported.split("\n")) {
            rows = withRow(rows, read(line));
        }
        return rows;
    }

    @Override
    String exported(List<Ratio[]> rows) {
        return rows.stream().map(DefinedAccumulator::write).collect(Collectors.joining("\n"));
    }

    @Override
    Ratio[] fields(List<Ratio[]> rows) {
        rows.sort(Arrays::compare);
        Ratio[] state = null;
        for (Ratio[] row : rows) {
            state = FoldedInOrder.next(interpreter, state, row);
        }
        return state;
    }

    @Override
    long bytes(List<Ratio[]> rows) {
        return 48 + rowBytes * rows.size();
    }
}
