package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Scratchpad;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.spill.SpillableTable;
import dev.tideline.operators.state.Room;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/** A {@link SetOperator}'s table: for each distinct row, its left copies less its right copies. */
final class Surplus implements SpillableTable {
    static final int LEFT = 1;
    static final int RIGHT = -1;

    private final GroupHashTable table;
    private final boolean intersects;
    private final Sink out;
    private GroupHashTable.Finder finder;
    private long[] copies = Room.NO_LONGS;
    private int[] groups = Room.NO_INTS;
    private int[] emitted = Room.NO_INTS;

    Surplus(List<Type> types, boolean intersects, Sink out) {
        this.table = GroupHashTable.of(types);
        this.intersects = intersects;
        this.out = out;
    }

    void add(Batch batch, int sign) {
        insert(batch.columns(), batch.size());
        count(batch, sign, true);
    }

    /** For when the other input is finished, so that a row that cancels nothing has no later row to wait for. */
    void cancel(Batch batch, int sign) {
        groups = Room.ensure(groups, batch.size());
        finder = finder == null ? table.finder() : finder;
        finder.find(batch.columns(), batch.size(), groups);
        count(batch, sign, false);
    }

    void emitLeftCopies() {
        emit(size(), group -> group, this::takeLeftCopies);
    }

    /** Only those of the rows that pass a test. */
    void emitLeftCopies(Evaluator test) {
        for (int from = 0; from < size(); from += Batch.USUAL_ROWS) {
            int count = Math.min(Batch.USUAL_ROWS, size() - from);
            int[] some = Room.sequence(from, count);
            int[] chosen = new int[count];
            int passed = test.select(new Batch(count, table.keys(some, count)), chosen);
            emit(passed, entry -> some[chosen[entry]], entry -> takeLeftCopies(some[chosen[entry]]));
        }
    }

    private long takeLeftCopies(int group) {
        long left = Math.max(0, copies[group]);
        copies[group] -= left;
        return left;
    }

    @Override
    public void export(Consumer<Batch> rows) {
        for (int from = 0; from < size(); from += Batch.USUAL_ROWS) {
            int count = Math.min(Batch.USUAL_ROWS, size() - from);
            List<Vector> columns = table.keys(Room.sequence(from, count), count);
            columns.add(new LongVector(Arrays.copyOfRange(copies, from, from + count), null, count));
            rows.accept(new Batch(count, columns));
        }
    }

    @Override
    public void merge(Batch exported) {
        insert(exported.columns().subList(0, table.columns()), exported.size());
        long[] more = ((LongVector) exported.columns().getLast()).values();
        emit(exported.size(), row -> groups[row], row -> {
            long before = copies[groups[row]];
            copies[groups[row]] += more[row];
            boolean cancels = Long.signum(before) * Long.signum(more[row]) < 0;
            return intersects && cancels ? Math.min(Math.abs(before), Math.abs(more[row])) : 0;
        });
    }

    @Override
    public int size() {
        return table.size();
    }

    @Override
    public long retainedBytes() {
        return table.retainedBytes() + 8L * copies.length;
    }

    private void insert(List<Vector> keys, int count) {
        groups = Room.ensure(groups, count);
        table.insert(keys, count, groups);
        copies = Room.ensure(copies, table.size());
    }

    private void count(Batch batch, int sign, boolean keepsRest) {
        int[] rows = emitted = Room.ensure(emitted, batch.size());
        boolean emitsRest = !intersects && sign == LEFT && !keepsRest;
        int count = count(batch.size(), sign, keepsRest ? 1 : 0, intersects ? 1 : 0, emitsRest ? 1 : 0);
        if (count > 0) {
            try (Scratchpad scratchpad = Scratchpad.openFor(out)) {
                out.accept(withOneZero(scratchpad.gather(batch, rows, count)));
            }
        }
    }

    /** Lists the rows to emit. Whether a row cancels another cannot be predicted, so the flags are numbers and nothing branches. */
    private int count(int size, int sign, int keepsRest, int emitsCancelled, int emitsRest) {
        long[] copies = this.copies = Room.ensure(this.copies, 1);
        int[] groups = this.groups;
        int[] rows = emitted;
        int count = 0;
        for (int row = 0; row < size; row++) {
            int isPresent = ~groups[row] >> 31;
            int group = groups[row] & isPresent;
            int cancels = (int) (copies[group] * sign >>> 63) & isPresent;
            copies[group] += sign * (cancels | keepsRest);
            rows[count] = row;
            count += cancels & emitsCancelled | ~cancels & emitsRest;
        }
        return count;
    }

    /** As the table's own keys are. Which of two equal rows leaves depends on their arrival, and a retry must not show that. */
    private static Batch withOneZero(Batch rows) {
        List<Vector> columns = new ArrayList<>(rows.columns());
        columns.replaceAll(column -> column instanceof DoubleVector doubles
                ? new DoubleVector(
                        Arrays.stream(doubles.values(), 0, rows.size())
                                .map(value -> value + 0.0)
                                .toArray(),
                        doubles.nulls(),
                        rows.size())
                : column);
        return new Batch(rows.size(), columns);
    }

    /** For each of some entries in turn, emits its group's row so many times. */
    private void emit(int entries, IntUnaryOperator groupOf, IntToLongFunction timesOf) {
        int[] chosen = Room.NO_INTS;
        int count = 0;
        for (int entry = 0; entry < entries; entry++) {
            for (long times = timesOf.applyAsLong(entry); times > 0; times--) {
                chosen = Room.ensure(chosen, count + 1);
                chosen[count++] = groupOf.applyAsInt(entry);
                if (count == Batch.USUAL_ROWS) {
                    Cancellation.check();
                    out.accept(new Batch(count, table.keys(chosen, count)));
                    count = 0;
                }
            }
        }
        if (count > 0) {
            out.accept(new Batch(count, table.keys(chosen, count)));
        }
    }
}
