package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Vector;
import dev.tideline.columns.spill.RowBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cross join that makes its pairs a batch at a time, and only when asked, however many a row has. Each batch of an input
 * meets the rows that the other has had so far, which are kept, on disk if need be, until the first has ended. For one thread.
 */
public final class StepwiseProduct {
    private final List<RowBuffer> kept;
    private final boolean[] hasEnded = new boolean[2];
    private final Sink out;
    private final int[] ownRows = new int[Batch.USUAL_ROWS];
    private final int[] partnerRows = new int[Batch.USUAL_ROWS];
    private @Nullable Pairing pairing;

    public StepwiseProduct(MemoryBudget budget, Sink out) {
        this.kept = List.of(new RowBuffer(budget), new RowBuffer(budget));
        this.out = out;
    }

    /** Takes some rows of the left input (0) or the right (1), and keeps the batch. Call only while no pairs are due. */
    public void add(int input, Batch rows) {
        if (!hasEnded[1 - input]) {
            kept.get(input).add(rows);
        }
        Iterator<Batch> partners = kept.get(1 - input).batches();
        if (rows.size() > 0 && partners.hasNext()) {
            pairing = new Pairing(input == 0, rows, partners);
        }
    }

    /** Call only while no pairs are due. */
    public void end(int input) {
        hasEnded[input] = true;
        kept.get(1 - input).close();
        if (hasEnded[1 - input]) {
            out.finish();
        }
    }

    /** Gives the next batch of the pairs that are due, and returns its size. That is zero if there are none. */
    public int step() {
        Pairing current = pairing;
        if (current == null) {
            return 0;
        }
        Cancellation.checkBetweenBatches();
        Batch pairs = current.next();
        pairing = current.hasNext() ? current : null;
        out.accept(pairs);
        return pairs.size();
    }

    /** One batch, and how far it has come among the other input's rows. */
    private final class Pairing {
        private final boolean isLeft;
        private final Batch own;
        private final Iterator<Batch> laterPartners;
        private Batch partners;
        private int ownRow;
        private int partnerRow;

        Pairing(boolean isLeft, Batch own, Iterator<Batch> allPartners) {
            this.isLeft = isLeft;
            this.own = own;
            this.partners = allPartners.next();
            this.laterPartners = allPartners;
        }

        boolean hasNext() {
            return partnerRow < partners.size() || laterPartners.hasNext();
        }

        Batch next() {
            if (partnerRow == partners.size()) {
                partners = laterPartners.next();
                partnerRow = 0;
            }
            int count = 0;
            for (; count < ownRows.length && partnerRow < partners.size(); count++) {
                ownRows[count] = ownRow;
                partnerRows[count] = partnerRow;
                if (++ownRow == own.size()) {
                    ownRow = 0;
                    partnerRow++;
                }
            }
            List<Vector> columns = new ArrayList<>(own.gather(ownRows, count).columns());
            columns.addAll(
                    isLeft ? columns.size() : 0,
                    partners.gather(partnerRows, count).columns());
            return new Batch(count, columns);
        }
    }
}
