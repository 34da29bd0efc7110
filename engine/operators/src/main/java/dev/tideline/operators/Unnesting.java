package dev.tideline.operators;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.PackedElements;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Slices;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Gives each row once for each element of its arrays, a batch at a time, however long they are. */
public final class Unnesting implements Sink {
    private static final int MOST_COPIED_BYTES = 1 << 20;

    private final List<Integer> arrays;
    private final List<Integer> series;
    private final List<Type> elementTypes;
    private final Sink out;

    public Unnesting(Plan.Unnest step, Sink out) {
        this.arrays = step.arrays();
        this.series = step.series();
        this.elementTypes = arrays.stream()
                .map(step.input().types()::get)
                .map(Type::element)
                .toList();
        this.out = out;
    }

    @Override
    public void accept(Batch batch) {
        try (Output output = new Output(batch)) {
            if (arrays.size() == 1 && series.isEmpty()) {
                int firstRow = 0;
                for (Batch slice :
                        Slices.writtenOut(new Batch(batch.size(), batch.columns(arrays)), MOST_COPIED_BYTES)) {
                    spread((TextVector) slice.column(0), firstRow, output);
                    firstRow += slice.size();
                }
            } else {
                spreadSideBySide(batch.columns(arrays).toArray(Vector[]::new), output);
            }
            output.send();
        }
    }

    @Override
    public void finish() {
        out.finish();
    }

    /** The arrays are laid end to end and walked as one, since where each ends cannot be predicted. */
    private static void spread(TextVector packed, int firstRow, Output output) {
        int[] owners = new int[packed.size()];
        int[] codes = new int[packed.size()];
        int count = 0;
        for (int row = 0; row < packed.size(); row++) {
            owners[count] = firstRow + row;
            codes[count] = packed.codes()[row];
            count += packed.isNull(row) || packed.dictionary().length(codes[count]) == 0 ? 0 : 1;
        }
        if (count == 0) {
            return;
        }
        output.elements[0].prefetch(packed);
        boolean inOrder = Dictionary.areConsecutive(codes, count);
        Dictionary joined = inOrder ? packed.dictionary() : packed.dictionary().gather(codes, count);
        output.spread(joined, inOrder ? codes[0] : 0, owners, count);
    }

    private void spreadSideBySide(Vector[] packed, Output output) {
        Walk[] walks = new Walk[packed.length];
        Arrays.setAll(walks, array -> series.contains(array) ? new Count() : new Elements());
        for (int row = 0; row < packed[0].size(); row++) {
            boolean more = false;
            for (int array = 0; array < packed.length; array++) {
                walks[array].begin(packed[array].isNull(row) ? PackedArray.EMPTY : Utf8Span.of(packed[array], row));
                more |= walks[array].hasNext();
            }
            for (long place = 1; more; place++) {
                more = false;
                for (int array = 0; array < packed.length; array++) {
                    if (walks[array].hasNext()) {
                        walks[array].addNext(output.elements[array]);
                        more |= walks[array].hasNext();
                    } else {
                        output.elements[array].addNull();
                    }
                }
                output.endRow(row, place);
            }
        }
    }

    /** Goes through one row's array. */
    private interface Walk {
        void begin(Utf8Span array);

        boolean hasNext();

        void addNext(PackedElements out);
    }

    private static final class Elements implements Walk {
        private Utf8Span array = PackedArray.EMPTY;
        private int next;

        @Override
        public void begin(Utf8Span given) {
            array = given;
            next = given.from();
        }

        @Override
        public boolean hasNext() {
            return next < array.to();
        }

        @Override
        public void addNext(PackedElements out) {
            next = out.add(array.bytes(), next);
        }
    }

    /** A lone NULL stands for a series whose error is put off, and gives one row, as it does for any array. */
    private static final class Count implements Walk {
        private boolean hasNext;
        private boolean isNull;
        private long next;
        private long stop;
        private long step;

