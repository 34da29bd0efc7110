package dev.tideline.operators.sort;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Scratchpad;
import dev.tideline.plan.SortKey;
import java.util.List;

/** The last row of a top-N so far. No row that sorts after it can be in the result. */
final class Cutoff {
    /** Rows that tie for longer, as long texts may, are left to the sort. */
    private static final int MAX_FIELDS = 32;

    private final List<SortKey> keys;
    private final Batch last;

    Cutoff(List<SortKey> keys, Batch sorted) {
        this.keys = keys;
        this.last = Batches.trimmed(Batches.slice(sorted, sorted.size() - 1, 1));
    }

    /** Drops rows that sort after it. A field is read only for the rows that tie on all before it. Equal rows keep their order. */
    Batch contenders(Batch batch) {
        try (Scratchpad scratchpad = Scratchpad.open()) {
            long[] words = scratchpad.longs(batch.size());
            int[] tied = scratchpad.ints(batch.size());
            int[] kept = scratchpad.ints(batch.size());
            int ties = batch.size();
            int count = 0;
            for (int row = 0; row < ties; row++) {
                tied[row] = row;
            }
            long[] bound = new long[1];
            SortField field = SortField.FIRST;
            for (int fields = 0; ties > 0 && fields < MAX_FIELDS && field.exists(keys); fields++) {
                boolean goesOn = spell(field, last, new int[1], 1, bound);
                if (field.matters(keys, batch) || field.matters(keys, last)) {
                    spell(field, batch, tied, ties, words);
                    int stillTied = 0;
                    for (int i = 0; i < ties; i++) {
                        if (words[i] == bound[0]) {
                            tied[stillTied++] = tied[i];
                        } else if (words[i] < bound[0]) {
                            kept[count++] = tied[i];
                        }
                    }
                    ties = stillTied;
                }
                field = field.next(goesOn);
            }
            System.arraycopy(tied, 0, kept, count, ties);
            return count + ties == batch.size() ? batch : batch.gather(kept, count + ties);
        }
    }

    private boolean spell(SortField field, Batch batch, int[] rows, int count, long[] words) {
        boolean goesOn = field.spell(keys, batch, rows, 0, count, words);
        field.blankNulls(keys, batch, rows, 0, count, words, 0);
        return goesOn;
    }
}
