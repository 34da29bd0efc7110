package dev.tideline.storage;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Budget;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.CommitMember;
import dev.tideline.catalog.state.Footprint;
import dev.tideline.catalog.state.LatestGrants;
import dev.tideline.catalog.state.LoadClaim;
import dev.tideline.catalog.state.ObjectChange;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Premise;
import dev.tideline.catalog.state.Refusal;
import dev.tideline.catalog.state.Rights;
import dev.tideline.catalog.state.Screening;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.catalog.state.TransactionStep.Append;
import dev.tideline.catalog.state.TransactionStep.Define;
import dev.tideline.catalog.state.Users;
import dev.tideline.catalog.state.Vouching;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.RowChecks;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.cluster.Leases;
import dev.tideline.storage.cluster.Pins;
import dev.tideline.storage.deletes.MovedRows;
import dev.tideline.storage.deletes.PendingDeletes;
import dev.tideline.storage.ingest.FreshPolicy;
import dev.tideline.storage.ingest.LoadMemory;
import dev.tideline.storage.ingest.PartitionOrder;
import dev.tideline.storage.ingest.StagedFiles;
import dev.tideline.storage.ingest.Staging;
import dev.tideline.storage.stream.GroupWriter;
import dev.tideline.storage.stream.SharedCommits;
import dev.tideline.storage.stream.WriterPace;
import dev.tideline.storage.upkeep.EarlyPurges;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;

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

    /** Likewise another rewrite of rows that it deletes. A row is rewritten only a few times. */
    private static final int MOST_RELOCATIONS = 1000;

    private static final long PAUSE_POLL_NANOS = 10_000_000;

    /** An older statement reads the catalog again, so that a node that was cut off meanwhile can say that nothing is saved. */
    private static final long RECENT_NANOS = 100_000_000;

    /** A commit that has waited longer for its turn has the holders read its files again, as it does those of earlier statements. */
    private static final long JUST_SHIPPED_NANOS = 5_000_000_000L;

    /** A moment to roll back to. */
    public record Mark(int steps, WrittenTables staged) {}

    /** The first {@code steps} steps, taken on top of a committed state, and allowed by any later users too. */
    private record Preview(CatalogState base, Optional<Users> laterUsers, int steps, CatalogState state) {}

    private final Catalog catalog;
    private final Staging staging;
    private final Leases leases;
    private final SharedCommits streams;
    private final LoadMemory memory;
    private final Path scratch;
    private final PendingDeletes deletes;

    private final List<TransactionStep> steps = new ArrayList<>();
    private final CopyGuards guards = new CopyGuards();
    private final Map<Long, Write> open = new LinkedHashMap<>();

    private final Expectations expectations = new Expectations(steps);
    private final AppendedCopies appended;

    /** Null unless the transaction is a client's. */
    private Rights rights;

    /** Whose the present statement is, if a SET ROLE has come since the first. */
    private Optional<Rights> otherAsker = Optional.empty();

    /** Whether it had written before the latest statement that may delete. */
    private boolean hadWritten;

    /** The transactions whose rows these are, if this is a stream's. */
    private List<CommitMember> members = List.of();

    /** No steps, since they may be others at each try of the commit. */
    private List<Long> heldLocks = List.of();

    /** When each segment was shipped that the commit itself has staged ahead. */
    private final Map<Long, Long> shippedForCommitNanos = new HashMap<>();

    private final long beganNanos = System.nanoTime();
    private boolean hasLetUpkeepCatchUp;
    private int definitions;
    private long definitionBytes;

    /** It can be worked out again, so an idle transaction keeps no old catalog in the heap. */
    private WeakReference<Preview> preview = new WeakReference<>(null);

    /** Of the rows in the steps' segments, by table. */
    private WrittenTables staged = WrittenTables.NONE;

    /** No rollback undoes this, since the client has seen the answer. */
    private boolean hasReadItsWrites;

    WriteSet(
            Catalog catalog,
            Staging staging,
            Leases leases,
            SharedCommits streams,
            StagedFiles stagedFiles,
            LoadMemory memory,
            Path scratch,
            Pins pins,
            MovedRows movedRows,
            EarlyPurges purges) {
        this.leases = leases;
        this.streams = streams;

        this.appended = new AppendedCopies(catalog, staging, stagedFiles, steps);
        this.catalog = catalog;
        this.deletes = new PendingDeletes(
                steps, pins, movedRows, purges.under(staging), appended::add, scratch, WriteSet::conflict);
        this.staging = staging;
        this.memory = memory;
        this.scratch = scratch;
    }

    /** Adds to what the catalog will ask of the transaction's user when it commits. */
    public void require(Rights needed) {
        boolean isSameUser =
                rights == null || (rights.id() == needed.id() && rights.login().equals(needed.login()));
        otherAsker = isSameUser ? Optional.empty() : Optional.of(needed);
        if (isSameUser) {
            rights = rights == null ? needed : rights.and(needed);
        } else {
            expect(new Premise.Allowed(needed));
        }
    }

    /** Has the commit refused unless something still holds that a statement found {@link #over} the steps so far. */
    public void expect(Premise premise) {
        expectations.add(premise);
    }

    /** Lets the next commit pass just these locks, and has it refused if one of them is lost. */
    public void commitUnder(List<Long> locks) {
        heldLocks = locks;
    }

    /** Has the commit refused if another changes the table's definition. Each step that alters a table does so by itself. */
    public void expectDefinition(long table, CatalogState seen) {
        expectations.addDefinition(table, seen);
    }

    /** For work that takes no step. If it fails or gives nothing, what it has come to {@link #expect} is forgotten. */
    public <T> Optional<T> expectingOnlyIfPresent(Supplier<Optional<T>> work) {
        return expectations.keptOnlyIfPresent(work);
    }

    /** What forgets all that a statement has come to {@link #expect} since, if it has taken no step and is to be bound again. */
    public Runnable markExpectations() {
        return expectations.mark();
    }

    /** Has the commit check all that is expected so far, even if the transaction changes nothing. */
    public void keepExpectations() {
        expectations.flush();
    }

    /** Call before the commit of a statement that writes rows, and is the whole transaction. */
    public void endOnlyStatement() {
        expectations.endOnlyStatement();
    }

    /**
     * Call before deleting all these rows for a TRUNCATE.
     *
     * @param mayBeOld whether the statement's snapshot may be older than it
     */
    public void noteTruncation(TableSnapshot content, boolean mayBeOld) {
        guards.noteTruncation(steps.size(), content, mayBeOld);
    }

    /** Roughly what its CREATEs, DROPs and changes of users take. */
    public long definitionBytes() {
        return definitionBytes;
    }

    /** As {@link Catalog#read}, for a statement that reads no rows. */
    public CatalogState readCatalog() {
        return streams.readCatalog();
    }

    /** Whether a commit would have nothing to save. */
    public boolean isEmpty() {
        return steps.isEmpty();
    }

    /**
     * A committed state as this transaction sees it, with the rows that have been {@link #stage staged}. Fails with
     * 40001 if another transaction has made its commit impossible.
     */
    public CatalogState over(CatalogState committed) {
        return over(committed, Optional.empty());
    }

    /**
     * Likewise, for a snapshot that may be old. Fails with 42501 if the user has lost a role that a definition needed, so that
     * the transaction's own grants never outlast the right to make them.
     */
    public CatalogState over(CatalogState committed, Optional<LatestGrants> latest) {
        followRepairs();
        followDeletes(committed);
        Preview last = preview.get();
        Optional<Users> users = latest.flatMap(LatestGrants::users);
        Preview from =
                last != null && last.base() == committed && last.laterUsers().equals(users)
                        ? last
                        : new Preview(committed, users, 0, committed);
        try {
            CatalogState state = from.state().preview(steps.subList(from.steps(), steps.size()), asker(), latest);
            preview = new WeakReference<>(new Preview(committed, users, steps.size(), state));

            return state;
        } catch (Refusal refusal) {
            throw refusal.state() == SqlState.NO_PRIVILEGE ? refusal : conflict(refusal.getMessage());
        }
    }

    /** Adds a CREATE, a DROP or a change of users, or throws what the catalog would refuse it with. */
    public void define(Command command, CatalogState committed, Optional<LatestGrants> latest) {
        boolean changesTables = command instanceof Command.ChangeObjects
                || command instanceof Command.DropTable
                || command instanceof Command.DropView;
        if (changesTables) {
            // Waiting rows are known by their table's name and columns, which may be about to change. UNDROP needs them
            // too.
            stage(_ -> true);
            closeWrites();
        }
        CatalogState before = over(committed, latest);
        Define step = Define.of(command, before, staging::nextObjectId).askedBy(otherAsker);
        long bytes = definitionBytes + Footprint.of(step);
        Budget.seenFromHere(committed).checkTransaction(definitions + 1, bytes);
        CatalogState after = before.preview(List.of(step), asker(), latest);
        if (command instanceof Command.ChangeObjects(ObjectChange change)) {
            ObjectChange.tableAlteredBy(change).ifPresent(table -> expectDefinition(table, before));
        }
        expectations.flush();
        guards.note(steps.size(), step, before, hasWritten());
        steps.add(step);
        definitions++;
        definitionBytes = bytes;
        preview = new WeakReference<>(new Preview(committed, latest.flatMap(LatestGrants::users), steps.size(), after));
        if (changesTables) {
            staged = staged.namedAsIn(after);
        }
    }

    private Rights asker() {
        return rights == null ? Rights.OPERATOR : rights;
    }

    /** Where to put rows for a table. */
    public Write write(TableSnapshot content) {
        expectations.flush();
        if (open.get(content.table().id()) instanceof Write earlier
                && !earlier.table().equals(content.table())) {
            // Another transaction has altered the table, and one file cannot hold rows of two shapes.
            stage(List.of(earlier));
            open.remove(content.table().id()).close();
        }
        if (open.size() == MOST_OPEN_WRITES && !open.containsKey(content.table().id())) {
            stage(_ -> true);
            closeWrites();
        }
        return open.computeIfAbsent(content.table().id(), _ -> {
            // From here on, a DROP of the table by another is a conflict.
            append(content.table(), List.of(), RowChecksum.EMPTY);
            return new Write(content, staging, memory, scratch);
        });
    }

    /**
     * Adds all the rows of a {@linkplain #commitWith group} that is about to commit, and deletes those that a later member has
     * replaced. They share files with live rows, which keeps them for subscriptions. False if they do not, and it must roll back.
     */
    public boolean addVersions(TableSnapshot content, Batch rows, BitSet replaced, CatalogState committed) {
        Table table = content.table();
        Batch admitted = RowChecks.admit(table, rows);
        Write write = write(content);
        write.add(admitted);
        letUpkeepCatchUp();
        int first = steps.size();
        stageForCommit();
        List<Segment> segments = steps.subList(first, steps.size()).stream()
                .flatMap(step -> step.segments().stream())
                .toList();
        Optional<List<DeletedRows>> places = PartitionOrder.placesOf(table, admitted, replaced, segments);
        places.ifPresent(found -> delete(table, found, committed));
        return places.isPresent();
    }

    /** The upload under which workers may store segments, for {@link #append}. It stays open until the transaction ends. */
    public long openUpload() {
        return staging.openUpload();
    }

    /** Has the commit move a source's offsets, or be refused. */
    public void advance(TransactionStep.Advance step) {
        expectations.flush();
        steps.add(step);
    }

    /** Has the commit be refused if any of these entries is in the audit trail already. */
    public void countAudited(TransactionStep.CountAudited step) {
        expectations.flush();
        steps.add(step);
    }

    /** Adds segments that have been synced under this transaction's upload. */
    public void append(Table table, List<Segment> segments, RowChecksum rows) {
        steps.add(new Append(table.id(), segments));
        appended.add(table, segments);
        staged = staged.plus(table, rows);
    }

    /** Has a load id take some of the table's new rows for others, which differ from them by so much. */
    public void correctChecksum(Table table, RowChecksum difference) {
        staged = staged.plus(table, difference);
    }

    /** Call before taking the snapshot of a statement that may {@link #delete}. */
    public void prepareToDelete() {
        deletes.keepFiles();
        hadWritten = hasWritten();
    }

    /** Takes rows that a statement found {@link #over} this state. */
    public void delete(Table table, List<DeletedRows> rows, CatalogState committed) {
        expectations.flush();
        if (hadWritten) {
            guards.noteRemoval(steps.size(), table.id());
        }
        if (deletes.add(table, rows, committed)) {
            preview.clear();
        }
        staged = staged.plus(table, PendingDeletes.checksum(rows));
    }

    /** Call after a statement that is not the transaction's last. Fails with 58000 if a file that it deleted from cannot be read. */
    public void rememberDeletedRows() {
        deletes.readNumbers();
    }

    /** Call as a write ends, even if it found no rows. A TRUNCATE is none. Returns whether a load id covers its table. */
    public boolean noteWrite(Table table) {
        staged = staged.afterWrite(table);
        return WrittenTables.isLasting(table);
    }

    /** Call when a statement reads a committed table. */
    public void noteRead(long table) {
        hasReadItsWrites |= staged.written().contains(table) && staged.byId().containsKey(table);
    }

    /** Empty unless it has written to a lasting table, and leaves that standing. */
    public Optional<LoadClaim> claim(String loadId, long user) {
        WrittenTables all = staged;
        for (Write write : open.values()) {
            all = all.plus(write.table(), write.unstaged());
        }
        List<LoadClaim.Target> targets = all.targets();
        return targets.isEmpty()
                ? Optional.empty()
                : Optional.of(new LoadClaim(loadId, user, targets, hasReadItsWrites));
    }

    /** The ids of the tables whose rows it writes. */
    public Set<Long> tablesWritten() {
        return TransactionStep.tablesWritten(steps);
    }

    /** Whether it has run a write that adds rows, even if that found none. */
    public boolean hasWritten() {
        return steps.stream().anyMatch(Append.class::isInstance);
    }

    /** Makes segments of the waiting rows of some tables, so that queries can read them. */
    public void stage(Predicate<Table> wanted) {
        stage(open.values().stream().filter(write -> wanted.test(write.table())).toList());
    }

    /** Stages all waiting rows, and returns the ids of the segments that this table's have gone to. */
    public List<Long> stageAll(Table table) {
        int first = steps.size();
        stage(_ -> true);
        return steps.subList(first, steps.size()).stream()
                .filter(step -> step instanceof Append append && append.table() == table.id())
                .flatMap(step -> step.segments().stream())
                .map(Segment::id)
                .toList();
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
        if (!steps.isEmpty()) {
            expectations.flush();
        }
        return new Mark(steps.size(), staged);
    }

    /** The files of later steps stay until the upload ends. */
    public void rollBackTo(Mark mark) {
        closeWrites();
        staging.discard();
        List<TransactionStep> undone = steps.subList(mark.steps(), steps.size());
        definitions -= (int) undone.stream().filter(Define.class::isInstance).count();
        definitionBytes -= undone.stream().mapToLong(Footprint::of).sum();
        appended.forget(undone);
        deletes.forgetFrom(mark.steps());
        undone.clear();
        expectations.forget();
        guards.forgetFrom(mark.steps());

        preview.clear();
        staged = mark.staged();
    }

    /**
     * Sees that every segment is on three nodes, and asks the catalog to save everything. If this throws, nothing is
     * saved. Either way, the set is empty afterwards.
     */
    public Outcome commit() {
        return commit(Optional.empty());
    }

    /** Likewise, unless the id of its {@link #claim} is taken. */
    public Outcome commit(Optional<LoadClaim> claim) {
        try {
            return tryCommit(claim);
        } finally {
            close();
        }
    }

    /** All of its commit, if it has no rows and its steps can share another transaction's entry. */
    public Optional<CommitMember> asMember() {
        if (staging.upload() != 0 || open.values().stream().anyMatch(write -> write.rows() > 0)) {
            return Optional.empty();
        }
        expectations.flush();
        CatalogState state = catalog.local();
        Command command = onBehalf(new Command.CommitTransaction(0, stepsToCommit(), 0, Optional.empty()));
        return Optional.of(new CommitMember(ThreadLocalRandom.current().nextLong(), state.version(), command))
                .filter(_ -> Screening.mayShareAnEntry(command, state));
    }

    /** From now on it commits on behalf of these, which must include {@link #asMember itself}; or with none, by itself again. */
    public void commitWith(List<CommitMember> group) {
        members = group;
    }

    /** Like {@link #mark}, for a transaction that is about to commit. */
    public Mark markBeforeCommit() {
        stageForCommit();
        return mark();
    }

    /** Returns the ids of the segments whose holders need not be asked again. */
    private Set<Long> stageForCommit() {
        if (open.values().stream().anyMatch(write -> write.unstaged().rows() > 0)) {
            staging.useLeaseIfAny(leases);
        }
        stage(List.copyOf(open.values())).forEach(segment -> shippedForCommitNanos.put(segment, System.nanoTime()));
        shippedForCommitNanos.values().removeIf(at -> System.nanoTime() - at > JUST_SHIPPED_NANOS);
        return Set.copyOf(shippedForCommitNanos.keySet());
    }

    /** As {@link #commit}, but the caller must close the set. After a conflict it may instead roll back to a mark, and try again. */
    public Outcome tryCommit(Optional<LoadClaim> claim) {
        if (steps.isEmpty()) {
            return new Outcome.Saved(catalog.local().version(), 0, false);
        }
        expectations.flush();
        letUpkeepCatchUp();
        followRepairs();
        Set<Long> justShipped = stageForCommit();
        followDeletedRows();
        for (int attempt = 1, relocations = 0; ; attempt++) {
            Command.CommitTransaction commit = vouchedCommit(justShipped, claim);
            Outcome outcome = submit(commit);
            if (outcome instanceof Outcome.Refused refused
                    && refused.state() == SqlState.CONCURRENT_CHANGE
                    && relocations++ < MOST_RELOCATIONS
                    && followDeletedRows()) {
                continue;
            }
            if (!(outcome instanceof Outcome.Refused)
                    || Vouching.doubtedHolder(commit, catalog.local()).isEmpty()
                    || attempt - relocations >= MOST_COMMIT_ATTEMPTS) {
                return outcome;
            }
        }
    }

    /** Likewise, but a few rows for one table go by way of its stream, and share a file and an entry with others'. */
    public Outcome commit(Optional<LoadClaim> claim, WriterPace pace) {
        try {
            return tryCommit(claim, pace);
        } finally {
            close();
        }
    }

    /** Likewise, but the caller must close the set. */
    public Outcome tryCommit(Optional<LoadClaim> claim, WriterPace pace) {
        try {
            return share(claim, pace.holdNanos(beganNanos)).orElseGet(() -> tryCommit(claim));
        } finally {
            pace.noteCommit();
        }
    }

    /** As {@link GroupWriter#commit}, for a set that is still empty. */
    Outcome commitFor(TableSnapshot table, List<Batch> rows, List<CommitMember> group) {
        try {
            members = group;
            hasLetUpkeepCatchUp = true;
            rows.forEach(write(table)::add);
            return commit();
        } finally {
            close();
        }
    }

    /** Empty if nothing is saved, and the transaction must commit alone. */
    private Optional<Outcome> share(Optional<LoadClaim> claim, long holdNanos) {
        Write write = open.size() == 1 && staging.upload() == 0
                ? open.values().iterator().next()
                : null;
        Batch rows = write != null && !RelationName.of(write.table().name()).isTemporary()
                ? write.whole(SharedCommits.MAX_BYTES).orElse(null)
                : null;
        if (rows == null) {
            return Optional.empty();
        }
        expectations.flush();
        Command command = onBehalf(new Command.CommitTransaction(0, stepsToCommit(), 0, claim));
        if (!Screening.mayShareAnEntry(command, catalog.local())) {
            return Optional.empty();
        }
        letUpkeepCatchUp();
        if (!expectations.isOneStatement() || System.nanoTime() - beganNanos > RECENT_NANOS) {
            streams.readCatalog();
        }
        return streams.commit(command, write.table(), rows, holdNanos);
    }

    /** Abandons whatever is not committed. Its files are swept soon after. */
    @Override
    public void close() {
        rollBackTo(new Mark(0, WrittenTables.NONE));
        heldLocks = List.of();
        shippedForCommitNanos.clear();
        hasReadItsWrites = false;
        hasLetUpkeepCatchUp = false;
        appended.close();
        deletes.close();
        staging.close();
    }

    public static SqlException conflict(String why) {
        return new SqlException(
                SqlState.CONCURRENT_CHANGE,
                "This transaction conflicts with another, which committed first: %s. Nothing was saved. Repeat it."
                        .formatted(why));
    }

    /** Returns whether any had moved. */
    private boolean followDeletedRows() {
        CatalogState latest = catalog.local();
        boolean moved = followDeletes(latest);
        if (moved) {
            over(latest);
        }
        return moved;
    }

    /** More fresh segments would slow every query of their table, so it is their writers that wait. */
    private void letUpkeepCatchUp() {
        if (hasLetUpkeepCatchUp) {
            return;
        }
        hasLetUpkeepCatchUp = true;
        FreshPolicy policy = FreshPolicy.of(memory);
        long startNanos = System.nanoTime();
        for (long table : appended.tables()) {
            while (catalog.local()
                            .table(table)
                            .map(policy::pause)
                            .orElse(Duration.ZERO)
                            .toNanos()
                    > System.nanoTime() - startNanos) {
                Cancellation.checkBeforeWaiting();
                LockSupport.parkNanos(PAUSE_POLL_NANOS);
            }
        }
    }

    private Outcome submit(Command.CommitTransaction commit) {
        return catalog.submit(members.isEmpty() ? onBehalf(commit) : new Command.SharedCommit(members, commit));
    }

    private Command onBehalf(Command commit) {
        return rights == null ? commit : new Command.OnBehalf(rights, commit);
    }

    private List<TransactionStep> stepsToCommit() {
        List<TransactionStep> all = new ArrayList<>(expectations.toCommit(guards.addedTo(steps, hasWritten())));
        heldLocks.forEach(id -> all.add(new TransactionStep.Expect(new Premise.HoldsLock(id))));
        return all;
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
            RowChecksum rows = write.unstaged();
            List<Segment> segments = write.takeSegments();
            if (!segments.isEmpty()) {
                append(write.table(), segments, rows);
            }
        }
        return justShipped;
    }

    private Command.CommitTransaction vouchedCommit(Set<Long> justShipped, Optional<LoadClaim> claim) {
        long vouchedAt = appended.vouch(justShipped);
        return new Command.CommitTransaction(staging.upload(), stepsToCommit(), vouchedAt, claim);
    }

    private boolean followDeletes(CatalogState committed) {
        boolean changed = deletes.follow(committed);
        if (changed) {
            preview.clear();
        }
        return changed;
    }

    private void followRepairs() {
        if (appended.followRepairs()) {
            preview.clear();
        }
    }
}
