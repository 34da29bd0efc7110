package dev.tideline.server.keys;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.Index;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.keys.KeyFinder;
import dev.tideline.storage.keys.RowAllowance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out, statement by statement, what some proposed rows do to a table: which rows they add, and which they replace. It knows
 * only the keys that it has had to look up. After a failure it is of no further use. It throws
 * {@link RowAllowance.Exceeded} if the rows are too large to hold at once.
 */
public final class KeyResolution {
    /** As {@link KeyFinder#find}. */
    public interface Finder {
        List<KeyFinder.StoredRow> find(List<Integer> columns, Batch keys, List<Integer> wanted, RowAllowance allowance);
    }

    /** @param replaced those that one transaction saves, and a later one of the same commit replaces */
    record AddedRows(List<List<Object>> rows, BitSet replaced) {}

    private record Place(long segment, int position) {}

    /** A stored row has only the wanted columns. */
    private static final class Row {
        final List<Object> values;
        final @Nullable Place place;
        final @Nullable ProposedRows writer;

        @Nullable
        ProposedRows replacer;

        Row(List<Object> values, @Nullable Place place, @Nullable ProposedRows writer) {
            this.values = values;
            this.place = place;
            this.writer = writer;
        }

        boolean isReplaced() {
            return replacer != null;
        }
    }

    private final Table table;
    private final List<Index> keys;
    private final List<Integer> wanted;

    /** For each key, the latest row with each value that has been looked up; null if there is none. */
    private final List<Map<Object, @Nullable Row>> known = new ArrayList<>();

    /** For each key, the values that have been looked up since {@link #forgetUnchanged}. */
    private final List<List<Object>> lookedUp = new ArrayList<>();

    private final Map<Place, Row> stored = new HashMap<>();
    private final List<Row> added = new ArrayList<>();
    private final Set<ProposedRows> metOwnUpserts = Collections.newSetFromMap(new IdentityHashMap<>());
    private final RowAllowance allowance = new RowAllowance();
    private final ResolutionMemory memory;
    private long proposedRows;

    /** It can take these statements, and any others that {@link #suits}. */
    KeyResolution(Table table, List<ProposedRows> statements, ResolutionMemory memory) {
        this.memory = memory;
        this.table = table;
        this.keys = table.keys();
        BitSet columns = new BitSet();
        keys.forEach(key -> {
            key.columns().forEach(columns::set);
            known.add(new HashMap<>());
            lookedUp.add(new ArrayList<>());
        });
        statements.forEach(statement -> statement.oldColumns().forEach(columns::set));
        this.wanted = columns.stream().boxed().toList();
    }

    /** About what its rows take. */
    long bytes() {
        return allowance.usedBytes();
    }

    boolean suits(ProposedRows statement) {
        return statement.oldColumns().allMatch(wanted::contains);
    }

    /** Their keys are all looked up at once. */
    List<ProposedRows.Result> apply(List<ProposedRows> statements, Finder finder) {
        proposedRows += statements.stream()
                .mapToLong(statement -> statement.rows().size())
                .sum();
        memory.limit(allowance, proposedRows);
        List<List<List<Object>>> rows =
                statements.stream().map(statement -> statement.boxed(allowance)).toList();
        lookUp(rows.stream().flatMap(List::stream).toList(), finder);
        List<ProposedRows.Result> results = new ArrayList<>();
        for (int index = 0; index < statements.size(); index++) {
            Cancellation.check();
            results.add(apply(statements.get(index), rows.get(index), finder));
        }
        return results;
    }

    /** Forgets what it knows of rows that its statements have left alone, since others may have changed those. */
    void forgetUnchanged() {
        for (int key = 0; key < keys.size(); key++) {
            for (Object value : lookedUp.get(key)) {
                Row row = known.get(key).get(value);
                if (row == null || (row.place != null && !row.isReplaced())) {
                    known.get(key).remove(value);
                }
            }
            lookedUp.get(key).clear();
        }
    }

    /** Whether all the rows that it has found are still in those segments. */
    boolean hasRowsOnlyIn(LongPredicate isListed) {
        return stored.keySet().stream().mapToLong(Place::segment).distinct().allMatch(isListed);
    }

    /** Whether it conflicted with a row that one of these upserts wrote, which may be another when they are resolved again. */
    boolean hasMetOwnUpsert(ProposedRows statement) {
        return metOwnUpserts.contains(statement);
    }

    /** @param areOfOneTransaction whether nobody could have seen the table between two statements */
    AddedRows addedRows(BiPredicate<ProposedRows, ProposedRows> areOfOneTransaction) {
        List<List<Object>> rows = new ArrayList<>();
        BitSet replaced = new BitSet();
        for (Row row : added) {
            if (row.replacer == null || !areOfOneTransaction.test(Objects.requireNonNull(row.writer), row.replacer)) {
                replaced.set(rows.size(), row.isReplaced());
                rows.add(row.values);
            }
        }
        return new AddedRows(rows, replaced);
    }

    List<DeletedRows> replacedRows() {
        Map<Long, IntStream.Builder> positions = new TreeMap<>();
        stored.forEach((place, row) -> {
            if (row.isReplaced()) {
                positions
                        .computeIfAbsent(place.segment(), _ -> IntStream.builder())
                        .add(place.position());
            }
        });
        return positions.entrySet().stream()
                .map(some ->
                        new DeletedRows(some.getKey(), RowSet.of(some.getValue().build())))
                .toList();
    }

