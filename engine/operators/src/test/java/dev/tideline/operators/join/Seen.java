package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import java.util.ArrayList;
import java.util.List;

/** What has arrived of one input. */
final class Seen {
    final List<List<Object>> rows = new ArrayList<>();
    boolean complete;

    void add(Batch batchOrEnd) {
        complete = batchOrEnd == null;
        for (int row = 0; !complete && row < batchOrEnd.size(); row++) {
            rows.add(batchOrEnd.row(row));
        }
    }
}
