package dev.tideline.server.keys;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Premise;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.RowChecks;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.storage.WriteSet;
import dev.tideline.storage.keys.KeyLocks;
import dev.tideline.storage.keys.RowAllowance;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * What a transaction writes to tables with keys. Small inserts and upserts wait in memory, and are resolved at the commit, in the
 * table's turn and against its latest rows. Whatever has had to be written before then is checked again there. For one thread.
 */
public final class KeyedWrites implements AutoCloseable {
    /** Each takes a commit by a writer that did not wait for its turn. */
    private static final int MOST_ATTEMPTS = 200;

    private static final long[] NO_KEYS = new long[0];

    private final Catalog catalog;
    private final WriteSet changes;
    private final KeyedSnapshot.Source snapshots;
    private final KeyLocks.Held locks;
    private final InsertGroups groups;
    private final Caller caller;

    /** By table, in the order in which their turns are taken. Every table that it adds rows to is here. */
    private final Map<Long, WrittenKeys> written = new TreeMap<>();

    /** Each of those tables, as it was last seen. */
    private final Map<Long, Table> shapes = new TreeMap<>();

    private final Map<Long, WaitingInserts> waiting = new TreeMap<>();
    private final ResolutionMemory memory = new ResolutionMemory();
    private boolean holdsKeys;

    public KeyedWrites(
            Catalog catalog,
            WriteSet changes,
            KeyedSnapshot.Source snapshots,
            KeyLocks locks,
            InsertGroups groups,
            Caller caller) {
        this.catalog = catalog;
        this.changes = changes;
        this.snapshots = snapshots;
        this.locks = locks.begin();
        this.groups = groups;
        this.caller = caller;
    }

    /** Call for a table to which rows are added, even if they keep the keys of those that they replace. */
    public void noteTable(Table table) {
        if (!table.keys().isEmpty()) {
            keysOf(table);
        }
    }

    /** For rows that have gone straight to the transaction's changes. */
    public void noteRows(Table table, Batch rows) {
        if (!table.keys().isEmpty()) {
            requireNoneWaiting(table);
            keysOf(table).addUnchecked(RowChecks.admit(table, rows));
        }
    }

    /** Likewise, if they are many, or workers have stored them. */
    public void noteManyRows(Table table) {
        if (!table.keys().isEmpty()) {
            requireNoneWaiting(table);
            keysOf(table).addUnknown();
        }
    }

    /** Waiting rows would come after these, and their lookups would not have found them. */
    private void requireNoneWaiting(Table table) {
        if (waiting.containsKey(table.id())) {
            throw new IllegalStateException("Rows for " + table.name() + " have overtaken those that wait");
        }
    }

    public WaitingInserts.Entry propose(ProposedRows rows) {
        Table table = rows.checks().table();
        keysOf(table);
        WaitingInserts own = waiting.computeIfAbsent(table.id(), _ -> new WaitingInserts(table, memory));
        requireSameShape(own.table(), table);
        return own.add(rows);
    }

    public boolean hasWaitingRows() {
        return !waiting.isEmpty();
    }

    public boolean isFull() {
        return waiting.values().stream().anyMatch(WaitingInserts::isFull);
    }

    public boolean hasUncheckedRows() {
        return !waiting.values().stream().allMatch(WaitingInserts::isResolved)
                || written.values().stream().anyMatch(WrittenKeys::hasUnchecked);
    }

    public long heldBytes() {
        return waiting.values().stream().mapToLong(WaitingInserts::bytes).sum()
                + written.values().stream().mapToLong(WrittenKeys::bytes).sum();
    }

    /** Resolves the statements so far, and throws any error that they have coming. Others then wait for the keys that a client will be told of. */
    public void check() {
        if (hasUncheckedRows()) {
            waiting.forEach((table, rows) -> hold(table, rows.hashesToTell()));
            try (KeyedSnapshot.Whole snapshot = snapshots.take(false, caller)) {
                reportingDuplicates(snapshot, () -> check(snapshot));
            } catch (RowAllowance.Exceeded _) {
                flush();
            } finally {
                settleMemory();
            }
        }
    }

