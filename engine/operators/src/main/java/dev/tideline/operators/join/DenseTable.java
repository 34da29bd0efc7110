package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.scan.RuntimeFilter;
import dev.tideline.operators.state.Reservation;
import dev.tideline.plan.JoinKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The right input of an inner join on one whole number that is unique and fills much of its range, as the key of a
 * dimension does. Each row lies at its key's distance from the least, so there is no index to build or to look in. Immutable.
 */
final class DenseTable implements DirectTable {
    private static final int MOST_PLACES_PER_ROW = 4;

    /** So many values stay in the processor's cache, however few of them are rows'. */
    private static final int FREE_VALUES = 1 << 16;

    /** Fewer rows make an index that is as quick, and smaller. */
    private static final int LEAST_ROWS = 64;

    private static final int MOST_PLACES = 1 << 24;

    /** Its row's number, and two copies of one column's value. */
    private static final int BYTES_PER_PLACE_WHILE_FILLING = Integer.BYTES + 2 * Long.BYTES;

    private final JoinShape shape;
    private final long least;
    private final int places;
    private final int rows;

    /** A bit for each place that has a row. */
    private final long[] taken;

    /** Null for the key, which is read from its twin. */
    private final @Nullable StoredColumn[] columns;

    private DenseTable(
            JoinShape shape, long least, int places, int rows, long[] taken, @Nullable StoredColumn[] columns) {
        this.shape = shape;
        this.least = least;
        this.places = places;
        this.rows = rows;
        this.taken = taken;
        this.columns = columns;
    }

    /** Empty if the join or its rows do not suit. */
    static Optional<DenseTable> of(JoinShape shape, List<Batch> right, Reservation memory) {
        if (!suits(shape)) {
            return Optional.empty();
        }
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        long rows = 0;
        for (Batch batch : right) {
            LongVector keys = DirectTable.keys(batch, shape.right());
            if (keys.nulls() != null) {
                return Optional.empty();
            }
            long[] values = keys.values();
            for (int row = 0, count = batch.size(); row < count; row++) {
                least = Math.min(least, values[row]);
                greatest = Math.max(greatest, values[row]);
            }
            rows += batch.size();
        }
        int freePlaces = FREE_VALUES / Math.max(1, shape.right().types().size() - 1);
        long mostPlaces = Math.clamp(MOST_PLACES_PER_ROW * rows, freePlaces, MOST_PLACES);
        if (rows < LEAST_ROWS || rows > MOST_PLACES || Long.compareUnsigned(greatest - least, mostPlaces) >= 0) {
            return Optional.empty();
        }
        int places = (int) (greatest - least) + 1;
        DenseTable table = new DenseTable(
                shape,
                least,
                places,
                (int) rows,
                new long[Math.ceilDiv(places, Long.SIZE)],
                new StoredColumn[shape.right().types().size()]);
        return table.tryToFill(right, memory) ? Optional.of(table) : Optional.empty();
    }

    private static boolean suits(JoinShape shape) {
        return shape.kind() == JoinKind.INNER
                && shape.residual() == null
                && shape.keyTypes().size() == 1
                && shape.keyTypes().getFirst().layout() == Type.Layout.LONG;
    }

    /** The same arrays, for another join to the same rows. Empty unless it would have made the very same. */
    Optional<DenseTable> sharedWith(JoinShape other) {
        return suits(other)
                        && other.right().keys().equals(shape.right().keys())
                        && other.right().types().equals(shape.right().types())
                ? Optional.of(new DenseTable(other, least, places, rows, taken, columns))
                : Optional.empty();
    }

    long retainedBytes() {
        long bytes = (long) Long.BYTES * taken.length;
        for (StoredColumn column : columns) {
            bytes += column == null ? 0 : column.retainedBytes();
        }
        return bytes;
    }

    /** It has a bit for each key already. */
    RuntimeFilter filter(int column) {
        return new RuntimeFilter(column, least, least + (places - 1), true, taken);
    }

