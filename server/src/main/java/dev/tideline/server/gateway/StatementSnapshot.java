package dev.tideline.server.gateway;

import dev.tideline.algebra.AggregateFunction.Defined;
import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.ForeignFiles;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.LatestGrants;
import dev.tideline.catalog.state.LookupListener;
import dev.tideline.catalog.state.NameLookup;
import dev.tideline.catalog.state.Premise;
import dev.tideline.catalog.state.Refusal;
import dev.tideline.catalog.state.Rights;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.table.TableStatistics;
import dev.tideline.lake.Lake;
import dev.tideline.server.access.Account;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Interruption;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Settings;
import dev.tideline.server.session.StatementTrace;
import dev.tideline.server.system.SavedAggregate;
import dev.tideline.server.system.SystemTables;
import dev.tideline.server.system.Viewer;
import dev.tideline.sql.Planner;
import dev.tideline.storage.PinnedSnapshot;
import dev.tideline.storage.Storage;
import dev.tideline.storage.WriteSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The one snapshot that a statement sees, with its transaction's changes on top. It is taken when the first table is
 * named, so a statement that names none, or only asks which nodes are up, works even while the catalog cannot be reached.
 */
final class StatementSnapshot implements AutoCloseable {
    private static final Snapshot NO_TABLES = new Snapshot(0, Map.of());

    private final Catalog catalog;
    private final Storage storage;
    private final Interruption interruption;
    private final StatementTrace.Entry trace;
    private StatementNames names;
    private StatementNames unrecorded;
    private final PastTables past;
    private final Rights rights;
    private final WriteSet changes;
    private final Zone timeZone;
    private final Settings settings;
    private final int backendPid;
    private final ReadBasis basis;
    /** Whether its transaction took one a moment ago, when this statement had already arrived. */
    private final boolean followsASnapshot;

    /** Whether it may have been taken before the statement began. */
    private final boolean mayBeOld;

    /** Those that the commit will check. */
    private final Set<NameLookup> lookups = new HashSet<>();

    private final Function<CatalogState, HeldCatalogs.Hold> holding;
    private HeldCatalogs.Hold hold = HeldCatalogs.Hold.NONE;
    private PinnedSnapshot pinned;
    private CatalogState committed;
    private Optional<LatestGrants> latest;
    private Snapshot substitute;
    private Visibility ofSubstitute = Visibility.ALL;
    private boolean closed;
    private boolean heedsLocks;

    private BiConsumer<Set<String>, StatementSnapshot> beforeReading = (_, _) -> {};

    /** Its transaction's listings of foreign tables, by their ids. Null unless those last for the whole transaction. */
    private Map<Long, TableStatistics> repeatedListings;

    private Map<Long, TableStatistics> listings = Map.of();

    /** @param committed the transaction's snapshot, which it keeps pinned; null to take a new one */
    StatementSnapshot(
            Catalog catalog,
            Storage storage,
            WriteSet changes,
            CatalogState committed,
            ReadBasis basis,
            Caller caller,
            Rights rights,
            boolean followsASnapshot,
            Function<CatalogState, HeldCatalogs.Hold> holding) {
        this.followsASnapshot = followsASnapshot;
        this.rights = rights;
        this.holding = holding;
        this.backendPid = caller.settings().backendPid();
        this.basis = basis;
        this.changes = changes;
        this.committed = committed;
        this.catalog = catalog;
        this.storage = storage;
        this.interruption = caller.interruption();
        this.trace = caller.trace().current();
        this.mayBeOld = committed != null;
        this.past = new PastTables(storage, interruption, holding);
        Viewer viewer = new Viewer(
                new LazyState(this::state, this::stateAtHand),
                caller.account(),
                caller.settings().searchPath(),
                caller.settings()::all);
        this.latest = Optional.ofNullable(committed)
                .map(old -> new LatestGrants(old.directory(), catalog.local().directory(), catalog.recentDrops()));
        this.names =
                new StatementNames(latest.map(viewer::limitedBy).orElse(viewer), past, trace::addTable, this::noteRead);
        this.settings = caller.settings();
        this.timeZone = caller.settings().timeZone();
    }

    /** Nothing of a snapshot, not even by way of an error, may reach a user whose rights it has taken away. */
    static PinnedSnapshot pin(Storage storage, Interruption interruption, Rights rights) {
        PinnedSnapshot pinned = interruption.whileWatching(storage::pinSnapshot);
        try {
            rights.check(pinned.state());
            return pinned;
        } catch (Refusal refusal) {
            pinned.close();
            throw refusal;
        }
    }

    Planner.Context context(Request request) {
        return new Planner.Context(
                names,
                this::aggregate,
                request.parameters(),
                names.viewer().account().name(),
                basis.now(),
                basis.statementStart(),
                basis.seed(),
                timeZone,
                backendPid,
                request.preparedIn());
    }