    /** Likewise, and puts the waiting rows among the transaction's changes. Call before the snapshot of a statement that may read them. */
    public void flush() {
        if (waiting.isEmpty()) {
            check();
            return;
        }
        waiting.forEach((table, rows) -> hold(table, rows.hasUpserts() ? rows.hashes() : NO_KEYS));
        for (WaitingInserts rows : waiting.values()) {
            if (rows.hasUpserts() || !rows.canAllBeResolvedAgain()) {
                caller.settings().locks().noteReadingWrite();
            }
            try {
                writeForGood(rows);
            } catch (RowAllowance.Exceeded _) {
                new InsertParts(rows, part -> intoSegments(part.table(), () -> writeForGood(part))).write();
            }
        }
        forgetWaiting();
    }

    private void forgetWaiting() {
        waiting.clear();
        settleMemory();
    }

    /** Gives back the room that was claimed for resolving, except what the resolved rows keep. */
    private void settleMemory() {
        memory.resize(waiting.values().stream()
                .mapToLong(WaitingInserts::resolvedBytes)
                .sum());
    }

    private void writeForGood(WaitingInserts rows) {
        changes.prepareToDelete();
        try (KeyedSnapshot.Whole snapshot = snapshots.take(false, caller)) {
            reportingDuplicates(snapshot, () -> {
                checkWritten(snapshot, WrittenKeys::checkLatest);
                write(rows, snapshot, true);
            });
        } finally {
            settleMemory();
        }
        changes.rememberDeletedRows();
    }

    /** Flushes, and returns the segments that hold those of this table's waiting rows that are written. */
    public List<Long> flushIntoSegments(Table table) {
        return intoSegments(table, this::flush);
    }

    private List<Long> intoSegments(Table table, Runnable writing) {
        changes.stage(_ -> true);
        writing.run();
        return changes.stageAll(table);
    }

    /** Fails if a statement would see two rows with one key in these tables: one of this transaction's, and one that another has saved since. */
    public void checkBeforeReading(Set<String> tables, Supplier<KeyedSnapshot.Whole> ofStatement) {
        if (written.values().stream().noneMatch(WrittenKeys::hasAny)
                || caller.settings().repeatableRead()) {
            return;
        }
        try (KeyedSnapshot.Whole snapshot = ofStatement.get()) {
            reportingDuplicates(
                    snapshot,
                    () -> checkWritten(snapshot, (keys, content) -> {
                        if (tables.contains(content.table().name())) {
                            keys.checkAll(content);
                        }
                    }));
        }
    }

    /** Call after a rollback to a savepoint, at which no rows were waiting. */
    public void noteRollback() {
        forgetWaiting();
        written.values().forEach(WrittenKeys::noteRollback);
    }

    /** As {@link Caller#commit}, but it waits for any table that another session has locked. */
    public Outcome commit() {
        try (changes;
                KeyedWrites _ = this) {
            if (!waiting.values().stream().allMatch(WaitingInserts::canAllBeResolvedAgain)) {
                caller.settings().locks().noteReadingWrite();
            }
            return commitInGroup().orElseGet(this::commitAlone);
        }
    }

    private Outcome commitAlone() {
        long startNanos = System.nanoTime();
        Supplier<Outcome> attempt = written.isEmpty() ? this::submit : prepareTurns();
        while (true) {
            Outcome outcome;
            try {
                outcome = attempt.get();
            } catch (RowAllowance.Exceeded _) {
                flush();
                attempt = prepareTurns();
                continue;
            }
            if (!isRefused(outcome, SqlState.LOCK_NOT_AVAILABLE)) {
                return outcome;
            }
            locks.close();
            caller.settings().locks().awaitCommit(changes.tablesWritten(), startNanos);
        }
    }

    /** Forgets everything, and lets its keys go. */
    @Override
    public void close() {
        locks.close();
        forgetWaiting();
        written.clear();
        shapes.clear();
        holdsKeys = false;
    }

