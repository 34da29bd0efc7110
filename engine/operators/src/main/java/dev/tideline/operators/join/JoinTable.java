package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.sort.BestSoFar;
import dev.tideline.operators.state.Reservation;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Witness;
import java.util.Arrays;
import java.util.List;

/** The whole right input of a join, indexed by key. Immutable, so any number of threads may probe it. */
public final class JoinTable implements AutoCloseable {
    private static final int LEAST_ROWS_OF_SAMPLE = Batch.USUAL_ROWS;
    private static final int MOST_EXPECTED_TIMES = 256;

    private final JoinShape shape;
    private final GroupHashTable table;
    private final BuildSide rows;
    private final Sightings sightings;
    private final Reservation memory;
    private int[] groups = Room.NO_INTS;

    /** For a table that far more rows will probe than fill, which may spend a few megabytes to be quick. */
    public JoinTable(Plan.Join join, List<Batch> right, MemoryBudget budget) {
        this(join, right, budget, true);
    }

    /** A table whose size follows the number of its rows. */
    public static JoinTable compact(Plan.Join join, List<Batch> right, MemoryBudget budget) {
        return new JoinTable(join, right, budget, false);
    }

    private JoinTable(Plan.Join join, List<Batch> right, MemoryBudget budget, boolean manyLookups) {
        if (join.kind() == JoinKind.FULL) {
            throw new IllegalArgumentException("A full join must see all its left rows in one place");
        }
        shape = JoinShape.of(join);
        table = manyLookups ? GroupHashTable.forManyLookups(shape.keyTypes()) : GroupHashTable.of(shape.keyTypes());
        rows = new BuildSide(shape, shape.right());
        sightings = new Sightings(shape.right());
        memory = new Reservation(budget);
        List<Batch> batches = Witness.best(join)
                .map(sort -> BestSoFar.best(sort.keys(), right))
                .orElse(right);
        long allRows = batches.stream().mapToLong(Batch::size).sum();
        long added = 0;
        for (Batch batch : batches) {
            add(batch);
            added += batch.size();
            // Keys that have not repeated in a good many rows are probably all different.
            if (added >= LEAST_ROWS_OF_SAMPLE && table.size() == added) {
                table.expect((int) Math.min(allRows, MOST_EXPECTED_TIMES * added));
            }
        }
    }

    private void add(Batch batch) {
        groups = Room.ensure(groups, batch.size());
        table.insert(batch.columns(shape.right().keys()), batch.size(), groups);
        rows.ensureGroups(table.size());
        rows.add(batch, groups, null);
        sightings.note(batch);
        memory.resizeTable(table.retainedBytes() + rows.retainedBytes());
    }

    /** Where one thread pushes left rows. Each batch's results are emitted before {@code accept} returns. */
    public Sink probe(Sink out) {
        JoinOutput output = new JoinOutput(shape, out);
        return new Prober(shape.left(), rows, sightings, table, new Matcher(output, memory), output);
    }

    /** The values, other than NULL, that the right input has for a key that is held in a long. */
    public long[] keys(int keyIndex) {
        return keys(table, keyIndex);
    }

    static long[] keys(GroupHashTable table, int keyIndex) {
        LongVector key = (LongVector) table.key(keyIndex, Room.sequence(0, table.size()), table.size());
        long[] values = new long[key.size()];
        int count = 0;
        for (int group = 0; group < values.length; group++) {
            if (!key.isNull(group)) {
                values[count++] = key.values()[group];
            }
        }
        return count == values.length ? values : Arrays.copyOf(values, count);
    }

    /** Gives the table's memory back before the query's budget is closed. */
    @Override
    public void close() {
        memory.resize(0);
    }
}
