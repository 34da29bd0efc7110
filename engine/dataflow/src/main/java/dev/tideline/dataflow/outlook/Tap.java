package dev.tideline.dataflow.outlook;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Sink;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Notes what a step on the gateway has given. */
final class Tap implements Sink {
    private final Sink out;
    private final long mostKeptRows;
    private final List<Batch> kept = new ArrayList<>();
    private long rows;
    private boolean finished;

    Tap(long mostKeptRows, Sink out) {
        this.mostKeptRows = mostKeptRows;
        this.out = out;
    }

    @Override
    public void accept(Batch batch) {
        rows += batch.size();
        if (rows > mostKeptRows) {
            kept.clear();
        } else if (batch.size() > 0) {
            kept.add(batch);
        }
        out.accept(batch);
    }

    @Override
    public void finish() {
        finished = true;
        out.finish();
    }

    long rows() {
        return rows;
    }

    boolean isFinished() {
        return finished;
    }

    /** All the step's rows, once it has given them, if they were few enough to keep. */
    Optional<List<Batch>> whole() {
        return finished && rows <= mostKeptRows ? Optional.of(kept) : Optional.empty();
    }
}
