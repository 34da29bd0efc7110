package dev.tideline.server;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.CatalogSettings;
import dev.tideline.catalog.ReplicatedCatalog;
import dev.tideline.catalog.liveness.ClusterHealth;
import dev.tideline.catalog.raft.Founding;
import dev.tideline.catalog.state.BareIds;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.User.Role;
import dev.tideline.columns.Heap;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.chunk.ChunkFormat;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.dataflow.Engine;
import dev.tideline.dataflow.host.ThreadedHost;
import dev.tideline.lake.Lake;
import dev.tideline.plan.physical.FileAccess;
import dev.tideline.server.access.Leavers;
import dev.tideline.server.access.Logins;
import dev.tideline.server.access.Protection;
import dev.tideline.server.console.ClusterOverview;
import dev.tideline.server.console.Console;
import dev.tideline.server.dashboard.KeptDashboards;
import dev.tideline.server.gateway.AuditTrail;
import dev.tideline.server.gateway.Gateway;
import dev.tideline.server.gateway.RetentionEnforcer;
import dev.tideline.server.gateway.WarmUp;
import dev.tideline.server.handover.Handover;
import dev.tideline.server.http.HttpPort;
import dev.tideline.server.queue.QueryQueue;
import dev.tideline.server.rehearsal.Rehearsal;
import dev.tideline.server.source.SourceReaders;
import dev.tideline.server.spill.ClusterDisks;
import dev.tideline.server.system.Activity;
import dev.tideline.server.system.Metrics;
import dev.tideline.server.system.NodeDisks;
import dev.tideline.server.system.OldNameConstants;
import dev.tideline.server.system.QueryLog;
import dev.tideline.server.system.SetAsideFiles;
import dev.tideline.server.system.SourceReports;
import dev.tideline.server.system.StoredViews;
import dev.tideline.server.system.SystemTables;
import dev.tideline.server.wire.SqlListener;
import dev.tideline.storage.Storage;
import dev.tideline.storage.StorageOptions;
import dev.tideline.transport.Channel;
import dev.tideline.transport.ShortTurns;
import dev.tideline.transport.Transport;
import dev.tideline.transport.tls.Credentials;
import dev.tideline.transport.tls.Identity;
import dev.tideline.transport.tls.Pem;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One Tideline process: the catalog, storage and the engine, wired together behind the PostgreSQL
 * protocol. Told to stop, it finishes its statements and hands over the lead, and then it crashes. So there
 * is only one way back up, and every restart tests it.
 */
