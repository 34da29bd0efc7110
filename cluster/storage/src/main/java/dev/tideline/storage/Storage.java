package dev.tideline.storage;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.liveness.FailedDisks;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.ErasureBound;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.kept.KeptStates;
import dev.tideline.columns.kept.StateFiles;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.DiskLoad;
import dev.tideline.columns.segment.FreshSlice;
import dev.tideline.columns.segment.QueryReads;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentSink;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.table.PastPoint;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.backup.Backups;
import dev.tideline.storage.backup.FileTransfer;
import dev.tideline.storage.cluster.Leases;
import dev.tideline.storage.cluster.NodeEvents;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Pins;
import dev.tideline.storage.cluster.Uploads;
import dev.tideline.storage.deletes.MovedRows;
import dev.tideline.storage.deletes.Rewrites;
import dev.tideline.storage.disk.Disk;
import dev.tideline.storage.disk.DiskChecker;
import dev.tideline.storage.disk.DiskReport;
import dev.tideline.storage.disk.Intake;
import dev.tideline.storage.disk.SegmentStore;
import dev.tideline.storage.ingest.LoadMemory;
import dev.tideline.storage.ingest.StagedFiles;
import dev.tideline.storage.ingest.Staging;
import dev.tideline.storage.ingest.WorkerUploads;
import dev.tideline.storage.keys.KeyFinder;
import dev.tideline.storage.keys.KeyLocks;
import dev.tideline.storage.shipping.BorrowedSegments;
import dev.tideline.storage.shipping.Replicas;
import dev.tideline.storage.shipping.Replicator;
import dev.tideline.storage.stream.SharedCommits;
import dev.tideline.storage.trail.EarlierNotes;
import dev.tideline.storage.trail.NoteRepair;
import dev.tideline.storage.trail.Trails;
import dev.tideline.storage.upkeep.CompactionPolicy;
import dev.tideline.storage.upkeep.Compactor;
import dev.tideline.storage.upkeep.DiskBalancer;
import dev.tideline.storage.upkeep.Drains;
import dev.tideline.storage.upkeep.EarlyPurges;
import dev.tideline.storage.upkeep.FreshRewrites;
import dev.tideline.storage.upkeep.FreshUpkeep;
import dev.tideline.storage.upkeep.Maintenance;
import dev.tideline.storage.upkeep.Mover;
import dev.tideline.storage.upkeep.Preloader;
import dev.tideline.storage.upkeep.PurgePolicy;
import dev.tideline.storage.upkeep.Purger;
import dev.tideline.storage.upkeep.Reconciler;
import dev.tideline.storage.upkeep.RetiredFiles;
import dev.tideline.storage.upkeep.RetiredRepair;
import dev.tideline.storage.upkeep.Salvage;
import dev.tideline.storage.upkeep.Scrubber;
import dev.tideline.storage.upkeep.SegmentCopier;
import dev.tideline.storage.upkeep.SegmentRecovery;
import dev.tideline.storage.upkeep.SegmentRewriter;
import dev.tideline.storage.upkeep.SpareCapacity;
import dev.tideline.storage.upkeep.StaleCopies;
import dev.tideline.storage.upkeep.StateExpiry;
import dev.tideline.storage.upkeep.Survey;
import dev.tideline.storage.upkeep.Sweeper;
import dev.tideline.storage.upkeep.Tiler;
import dev.tideline.storage.upkeep.TilingPolicy;
import dev.tideline.storage.upkeep.Withdrawals;
import dev.tideline.transport.LoopLag;
import dev.tideline.transport.Transport;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * One node's part in keeping the cluster's rows. Queries {@link #pinSnapshot pin a snapshot} and
 * {@link #open open} its segments; a {@link WriteSet} adds rows. In the background, the {@link Scrubber}
 * finds damage, the {@link Reconciler} reports it, the {@link Maintenance} repairs and compacts, the {@link Tiler} merges large partitions further, and the
 * {@link Sweeper} deletes what nothing can need again.
 */
public final class Storage implements SegmentSource, AutoCloseable {
    private static final int MOST_SKIPPED_BEATS = 20;
    private static final long MOST_SPARE_LAG_NANOS = 50_000_000;
    private static final int THREADS_PER_DISK = 4;
    private static final int NOTE_THREADS = 4;
    private static final int STREAM_THREADS = 32;
    private static final int BORROWING_THREADS = 8;
    private static final int LENDING_THREADS = 4;
    private static final int SHIPPING_THREADS = 8 + 2 * Runtime.getRuntime().availableProcessors();

    private final Catalog catalog;
    private final Path scratch;
    private final Background background;
    private final SegmentStore store;
    private final LoadMemory memory;
    private final PeerHealth peers;
    private final Pins pins;
    private final Uploads uploads;
    private final Leases leases;
    private final SharedCommits streams;
    private final StagedFiles stagedFiles;
    private final Replicas replicas;
    private final Replicator replicator;
    private final Trails trails;

    private final EarlyPurges earlyPurges;
    private final BorrowedSegments borrowed;
    private final WorkerUploads workerUploads;
    private final TilingPolicy tiling;
    private final Scrubber scrubber;
    private final Reconciler reconciler;
    private final RetiredRepair retiredRepair;
    private final SegmentRecovery recovery;
    private final Backups backups;
    private final KeyFinder keyFinder;
    private final KeyLocks keyLocks;
    private final LoopLag lag;
    private final List<DiskChecker> checkers;
    private final SpareCapacity spare = SpareCapacity.ofThisNode();

    /** On one disk. */
    public Storage(Path directory, Transport transport, Catalog catalog, ChunkCache cache, StorageOptions options) {
        this(directory, List.of(), transport, catalog, cache, options);
    }

    /**
     * Starts serving other nodes, and its background work. Does not wait for the catalog.
     *
     * @param addedDisks they hold only segments, and the directory all else too
     */
    public Storage(
            Path directory,
            List<Disk.Folder> addedDisks,
            Transport transport,
            Catalog catalog,
            ChunkCache cache,
            StorageOptions options) {
        this.catalog = catalog;
        lag = transport.lag();
        scratch = directory.resolve("scratch");
        background = new Background(options.beat());
        store = new SegmentStore(
                Stream.concat(Stream.of(Disk.Folder.of(directory)), addedDisks.stream())
                        .toList(),
                cache,
                new KeptStates(
                        KeptStates.Limits.forHeap(Runtime.getRuntime().maxMemory()),
                        new StateFiles(directory.resolve("states"), background.pool("states", 1))));
        memory = new LoadMemory(options.bufferBytes(), options.segmentBytes());
        peers = new PeerHealth(catalog);
        pins = new Pins(transport, catalog, peers);
        uploads = new Uploads(catalog, peers, pins);
        leases = new Leases(catalog, peers, uploads, background.pool("lease", 1));
        streams = new SharedCommits(
                transport,
                catalog,
                peers,
                (table, rows, members) -> begin().commitFor(table, rows, members),
                background.promptPool("stream", STREAM_THREADS));
        stagedFiles = new StagedFiles(catalog);
        Intake intake = new Intake(store);
        replicas = new Replicas(
                transport,
                store,
                intake,
                () -> catalog.isUp(catalog.self()),
                background.promptPool("disk", THREADS_PER_DISK * store.disks().size()));
        replicator = new Replicator(catalog, replicas, peers);

        trails = new Trails(
                catalog, transport, peers, store, directory.resolve("notes"), background.pool("notes", NOTE_THREADS));

        keyLocks = new KeyLocks(transport, catalog, peers);
        Rewrites rewrites = new Rewrites(catalog, trails, keyLocks);
        workerUploads =
                new WorkerUploads(transport, catalog, uploads, replicator, background.pool("ship", SHIPPING_THREADS));
        borrowed = new BorrowedSegments(
                transport,
                catalog,
                peers,
                store,
                cache,
                scratch,
                background.promptPool("borrow", BORROWING_THREADS),
                background.promptPool("lend", LENDING_THREADS));
        keyFinder = new KeyFinder(
                transport,
                catalog,
                peers,
                store,
                background.pool("keys", THREADS_PER_DISK * store.disks().size() + KeyFinder.SPARE_THREADS));

        background.everyBeat("key-upkeep", keyLocks::beat, keyFinder::beat);
        scrubber = new Scrubber(store, spare, peers);
        tiling = new TilingPolicy(options.fewestStretches(), options.segmentBytes());
        Tiler tiler = new Tiler(catalog, peers, uploads, store, replicator, memory, tiling, scratch, rewrites);
        reconciler = new Reconciler(catalog, peers, uploads, store);
        Withdrawals withdrawals = new Withdrawals(catalog, peers, store);
        NodeEvents events = new NodeEvents(catalog, peers);
        NoteRepair noteRepair = new NoteRepair(transport, catalog, peers, events, trails, background.pool("census", 1));
        RetiredFiles retired = new RetiredFiles(events, store, catalog::copies);
        Mover mover = new Mover(catalog, peers, uploads, store, replicator, spare);
        retiredRepair = new RetiredRepair(transport, catalog, peers, pins, retired, mover);
        backups = new Backups(
                transport,
                peers,
                pins,
                uploads,
                retiredRepair,
                new FileTransfer(catalog, store, replicator, spare, scratch),
                threads -> background.pool("backup", threads));
        Sweeper sweeper = new Sweeper(catalog, peers, pins, uploads, store, intake, replicas, retired, directory);
        Maintenance maintenance = new Maintenance(
                catalog,
                peers,
                mover,
                new Compactor(catalog, peers, uploads, store, replicator, memory, rewrites),
                options.segmentBytes());

        FreshRewrites fresh = new FreshRewrites(
                rewrites,
                catalog,
                peers,
                store,
                replicas,
                memory,
                () -> new Staging(catalog, uploads::begin, replicator, replicas, memory));
        checkers = store.disks().stream()
                .map(disk -> new DiskChecker(store, disk, options.diskPatience(), options.beat()))
                .toList();
        background.everyBeat("disks", whenServing(this::checkDisks));
        checkers.forEach(checker -> background.everyBeat("review", whenServing(checker::review)));
        background.everyBeat(
                "balance",
                inSpareTime(whenServing(new DiskBalancer(catalog, peers, uploads, store, intake, spare)::tend)));
        background.everyBeat("fresh", whenServing(new FreshUpkeep(catalog, peers, pins, fresh, memory)::tend));

        background.everyBeat("staged", whenServing(stagedFiles::repair));
        background.everyBeat(
                "watch",
                peers::beat,
                events::watch,
                pins::noteTime,
                leases::endIfOver,
                streams::forgetIdle,
                spare::sample);
        background.everyBeat("scrub", inSpareTime(scrubber::scrub));
        background.everyBeat(
                "preload", inSpareTime(whenServing(behindShortQueries(new Preloader(catalog, store, cache)::preload))));
        background.everyBeat("reconcile", whenServing(reconciler::reconcile), whenServing(uploads::abortAbandoned));
        background.everyBeat(
                "withdraw", whenServing(withdrawals::reportOwnDamage), whenServing(withdrawals::reportGoneNodes));
        background.everyBeat(
                "sweep",
                borrowed::returnIdle,
                new StateExpiry(catalog, store.states())::tend,
                inSpareTime(whenServing(sweeper::sweep)));
        background.everyBeat("retired", whenServing(retiredRepair::repair));
        background.everyBeat(
                "recall", whenServing(retiredRepair::askForRecalled), whenServing(retiredRepair::sendRecalled));
        background.everyBeat(
                "note-repair", new EarlierNotes(trails, directory)::convert, whenServing(noteRepair::repair));
        background.everyBeat("pins", pins::pollIfWanted);
        background.everyBeat(
                "drains", whenServing(new Drains(catalog, peers, pins, noteRepair, retiredRepair)::finish));
        background.everyBeat("steward", whenServing(maintenance::tend));
        background.everyBeat(
                "salvage", whenServing(new Salvage(catalog, peers, uploads, store, intake, memory, scratch)::search));
        SegmentCopier copier = new SegmentCopier(catalog, store, replicator, memory, scratch, trails);
        recovery = new SegmentRecovery(catalog, peers, uploads, copier);
        background.everyBeat("recovery", whenServing(recovery::tend));
        StaleCopies staleCopies = new StaleCopies(catalog, pins);
        earlyPurges = new EarlyPurges(
                transport, peers, copier, staleCopies, background.pool("copy", EarlyPurges.COPIES_AT_ONCE));
        Purger purger = new Purger(catalog, peers, pins, uploads, copier, rewrites);
        background.everyBeat("purge", whenServing(behindShortQueries(purger::tend)));
        background.everyBeat(
                "clock",
                whenServing(purger::windClock),
                whenServing(purger::moveWindow),
                whenServing(staleCopies::tend));
        background.everyBeat("tiler", inSpareTime(whenServing(behindShortQueries(tiler::tend))));
        var rewriter = new SegmentRewriter(catalog, peers, uploads, copier, rewrites, options.fewestStretches());
        background.everyBeat("rewriter", whenServing(behindShortQueries(rewriter::tend)));
    }

    /** Whether there are segment files in a folder, before a storage is started on it. */
    public static boolean holdsSegments(Path directory) {
        return SegmentStore.holdsSegments(directory);
    }

    /** It asks no disk, and so never waits. */
    public List<DiskReport> disks() {
        Set<Long> scarce = retiredRepair.shortOfCopies();
        return store.disks().stream().map(disk -> DiskReport.of(disk, scarce)).toList();
    }

    /** By number. Number 0 also holds all else of this node's. */
    public List<Integer> failedDisks() {
        return store.disks().stream().filter(Disk::hasFailed).map(Disk::number).toList();
    }

    /**
     * For a node that is not yet up, whose copies count from the moment that it is. It reads some files, to find damaged ones
     * too. Fails as {@link #reconcile} does.
     */
    public void strikeOffMissingFiles() {
        scrubber.checkAtStart();
        reconciler.strikeOffMissing();
    }

    /**
     * Tells the catalog now what this disk has lost, and offers it the copies that others lack. Call it once this node is
     * up. Blocks; fails with 58000 or 40003, after which it happens in the background.
     */
    public void reconcile() {
        scrubber.checkAtStart();
        reconciler.reconcile();
    }

    /** For when many files may have vanished, which the scrub could take days to notice. */
    public void findMissingFiles() {
        store.findMissingFiles();
    }

    @Override
    public KeptStates states() {
        return store.states();
    }

    @Override
    public SegmentReader open(long id, long checksum) {
        spare.noteQuery();
        return borrowed.open(id, checksum).orElseGet(() -> store.open(id, checksum));
    }

    @Override
    public int diskCount() {
        return store.diskCount();
    }

    @Override
    public DiskLoad diskLoad() {
        return store.diskLoad();
    }

    @Override
    public void compareDisksWith(long usualBytesPerSecond) {
        store.compareDisksWith(usualBytesPerSecond);
    }

    @Override
    public int diskOf(long id, long checksum) {
        return store.diskOf(id, checksum);
    }

    @Override
    public CompletableFuture<FreshSlice> borrow(
            Table table, long id, long checksum, List<Integer> holders, int partition) {
        CompletableFuture<FreshSlice> slice = borrowed.borrow(table, id, checksum, holders, partition);
        var _ = slice.whenComplete((_, failure) -> {
            if (failure != null) {
                recall(id, checksum);
            }
        });
        return slice;
    }

    @Override
    public void recall(long id, long checksum) {
        retiredRepair.recall(id, checksum);
    }

    /** The latest snapshot, with its files kept from deletion. Blocks, and fails with 58000 if the catalog cannot be read. */
    public PinnedSnapshot pinSnapshot() {
        Pins.Pin pin = pins.pin();
        try {
            return new PinnedSnapshot(catalog.read(), pin::release);
        } catch (RuntimeException failure) {
            pin.release();
            throw failure;
        }
    }

    /** Likewise, for an earlier one. Fails with 72000 unless it is the latest, or within {@code keep_history}. */
    public PinnedSnapshot pinSnapshotAt(PastPoint point) {
        return new PastSnapshots(catalog, pins).pin(point);
    }

    /** Keeps the files of a snapshot that is pinned already, here or on another node. Returns what lets them go. */
    public Runnable pinVersion(long version) {
        return pins.pin(version)::release;
    }

    /** Fails with 72000 if a snapshot of this version may no longer be read, pinned or not. */
    public void requireRecent(long version) {
        if (version < pins.oldestAllowed()) {
            throw new SqlException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "snapshot too old: it has been out of date for over %d seconds, which is half of erase_within. Start the query or transaction again."
                            .formatted(ErasureBound.of(catalog.local())
                                    .ofSnapshots()
                                    .toSeconds()));
        }
    }

    /** Whether a node has been down for long, and cannot be just paused or cut off, as far as this one can tell. */
    public boolean isTakenForDead(int node) {
        return pins.isTakenForDead(node);
    }

    /** Begins a transaction's changes. That costs nothing until it makes one. */
    public WriteSet begin() {
        Staging staging = new Staging(catalog, uploads::beginForTransaction, replicator, replicas, memory);
        return new WriteSet(
                catalog,
                staging,
                leases,
                streams,
                stagedFiles,
                memory,
                scratch,
                pins,
                new MovedRows(catalog, trails),
                earlyPurges);
    }

    /** For the segments that this node makes as a worker of any node's statement. */
    public SegmentSink segmentSink() {
        return workerUploads;
    }

    public KeyFinder keyFinder() {
        return keyFinder;
    }

    public KeyLocks keyLocks() {
        return keyLocks;
    }

    public Backups backups() {
        return backups;
    }

    public SegmentRecovery recovery() {
        return recovery;
    }

    /** What is left to do for each table, by name. Blocks to read the catalog. */
    public List<TableHealth> health() {
        return health(catalog.read());
    }

    public List<TableHealth> health(CatalogState state) {
        return state.snapshot().tables().values().stream()
                .map(table -> health(table, state))
                .sorted(Comparator.comparing(TableHealth::table))
                .toList();
    }

    @Override
    public void close() {
        background.close();
        checkers.forEach(DiskChecker::close);
    }

    private void checkDisks() {
        checkers.forEach(DiskChecker::beat);
        List<Integer> failed = failedDisks();
        catalog.sayOfDisks(
                checkers.getFirst().isSlow(),
                failed.size() == checkers.size()
                        ? FailedDisks.ALL
                        : failed.contains(0) ? FailedDisks.MAIN : FailedDisks.NONE);
    }

    private TableHealth health(TableSnapshot table, CatalogState state) {
        Survey survey =
                new Survey(table, state.members(), peers, CompactionPolicy.AT_REST, memory.segmentBytes(), _ -> true);
        int toTile = tiling.merges(table, state, peers::isUp, _ -> true)
                .mapToInt(List::size)
                .sum();
        long underReplicated = table.pages()
                .filter(page -> !page.isTogether() || page.holders().size() == 1 || isUnderReplicated(page.holders()))
                .flatMap(page -> page.segments().stream())
                .filter(segment -> isUnderReplicated(segment.replicas()) || isLostHere(segment))
                .count();
        return new TableHealth(
                table.table().name(),
                table.segmentCount(),
                survey.merges().stream()
                                .mapToInt(merge -> merge.segments().size())
                                .sum()
                        + new PurgePolicy(table, state).due().size()
                        + toTile
                        + (int) SegmentRewriter.due(table, catalog.copies(), peers::isUp)
                                .count()
                        + table.pages(Segment.FRESH).stream()
                                .mapToInt(SegmentPage::size)
                                .sum(),
                survey.moves().size(),
                (int) underReplicated);
    }

    /** The last holder stays listed, whatever becomes of its copy. */
    private boolean isLostHere(Segment segment) {
        return segment.replicas().equals(List.of(catalog.self()))
                && store.goodCopy(segment.id(), segment.checksum()).isEmpty();
    }

    private boolean isUnderReplicated(List<Integer> replicas) {
        return replicas.stream()
                        .filter(node -> peers.isUp(node) && !peers.isGone(node))
                        .count()
                < catalog.copies();
    }

    /** Otherwise each chunk that it reads would pass for a short query. */
    private static Background.Chore behindShortQueries(Background.Chore chore) {
        return () -> QueryReads.UPKEEP.during(() -> {
            chore.run();
            return chore;
        });
    }

    /** A node that is slow, or lags, needs its time for its clients, so it skips most beats of a chore that can wait. */
    private Background.Chore inSpareTime(Background.Chore chore) {
        AtomicInteger skipped = new AtomicInteger();
        return () -> {
            boolean isPressed = catalog.isSlow(catalog.self()) || lag.meanNanos() > MOST_SPARE_LAG_NANOS;
            if (!isPressed || skipped.incrementAndGet() > MOST_SKIPPED_BEATS) {
                skipped.set(0);
                chore.run();
            }
        };
    }

    /** Until this node has caught up, its copy of the catalog is too old to act on. */
    private Background.Chore whenServing(Background.Chore chore) {
        return () -> {
            if (catalog.isUp(catalog.self())) {
                chore.run();
            }
        };
    }
}
