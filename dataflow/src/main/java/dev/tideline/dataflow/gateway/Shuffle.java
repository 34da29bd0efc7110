package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.Output;
import dev.tideline.dataflow.protocol.Piece;
import java.util.ArrayList;
import java.util.List;

/** The accepted pieces that workers hold, in buckets, for the next stage's reducers to fetch. */
public final class Shuffle extends Side implements Outlet {
    private final List<Holding> holdings = new ArrayList<>();
    private final Output output;
    private int openStages;

    public Shuffle(int stages, Output output) {
        this.output = output;
        this.openStages = stages;
    }

    @Override
    public void accept(Pass pass, Piece piece, int[] counted) {
        Holding.of(pass, piece).ifPresent(holdings::add);
    }

    @Override
    public void finish() {
        if (--openStages == 0) {
            markComplete();
        }
    }

    @Override
    int entries() {
        return holdings.size();
    }

    /** How its pieces were made. */
    Output output() {
        return output;
    }

    List<Holding> holdings(int from, int to) {
        return List.copyOf(holdings.subList(from, to));
    }
}