public final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final Channel DATAFLOW = Channel.dataflow(0);
    private static final Channel SHUFFLE = Channel.shuffle(1);
    private static final Duration STOP_PATIENCE = Duration.ofMinutes(1);
    private static final Duration DISK_PATIENCE = Duration.ofSeconds(15);
    private static final Duration AUDIT_PATIENCE = Duration.ofSeconds(5);
    private static final String NOT_A_SEED = "This node is waiting for a seed to let it join. " + Founding.ADVICE;

    private Node() {}

    public static void main(String[] arguments) {
        // Nothing here uses Java's serialisation. This keeps it so, whatever a library is sent.
        ObjectInputFilter.Config.setSerialFilter(_ -> ObjectInputFilter.Status.REJECTED);
        try {
            Heap.guard();
            PrivateFolder.createOnlyPrivateFiles();
            var catalog = start(NodeOptions.fromArguments(arguments), ExitDeadline::addShutdownHook);
            FreezeDetector.ofNetworkThread(catalog.transport()::execute).start();
            CompilerPriority.start(catalog.transport()::execute);
        } catch (Exception | Error e) {
            LOG.error("The node could not start", e);
            System.exit(1);
        }
    }

    /** Returns once the node answers SQL. */
    public static ReplicatedCatalog start(NodeOptions options, Consumer<Thread> shutdownHooks) throws Exception {
        long workingBytes = Runtime.getRuntime().maxMemory() - options.cacheBytes();
        Protection.Keys keys = options.protection().load(options.host(), System.getenv());
        Optional<Identity> toClients = keys.credentials().map(Credentials::toClients);
        Logins logins = new Logins(keys);
        SqlListener listener = new SqlListener(options.sqlAddress(), logins, toClients, workingBytes);
        Readiness readiness = new Readiness(listener);
        HttpPort http = new HttpPort(options.httpAddress(), options.host(), toClients, logins, readiness::isReady);
        NodeFolder folder = NodeFolder.claim(options.directory(), options.host(), options.port());
        if (keys.credentials().isPresent()) {
            Path file = Files.createDirectories(options.directory()).resolve("authority.pem");
            Pem.write(file, keys.credentials().get().authorities());
        }

        TrustDiskMark trustDisk = new TrustDiskMark(options.directory(), options.trustDisk());
        KnownDisks knownDisks = new KnownDisks(options.directory(), options.dataFolders());
        List<DataFolder> data = new ArrayList<>();
        for (Path path : options.dataFolders()) {
            data.add(DataFolder.claim(path, options.host(), options.port(), knownDisks));
        }
        Path storageFolder = options.directory().resolve(NodeFolder.STORAGE);
        Provenance provenance = new Provenance(options.directory(), Storage.holdsSegments(storageFolder));
        if (!options.seedTransportAddresses().contains(options.transportAddress())) {
            listener.explainWait(() -> NOT_A_SEED);
            listener.foundWith(() -> {
                throw new SqlException(SqlState.WRONG_STATE, "This node is not a seed. Give init the URL of one.");
            });
        }
        ReplicatedCatalog catalog = ReplicatedCatalog.start(
                new CatalogSettings(
                        options.directory().resolve("catalog"),
                        options.transportAddress(),
                        options.seedTransportAddresses(),
                        options.joinOnly(),
                        provenance.holdsSegments() || data.stream().anyMatch(DataFolder::holdsSegments),
                        provenance.hasServed(),
                        data.stream()
                                .map(DataFolder::catalog)
                                .reduce(provenance.catalog(), (known, next) -> known != 0 ? known : next),
                        trustDisk.allowsOverride()),
                keys.credentials());
        listener.explainWait(() -> trustDisk.explain(catalog.whyNotReady()));
        listener.foundWith(catalog::found);
        catalog.onFork(() -> Runtime.getRuntime().halt(1));
        Transport transport = catalog.transport();
        DrilledLinks.followIfAsked(transport);
        ChunkFormat.loadCompression();
        ChunkCache cache = new ChunkCache(options.cacheBytes());
        Storage storage = new Storage(
                storageFolder,
                data.stream().map(DataFolder::asDisk).toList(),
                transport,
                catalog,
                cache,
                StorageOptions.forHeap(workingBytes));
        MemoryBudget budget = new MemoryBudget(options.queryBytes(), cache::fitInto);
        Heap.whenCrowded(bytes -> {
            cache.shrink(bytes);
            storage.states().releaseMemory();
            budget.easeOff();
        });
        Activity activity = new Activity(catalog, transport, budget);
        Lake lake = new Lake(catalog, cache, options.allFolders());
        Engine engine = startEngine(
                lake,
                catalog,
                transport,
                storage,
                activity,
                budget,
                options.directory().resolve("spill"));
        QueryQueue queue = new QueryQueue(catalog, transport, budget.limitBytes());
        QueryLog log = new QueryLog(catalog, transport);
        SetAsideFiles setAside = new SetAsideFiles(catalog, transport, options.allFolders());
        Leavers leavers = new Leavers(catalog, log.backends());
        Metrics metrics = new Metrics(catalog, transport, storage, budget, log, leavers);
        SourceReports sources = new SourceReports(catalog, transport);
        metrics.watch(sources);
        http.serve("/metrics", Role.READER, (exchange, _) -> metrics.serve(exchange));
        Thread.ofPlatform().name("warm-up").daemon().start(() -> WarmUp.run(engine));

        Thread.ofPlatform()
                .name("scan-warm-up")
                .priority(Thread.MIN_PRIORITY)
                .daemon()
                .start(Chunk::warmUp);
        LOG.info("Node {} is catching up with its cluster", catalog.self());
        catalog.catchUp(state -> {
            provenance.check(state);
            data.forEach(disk -> disk.accept(state));
            folder.markAsOwn();
            trustDisk.spend();
            // Writers choose among the nodes that are up, so both are known before this one is.
            catalog.recordStart();
            OldNameConstants.tie(catalog);
            BareIds.ending(catalog.local()).ifPresent(catalog::submit);
            catalog.nameRack(options.rack());
            catalog.recordHeap(Runtime.getRuntime().maxMemory());
            tellTheCatalog(storage::strikeOffMissingFiles);
            folder.watch(storage::findMissingFiles, () -> Runtime.getRuntime().halt(1));
        });
        logins.findUsersIn(catalog);
        Handover handover = new Handover(catalog, storage, options.directory().resolve("spill"));
        Gateway database = new Gateway(
                catalog,
                storage,
                engine,
                new SystemTables(
                        catalog, storage, log, activity, setAside, new NodeDisks(catalog, transport, storage), sources),
                log,
                queue,
                budget,
                ClusterDisks.own(options.directory().resolve("spill")),
                handover,
                new KeptDashboards(catalog, transport, storage, engine, queue, log, budget),
                lake);
        handover.start(database, database::startOn, listener::isServing);
        Console.serve(http, database, new ClusterOverview(catalog, storage, log, sources));
        readiness.watch(catalog, handover, storage);
        http.explainReadiness(readiness::remark);
        logins.tell(database.audit()::loggedIn);
        database.audit().start(options.directory());
        listener.holdClients();
        catalog.sayUp();
        listener.serve(database);
        new RetentionEnforcer(catalog, database).start();

        new SourceReaders(catalog, database, sources).start();
        leavers.start();
        Thread.ofPlatform().name("old-views").daemon().start(() -> StoredViews.logThoseNotKept(catalog.local()));
        if (Boolean.getBoolean(Rehearsal.PROPERTY)) {
            // A slow node is spared queries, but has no time to spare.
            Rehearsal.start(() -> catalog.isSlow(catalog.self()) ? System.nanoTime() : activity.messages());
        }
        shutdownHooks.accept(new Thread(() -> stop(listener, handover, database.audit(), catalog), "stop"));
        LOG.info("Node {} answers SQL on {}:{}", catalog.self(), options.host(), options.port());
        tellTheCatalog(storage::reconcile);
        return catalog;
    }

    private static void stop(SqlListener listener, Handover handover, AuditTrail audit, ReplicatedCatalog catalog) {
        try {
            LOG.info("Node {} takes no more statements", catalog.self());
            Thread.startVirtualThread(audit::keepOnDisk);
            long deadlineNanos = System.nanoTime() + STOP_PATIENCE.toNanos();
            int unfinished = listener.turnstile().close(STOP_PATIENCE) + handover.awaitGuests(deadlineNanos);
            Thread.startVirtualThread(() -> {
                        audit.keepOnDisk();
                        catalog.saveBookmark();
                    })
                    .join(DISK_PATIENCE);
            Thread.ofVirtual().start(audit::writeLast).join(AUDIT_PATIENCE);
            catalog.handOverLead();
            LOG.info("Node {} stops, with {} statements unfinished", catalog.self(), unfinished);
        } catch (IOException | InterruptedException e) {
            LOG.warn("Node {} stops without handing over: {}", catalog.self(), e.toString());
        }
    }

    private static Engine startEngine(
            Lake lake,
            Catalog catalog,
            Transport transport,
            Storage storage,
            Activity activity,
            MemoryBudget budget,
            Path spillFolder) {
        int cores = Runtime.getRuntime().availableProcessors();
        Engine engine = new Engine(
                new ThreadedHost(
                        new EngineCluster(
                                catalog,
                                transport,
                                new ClusterDisks(catalog, transport, spillFolder),
                                Optional.of(lake)),
                        transport.loop(),
                        cores,
                        budget.limitBytes()),
                storage,
                storage.segmentSink(),
                budget);
        transport.execute(ShortTurns::forThisThread);
        transport.listen(DATAFLOW, (from, message) -> {
            activity.received(message);
            engine.receive(from, message);
        });
        transport.listen(SHUFFLE, (from, message) -> {
            activity.received(message);
            engine.receiveRows(from, message);
        });
        transport.onPeerLost(DATAFLOW, engine::peerLost);
        // Gossip finds a peer gone even while no query is talking to it.
        transport.onPeerLost(engine::peerLost);
        return engine;
    }

    private record EngineCluster(Catalog catalog, Transport transport, ClusterDisks disks, Optional<FileAccess> files)
            implements ThreadedHost.Cluster {
        private static final int LEADER_LAG_WEIGHT = 3;

        @Override
        public int self() {
            return catalog.self();
        }

        @Override
        public int nodeCount() {
            return catalog.local().members().size();
        }

        @Override
        public boolean takesNoWork(int node) {
            List<Member> members = catalog.local().members();
            return node < members.size() && !members.get(node).takesWork();
        }

        @Override
        public boolean hasCutLinks(int node) {
            return !catalog.health().reachesAll(node);
        }

        @Override
        public boolean saysItIsSlow(int node) {
            ClusterHealth health = catalog.health();
            return health.isSlow(node) || health.isCutOff(node) || health.isCut(self(), node);
        }

        @Override
        public boolean isListedAsUp(int node) {
            return catalog.isUp(node);
        }

        @Override
        public boolean isConnecting(int node) {
            return transport.isConnecting(node, DATAFLOW) && catalog.isUp(node);
        }

        /** The leader's lag delays every commit, and costs it the lead, so it counts for more. */
        @Override
        public long usualLagNanos() {
            return transport.lag().usualNanos() * (catalog.leader().orElse(-1) == self() ? LEADER_LAG_WEIGHT : 1);
        }

        @Override
        public long lagNanos() {
            return transport.lag().meanNanos();
        }

        @Override
        public void send(int node, byte[] message) {
            transport.send(node, DATAFLOW, message);
        }

        /** No rows wait for a new connection, or their reader would take this node for slow. */
        @Override
        public void sendRows(int node, byte[] message) {
            transport.send(node, transport.open(node, SHUFFLE) ? SHUFFLE : DATAFLOW, message);
        }

        @Override
        public void sendWithin(long waitNanos, int node, byte[] message) {
            transport.sendWithin(waitNanos, node, DATAFLOW, message);
        }

        @Override
        public Snapshot latestSnapshot() {
            return catalog.local().snapshot();
        }

        @Override
        public SpillFile newSpillFile(int copies) {
            return disks.newFile(copies);
        }
    }

    private static void tellTheCatalog(Runnable ofThisDisk) {
        try {
            ofThisDisk.run();
        } catch (SqlException e) {
            LOG.warn("The catalog will hear later what this disk holds: {}", e.getMessage());
        }
    }
}
