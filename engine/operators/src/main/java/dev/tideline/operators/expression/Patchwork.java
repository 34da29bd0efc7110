package dev.tideline.operators.expression;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.util.ArrayList;
import java.util.List;

/** Assembles one vector from pieces that each cover some of its positions. */
final class Patchwork {
    private final Type type;
    private final int size;

    // Longs go straight to their positions.
    private final long[] longs;
    private boolean[] nulls;

    // Other values are laid end to end first.
    private final int[] sources;
    private final List<Batch> pieces = new ArrayList<>();
    private int filled;

    Patchwork(Type type, ActiveRows input) {
        this.type = type;
        this.size = input.size();
        this.longs = type.layout() == Type.Layout.LONG ? input.newLongs() : null;
        this.sources = longs == null ? new int[size] : null;
    }

    void add(Vector piece, int[] positions, int count) {
        if (count > 0 && longs != null) {
            place((LongVector) piece, positions, count);
        } else if (count > 0) {
            pieces.add(new Batch(count, List.of(piece)));
            for (int i = 0; i < count; i++) {
                sources[positions[i]] = filled++;
            }
        }
    }

    Vector build() {
        if (longs != null) {
            return new LongVector(longs, nulls, size);
        }
        return pieces.isEmpty()
                ? new VectorBuilder(type).build()
                : Batches.concatenate(pieces).column(0).gather(sources, size);
    }

    private void place(LongVector piece, int[] positions, int count) {
        long[] values = piece.values();
        for (int i = 0; i < count; i++) {
            longs[positions[i]] = values[i];
        }
        if (piece.nulls() != null) {
            nulls = nulls == null ? new boolean[size] : nulls;
            for (int i = 0; i < count; i++) {
                nulls[positions[i]] = piece.nulls()[i];
            }
        }
    }
}