    private void hold(long table, long[] keys) {
        if (keys.length > 0) {
            locks.take(table, keys, false);
            holdsKeys = true;
        }
    }

    private Outcome submit() {
        return caller.tryCommit(changes);
    }

    /** Empty if nothing is saved, and the transaction must commit by itself. */
    private Optional<Outcome> commitInGroup() {
        if (written.size() != 1
                || waiting.size() != 1
                || holdsKeys
                || caller.settings().repeatableRead()
                || !caller.settings().locks().isEmpty()
                || !caller.loadIdOfCommit().isEmpty()
                || caller.needsWrite()) {
            return Optional.empty();
        }
        WaitingInserts own = waiting.values().iterator().next();
        caller.claimLocks(changes);
        return changes.asMember()
                .flatMap(member -> groups.commit(new InsertGroups.Member(member, own), this::commitFor))
                .map(outcome -> {
                    caller.noteOutcome(outcome);
                    return outcome;
                });
    }

    /** Saves the rows of several transactions, this one's first, or else none. */
    private Optional<Outcome> commitFor(List<InsertGroups.Member> group, BooleanSupplier mayCommit) {
        WaitingInserts own = group.getFirst().rows();
        WaitingInserts all = own.emptyCopy();
        group.forEach(member -> all.addAll(member.rows()));
        WriteSet.Mark mark = changes.mark();
        waiting.put(own.table().id(), all);
        changes.commitWith(group.stream().map(InsertGroups.Member::commit).toList());
        try {
            // If one member must wait for a key, each goes alone, so that the others need not.
            Optional<Outcome> outcome = locks.tryToTake(own.table().id(), all.hashes())
                    ? tryInTurn(true, mayCommit).filter(answer -> !(answer instanceof Outcome.Refused))
                    : Optional.empty();
            if (outcome.isPresent()) {
                return outcome;
            }
        } catch (SqlException failure) {
            // It may be another member's, and each will meet its own alone.
            Tentative.requireCausedByValues(failure);
        }
        changes.commitWith(List.of());
        changes.rollBackTo(mark);
        waiting.put(own.table().id(), own);

        locks.close();
        return Optional.empty();
    }

    /** Does what needs no turn, and returns the rest, which can be done again after a refusal. */
    private Supplier<Outcome> prepareTurns() {
        if (caller.settings().repeatableRead()) {
            flush();
        }
        List<Long> large = written.entrySet().stream()
                .filter(table -> table.getValue().areMany()
                        && !Objects.requireNonNull(shapes.get(table.getKey()))
                                .keys()
                                .isEmpty())
                .map(Map.Entry::getKey)
                .toList();
        if (!large.isEmpty()) {
            check();
        }
        WriteSet.Mark mark = changes.markBeforeCommit();
        return () -> {
            for (int attempt = 1; ; attempt++) {
                // Its check takes longer than a turn, so it would lose to a steady feed every time.
                large.stream().filter(this::hasRowsSinceCheck).forEach(table -> {
                    locks.close();
                    caller.settings().locks().lockTable(table);
                });
                Optional<Outcome> outcome;
                try {
                    outcome = tryCommit(attempt < MOST_ATTEMPTS);
                } catch (RowAllowance.Exceeded tooLarge) {
                    // Writing them in parts takes longer than a turn.
                    changes.rollBackTo(mark);
                    locks.close();
                    throw tooLarge;
                }
                if (outcome.isEmpty() || isRefused(outcome.get(), SqlState.LOCK_NOT_AVAILABLE)) {
                    changes.rollBackTo(mark);
                }
                if (outcome.isPresent()) {
                    return outcome.get();
                }
            }
        };
    }

    private boolean hasRowsSinceCheck(long table) {
        return catalog.local()
                .table(table)
                .filter(content -> !keysOf(content.table()).areCheckedAt(content.arrivals()))
                .isPresent();
    }

    private static boolean isRefused(Outcome outcome, SqlState state) {
        return outcome instanceof Outcome.Refused refused && refused.state() == state;
    }

