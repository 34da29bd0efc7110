package dev.tideline.operators;

import java.util.ArrayList;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import java.util.List;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.PackedElements;
import dev.tideline.plan.Plan;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Sink;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
/** Gives each row once for each element of its arrays, a batch at a time, however long they are. */
public final class Unnesting implements Sink {
    private final List<Integer> arrays;
    private final List<Type> elementTypes;
    private final Sink out;

    // For each row that has not gone on yet: its input row, its place, and where its element of each array starts.
    private final int[] rows = new int[Batch.USUAL_ROWS];
    private final long[] places = new long[Batch.USUAL_ROWS];
    private final int[][] starts;

    public Unnesting(Plan.Unnest step, Sink out) {
        this.arrays = step.arrays();
        this.elementTypes = arrays.stream().map(step.input().types()::get).map(Type::element).toList();
        this.out = out;
        this.starts = new int[arrays.size()][Batch.USUAL_ROWS];
    }

    @Override
    public void accept(Batch batch) {
        TextVector[] packed = batch.columns(arrays).stream().map(TextVector.class::cast).toArray(TextVector[]::new);
        send(batch, packed.length == 1 ? spread(batch, packed[0]) : spreadSideBySide(batch, packed));
    }

    @Override
    public void finish() {
        out.finish();
    }

    /** Sends the full batches, and returns how many rows are left over. */
    private int spread(Batch batch, TextVector packed) {
        byte[] bytes = packed.dictionary().bytes();
        int[] offsets = packed.dictionary().offsets();
        int[] codes = packed.codes();
        int[] itsStarts = starts[0];
        int count = 0;
        for (int row = 0; row < batch.size(); row++) {
            int end = packed.isNull(row) ? 0 : offsets[codes[row] + 1];
            for (int at = offsets[codes[row]], place = 1; at < end; at = PackedArray.next(bytes, at), place++) {
                itsStarts[count] = at;
                count = added(batch, count, row, place);
            }
        }
        return count;
    }

    private int spreadSideBySide(Batch batch, TextVector[] packed) {
        int[] next = new int[packed.length];
        Utf8Span[] spans = new Utf8Span[packed.length];
        int count = 0;
        for (int row = 0; row < batch.size(); row++) {
            int longest = 0;
            for (int array = 0; array < packed.length; array++) {
                spans[array] = packed[array].isNull(row) ? PackedArray.EMPTY : Utf8Span.of(packed[array], row);
                next[array] = spans[array].from();
                longest = Math.max(longest, PackedArray.count(spans[array]));
            }
            for (int place = 1; place <= longest; place++) {
                for (int array = 0; array < packed.length; array++) {
                    boolean hasEnded = next[array] == spans[array].to();
                    starts[array][count] = hasEnded ? PackedElements.ABSENT : next[array];
                    next[array] = hasEnded ? next[array] : PackedArray.next(spans[array].bytes(), next[array]);
                }
                count = added(batch, count, row, place);
            }
        }
        return count;
    }

    private int added(Batch input, int count, int row, int place) {
        rows[count] = row;
        places[count] = place;
        if (count + 1 < Batch.USUAL_ROWS) {
            return count + 1;
        }
        send(input, count + 1);
        return 0;
    }

    private void send(Batch input, int count) {
        Cancellation.check();
        if (count == 0) {
            return;
        }
        try (Scratchpad scratchpad = Scratchpad.openFor(out)) {
            List<Vector> columns = new ArrayList<>(scratchpad.gather(input, rows, count).columns());
            for (int array = 0; array < starts.length; array++) {
                byte[] bytes = ((TextVector) input.column(arrays.get(array))).dictionary().bytes();
                columns.add(PackedElements.read(bytes, starts[array], count, elementTypes.get(array).layout(), scratchpad));
            }
            long[] itsPlaces = scratchpad.longs(count);
            System.arraycopy(places, 0, itsPlaces, 0, count);
            columns.add(new LongVector(itsPlaces, null, count));
            out.accept(new Batch(count, columns));
        }
    }
}
