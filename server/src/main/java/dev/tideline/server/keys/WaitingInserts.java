package dev.tideline.server.keys;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Expression;
import dev.tideline.storage.WriteSet;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The statements whose rows for one table wait in memory. They can be resolved again and again, each time against a later
 * snapshot, for as long as that changes nothing that their client was told.
 */
public final class WaitingInserts {
    /** More are written at once, and can no longer be resolved again. */
    public static final int MOST_ROWS = 1 << 16;

    public static final long MOST_BYTES =
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 256);

    /** What a statement takes, beside its rows. */
    private static final long STATEMENT_BYTES = 200;

    /** One statement. */
    public static final class Entry {
        private final ProposedRows rows;
        private ProposedRows.Result result;
        private boolean isTold;

        private Entry(ProposedRows rows) {
            this.rows = rows;
            this.result = new ProposedRows.Result(rows.rows().size(), List.of());
        }

        /** From now on it must stay the same. It must have been resolved if it {@link ConflictAction#tellsOfRows}. */
        public ProposedRows.Result tell() {
            isTold = true;
            return result;
        }
    }

    private final Table table;
    private final List<Entry> entries = new ArrayList<>();
    private @Nullable KeyResolution soFar;

    /** The one committed content in which all keys so far were looked up, if there is one. */
    private WeakReference<@Nullable TableSnapshot> basis = new WeakReference<>(null);

    private int resolved;
    private long rows;
    private long bytes;

    WaitingInserts(Table table) {
        this.table = table;
    }

    Table table() {
        return table;
    }

    Entry add(ProposedRows statement) {
        entries.add(new Entry(statement));
        rows += statement.rows().size();
        bytes += STATEMENT_BYTES + Batches.rowBytes(statement.rows());
        return entries.getLast();
    }

    long rows() {
        return rows;
    }

    boolean isFull() {
        return rows >= MOST_ROWS || bytes >= MOST_BYTES;
    }

    long bytes() {
        return bytes;
    }

    boolean isResolved() {
        return resolved == entries.size();
    }

    boolean hasUpserts() {
        return entries.stream()
                .anyMatch(entry -> !entry.rows.action().arbiters().isEmpty());
    }

    /**
     * After {@link #resolveAll}, whether a statement may have replaced the row of one that proposed none of the same keys: by
     * way of a key that an update has kept or changed.
     */
    boolean mayHideRowsOfOtherKeys(long addedRows) {
        List<Integer> key = table.keys().stream().flatMap(own -> own.columns().stream()).toList();
        return entries.stream().mapToLong(entry -> entry.result.count()).sum() > addedRows
                && (table.keys().size() > 1
                        || entries.stream()
                                .flatMap(entry -> entry.rows.action().update().stream())
                                .anyMatch(update -> key.stream()
                                        .anyMatch(column -> !(update.row().get(column)
                                                        instanceof Expression.Reference kept
                                                && kept.column() % update.row().size() == column))));
    }

    /** Of the keys that its unresolved statements are about to tell their client of. */
    long[] hashesToTell() {
        return hashesOf(entries.subList(resolved, entries.size()).stream()
                .filter(entry -> entry.rows.action().tellsOfRows())
                .toList());
    }

    /** Takes another transaction's statements, which are to be saved with its own. */
    void addAll(WaitingInserts other) {
        entries.addAll(other.entries);
        // Their results may change here, so its own resolution can no longer stand for them.
        other.soFar = null;
        other.resolved = 0;
        rows += other.rows;
        bytes += other.bytes;
    }

    long[] hashes() {
        return hashesOf(entries);
    }

    /** Resolves those that have come since the last time. Keys that are known from then are not looked up again. */
    void resolveLatest(KeyedSnapshot snapshot) {
        List<Entry> latest = entries.subList(resolved, entries.size());
        KeyResolution known = soFar;
        if (known == null || !latest.stream().allMatch(entry -> known.suits(entry.rows))) {
            resolveAnew(snapshot);
            return;
        }
        if (!restsOn(snapshot)) {
            basis.clear();
            known.forgetUnchanged();
        }
        take(latest, known.apply(statementsOf(latest), snapshot));
    }

    /** What all of them do to this very snapshot. */
    KeyResolution resolveAll(KeyedSnapshot snapshot) {
        if (restsOn(snapshot)) {
            resolveLatest(snapshot);
        } else {
            resolveAnew(snapshot);
        }
        return Objects.requireNonNull(soFar);
    }

    /** For REPEATABLE READ, after {@link #resolveAll}. An upsert that wrote nothing would otherwise meet no conflict. */
    void requireSameCountsIn(KeyedSnapshot latest) {
        List<ProposedRows> statements = statementsOf(entries);
        List<ProposedRows.Result> results = new KeyResolution(table, statements).apply(statements, latest);
        if (IntStream.range(0, entries.size())
                .anyMatch(index ->
                        results.get(index).count() != entries.get(index).result.count())) {
            throw WriteSet.conflict("it has changed a row of \"" + table.name() + "\" with one of the same keys");
        }
    }

    private void resolveAnew(KeyedSnapshot snapshot) {
        // One that did nothing has had its whole effect.
        entries.removeIf(entry -> entry.isTold && entry.result.count() == 0);
        List<ProposedRows> statements = statementsOf(entries);
        KeyResolution resolution = new KeyResolution(table, statements);
        take(entries, resolution.apply(statements, snapshot));
        soFar = resolution;
        basis = new WeakReference<>(snapshot.committed().orElse(null));
    }

    /** The transaction itself does not change the table while rows wait: {@link KeyedWrites} sees to that. */
    @SuppressWarnings("ReferenceEquality")
    private boolean restsOn(KeyedSnapshot snapshot) {
        return snapshot.committed().filter(content -> content == basis.get()).isPresent();
    }

    /** For the repeat of a load, which will save nothing. Its keys may be taken by its own first try. */
    List<Batch> takeAsProposed() {
        entries.stream()
                .filter(entry -> !entry.isTold)
                .forEach(entry -> entry.result = entry.rows.resultOf(entry.rows.boxed()));
        return entries.stream().map(entry -> entry.rows.rows()).toList();
    }

    private void take(List<Entry> some, List<ProposedRows.Result> results) {
        for (int index = 0; index < some.size(); index++) {
            Entry entry = some.get(index);
            if (entry.isTold && !entry.result.equals(results.get(index))) {
                throw WriteSet.conflict(
                        "an INSERT into \"" + table.name() + "\" would now find other rows with its keys");
            }
            entry.result = results.get(index);
        }
        resolved = entries.size();
    }

    private long[] hashesOf(List<Entry> some) {
        return some.isEmpty()
                ? new long[0]
                : KeyValues.hashes(
                                table,
                                Batches.concatenate(some.stream()
                                        .map(entry -> entry.rows.rows())
                                        .toList()))
                        .toArray();
    }

    private static List<ProposedRows> statementsOf(List<Entry> some) {
        return some.stream().map(entry -> entry.rows).toList();
    }
}
