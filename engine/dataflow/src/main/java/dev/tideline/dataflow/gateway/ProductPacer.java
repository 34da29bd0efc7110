package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.operators.join.StepwiseProduct;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes the pairs of a query's huge products a few at a time, and only while the client keeps up. Their inputs wait here, and
 * hold the workers back meanwhile. Lives on the strand.
 */
public final class ProductPacer {
    /** About so many pairs are made at a time. */
    private static final long PAIRS_PER_TURN = 1 << 13;

    /** Rows beyond this part of the pool go to disk. Each makes so many pairs that reading it back costs little. */
    private static final int SHARES_OF_POOL = 32;

    private final Query query;

    /** Each comes before the products that feed it. */
    private final List<Product> products = new ArrayList<>();

    private volatile long waitingBytes;
    private boolean scheduled;

    ProductPacer(Query query) {
        this.query = query;
    }

    /** Returns the two inputs of a new product. Call while wiring, from the top of the plan down. */
    public List<Sink> add(MemoryBudget keptRows, Sink out) {
        Product product = new Product(new StepwiseProduct(modest(keptRows), out));
        products.add(product);
        return List.of(product.left, product.right);
    }

    /** Thread-safe. */
    long waitingBytes() {
        return waitingBytes;
    }

    private static MemoryBudget modest(MemoryBudget budget) {
        return budget.spillingPast(budget.limitBytes() / SHARES_OF_POOL);
    }

    private void schedule() {
        waitingBytes = products.stream()
                .mapToLong(product -> product.left.waiting.bytes() + product.right.waiting.bytes())
                .sum();
        if (!scheduled) {
            scheduled = true;
            query.whenClientHasCaughtUp(this::turn);
        }
    }

    private void turn() {
        scheduled = false;
        for (Product product : products) {
            if (product.work()) {
                schedule();
                return;
            }
        }
    }

    private final class Product {
        private final StepwiseProduct pairs;
        private final Input left = new Input(0);
        private final Input right = new Input(1);

        Product(StepwiseProduct pairs) {
            this.pairs = pairs;
        }

        /** Returns whether there was anything to do. */
        boolean work() {
            if (makePairs()) {
                return true;
            }
            // Both inputs' rows are kept until one ends. Feeding them evenly gives the most pairs for that room.
            Input behind = left.fedRows <= right.fedRows ? left : right;
            return behind.feed(pairs) || (behind == left ? right : left).feed(pairs);
        }

        private boolean makePairs() {
            long made = 0;
            for (int more; made < PAIRS_PER_TURN && (more = pairs.step()) > 0; ) {
                made += more;
            }
            return made > 0;
        }
    }

    private final class Input implements Sink {
        private final int side;
        private final UnreadRows waiting = new UnreadRows(modest(query.budget()));
        private long acceptedRows;
        private long fedRows;
        private boolean isEndDue;

        Input(int side) {
            this.side = side;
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

        /** Returns whether it had anything to give. */
        boolean feed(StepwiseProduct product) {
            if (fedRows < acceptedRows) {
                Batch rows = waiting.poll(Batch.USUAL_ROWS);
                fedRows += rows.size();
                product.add(side, rows);
                return true;
            }
            if (isEndDue) {
                isEndDue = false;
                product.end(side);
                return true;
            }
            return false;
        }
    }
}
