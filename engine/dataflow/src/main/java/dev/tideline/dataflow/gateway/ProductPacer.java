package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Sink;
import java.util.ArrayList;
import java.util.List;

/**
 * Feeds a query's huge products a few rows at a time, and only while the client keeps up. Their inputs wait here, and
 * hold the workers back meanwhile. Lives on the strand.
 */
public final class ProductPacer {
    /** About so many pairs are made at a time, or else one row's. */
    private static final long PAIRS_PER_TURN = 1 << 13;

    private final Query query;

    /** The left input of each product, before those of the products that feed it. */
    private final List<Input> products = new ArrayList<>();

    private volatile long waitingBytes;
    private boolean scheduled;

    ProductPacer(Query query) {
        this.query = query;
    }

    /** Returns what stands before a product's two inputs. Call while wiring, from the top of the plan down. */
    public List<Sink> before(Sink left, Sink right) {
        List<Input> sides = new ArrayList<>();
        sides.add(new Input(left, sides));
        sides.add(new Input(right, sides));
        products.add(sides.getFirst());
        return List.copyOf(sides);
    }

    /** Thread-safe. */
    long waitingBytes() {
        return waitingBytes;
    }

    private void schedule() {
        waitingBytes = products.stream()
                .mapToLong(left -> left.waiting.bytes() + left.other().waiting.bytes())
                .sum();
        if (!scheduled) {
            scheduled = true;
            query.whenClientHasCaughtUp(this::turn);
        }
    }

    /** A product keeps both sides' rows until one ends. Feeding them evenly gives the most pairs for that memory. */
    private void turn() {
        scheduled = false;
        for (Input left : products) {
            Input behind = left.fedRows <= left.other().fedRows ? left : left.other();
            if (behind.feed() || behind.other().feed()) {
                schedule();
                return;
            }
        }
    }

    private final class Input implements Sink {
        private final Sink product;
        private final List<Input> sides;
        private final int side;
        private final UnreadRows waiting = new UnreadRows(query.budget());
        private long acceptedRows;
        private long fedRows;
        private boolean isEndDue;

        Input(Sink product, List<Input> sides) {
            this.product = product;
            this.sides = sides;
            this.side = sides.size();
        }

        @Override
        public void accept(Batch batch) {
            if (batch.size() > 0) {
                waiting.add(batch);
                acceptedRows += batch.size();
                schedule();
            }
        }

        @Override
        public void finish() {
            isEndDue = true;
            schedule();
        }

        Input other() {
            return sides.get(1 - side);
        }

        /** Returns whether it had anything to give. */
        boolean feed() {
            if (fedRows < acceptedRows) {
                Batch rows = waiting.poll(Math.ceilDiv(PAIRS_PER_TURN, Math.max(1, other().fedRows)));
                fedRows += rows.size();
                product.accept(rows);
                return true;
            }
            if (isEndDue) {
                isEndDue = false;
                product.finish();
                return true;
            }
            return false;
        }
    }
}