    private ProposedRows.Result apply(ProposedRows statement, List<List<Object>> rows, Finder finder) {
        int[] arbiters =
                statement.action().arbiters().stream().mapToInt(keys::indexOf).toArray();
        boolean updates = statement.action().update().isPresent();
        List<@Nullable List<Object>> updated = updates ? updatesOf(statement, rows, arbiters) : List.of();
        lookUp(updated.stream().filter(Objects::nonNull).toList(), finder);
        List<List<Object>> written = new ArrayList<>();
        for (int index = 0; index < rows.size(); index++) {
            Row old = conflictOf(rows.get(index), arbiters);
            if (old != null
                    && old.writer != null
                    && !old.writer.action().arbiters().isEmpty()) {
                metOwnUpserts.add(statement);
            }
            if (old != null && updates && isWrittenBy(statement, old) && statement.areRepeats()) {
                List<@Nullable List<Object>> again = updatesOf(statement, List.of(rows.get(index)), arbiters);
                lookUp(again.stream().filter(Objects::nonNull).toList(), finder);
                updated.set(index, again.getFirst());
            } else if (old != null && updates && isWrittenBy(statement, old)) {
                throw new SqlException(
                        SqlState.CARDINALITY_VIOLATION,
                        "ON CONFLICT DO UPDATE command cannot affect row a second time. Ensure that no rows proposed for insertion within the same command have duplicate constrained values.");
            }
            List<Object> values = old == null ? rows.get(index) : updates ? updated.get(index) : null;
            if (values != null) {
                if (old != null) {
                    replace(old, statement);
                }
                add(new Row(values, null, statement));
                written.add(values);
            }
        }
        return statement.resultOf(written, allowance);
    }

    /**
     * A statement may update only rows that were there before it, so all its updates can be worked out together. Of repeats, that
     * holds for the first to meet each row.
     */
    private List<@Nullable List<Object>> updatesOf(ProposedRows statement, List<List<Object>> rows, int[] arbiters) {
        List<Integer> indexes = new ArrayList<>();
        List<List<Object>> pairs = new ArrayList<>();
        Set<Row> met = new HashSet<>();
        for (int index = 0; index < rows.size(); index++) {
            Row old = conflictOf(rows.get(index), arbiters);
            if (old == null) {
                continue;
            }
            boolean isFirst = met.add(old);
            if (isFirst || !statement.areRepeats()) {
                if (!isFirst) {
                    allowance.charge(old.values);
                }
                indexes.add(index);
                pairs.add(new ArrayList<>(old.values));
                pairs.getLast().addAll(rows.get(index));
            }
        }
        List<@Nullable List<Object>> byRow = new ArrayList<>(Collections.nCopies(rows.size(), null));
        for (int from = 0; from < pairs.size(); from += Batch.USUAL_ROWS) {
            List<@Nullable List<Object>> some =
                    statement.updated(pairs.subList(from, Math.min(pairs.size(), from + Batch.USUAL_ROWS)), allowance);
            for (int index = 0; index < some.size(); index++) {
                byRow.set(indexes.get(from + index), some.get(index));
            }
        }
        return byRow;
    }

    @SuppressWarnings("ReferenceEquality") // Two statements may propose equal rows.
    private static boolean isWrittenBy(ProposedRows statement, Row row) {
        return row.place == null
                ? row.writer == statement
                : statement.earlierSegments().contains(row.place.segment());
    }

    private @Nullable Row conflictOf(List<Object> values, int[] arbiters) {
        for (int key : arbiters) {
            Row row = known.get(key).get(KeyValues.of(keys.get(key).columns(), values));
            if (row != null && !row.isReplaced()) {
                return row;
            }
        }
        return null;
    }

    /** All its keys are free from now on. A lookup would take it for another row, once it has moved. */
    private void replace(Row row, ProposedRows statement) {
        row.replacer = statement;
        for (int key = 0; key < keys.size(); key++) {
            Object value = KeyValues.of(keys.get(key).columns(), row.values);
            Row other = known.get(key).get(value);
            if (value != null && (other == null || other.place != null)) {
                known.get(key).put(value, row);
            }
        }
    }

    private void add(Row row) {
        for (int key = 0; key < keys.size(); key++) {
            Object value = KeyValues.of(keys.get(key).columns(), row.values);
            Row other = value == null ? null : known.get(key).put(value, row);
            if (value != null && other != null && !other.isReplaced()) {
                throw new DuplicateKey(table, keys.get(key), value);
            }
        }
        added.add(row);
    }

    private void lookUp(List<List<Object>> rows, Finder finder) {
        for (int key = 0; key < keys.size(); key++) {
            List<Integer> columns = keys.get(key).columns();
            Map<Object, @Nullable Row> own = known.get(key);
            Set<Object> sought = new HashSet<>();
            for (List<Object> row : rows) {
                Object value = KeyValues.of(columns, row);
                if (value != null && !own.containsKey(value)) {
                    own.put(value, null);
                    sought.add(value);
                }
            }
            lookedUp.get(key).addAll(sought);
            if (sought.isEmpty()) {
                continue;
            }
            for (KeyFinder.StoredRow found :
                    finder.find(columns, KeyValues.toBatch(table, columns, sought), wanted, allowance)) {
                Row row = stored.computeIfAbsent(
                        new Place(found.segment(), found.position()), place -> new Row(widened(found), place, null));
                Object value = KeyValues.of(columns, row.values);
                if (value != null && sought.contains(value)) {
                    own.put(value, row);
                }
            }
        }
    }

    private List<Object> widened(KeyFinder.StoredRow found) {
        Object[] values = new Object[table.columns().size()];
        for (int index = 0; index < wanted.size(); index++) {
            values[wanted.get(index)] = found.values().get(index);
        }
        return Arrays.asList(values);
    }
}
