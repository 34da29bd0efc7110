package dev.tideline.operators;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Sink;
import dev.tideline.plan.Plan;

/** LIMIT and OFFSET over rows in the order in which they arrive. */
public final class Limiter implements Sink {
    private final Runnable onSatisfied;
    private final Sink out;
    private long toSkip;
    private long toSend;
    private boolean satisfied;

    /**
     * @param onSatisfied called once, from {@link #accept} and after the last wanted row has been
     *     passed on, so that the input can be cut short. The input must still call {@link #finish}.
     */
    public Limiter(Plan.Limit limit, Runnable onSatisfied, Sink out) {
        this.onSatisfied = onSatisfied;
        this.out = out;
        toSkip = limit.offset();
        toSend = limit.count();
    }

    @Override
    public void accept(Batch batch) {
        int skipped = (int) Math.min(toSkip, batch.size());
        int count = (int) Math.min(toSend, batch.size() - skipped);
        toSkip -= skipped;
        toSend -= count;
        if (count > 0) {
            out.accept(count == batch.size() ? batch : Batches.slice(batch, skipped, count));
        }
        if (toSend == 0 && !satisfied) {
            satisfied = true;
            onSatisfied.run();
        }
    }

    @Override
    public void finish() {
        out.finish();
    }
}
