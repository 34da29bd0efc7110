package dev.tideline.server.keys;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.WriteSet;
import dev.tideline.storage.keys.RowAllowance;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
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
        private boolean hasMetOwnUpsert;
        private Consumer<List<List<Object>>> earlyReturned = _ -> {};

        /** Where its rows went, if it was cut into parts. */
        private final List<Long> segments = new ArrayList<>();

        private Entry(ProposedRows rows) {
            this.rows = rows;
            this.result = new ProposedRows.Result(rows.rows().size(), List.of());
        }

        /** From now on it must stay the same. It must have been resolved if it {@link ConflictAction#tellsOfRows}. */
        public ProposedRows.Result tell() {
            isTold = true;
            return result;
        }

        /** If it is cut into parts before it is told, what they return goes there, and is left out of its result. */
        void returnPartsTo(Consumer<List<List<Object>>> returned) {
            earlyReturned = returned;
        }

        ProposedRows rows() {
            return rows;
        }

        List<Long> segments() {
            return segments;
        }

        /** Takes the result of its next part, given how many rows the earlier ones wrote. Returns false if its client was told otherwise. */
        boolean takePart(ProposedRows.Result part, int before, boolean isLast) {
            int after = before + (int) part.count();
            if (!isTold) {
                earlyReturned.accept(part.returned());
                result = new ProposedRows.Result(after, List.of());
                return true;
            }
            return (isLast ? after == result.count() : after <= result.count())
                    && (part.returned().isEmpty()
                            || part.returned().equals(result.returned().subList(before, after)));
        }
    }

    private final Table table;
    private final ResolutionMemory memory;
    private final List<Entry> entries = new ArrayList<>();

    /** In a group, whose each statement is. */
    private final IdentityHashMap<ProposedRows, WaitingInserts> members = new IdentityHashMap<>(0);

    private @Nullable KeyResolution soFar;

    /** The one committed content in which all keys so far were looked up, if there is one. */
    private WeakReference<@Nullable TableSnapshot> basis = new WeakReference<>(null);

    private boolean hasDroppedAny;
    private int resolved;
    private long rows;
    private long bytes;

    WaitingInserts(Table table, ResolutionMemory memory) {
        this.table = table;
        this.memory = memory;
    }

    /** An empty one, for the same table and transaction. */
    WaitingInserts emptyCopy() {
        return new WaitingInserts(table, memory);
    }

    Table table() {
        return table;
    }

    Entry add(ProposedRows statement) {
        return add(new Entry(statement));
    }

    Entry add(Entry entry) {
        entries.add(entry);
        rows += entry.rows.rows().size();
        bytes += STATEMENT_BYTES + Batches.writtenOutBytes(entry.rows.rows());
        return entry;
    }

    /** Without those that were told that they did nothing, which has been their whole effect. */
    List<Entry> effectiveEntries() {
        return entries.stream().filter(entry -> !hasDoneNothing(entry)).toList();
    }

    /** Of the rows that it keeps from its latest resolution. */
    long resolvedBytes() {
        return soFar == null ? 0 : soFar.bytes();
    }

    SqlException changedResult() {
        return WriteSet.conflict("an INSERT into \"" + table.name() + "\" would now find other rows with its keys");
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

    boolean canAllBeResolvedAgain() {
        return !hasDroppedAny && entries.stream().noneMatch(WaitingInserts::hasDoneNothing);
    }

    boolean hasUpserts() {
        return entries.stream()
                .anyMatch(entry -> !entry.rows.action().arbiters().isEmpty());
    }

    /** Of two of its statements. Only a {@linkplain #addAll group} has more than one transaction. */
    boolean areOfOneTransaction(ProposedRows one, ProposedRows other) {
        return Objects.equals(members.get(one), members.get(other));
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
        other.entries.forEach(entry -> members.put(entry.rows, other));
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
        // A resolution that fails is of no further use.
        soFar = null;
        take(latest, known, snapshot);
        soFar = known;
    }

    /** What all of them do to this very snapshot. */
    KeyResolution resolveAll(KeyedSnapshot snapshot) {
        // The transaction's own large deletes have segments copied, whenever their masks grow too large.
        if (restsOn(snapshot) && soFar != null && soFar.hasRowsOnlyIn(snapshot::lists)) {
            resolveLatest(snapshot);
        } else {
            resolveAnew(snapshot);
        }
        return Objects.requireNonNull(soFar);
    }

    /** For REPEATABLE READ, after {@link #resolveAll}. An upsert that wrote nothing would otherwise meet no conflict. */
    void requireSameCountsIn(KeyResolution.Finder latest) {
        List<ProposedRows> statements = statementsOf(entries);
        List<ProposedRows.Result> results = new KeyResolution(table, statements, memory).apply(statements, latest);
        if (IntStream.range(0, entries.size())
                .anyMatch(index ->
                        results.get(index).count() != entries.get(index).result.count())) {
            throw WriteSet.conflict("it has changed a row of \"" + table.name() + "\" with one of the same keys");
        }
    }

    private void resolveAnew(KeyedSnapshot snapshot) {
        hasDroppedAny |= entries.removeIf(WaitingInserts::hasDoneNothing);
        soFar = null;
        resolved = 0;
        KeyResolution resolution = new KeyResolution(table, statementsOf(entries), memory);
        take(entries, resolution, snapshot);
        soFar = resolution;
        basis = new WeakReference<>(snapshot.committed().orElse(null));
    }

    /** One that gave way to a row of its own transaction has done nothing only for as long as that row stays the same. */
    private static boolean hasDoneNothing(Entry entry) {
        return entry.isTold && entry.result.count() == 0 && !entry.hasMetOwnUpsert;
    }

    /** The transaction itself adds and deletes no rows of the table while some wait: {@link KeyedWrites} sees to that. */
    @SuppressWarnings("ReferenceEquality")
    private boolean restsOn(KeyedSnapshot snapshot) {
        return snapshot.committed().filter(content -> content == basis.get()).isPresent();
    }

    /** For the repeat of a load, which will save nothing. Its keys may be taken by its own first try. */
    List<Batch> takeAsProposed() {
        RowAllowance allowance = new RowAllowance();
        memory.limit(allowance, rows);
        entries.stream()
                .filter(entry -> !entry.isTold)
                .forEach(entry -> entry.result = entry.rows.resultOf(entry.rows.boxed(allowance), allowance));
        return entries.stream().map(entry -> entry.rows.rows()).toList();
    }

    private void take(List<Entry> some, KeyResolution resolution, KeyedSnapshot snapshot) {
        List<ProposedRows.Result> results = resolution.apply(statementsOf(some), snapshot);
        for (int index = 0; index < some.size(); index++) {
            Entry entry = some.get(index);
            if (entry.isTold && !entry.result.equals(results.get(index))) {
                throw changedResult();
            }
            entry.result = results.get(index);
            entry.hasMetOwnUpsert |= resolution.hasMetOwnUpsert(entry.rows);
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
