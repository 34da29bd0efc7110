package dev.tideline.algebra.state;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Vector;
import java.util.List;

/** The value of a group's only row: a count of rows, NULL ones too, beside their maximum. */
public final class SingleValue implements Accumulator {
    private final Count rows = new Count();
    private final Accumulator maximum;

    public SingleValue(Accumulator maximum) {
        this.maximum = maximum;
    }

    @Override
    public void ensureGroups(int groups) {
        rows.ensureGroups(groups);
        maximum.ensureGroups(groups);
    }

    @Override
    public void add(int[] groups, int count, List<Vector> arguments) {
        rows.add(groups, count, List.of());
        maximum.add(groups, count, arguments);
    }

    @Override
    public void merge(int[] groups, int count, List<Vector> states) {
        rows.merge(groups, count, states);
        maximum.merge(groups, count, states.subList(1, states.size()));
    }

    @Override
    public List<Vector> export(int[] groups, int count) {
        List<Vector> columns = rows.export(groups, count);
        columns.addAll(maximum.export(groups, count));
        return columns;
    }

    @Override
    public Vector finish(int[] groups, int count) {
        for (int i = 0; i < count; i++) {
            if (rows.words.get(groups[i], 0) > 1) {
                throw new SqlException(
                        SqlState.CARDINALITY_VIOLATION, "A subquery used as a value returned more than one row.");
            }
        }
        return maximum.finish(groups, count);
    }

    @Override
    public long retainedBytes() {
        return rows.retainedBytes() + maximum.retainedBytes();
    }
}
