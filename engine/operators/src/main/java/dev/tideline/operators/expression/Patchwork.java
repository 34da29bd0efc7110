package dev.tideline.operators.expression;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.util.ArrayList;
import java.util.List;

/** Assembles one vector from pieces that each cover some of its positions. */
final class Patchwork {
    private final Type type;
    private final int[] sources;
    private final List<Batch> pieces = new ArrayList<>();
    private int filled;

    Patchwork(Type type, int size) {
        this.type = type;
        this.sources = new int[size];
    }

    void add(Vector piece, int[] positions, int count) {
        if (count > 0) {
            pieces.add(new Batch(count, List.of(piece)));
            for (int i = 0; i < count; i++) {
                sources[positions[i]] = filled++;
            }
        }
    }

    Vector build() {
        return pieces.isEmpty()
                ? new VectorBuilder(type).build()
                : Batches.concatenate(pieces).column(0).gather(sources, sources.length);
    }
}
