package dev.tideline.operators.recursion;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.spill.SpillableTable;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Plan;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Found rows of any types, in a table that can spill. */
final class FoundTable implements FoundSet, SpillableTable {
    private final GroupHashTable keys;

    /** Null for a plain UNION, where all the rows of a key are equal. */
    private final BestValues values;

    private GroupHashTable.Finder finder;

    /** A bit for each group, so that a round with few new rows among many finds them quickly. */
    private long[] isNew = Room.NO_LONGS;

    private int[] groups = Room.NO_INTS;

    FoundTable(Plan.Recursion recursion) {
        values = recursion
                .best()
                .map(best -> new BestValues(recursion.types(), best))
                .orElse(null);
        keys = GroupHashTable.of(values == null ? recursion.types() : values.keyTypes());
    }

    int keyColumns() {
        return keys.columns();
    }

    @Override
    public void addDerived(Batch batch) {
        insert(keysOf(batch), batch.size());
        if (values != null) {
            values.improve(groups, values.of(batch), batch.size(), isNew);
        }
    }

    @Override
    public void addFound(Batch batch) {
        insert(keysOf(batch), batch.size());
        offerFound(batch);
    }

    /** Takes in rows of earlier rounds, once no more will be derived. Those of other keys need not be kept. */
    void strikeOut(Batch found) {
        groups = Room.ensure(groups, found.size());
        finder = finder == null ? keys.finder() : finder;
        finder.find(keysOf(found), found.size(), groups);
        offerFound(found);
    }

    @Override
    public void startRound() {
        Arrays.fill(isNew, 0);
    }

    @Override
    public void forEachNew(Consumer<Batch> out) {
        for (int word = 0; word < isNew.length; ) {
            Cancellation.check();
            int[] chosen = new int[Math.min(Batch.USUAL_ROWS, size() + Long.SIZE)];
            int count = 0;
            for (; word < isNew.length && count + Long.SIZE <= chosen.length; word++) {
                for (long bits = isNew[word]; bits != 0; bits &= bits - 1) {
                    chosen[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                }
            }
            if (count > 0) {
                List<Vector> columns = keys.keys(chosen, count);
                out.accept(values == null ? new Batch(count, columns) : values.rows(columns, chosen, count));
            }
        }
    }

    @Override
    public void export(Consumer<Batch> rows) {
        for (int from = 0; from < size(); from += Batch.USUAL_ROWS) {
            int count = Math.min(Batch.USUAL_ROWS, size() - from);
            int[] chosen = Room.sequence(from, count);
            List<Vector> columns = keys.keys(chosen, count);
            if (values != null) {
                columns.add(values.gather(chosen, count));
            }
            long[] marks = new long[count];
            for (int row = 0; row < count; row++) {
                marks[row] = isNew[(from + row) / Long.SIZE] >>> from + row & 1;
            }
            columns.add(new LongVector(marks, null, count));
            rows.accept(new Batch(count, columns));
        }
    }

    @Override
    public void merge(Batch exported) {
        insert(exported.columns().subList(0, keys.columns()), exported.size());
        long[] marks = ((LongVector) exported.columns().getLast()).values();
        for (int row = 0; row < exported.size(); row++) {
            offer(groups[row], exported.column(keys.columns()), row, marks[row] == 0);
        }
    }

    @Override
    public int size() {
        return keys.size();
    }

    @Override
    public long retainedBytes() {
        return keys.retainedBytes() + 8L * isNew.length + (values == null ? 0 : values.retainedBytes());
    }

    private List<Vector> keysOf(Batch batch) {
        return values == null ? batch.columns() : values.keysOf(batch);
    }

    /** A key that was not there starts as new. */
    private void insert(List<Vector> columns, int count) {
        int before = size();
        groups = Room.ensure(groups, count);
        keys.insert(columns, count, groups);
        isNew = Room.ensure(isNew, Math.ceilDiv(size(), Long.SIZE));
        for (int group = before, end = size(); group < end; group++) {
            isNew[group / Long.SIZE] |= 1L << group;
        }
        if (values != null) {
            values.makeRoom(size());
        }
    }

    private void offerFound(Batch found) {
        Vector offered = values == null ? null : values.of(found);
        for (int row = 0; row < found.size(); row++) {
            if (groups[row] != GroupHashTable.ABSENT) {
                offer(groups[row], offered, row, true);
            }
        }
    }

    private void offer(int group, Vector offered, int row, boolean wasFound) {
        int order = values == null ? 0 : values.offer(group, offered, row);
        if (wasFound && order >= 0) {
            isNew[group / Long.SIZE] &= ~(1L << group);
        } else if (order > 0) {
            isNew[group / Long.SIZE] |= 1L << group;
        }
    }
}
