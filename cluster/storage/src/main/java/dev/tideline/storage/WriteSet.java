package dev.tideline.storage;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Budget;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Footprint;
import dev.tideline.catalog.state.LoadScope;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Refusal;
import dev.tideline.catalog.state.Revisions;
import dev.tideline.catalog.state.Rights;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.catalog.state.TransactionStep.Append;
import dev.tideline.catalog.state.TransactionStep.Define;
import dev.tideline.catalog.state.Upload;
import dev.tideline.catalog.state.Vouching;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.ingest.LoadMemory;
import dev.tideline.storage.ingest.Staging;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * What a transaction has changed and not yet committed. Only its gateway knows: the files belong to an open upload, which
 * keeps them from the sweeper, and the catalog hears of everything in one command. For one thread at a time.
 *
 * <p>Rows wait in a {@link Write} from statement to statement, so that many small INSERTs share segments.
 */
public final class WriteSet implements AutoCloseable {
    /** Each may hold a file open, and some memory that is not counted. */
    private static final int MOST_OPEN_WRITES = 64;

    /** Each further attempt takes another holder's restart, within the time of one commit. */
    private static final int MOST_COMMIT_ATTEMPTS = 8;

    /** A moment to roll back to. */
    public record Mark(int steps, RepeatCheck.Mark load) {}

    /** The first {@code steps} steps, taken on top of a committed state. */
    private record Preview(CatalogState base, int steps, boolean ofRepeat, CatalogState state) {}

    private final Catalog catalog;
    private final Staging staging;
    private final LoadMemory memory;
    private final Path scratch;
    private final List<TransactionStep> steps = new ArrayList<>();
    private final Map<Long, Write> open = new LinkedHashMap<>();

    /** Every table that has been given rows, by id. */
    private final Map<Long, Table> written = new HashMap<>();

    /** Null unless the transaction is a client's. */
    private Rights rights;

    private int definitions;
    private long definitionBytes;
    private final RepeatCheck load = new RepeatCheck();
    private Preview preview;
    private BooleanSupplier doubt = () -> true;

    WriteSet(Catalog catalog, Staging staging, LoadMemory memory, Path scratch) {
        this.catalog = catalog;
        this.staging = staging;
        this.memory = memory;
        this.scratch = scratch;
    }

    /** At most one of this user's transactions ever writes to a table under a load id. */
    public void setLoadId(String loadId, long user) {
        load.setLoadId(loadId, user);
    }

    public void setWording(LoadWording wording) {
        load.setWording(wording);
    }

    /** Notes what a statement is about to change, as {@link LoadScope} names it. Call before {@link #isRepeat}. */
    public void aimAt(String target) {
        load.add(target);
    }

    /** For a CREATE TABLE IF NOT EXISTS that finds its table. Returns whether it then has no target. */
    public boolean spare(String target) {
        return load.spare(target);
    }

    public boolean hasLoadId() {
        return load.hasLoadId();
    }

    /** Whether the load id is known to have committed, so that there is nothing to do. */
    public boolean isRepeat(CatalogState committed) {
        return load.isRepeat(committed);
    }

    /**
     * For a statement that could only fail as a first attempt, since its table is missing or is there already: whether it
     * may be a repeat instead. Call after {@link #isRepeat}.
     */
    public boolean takeForRepeat(String target) {
        return load.takeForRepeat(target);
    }

    /** Whether it has ever been found to repeat a transaction, even if it has been rolled back since. */
    public boolean metSavedLoad() {
        return load.metSavedLoad();
    }

    /** Whether it has turned out to repeat a transaction that did not guess at the load id. */
    public boolean repeatsSureLoad() {
        return load.repeatsSureLoad();
    }

    /** After 40003: what finds out whether anything is saved under the load id, or may yet be. It asks the catalog. */
    public BooleanSupplier doubt() {
        return doubt;
    }

    /** Adds to what the catalog will ask of the transaction's user when it commits. */
    public void require(Rights needed) {
        rights = rights == null ? needed : rights.and(needed);
    }

    /** Roughly what its CREATEs, DROPs and changes of users take, with the names that a load id would cover. */
    public long definitionBytes() {
        return definitionBytes + load.bytes();
    }

    /** Whether a commit would have nothing to save, and nothing to refuse. */
    public boolean isEmpty() {
        return steps.isEmpty() && !load.isRepeatInPart();
    }