    /** Empty if another has changed one of the tables meanwhile, and nothing is saved. */
    private Optional<Outcome> tryCommit(boolean mayRetry) {
        for (long table : written.keySet()) {
            WaitingInserts rows = waiting.get(table);
            locks.take(table, rows == null ? NO_KEYS : rows.hashes(), true);
        }
        return tryInTurn(mayRetry, () -> true);
    }

    private Optional<Outcome> tryInTurn(boolean mayRetry, BooleanSupplier mayCommit) {
        changes.prepareToDelete();
        try (KeyedSnapshot.Whole snapshot = snapshots.take(true, caller)) {
            AtomicBoolean areWritten = new AtomicBoolean();
            reportingDuplicates(snapshot, () -> {
                checkWritten(snapshot, WrittenKeys::checkAll);
                areWritten.set(waiting.values().stream().allMatch(rows -> write(rows, snapshot, false)));
            });
            settleMemory();
            if (!areWritten.get() || !mayCommit.getAsBoolean()) {
                return Optional.empty();
            }
            for (long table : toCheck(snapshot)) {
                Optional<TableSnapshot> content = snapshot.committed().table(table);
                changes.expect(new Premise.KeysChecked(
                        content.map(found -> found.table().name()).orElse(""),
                        table,
                        content.map(TableSnapshot::arrivals).orElse(0L)));
            }
            BooleanSupplier hasLost = () ->
                    mayRetry && written.keySet().stream().anyMatch(table -> hasChanged(table, snapshot.committed()));
            try {
                return Optional.of(submit())
                        .filter(outcome -> !(isRefused(outcome, SqlState.CONCURRENT_CHANGE) && hasLost.getAsBoolean()));
            } catch (SqlException failure) {
                if (failure.state() != SqlState.CONCURRENT_CHANGE || !hasLost.getAsBoolean()) {
                    throw failure;
                }
                return Optional.empty();
            }
        }
    }

    private boolean hasChanged(long table, CatalogState since) {
        return !since.table(table)
                .map(Premise.SameRows::of)
                .equals(catalog.local().table(table).map(Premise.SameRows::of));
    }

    private void check(KeyedSnapshot.Whole snapshot) {
        checkWritten(snapshot, WrittenKeys::checkLatest);
        for (WaitingInserts rows : waiting.values()) {
            if (isRepeat(rows.table(), snapshot)) {
                rows.takeAsProposed();
            } else if (!rows.isResolved()) {
                rows.resolveLatest(tableOf(rows, snapshot));
            }
        }
    }

    private void checkWritten(KeyedSnapshot.Whole snapshot, BiConsumer<WrittenKeys, KeyedSnapshot> check) {
        for (long table : toCheck(snapshot)) {
            snapshot.table(table).ifPresent(content -> check.accept(keysOf(content.table()), content));
        }
    }

    private List<Long> toCheck(KeyedSnapshot.Whole snapshot) {
        return shapes.values().stream()
                .filter(table -> !isRepeat(table, snapshot))
                .map(Table::id)
                .toList();
    }

