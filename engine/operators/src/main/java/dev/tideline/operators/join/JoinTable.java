package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.Vector;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.scan.RuntimeFilter;
import dev.tideline.operators.sort.BestSoFar;
import dev.tideline.operators.state.Crew;
import dev.tideline.operators.state.Reservation;
import dev.tideline.operators.state.Room;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Witness;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The whole right input of a join, indexed by key. Immutable, so any number of threads may probe it. */
public final class JoinTable implements AutoCloseable {
    /** Fewer make an index that stays in the processor's cache, and take too little time to share. */
    private static final int LEAST_BULK_ROWS = 1 << 15;

    /** The most that numbering keys in bulk takes for a row, beside copies of the rows themselves. */
    private static final int BULK_BYTES_PER_ROW = 72;

    private static final int BULK_PARTS_OF_BUDGET = 6;

    private final JoinShape shape;
    private final GroupHashTable table;
    private final BuildSide rows;
    private final Sightings sightings;
    private final Reservation memory;

    /** If there is one, it has all the rows. */
    private final Optional<DirectTable> dense;

    private int[] groups = Room.NO_INTS;

    /** For a table that far more rows will probe than fill, which may spend a few megabytes to be quick. */
    public JoinTable(Plan.Join join, List<Batch> right, MemoryBudget budget) {
        this(join, right, budget, Crew.ALONE);
    }

    /** The same, built by several threads if it is large. */
    public JoinTable(Plan.Join join, List<Batch> right, MemoryBudget budget, Crew crew) {
        this(join, right, budget, crew, new KeptTable());
    }

    /** The same, unless an earlier join to these very rows has left a table that will do. */
    public JoinTable(Plan.Join join, List<Batch> right, MemoryBudget budget, Crew crew, KeptTable kept) {
        this(join, right, budget, true, crew, kept);
    }

    /** A table whose size follows the number of its rows. */
    public static JoinTable compact(Plan.Join join, List<Batch> right, MemoryBudget budget) {
        return new JoinTable(join, right, budget, false, Crew.ALONE, new KeptTable());
    }

    private JoinTable(
            Plan.Join join, List<Batch> right, MemoryBudget budget, boolean manyLookups, Crew crew, KeptTable kept) {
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
        dense = manyLookups
                ? kept.tableFor(shape, batches, memory).or(() -> DenseKeySet.of(shape, batches, memory))
                : Optional.empty();
        if (dense.isPresent()) {
            return;
        }
        long count = batches.stream().mapToLong(Batch::size).sum();
        long bulkBytes = count < LEAST_BULK_ROWS
                ? Long.MAX_VALUE
                : BULK_BYTES_PER_ROW * count
                        + 3 * batches.stream().mapToLong(Batches::rowBytes).sum();
        if (!shape.keyTypes().isEmpty()
                && bulkBytes <= Math.min(budget.limitBytes() / BULK_PARTS_OF_BUDGET, budget.freeOnNode() / 2)
                && bulkBytes < Integer.MAX_VALUE) {
            memory.resize(bulkBytes);
            addAll(batches, (int) count, crew);
        } else {
            batches.forEach(this::add);
        }
    }

    private void addAll(List<Batch> batches, int count, Crew crew) {
        List<Integer> keyColumns = shape.right().keys();
        List<Vector> keys = Batches.concatenate(batches.stream()
                        .map(batch -> new Batch(batch.size(), batch.columns(keyColumns)))
                        .toList())
                .columns();
        int[] all = new int[count];
        table.insertAll(keys, count, all, crew);
        rows.ensureGroups(table.size());
        Vector[] inPlace = new Vector[shape.right().types().size()];
        for (int key = 0; key < keys.size(); key++) {
            inPlace[keyColumns.get(key)] = keys.get(key);
        }
        rows.addAll(batches, new Batch(count, Arrays.asList(inPlace)), all, crew);
        batches.forEach(sightings::note);
        memory.resize(table.retainedBytes() + rows.retainedBytes());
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
        if (dense.isPresent()) {
            return dense.get().probe(output);
        }
        return new Prober(shape.left(), rows, sightings, table, new Matcher(output, memory), output);
    }

    /** The values, other than NULL, that the right input has for a key that is held in a long. */
    public long[] keys(int keyIndex) {
        return dense.isPresent() ? dense.get().keys() : keys(table, keyIndex);
    }

    /** Passes those values in this column of a scan. */
    public RuntimeFilter filter(int keyIndex, int column) {
        if (dense.orElse(null) instanceof DenseTable table) {
            return table.filter(column);
        }
        long[] keys = keys(keyIndex);
        return RuntimeFilter.of(column, keys, keys.length);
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