    /**
     * A committed state as this transaction sees it, with the rows that have been {@link #stage staged}. Fails with
     * 40001 if another transaction has made its commit impossible. A repeat sees only its {@link PassingRelations}.
     */
    public CatalogState over(CatalogState committed) {
        boolean isRepeat = isRepeat(committed);
        Preview from = preview != null && preview.base() == committed && preview.ofRepeat() == isRepeat
                ? preview
                : new Preview(committed, 0, isRepeat, committed);
        List<TransactionStep> later = steps.subList(from.steps(), steps.size());
        try {
            CatalogState state = isRepeat
                    ? new PassingRelations(committed).preview(from.state(), later)
                    : from.state().preview(later);
            preview = new Preview(committed, steps.size(), isRepeat, state);
            return state;
        } catch (Refusal refusal) {
            throw conflict(refusal.getMessage());
        }
    }

    /** Adds a CREATE, a DROP or a change of users, or throws what the catalog would refuse it with. Returns false if a repeat has no use for it. */
    public boolean define(Command command, CatalogState committed) {
        CatalogState before = over(committed);
        Optional<Command> needed =
                load.isRepeat() ? new PassingRelations(committed).partOf(command) : Optional.of(command);
        if (needed.isEmpty()) {
            return false;
        }
        Define step = Define.of(needed.get(), before, staging::nextObjectId);
        long bytes = definitionBytes + Footprint.of(step);
        Budget.seenFromHere(committed).checkTransaction(definitions + 1, bytes);
        CatalogState after = before.preview(List.of(step));
        steps.add(step);
        definitions++;
        definitionBytes = bytes;
        preview = new Preview(committed, steps.size(), load.isRepeat(), after);
        if (command instanceof Command.DropTable) {
            for (long table : List.copyOf(open.keySet())) {
                if (after.table(table).isEmpty()) {
                    open.remove(table).close();
                }
            }
        }
        return true;
    }

    /** Where to put rows for a table. */
    public Write write(TableSnapshot content) {
        if (open.size() == MOST_OPEN_WRITES && !open.containsKey(content.table().id())) {
            stage(_ -> true);
            closeWrites();
        }
        return open.computeIfAbsent(content.table().id(), _ -> {
            // From here on, a DROP of the table by another is a conflict.
            append(content.table(), List.of());
            return new Write(content, staging, memory, scratch);
        });
    }

    /** The upload under which workers may store segments, for {@link #append}. It stays open until the transaction ends. */
    public long openUpload() {
        return staging.openUpload();
    }

    /** Adds segments that have been synced under this transaction's upload. */
    public void append(Table table, List<Segment> segments) {
        aimAt(LoadScope.table(table.name()));
        written.put(table.id(), table);
        steps.add(new Append(table.id(), segments));
    }

    /** Makes segments of the waiting rows of some tables, so that queries can read them. */
    public void stage(Predicate<Table> wanted) {
        stage(open.values().stream().filter(write -> wanted.test(write.table())).toList());
    }

    /** Call between statements. A client may be idle for long, so it keeps rows in memory only while there is room. */
    public void spillIfMemoryIsFull() {
        if (memory.isFull()) {
            open.values().forEach(Write::spill);
            staging.ship();
        }
    }

    public Mark mark() {
        stage(_ -> true);
        return new Mark(steps.size(), load.mark());
    }

    /** The files of later steps stay until the upload ends. */
    public void rollBackTo(Mark mark) {
        closeWrites();
        staging.discard();
        List<TransactionStep> undone = steps.subList(mark.steps(), steps.size());
        definitions -= (int) undone.stream().filter(Define.class::isInstance).count();
        definitionBytes -= undone.stream().mapToLong(Footprint::of).sum();
        undone.clear();
        preview = null;
        load.rollBackTo(mark.load());
    }

    /**
     * Sees that every segment is on three nodes, and asks the catalog to save everything. If this throws, nothing is
     * saved. Either way, the set is empty afterwards.
     */
    public Outcome commit() {
        try {
            load.lookUpIfNew(catalog.local());
            load.refuseRepeatInPart();
            if (load.isRepeat() || steps.isEmpty()) {
                return new Outcome.Saved(catalog.local().version(), 0, load.isRepeat());
            }
            Set<Long> justShipped = stage(List.copyOf(open.values()));
            for (int attempt = 1; ; attempt++) {
                Command commit = vouchedCommit(justShipped);
                Outcome outcome = submit(commit);
                if (outcome instanceof Outcome.Saved saved && saved.repeat()) {
                    load.confirmRepeat(catalog.local());
                }
                if (!(outcome instanceof Outcome.Refused)
                        || Vouching.doubtedHolder(commit, catalog.local()).isEmpty()
                        || attempt == MOST_COMMIT_ATTEMPTS) {
                    return outcome;
                }
            }
        } finally {
            close();
        }
    }