    /**
     * False only for a group whose members cannot share a commit.
     *
     * @param isForGood false if the commit follows, which would undo this before it tried again
     */
    private boolean write(WaitingInserts rows, KeyedSnapshot.Whole snapshot, boolean isForGood) {
        KeyedSnapshot content = tableOf(rows, snapshot);
        Table table = content.table();
        if (isRepeat(table, snapshot)) {
            rows.takeAsProposed().forEach(changes.write(content.content())::add);
            keysOf(table).addUnknown();
            return true;
        }
        KeyResolution resolution = rows.resolveAll(content);
        if (caller.settings().repeatableRead() && rows.hasUpserts()) {
            try (KeyedSnapshot.Whole latest = snapshots.take(true, caller)) {
                // If its own first try has been saved meanwhile, the commit says so.
                LaterRows.of(table, snapshot, latest)
                        .filter(_ -> !isRepeat(table, latest))
                        .ifPresent(later -> rows.requireSameCountsIn(later.with(content)));
            }
        }
        List<DeletedRows> replaced = resolution.replacedRows();
        if (!replaced.isEmpty()) {
            changes.delete(table, replaced, snapshot.committed());
        }
        KeyResolution.AddedRows versions = resolution.addedRows(rows::areOfOneTransaction);
        List<List<Object>> added = versions.rows();
        List<Type> types = table.columns().stream().map(Column::type).toList();
        if (!versions.replaced().isEmpty()) {
            return changes.addVersions(
                    content.content(), Batch.ofRows(types, added), versions.replaced(), snapshot.committed());
        }
        for (int from = 0; from < added.size(); from += Batch.USUAL_ROWS) {
            changes.write(content.content())
                    .add(Batch.ofRows(types, added.subList(from, Math.min(added.size(), from + Batch.USUAL_ROWS))));
        }
        if (isForGood) {
            keysOf(table).addResolved(added, rows.hasUpserts(), content.arrivals());
        }
        return true;
    }

    /** Under a load id that is taken, the catalog will save nothing, and says why by the rows alone. */
    private boolean isRepeat(Table table, KeyedSnapshot.Whole snapshot) {
        return !caller.loadIdOfCommit().isEmpty()
                && !RelationName.of(table.name()).isTemporary()
                && snapshot.committed().isLoadIdTaken(caller.loadIdOfCommit());
    }

    /** Under a load id, 23505 would say that the load is saved. */
    private void reportingDuplicates(KeyedSnapshot.Whole snapshot, Runnable work) {
        try {
            work.run();
        } catch (DuplicateKey duplicate) {
            if (!caller.loadIdOfCommit().isEmpty()) {
                // The oldest load ids are too dear to look for any sooner.
                changes.claim(caller.loadIdOfCommit(), caller.login().id())
                        .ifPresent(snapshot.committed()::requireFreeOfOldest);
            }
            if (caller.settings().repeatableRead()) {
                try (KeyedSnapshot.Whole latest = snapshots.take(true, caller)) {
                    LaterRows.of(duplicate.table, snapshot, latest).ifPresent(later -> later.requireKept(duplicate));
                }
            }
            String message =
                    duplicate.getMessage() + (snapshot.showsRowsOf(duplicate.table.id()) ? duplicate.detail : "");
            throw caller.loadIdOfCommit().isEmpty()
                    ? new SqlException(SqlState.UNIQUE_VIOLATION, message)
                    : new SqlException(SqlState.INTEGRITY_VIOLATION, message + " Nothing was saved under the load id.");
        }
    }

    private static KeyedSnapshot tableOf(WaitingInserts rows, KeyedSnapshot.Whole snapshot) {
        KeyedSnapshot content = snapshot.table(rows.table().id())
                .orElseThrow(() -> WriteSet.conflict("\"" + rows.table().name() + "\" was dropped"));
        requireSameShape(rows.table(), content.table());
        return content;
    }

    /** A row that replaces another must have all its columns. */
    private static void requireSameShape(Table then, Table now) {
        if (!then.columns().equals(now.columns()) || !then.keys().equals(now.keys())) {
            throw WriteSet.conflict("the columns of \"" + now.name() + "\" have changed");
        }
    }

    private WrittenKeys keysOf(Table table) {
        WrittenKeys keys = written.computeIfAbsent(table.id(), _ -> new WrittenKeys(table));
        Table before = shapes.put(table.id(), table);
        if (before != null && !keyTypes(before).equals(keyTypes(table))) {
            // It goes by ordinals, which a ROLLBACK TO may have given back.
            keys.addUnknown();
        }
        return keys;
    }

    private static Map<List<Integer>, List<Type>> keyTypes(Table table) {
        Map<List<Integer>, List<Type>> types = new HashMap<>();
        table.keys()
                .forEach(key -> types.put(
                        key.columns(),
                        key.columns().stream()
                                .map(column -> table.column(column).type())
                                .toList()));
        return types;
    }
}