    /** From here on the statement reads with another user's rights, in system tables too. */
    void readAs(long user) {
        names = new StatementNames(
                names.viewer().of(Account.named(Grantees.name(user, state().users()), user, catalog)),
                past,
                trace::addTable,
                this::noteRead);
    }

    /** From here on, the commit checks again each name that the statement looks up, and each privilege that it requires. */
    void recordLookups() {
        unrecorded = names;
        names = new StatementNames(
                names.viewer().heardBy(new LookupListener(this::record, changes::expect)),
                past,
                trace::addTable,
                this::noteRead);
    }

    /**
     * From here on, and until its first definition, binding throws {@link LockedSource} at a table that another has locked against
     * reading. A transaction's own snapshot would be no newer after a wait, so it never does.
     */
    void heedLocks() {
        heedsLocks = !mayBeOld;
    }

    private void noteRead(CatalogObject relation) {
        if (!heedsLocks) {
            settings.locks().noteRead(relation.id(), stateAtHand());
        } else if (!settings.locks().tryToRead(relation.id(), committed())) {
            throw new LockedSource(relation.id());
        }
    }

    private void record(NameLookup lookup) {
        if (lookups.add(lookup)) {
            Premise.SameMeaning.of(lookup, state(), mayBeOld).ifPresent(changes::expect);
        }
    }

    /** The committed table that a name means, if the user may do that to it. The commit will not check this lookup. */
    Optional<Table> peek(String name, Privilege needed) {
        return committed()
                .table((unrecorded == null ? names : unrecorded)
                        .content(name, needed)
                        .table()
                        .id())
                .map(TableSnapshot::table);
    }

    boolean hasNamedAType() {
        return lookups.stream().anyMatch(lookup -> lookup.kind() == NameLookup.Kind.TYPE);
    }

    boolean mayBeOld() {
        return mayBeOld;
    }

    StatementNames names() {
        return names;
    }

    /** For a load, which reads no rows and which every node may be starting at once. It keeps no files from deletion. */
    void takeUnhurried() {
        if (committed == null) {
            CatalogState fresh = interruption.whileWatching(changes::readCatalog);
            rights.check(fresh);
            hold = holding.apply(fresh);
            committed = fresh;
        }
    }

    /**
     * For a statement that reads no rows, as each of a driver's batch: a round trip to the voters would take longer than all
     * its work. If the transaction has just taken a snapshot, after the statement arrived, this node's copy holds all that was
     * confirmed before it was sent. On a slow node, the latest definitions will do too.
     * Empty otherwise, or if the work fails, as it may for want of the latest change.
     */
    <T> Optional<T> tryWithLocalCopy(Supplier<Optional<T>> work) {
        boolean isFresh = followsASnapshot && !changes.isEmpty();
        if (committed != null || !(isFresh || catalog.isSlow(catalog.self()))) {
            return Optional.empty();
        }
        CatalogState own = isFresh ? catalog.local() : interruption.whileWatching(catalog::readDefinitions);
        try {
            committed = own;
            rights.check(committed);
            return changes.expectingOnlyIfPresent(work);
        } catch (SqlException _) {
            return Optional.empty();
        } finally {
            committed = null;
            lookups.clear();
        }
    }

    private Optional<Defined> aggregate(String name) {
        return names.viewer().aggregate(name).map(SavedAggregate::function);
    }

    WriteSet changes() {
        return changes;
    }

    /** Without the transaction's own changes. */
    CatalogState committed() {
        if (closed) {
            throw new IllegalStateException("The statement has given up its snapshot");
        }
        if (committed == null) {
            pinned = pinned == null ? pin(storage, interruption, rights) : pinned;
            hold = holding.apply(pinned.state());
            committed = pinned.state();
        }
        return committed;
    }

    CatalogState state() {
        return changes.over(committed(), latest);
    }

    void define(Command command) {
        heedsLocks = false;
        if (!trace.isDefinition()) {
            changes.define(command, committed(), latest);
            return;
        }
        Directory before = state().directory();
        changes.define(command, committed(), latest);
        state().directory().relationsChangedSince(before).forEach(trace::addTable);
        trace.takeNews().forEach(news -> changes.define(new Command.ChangeUsers(news), committed(), latest));
    }

    /** Tells the audit trail which relations a drop that goes straight to the catalog will take with it. */
    void traceDrop(Command command) {
        if (trace.isDefinition() && (command instanceof Command.DropTable || command instanceof Command.DropView)) {
            CatalogState before = committed();
            try {
                before.preview(List.of(TransactionStep.Define.of(command, before, () -> 0)), rights)
                        .directory()
                        .relationsChangedSince(before.directory())
                        .forEach(trace::addTable);
            } catch (Refusal _) {
                // The catalog will say so.
            }
        }
    }