    /** Abandons whatever is not committed. Its files are swept soon after. */
    @Override
    public void close() {
        rollBackTo(new Mark(0, RepeatCheck.Mark.START));
        written.clear();
        staging.close();
    }

    public static SqlException conflict(String why) {
        return new SqlException(
                SqlState.CONCURRENT_CHANGE,
                "This transaction conflicts with another, which committed first: %s. Nothing was saved. Repeat it."
                        .formatted(why));
    }

    private Outcome submit(Command commit) {
        return catalog.submit(rights == null ? commit : new Command.OnBehalf(rights, commit));
    }

    private void closeWrites() {
        open.values().forEach(Write::close);
        open.clear();
    }

    /** Returns the ids of the segments that were shipped last. */
    private Set<Long> stage(List<Write> writes) {
        if (writes.isEmpty()) {
            return Set.of();
        }
        writes.forEach(Write::cut);
        Set<Long> justShipped = staging.ship();
        for (Write write : writes) {
            List<Segment> segments = write.takeSegments();
            if (!segments.isEmpty()) {
                steps.add(new Append(write.table().id(), segments));
            }
        }
        return justShipped;
    }

    /** Asks the holders for all that was not just shipped, and for that too if any node's word has been withdrawn. */
    private Command vouchedCommit(Set<Long> justShipped) {
        CatalogState seen = catalog.local();
        Upload upload = seen.uploads().get(staging.upload());
        long vouchedAt = 0;
        if (upload == null || upload.withdrawals().isEmpty()) {
            restoreLostCopies(justShipped, _ -> true);
        } else if (Revisions.allHave(seen, Vouching.REVISION)) {
            restoreLostCopies(Set.of(), _ -> true);
            vouchedAt = seen.version();
        } else {
            // Until every node is upgraded, a commit cannot say that it has asked again.
            restoreLostCopies(Set.of(), node -> !upload.withdrawals().containsKey(node));
        }
        Optional<LoadScope> scope = load.scope(madeEmpty());
        scope.ifPresent(sent -> doubt = doubt(catalog, staging.upload(), sent));
        return new Command.CommitTransaction(
                staging.upload(),
                List.copyOf(steps),
                scope.map(LoadScope::encode).orElse(null),
                vouchedAt);
    }

    /** The names whose latest table this transaction has made, and given no rows. */
    private Set<String> madeEmpty() {
        Map<String, Long> made = new HashMap<>();
        Set<Long> filled = new HashSet<>();
        for (TransactionStep step : steps) {
            if (step instanceof Define(Command.CreateTable create, long table, var _)) {
                made.put(create.name(), table);
            } else if (step instanceof Append(long table, List<Segment> segments) && !segments.isEmpty()) {
                filled.add(table);
            }
        }
        made.values().removeAll(filled);
        return made.keySet();
    }

    /** Once its upload has ended, a commit that is still on its way will be refused. */
    private static BooleanSupplier doubt(Catalog catalog, long upload, LoadScope scope) {
        return () -> upload == 0
                || !(catalog.local().hasEnded(upload)
                        || catalog.submit(new Command.AbortUpload(upload)) instanceof Outcome.Saved)
                || !scope.savedIn(catalog.read()).isEmpty();
    }

    /** A transaction can be open for hours, and nothing repairs a segment before it is committed. */
    private void restoreLostCopies(Set<Long> justShipped, IntPredicate counts) {
        List<Segment> older = new ArrayList<>();
        Map<Long, Table> owners = new HashMap<>();
        for (TransactionStep step : steps) {
            if (step instanceof Append(long table, List<Segment> segments)) {
                segments.stream()
                        .filter(segment -> !justShipped.contains(segment.id()))
                        .forEach(segment -> {
                            older.add(segment);
                            owners.put(segment.id(), written.get(table));
                        });
            }
        }
        Map<Long, Segment> restored = staging.restore(older, owners::get, counts);
        steps.replaceAll(step -> step instanceof Append(long table, List<Segment> segments)
                ? new Append(
                        table,
                        segments.stream()
                                .map(segment -> restored.getOrDefault(segment.id(), segment))
                                .toList())
                : step);
    }
}
