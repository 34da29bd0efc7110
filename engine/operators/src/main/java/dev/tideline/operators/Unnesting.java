package dev.tideline.operators;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Gives each row once for each element of its arrays, a batch at a time, however long they are. */
public final class Unnesting implements Sink {
    private final List<Integer> arrays;
    private final List<Type> elementTypes;
    private final Sink out;

    public Unnesting(Plan.Unnest step, Sink out) {
        this.arrays = step.arrays();
        this.elementTypes = arrays.stream()
                .map(step.input().types()::get)
                .map(Type::element)
                .toList();
        this.out = out;
    }

    @Override
    public void accept(Batch batch) {
        Vector[] packed = batch.columns(arrays).toArray(Vector[]::new);
        Utf8Span[] spans = new Utf8Span[packed.length];
        int[] next = new int[packed.length];
        Output output = new Output(batch);
        for (int row = 0; row < batch.size(); row++) {
            boolean more = false;
            for (int array = 0; array < packed.length; array++) {
                spans[array] = packed[array].isNull(row) ? PackedArray.EMPTY : Utf8Span.of(packed[array], row);
                next[array] = spans[array].from();
                more |= spans[array].length() > 0;
            }
            for (long place = 1; more; place++) {
                more = false;
                for (int array = 0; array < packed.length; array++) {
                    if (next[array] == spans[array].to()) {
                        output.elements[array].addNull();
                    } else {
                        next[array] = PackedArray.read(
                                spans[array].bytes(),
                                next[array],
                                elementTypes.get(array).layout(),
                                output.elements[array]);
                        more |= next[array] < spans[array].to();
                    }
                }
                if (output.addAndIsFull(row, place)) {
                    output.send();
                    output = new Output(batch);
                }
            }
        }
        output.send();
    }

    @Override
    public void finish() {
        out.finish();
    }

    /** The rows that have not gone on yet. */
    private final class Output {
        private final Batch input;
        private final VectorBuilder[] elements =
                elementTypes.stream().map(VectorBuilder::new).toArray(VectorBuilder[]::new);
        private final VectorBuilder places = new VectorBuilder(Type.BIGINT);
        private final int[] rows = new int[Batch.USUAL_ROWS];

        Output(Batch input) {
            this.input = input;
        }

        boolean addAndIsFull(int row, long place) {
            rows[places.size()] = row;
            places.addLong(place);
            return places.size() == rows.length;
        }

        void send() {
            Cancellation.check();
            if (places.size() > 0) {
                List<Vector> columns =
                        new ArrayList<>(input.gather(rows, places.size()).columns());
                Arrays.stream(elements).map(VectorBuilder::build).forEach(columns::add);
                columns.add(places.build());
                out.accept(new Batch(places.size(), columns));
            }
        }
    }
}