    private CatalogState stateAtHand() {
        return committed == null ? catalog.local() : committed;
    }

    /** Workers read only files. So the transaction's rows for the tables that a plan reads can wait no longer. */
    void stageRowsOf(Set<String> scanned) {
        if (!changes.isEmpty()) {
            boolean readsSystemTable =
                    scanned.stream().anyMatch(name -> SystemTables.find(name).isPresent());
            changes.stage(table -> readsSystemTable || scanned.contains(table.name()));
            if (committed != null && !scanned.isEmpty()) {
                beforeReading.accept(scanned, this);
            }
        }
    }

    /** For a load id, which may be set until the commit. */
    void noteReads(Set<String> scanned) {
        if (committed == null || changes.isEmpty()) {
            return;
        }
        CatalogState own = state();
        for (String name : scanned) {
            own.table(name)
                    .flatMap(content -> committed.table(content.table().id()))
                    .ifPresent(content -> changes.noteRead(content.table().id()));
        }
    }

    /** Another, for a plan that reads these tables. They are parts and versions of the catalog's, whose files the caller keeps. */
    StatementSnapshot reading(Snapshot tables, Set<Long> withheld, Caller caller) {
        StatementSnapshot other = new StatementSnapshot(
                catalog,
                storage,
                storage.begin(),
                catalog.local(),
                basis,
                caller,
                rights,
                false,
                _ -> HeldCatalogs.Hold.NONE);
        other.substitute = tables;
        // Its plan was bound elsewhere, by rights that may have changed since.
        other.ofSubstitute = new Visibility(withheld, true, true);
        return other;
    }

    /**
     * The same snapshot, for an internal query that will close it. This one must stay open until then. Such a query may read what
     * its user cannot, so only admins see its work.
     */
    StatementSnapshot again(Caller caller) {
        StatementSnapshot other = new StatementSnapshot(
                catalog, storage, changes, committed(), basis, caller, rights, false, _ -> HeldCatalogs.Hold.NONE);
        other.ofSubstitute = new Visibility(Set.of(), true, true);
        return other;
    }

    /** Gives up the snapshot, unless it is its transaction's, so that the next name takes a new one. */
    void renew() {
        if (!mayBeOld) {
            close();
            hold = HeldCatalogs.Hold.NONE;
            closed = false;
        }
    }

    /** Whether all these are stored tables, which its transaction has left as they are committed. */
    boolean isCommitted(List<Table> tables) {
        stageRowsOf(tables.stream().map(Table::name).collect(Collectors.toSet()));
        return tables.stream()
                .allMatch(table -> committed().table(table.id()).isPresent()
                        && state().table(table.id()).equals(committed().table(table.id())));
    }

    StatementSnapshot checkedBy(BiConsumer<Set<String>, StatementSnapshot> check) {
        beforeReading = check;
        return this;
    }

    StatementSnapshot repeating(Map<Long, TableStatistics> ofTransaction) {
        repeatedListings = ofTransaction;
        return this;
    }

    /** Fixes the version of each foreign table that has been named, unless it has one. */
    void listFiles(Lake lake) {
        if (names.foreignTables().isEmpty()) {
            return;
        }
        Map<Long, TableStatistics> fixed = repeatedListings == null ? new HashMap<>(listings) : repeatedListings;
        Directory directory = state().directory();
        for (CatalogObject table : names.foreignTables()) {
            ForeignFiles files = directory.details(table).files().orElseThrow();
            fixed.computeIfAbsent(
                    table.id(),
                    _ -> lake.list(
                            directory.location(files.location()),
                            files,
                            directory.definition(table),
                            settings.partitionDeadline()));
        }
        listings = Map.copyOf(fixed);
    }

    Visibility visibility() {
        return names.visibility().and(ofSubstitute);
    }

    /** As much of {@link #taken} as its user may know of. Rewrites, certificates and samples get no other. */
    Snapshot visible() {
        return taken().withholding(visibility().withheld());
    }

    /** Whether it reads parts and versions of tables, for one step of another statement. */
    boolean isStep() {
        return substitute != null;
    }

    /** The snapshot if it has been taken, and otherwise an empty one. */
    Snapshot taken() {
        if (substitute != null) {
            return substitute;
        }
        Snapshot stored = committed == null && !closed ? NO_TABLES : state().snapshot();
        if (!past.isEmpty()) {
            return new Snapshot(stored.version(), past.addedTo(stored), listings);
        }
        return listings.isEmpty() ? stored : new Snapshot(stored.version(), stored.tables(), listings);
    }

    @Override
    public void close() {
        hold.close();
        past.close();
        if (pinned != null) {
            pinned.close();
        }
        // A portal keeps this object until its block ends, and must not keep a catalog with it.
        pinned = null;
        substitute = null;
        committed = null;
        latest = Optional.empty();
        closed = true;
    }
}