    @Override
    public Sink probe(JoinOutput out) {
        return Sink.of(batch -> join(batch, out), out.sink()::finish);
    }

    @Override
    public long[] keys() {
        return DirectTable.keysAt(taken, least, rows);
    }

    /** False if a key is repeated. */
    private boolean tryToFill(List<Batch> right, Reservation memory) {
        long bytes = (long) Long.BYTES * taken.length;
        long passingBytes = (long) BYTES_PER_PLACE_WHILE_FILLING * places;
        memory.resize(bytes + passingBytes);
        int[] rowAtPlace = new int[places];
        int before = 0;
        for (Batch batch : right) {
            if (!tryToPlace(DirectTable.keys(batch, shape.right()).values(), batch.size(), before, rowAtPlace)) {
                return false;
            }
            before += batch.size();
        }
        for (int column = 0; column < columns.length; column++) {
            if (shape.right().twins()[column] >= 0) {
                continue;
            }
            StoredColumn stored = StoredColumn.of(shape.right().types().get(column));
            int at = 0;
            for (Batch batch : right) {
                Cancellation.check();
                stored.append(batch.column(column), batch.size(), at);
                at += batch.size();
                memory.resizeTable(bytes + passingBytes + stored.retainedBytes());
            }
            stored.reorder(rowAtPlace);
            bytes += stored.retainedBytes();
            columns[column] = stored;
        }
        memory.resize(bytes);
        return true;
    }

    private boolean tryToPlace(long[] keys, int count, int before, int[] rowAtPlace) {
        for (int row = 0; row < count; row++) {
            int place = (int) (keys[row] - least);
            if (isTaken(place) != 0) {
                return false;
            }
            taken[place >>> 6] |= 1L << place;
            rowAtPlace[place] = before + row;
        }
        return true;
    }

    private void join(Batch left, JoinOutput out) {
        LongVector keys = DirectTable.keys(left, shape.left());
        try (Scratchpad own = Scratchpad.open();
                Scratchpad forOutput = Scratchpad.openFor(out.sink())) {
            int[] found = own.ints(left.size());
            Batch matched = left;
            if (rows < places || keys.nulls() != null || !findAll(keys.values(), left.size(), found)) {
                int[] matching = own.ints(left.size());
                int count = findSome(keys, left.size(), found, matching);
                matched = count == left.size() ? left : forOutput.gather(left, matching, count);
            }
            if (matched.size() == 0) {
                return;
            }
            List<Vector> joined = new ArrayList<>(matched.columns());
            for (StoredColumn column : columns) {
                joined.add(
                        column == null
                                ? DirectTable.keys(matched, shape.left())
                                : column.gather(found, matched.size(), forOutput));
            }
            out.rows(new Batch(matched.size(), joined));
        }
    }

    /** For a table with no gaps. False unless every key is in its range. */
    private boolean findAll(long[] keys, int count, int[] found) {
        long first = least;
        long last = places - 1L;
        long signs = 0;
        for (int row = 0; row < count; row++) {
            long place = keys[row] - first;
            signs |= place | (last - place);
            found[row] = (int) place;
        }
        return signs >= 0;
    }

    /** Lists the rows that match, and their places, and returns how many they are. */
    private int findSome(LongVector keys, int count, int[] found, int[] matching) {
        long[] values = keys.values();
        boolean[] nulls = keys.nulls();
        long last = places - 1L;
        int listed = 0;
        for (int row = 0; row < count; row++) {
            long distance = values[row] - least;
            int inside = ~(int) ((distance | (last - distance)) >> 63);
            int place = (int) distance & inside;
            found[listed] = place;
            matching[listed] = row;
            listed += isTaken(place) & inside & (nulls != null && nulls[row] ? 0 : 1);
        }
        return listed;
    }

    /** One or zero. */
    private int isTaken(int place) {
        return (int) (taken[place >>> 6] >>> place) & 1;
    }
}