        @Override
        public void begin(Utf8Span bounds) {
            hasNext = bounds.length() > 0;
            isNull = hasNext && PackedArray.isNull(bounds.bytes(), bounds.from());
            if (hasNext && !isNull) {
                byte[] bytes = bounds.bytes();
                int second = PackedArray.next(bytes, bounds.from());
                next = PackedArray.readLong(bytes, bounds.from());
                stop = PackedArray.readLong(bytes, second);
                step = PackedArray.readLong(bytes, PackedArray.next(bytes, second));
                hasNext = step > 0 ? next <= stop : next >= stop;
            }
        }

        @Override
        public boolean hasNext() {
            return hasNext;
        }

        @Override
        public void addNext(PackedElements out) {
            if (isNull) {
                out.addNull();
                hasNext = false;
                return;
            }
            out.addLong(next);
            // The distance that is left may not fit a signed long.
            hasNext = Long.compareUnsigned(step > 0 ? stop - next : next - stop, Math.abs(step)) >= 0;
            next += step;
        }
    }

    /** The rows that have not gone on yet. */
    private final class Output implements AutoCloseable {
        private final Batch input;
        private final PackedElements[] elements = new PackedElements[arrays.size()];
        private final int[] rows;
        private Scratchpad scratchpad;
        private long[] places;
        private int size;

        // Those of the last element.
        private int array;
        private int place;

        Output(Batch input) {
            this.input = input;
            // An element takes at least a byte.
            long most = series.isEmpty() ? 1 : Batch.USUAL_ROWS;
            for (int row = 0; row < input.size() && most < Batch.USUAL_ROWS; row++) {
                for (int array : arrays) {
                    most += Utf8Span.of(input.column(array), row).length();
                }
            }
            this.rows = new int[(int) Math.min(most, Batch.USUAL_ROWS)];
            begin();
        }

        void endRow(int row, long itsPlace) {
            rows[size] = row;
            places[size++] = itsPlace;
            sendIfFull();
        }

        /** @param owners the row of each of so many entries from the first on, none of which is empty */
        void spread(Dictionary joined, int first, int[] owners, int count) {
            int[] offsets = joined.offsets();
            // One where an array begins. The last stands for all later places.
            byte[] begins = new byte[offsets[first + count - 1] - offsets[first] + 2];
            for (int entry = first; entry < first + count; entry++) {
                begins[offsets[entry] - offsets[first]] = 1;
            }
            array = -1;
            for (int at = offsets[first]; at < offsets[first + count]; ) {
                at = elements[0].addAll(joined.bytes(), at, offsets[first + count], rows);
                findOwners(begins, offsets[first], owners);
                sendIfFull();
            }
        }

        /** Replaces each new element's start with its row, and numbers it, without a branch. */
        private void findOwners(byte[] begins, int origin, int[] owners) {
            int[] starts = rows;
            long[] numbers = places;
            int current = array;
            int number = place;
            int end = elements[0].size();
            for (int at = size; at < end; at++) {
                int isSame = begins[Math.min(starts[at] - origin, begins.length - 1)] - 1;
                current += 1 + isSame;
                number = (number & isSame) + 1;
                starts[at] = owners[current];
                numbers[at] = number;
            }
            array = current;
            place = number;
            size = end;
        }

        private void sendIfFull() {
            if (size == rows.length) {
                send();
                close();
                begin();
            }
        }

        void send() {
            Cancellation.check();
            if (size > 0) {
                List<Vector> columns =
                        new ArrayList<>(scratchpad.gather(input, rows, size).columns());
                Arrays.stream(elements).map(PackedElements::build).forEach(columns::add);
                columns.add(new LongVector(places, null, size));
                out.accept(new Batch(size, columns));
            }
        }

        @Override
        public void close() {
            scratchpad.close();
        }

        private void begin() {
            scratchpad = Scratchpad.openFor(out);
            places = scratchpad.longs(rows.length);
            for (int array = 0; array < elements.length; array++) {
                elements[array] = new PackedElements(elementTypes.get(array).layout(), rows.length, scratchpad);
            }
            size = 0;
        }
    }
}
