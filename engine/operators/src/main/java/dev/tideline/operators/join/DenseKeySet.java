package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.operators.state.Reservation;
import dev.tideline.plan.JoinKind;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The right input of a semi or anti join on one whole number, as a bit for each number in its range. Every node builds a
 * broadcast table for itself, and this one takes no index and stays in the processor's cache.
 */
final class DenseKeySet implements DirectTable {
    /** An index would take as much. */
    private static final int MAX_BITS_PER_ROW = 256;

    private static final int MAX_BITS = 1 << 27;

    private final JoinShape shape;
    private final Sightings sightings;
    private final long least;
    private final long lastPlace;
    private final long[] taken;

    private DenseKeySet(JoinShape shape, List<Batch> right, long least, long greatest) {
        this.shape = shape;
        this.sightings = new Sightings(shape.right());
        this.least = least;
        this.lastPlace = greatest - least;
        this.taken = new long[(int) (lastPlace / Long.SIZE) + 1];
        for (Batch batch : right) {
            sightings.note(batch);
            add(DirectTable.keys(batch, shape.right()), batch.size());
        }
    }

    /** Empty if the join or its rows do not suit. */
    static Optional<DirectTable> of(JoinShape shape, List<Batch> right, Reservation memory) {
        if (!shape.keysSuffice()
                || shape.right().strictKeys().isEmpty()
                || shape.keyTypes().size() != 1
                || shape.keyTypes().getFirst().layout() != Type.Layout.LONG) {
            return Optional.empty();
        }
        long[] bounds = {Long.MAX_VALUE, Long.MIN_VALUE};
        long rows = 0;
        for (Batch batch : right) {
            widen(bounds, DirectTable.keys(batch, shape.right()), batch.size());
            rows += batch.size();
        }
        long span = bounds[1] - bounds[0];
        if (bounds[0] > bounds[1] || Long.compareUnsigned(span, Math.min(MAX_BITS_PER_ROW * rows, MAX_BITS)) >= 0) {
            return Optional.empty();
        }
        memory.resize(span / Byte.SIZE + Long.BYTES);
        return Optional.of(new DenseKeySet(shape, right, bounds[0], bounds[1]));
    }

    @Override
    public Sink probe(JoinOutput out) {
        return Sink.of(batch -> join(batch, out), out.sink()::finish);
    }

    @Override
    public long[] keys() {
        return DirectTable.keysAt(
                taken, least, Arrays.stream(taken).mapToInt(Long::bitCount).sum());
    }

    private static void widen(long[] bounds, LongVector keys, int count) {
        long[] values = keys.values();
        boolean[] nulls = keys.nulls();
        long least = bounds[0];
        long greatest = bounds[1];
        for (int row = 0; row < count; row++) {
            if (nulls == null || !nulls[row]) {
                least = Math.min(least, values[row]);
                greatest = Math.max(greatest, values[row]);
            }
        }
        bounds[0] = least;
        bounds[1] = greatest;
    }

    private void add(LongVector keys, int count) {
        long[] values = keys.values();
        boolean[] nulls = keys.nulls();
        for (int row = 0; row < count; row++) {
            if (nulls == null || !nulls[row]) {
                int place = (int) (values[row] - least);
                taken[place >>> 6] |= 1L << place;
            }
        }
    }

    private void join(Batch left, JoinOutput out) {
        boolean[] matched = find(DirectTable.keys(left, shape.left()), left.size());
        if (shape.kind() == JoinKind.SEMI) {
            out.rows(left, matched);
        } else {
            out.unmatched(left, matched, sightings);
        }
    }

    private boolean[] find(LongVector keys, int count) {
        long[] values = keys.values();
        boolean[] matched = new boolean[count];
        for (int row = 0; row < count; row++) {
            long distance = values[row] - least;
            int inside = ~(int) ((distance | (lastPlace - distance)) >> 63);
            int place = (int) distance & inside;
            matched[row] = ((int) (taken[place >>> 6] >>> place) & inside & 1) != 0;
        }
        boolean[] nulls = keys.nulls();
        for (int row = 0; nulls != null && row < count; row++) {
            matched[row] &= !nulls[row];
        }
        return matched;
    }
}
