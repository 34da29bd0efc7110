package dev.tideline.algebra.state;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.TextWriter;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An approximate aggregate. A value falls in a cell that depends on nothing else, and each cell keeps a sum or a maximum. So the
 * state, and the answer, are the same however the rows are split and ordered.
 */
public abstract sealed class Sketch implements Accumulator permits DistinctSketch, Histogram {
    private final int keyCount;
    private final boolean adds;
    private @Nullable SketchCells[] cells = {};
    private long heldBytes;

    Sketch(int keyCount, boolean adds) {
        this.keyCount = keyCount;
        this.adds = adds;
    }

    @Override
    public void ensureGroups(int groups) {
        if (groups > cells.length) {
            cells = Arrays.copyOf(cells, Math.max(groups, 2 * cells.length));
        }
    }

    @Override
    public void merge(int[] groups, int count, List<Vector> states) {
        for (int row = 0; row < count; row++) {
            int group = groups[row];
            Cancellation.check();
            if (!states.getFirst().isNull(row)) {
                SketchCells.read(Utf8Span.of(states.getFirst(), row), (key, value) -> put(group, key, value));
            }
        }
    }

    @Override
    public List<Vector> export(int[] groups, int count) {
        TextWriter texts = new TextWriter(count, 0);
        for (int i = 0; i < count; i++) {
            SketchCells some = cellsOf(groups[i]);
            if (some != null) {
                some.write(texts);
            }
            texts.endRow();
        }
        return List.of(TextVector.oneForEachRow(texts.build(), null));
    }

    @Override
    public long retainedBytes() {
        return heldBytes + (long) Long.BYTES * cells.length;
    }

    final @Nullable SketchCells cellsOf(int group) {
        return cells[group];
    }

    final void put(int group, int key, long value) {
        SketchCells own = cells[group];
        long before = own == null ? 0 : own.retainedBytes();
        if (own == null) {
            own = new SketchCells();
            cells[group] = own;
        }
        if (adds) {
            own.add(key, value, keyCount);
        } else {
            own.raise(key, value, keyCount);
        }
        if (own.retainedBytes() != before) {
            heldBytes += own.retainedBytes() - before;
        }
    }
}
