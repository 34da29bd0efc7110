package dev.tideline.plan.estimate;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Some of a table's rows, in random order. Trying a condition on them shows what no histogram can: patterns in text,
 * frequent values, and columns that depend on each other. Thread-safe.
 */
public final class TableSample {
    /** Finds the rows for which a condition is true, and says how many. */
    public interface Selector {
        int select(Expression condition, Batch rows, int[] found);
    }

    private static final int ROWS_AT_A_TIME = 2048;

    /** The share is then known to within a few percent. */
    private static final int ENOUGH_HITS = 2048;

    /** A dear condition, such as a regular expression, is tried on fewer rows. */
    private static final long MOST_NANOS = 3_000_000;

    /** One row of a lookup table may be all that a name picks, or match most of another table. */
    private static final long MOST_NANOS_IF_EACH_ROW_COUNTS = 30_000_000;

    private static final int FEW_HITS = 8;
    private static final int MOST_CONDITIONS_KEPT = 32;

    /** Other functions could make a text of any length, and nothing here is charged to a query's memory. */
    private static final Set<Function> KEEP_TEXT_SHORT = EnumSet.of(
            Function.SUBSTRING,
            Function.LEFT,
            Function.RIGHT,
            Function.LOWER,
            Function.UPPER,
            Function.LTRIM,
            Function.RTRIM,
            Function.SPLIT_PART);

    private final Table table;
    private final List<Integer> ordinals;
    private final Batch rows;
    private final long tableRows;
    private final Selector selector;
    private final SampledRows all;

    /** Guarded by itself. The most recently used comes last. */
    private final LinkedHashMap<Expression, Optional<SampledRows>> tried = new LinkedHashMap<>(16, 0.75f, true);

    /**
     * @param ordinals the table's columns that the rows have
     * @param tableRows how many the table had when these were drawn
     */
    public TableSample(Table table, List<Integer> ordinals, Batch rows, long tableRows, Selector selector) {
        this.table = table;
        this.ordinals = ordinals;
        this.rows = rows;
        this.tableRows = tableRows;
        this.selector = selector;
        this.all = new SampledRows(
                this, rows.size(), IntStream.range(0, rows.size()).toArray());
    }

    public Table table() {
        return table;
    }

    public long tableRows() {
        return tableRows;
    }

    public long bytes() {
        return Batches.bytes(rows);
    }

    boolean has(int ordinal) {
        return ordinals.contains(ordinal);
    }

    Vector column(int ordinal) {
        return rows.column(ordinals.indexOf(ordinal));
    }

    SampledRows all() {
        return all;
    }

    /** @param condition over the table's ordinals */
    boolean canTry(Expression condition) {
        return switch (condition) {
            case Expression.Reference column -> has(column.column());
            case Expression.Literal _ -> true;
            case Expression.Call call ->
                (call.type().layout() != Type.Layout.TEXT
                                || call.type().isNumeric()
                                || KEEP_TEXT_SHORT.contains(call.function()))
                        && call.arguments().stream().allMatch(this::canTry);
        };
    }

    /** Empty if the condition fails on some row. */
    Optional<SampledRows> where(Expression condition) {
        if (Expressions.isTrue(condition)) {
            return Optional.of(all);
        }
        synchronized (tried) {
            Optional<SampledRows> known = tried.get(condition);
            if (known != null) {
                return known;
            }
        }
        Optional<SampledRows> passing = Tentative.value(() -> select(condition));
        synchronized (tried) {
            tried.put(condition, passing);
            if (tried.size() > MOST_CONDITIONS_KEPT) {
                tried.pollFirstEntry();
            }
        }
        return passing;
    }

    private SampledRows select(Expression condition) {
        List<Integer> used = Expressions.columnsUsed(condition).stream().boxed().toList();
        Batch read = new Batch(rows.size(), used.stream().map(this::column).toList());
        Expression overUsed = Expressions.remap(condition, used::indexOf);
        int[] hits = new int[ENOUGH_HITS + ROWS_AT_A_TIME];
        int[] found = new int[ROWS_AT_A_TIME];
        int count = 0;
        int tested = 0;
        // The result is kept, so it goes by the quickest batch, which neither a pause nor cold code has slowed.
        long quickest = Long.MAX_VALUE;
        for (int batch = 0; tested < rows.size() && count < ENOUGH_HITS; batch++) {
            boolean eachRowCounts = count < FEW_HITS || rows.size() >= tableRows;
            if (batch > 1 && quickest * (batch - 1) > (eachRowCounts ? MOST_NANOS_IF_EACH_ROW_COUNTS : MOST_NANOS)) {
                break;
            }
            long start = System.nanoTime();
            int size = Math.min(ROWS_AT_A_TIME, rows.size() - tested);
            int passed = selector.select(overUsed, Batches.slice(read, tested, size), found);
            for (int index = 0; index < passed; index++) {
                hits[count++] = tested + found[index];
            }
            tested += size;
            quickest = Math.min(quickest, System.nanoTime() - start);
        }
        return new SampledRows(this, tested, Arrays.copyOf(hits, count));
    }
}
