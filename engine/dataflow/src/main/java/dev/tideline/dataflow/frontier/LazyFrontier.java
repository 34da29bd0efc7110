package dev.tideline.dataflow.frontier;

import java.util.List;
import java.util.function.Supplier;

/**
 * A frontier as it was at one moment. Noting the moment is cheap, and is done on the control thread. The boxes are worked
 * out on the query's strand, if anyone asks. Whoever hands these out gives the same one for as long as nothing changes.
 */
public final class LazyFrontier {
    public static final LazyFrontier UNKNOWN = of(Frontier.UNKNOWN);
    public static final LazyFrontier ENDED = of(Frontier.ENDED);

    private Supplier<Frontier> work;
    private Frontier frontier;

    public LazyFrontier(Supplier<Frontier> work) {
        this.work = work;
    }

    public static LazyFrontier of(Frontier known) {
        LazyFrontier lazy = new LazyFrontier(null);
        lazy.frontier = known;
        return lazy;
    }

    /** Call on the strand. */
    public static Frontier union(List<LazyFrontier> parts) {
        return Frontier.union(parts.stream().map(LazyFrontier::get).toList());
    }

    private Frontier get() {
        if (frontier == null) {
            frontier = work.get();
            work = null;
        }
        return frontier;
    }
}
