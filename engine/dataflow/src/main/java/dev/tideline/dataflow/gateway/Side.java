package dev.tideline.dataflow.gateway;

import java.util.ArrayList;
import java.util.List;

/** An input to later stages that only ever grows, so a range of its entries is a fixed thing to compute with. */
public abstract sealed class Side permits GatewayRows, Shuffle {
    private final List<Runnable> watchers = new ArrayList<>();
    private boolean complete;

    abstract int entries();

    boolean isComplete() {
        return complete;
    }

    void whenComplete(Runnable watcher) {
        watchers.add(watcher);
    }

    void markComplete() {
        complete = true;
        watchers.forEach(Runnable::run);
    }
}
