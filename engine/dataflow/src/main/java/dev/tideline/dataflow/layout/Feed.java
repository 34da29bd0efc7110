package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Rows that will appear on the gateway. A feed is connected once, before any of them do. */
interface Feed {
    void into(Sink sink);

    default Feed through(UnaryOperator<Sink> operator) {
        return sink -> into(operator.apply(sink));
    }

    /** The same rows, for a join that must keep them until the gate opens. Only a {@link Product} cares. */
    default Feed feeding(Product.Gate gate) {
        return this;
    }

    /** Holds every row back until the last has come. */
    default Feed behindBarrier(MemoryBudget budget) {
        return through(sink -> {
            List<Batch> held = new ArrayList<>();
            MemoryBudget heldBytes = budget.child();
            return Sink.of(
                    batch -> {
                        heldBytes.reserve(Batches.bytes(batch));
                        held.add(batch);
                    },
                    () -> {
                        heldBytes.close();
                        held.forEach(sink::accept);
                        held.clear();
                        sink.finish();
                    });
        });
    }

    /** The rows of all the feeds, of which there must be at least one. */
    static Feed union(List<Feed> feeds) {
        return sink -> {
            Countdown open = new Countdown(feeds.size(), sink::finish);
            feeds.forEach(feed -> feed.into(Sink.of(sink::accept, open)));
        };
    }
}
