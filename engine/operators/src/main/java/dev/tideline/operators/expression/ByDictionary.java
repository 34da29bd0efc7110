package dev.tideline.operators.expression;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import dev.tideline.operators.state.SizeHint;
import java.util.Collections;

/** An expression over one text column, computed once for each dictionary entry when that is less work. */
final class ByDictionary extends Evaluator {
    private final int column;
    private final Evaluator direct;

    /** How many rows came with the last dictionary, if they outnumbered its entries. */
    private final SizeHint usualRows;

    private Dictionary dictionary;
    private long rowsSeen;
    private boolean expectsManyRows;
    private boolean tried;
    /** A result for each entry, then one for NULL. */
    private Vector results;
    /** One for the entries whose result is TRUE, and zero for the others. */
    private byte[] passes;

    ByDictionary(int column, Evaluator direct, SizeHint usualRows) {
        this.usualRows = usualRows;
        this.column = column;
        this.direct = direct;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        return isTabulated(input) ? results.gather(entries(input), input.size()) : direct.evaluate(input);
    }

    @Override
    int select(ActiveRows input, int[] positions) {
        if (!isTabulated(input)) {
            return direct.select(input, positions);
        }
        if (passes == null) {
            passes = new byte[results.size()];
            long[] truth = ((LongVector) results).values();
            for (int entry = 0; entry < passes.length; entry++) {
                passes[entry] = results.isNull(entry) ? 0 : (byte) truth[entry];
            }
        }
        int[] entries = entries(input);
        int count = 0;
        for (int i = 0; i < input.size(); i++) {
            positions[count] = i;
            count += passes[entries[i]];
        }
        return count;
    }

    /** Tabulates a dictionary once it, or the one before it, has come with more rows than it has entries. */
    private boolean isTabulated(ActiveRows input) {
        Dictionary current = ((TextVector) input.batch().column(column)).dictionary();
        if (current != dictionary) {
            // A scan's next dictionary is likely to be used as the last was.
            expectsManyRows = usualRows.entries() > current.size();
            dictionary = current;
            rowsSeen = 0;
            tried = false;
            results = null;
            passes = null;
        }
        rowsSeen += input.size();
        usualRows.note(rowsSeen > dictionary.size() ? (int) Math.min(rowsSeen, Integer.MAX_VALUE) : 0);
        if (!tried && (expectsManyRows || rowsSeen > dictionary.size())) {
            tried = true;
            results = tabulate();
        }
        return results != null;
    }

    private Vector tabulate() {
        int size = dictionary.size() + 1;
        int[] codes = Masks.everyPosition(size);
        boolean[] nulls = new boolean[size];
        codes[size - 1] = 0;
        nulls[size - 1] = true;
        Vector entries = new TextVector(codes, dictionary, nulls, size);
        // Perhaps no row uses an entry that fails. The rows will tell.
        return Tentative.value(() -> direct.evaluate(new Batch(size, Collections.nCopies(column + 1, entries))))
                .orElse(null);
    }

    private int[] entries(ActiveRows input) {
        TextVector text = (TextVector) input.column(column);
        if (text.nulls() == null) {
            return text.codes();
        }
        int[] entries = new int[input.size()];
        for (int i = 0; i < entries.length; i++) {
            entries[i] = text.nulls()[i] ? dictionary.size() : text.codes()[i];
        }
        return entries;
    }
}
