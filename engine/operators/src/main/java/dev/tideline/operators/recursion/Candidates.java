package dev.tideline.operators.recursion;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.Vector;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.spill.SpillableTable;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.Plan;
import java.util.List;
import java.util.function.Consumer;

/** A {@link NoveltyFilter}'s table: for each key, its best row, and whether only this round has given one as good. */
final class Candidates implements SpillableTable {
    private final GroupHashTable keys;

    /** Null for a plain UNION, where all the rows of a key are equal. */
    private final BestValues values;

    private GroupHashTable.Finder finder;
    private boolean[] foundBefore = Room.NO_BOOLEANS;
    private int[] groups = Room.NO_INTS;

    Candidates(Plan.Recursion recursion) {
        values = recursion
                .best()
                .map(best -> new BestValues(recursion.types(), best))
                .orElse(null);
        keys = GroupHashTable.of(values == null ? recursion.types() : values.keyTypes());
    }

    int keyColumns() {
        return keys.columns();
    }

    void add(Batch batch, boolean isDerived) {
        insert(keysOf(batch), batch.size());
        Vector offered = values == null ? null : values.of(batch);
        for (int row = 0; row < batch.size(); row++) {
            offer(groups[row], offered, row, !isDerived);
        }
    }

    /** Takes in rows found before, once no more will be derived. Those of other keys need not be kept. */
    void strikeOut(Batch found) {
        groups = Room.ensure(groups, found.size());
        finder = finder == null ? keys.finder() : finder;
        finder.find(keysOf(found), found.size(), groups);
        Vector offered = values == null ? null : values.of(found);
        for (int row = 0; row < found.size(); row++) {
            if (groups[row] != GroupHashTable.ABSENT) {
                offer(groups[row], offered, row, true);
            }
        }
    }

    void forEachNew(Consumer<Batch> out) {
        for (int group = 0; group < size(); ) {
            Cancellation.check();
            int[] chosen = new int[Math.min(Batch.USUAL_ROWS, size() - group)];
            int count = 0;
            for (; group < size() && count < chosen.length; group++) {
                chosen[count] = group;
                count += foundBefore[group] ? 0 : 1;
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
                marks[row] = foundBefore[from + row] ? 1 : 0;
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
            offer(groups[row], exported.column(keys.columns()), row, marks[row] == 1);
        }
    }

    @Override
    public int size() {
        return keys.size();
    }

    @Override
    public long retainedBytes() {
        return keys.retainedBytes() + foundBefore.length + (values == null ? 0 : values.retainedBytes());
    }

    private List<Vector> keysOf(Batch batch) {
        return values == null ? batch.columns() : values.keysOf(batch);
    }

    private void insert(List<Vector> columns, int count) {
        groups = Room.ensure(groups, count);
        keys.insert(columns, count, groups);
        foundBefore = Room.ensure(foundBefore, keys.size());
        if (values != null) {
            values.makeRoom(keys.size());
        }
    }

    private void offer(int group, Vector offered, int row, boolean wasFound) {
        int order = values == null ? 0 : values.offer(group, offered, row);
        if (order > 0 || order == 0 && wasFound) {
            foundBefore[group] = wasFound;
        }
    }
}
