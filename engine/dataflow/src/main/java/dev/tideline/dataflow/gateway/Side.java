package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.frontier.LazyFrontier;
import java.util.ArrayList;
import java.util.List;

/** An input to later stages that only ever grows, so a range of its entries is a fixed thing to compute with. */
public abstract sealed class Side permits GatewayRows, Shuffle, CutShuffle {
    private final List<Runnable> watchers = new ArrayList<>();
    private final List<Runnable> growthWatchers = new ArrayList<>();
    private Runnable whenUnwanted = () -> {};
    private boolean complete;

    abstract int entries();

    /** The rows that its entries lack. */
    final List<LazyFrontier> pending() {
        return complete ? List.of(LazyFrontier.ENDED) : stillToCome();
    }

    List<LazyFrontier> stillToCome() {
        return List.of(LazyFrontier.UNKNOWN);
    }

    /** Makes an entry of what has come since the last, if that takes some thought, and then goes on. */
    void catchUp(Runnable then) {
        then.run();
    }

    boolean isComplete() {
        return complete;
    }

    void whenComplete(Runnable watcher) {
        watchers.add(watcher);
    }

    void whenGrown(Runnable watcher) {
        growthWatchers.add(watcher);
    }

    /** Says that now is a good moment for readers to take what there is. */
    void announceGrowth() {
        growthWatchers.forEach(Runnable::run);
    }

    /** For a producer that might otherwise never end. */
    void whenUnwanted(Runnable stop) {
        whenUnwanted = stop;
    }

    void markUnwanted() {
        whenUnwanted.run();
    }

    void markComplete() {
        complete = true;
        watchers.forEach(Runnable::run);
    }
}
