package dev.tideline.server.handover;

import dev.tideline.catalog.ReplicatedCatalog;
import dev.tideline.catalog.liveness.ClusterHealth;
import dev.tideline.catalog.liveness.Slowness;
import dev.tideline.catalog.state.Member;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.server.handover.HandoverMessage.AllowBytes;
import dev.tideline.server.handover.HandoverMessage.AllowCommit;
import dev.tideline.server.handover.HandoverMessage.AskPace;
import dev.tideline.server.handover.HandoverMessage.CancelWrite;
import dev.tideline.server.handover.HandoverMessage.CopyData;
import dev.tideline.server.handover.HandoverMessage.KeepVersions;
import dev.tideline.server.handover.HandoverMessage.RunNews;
import dev.tideline.server.handover.HandoverMessage.StartRun;
import dev.tideline.server.handover.HandoverMessage.StartSession;
import dev.tideline.server.handover.HandoverMessage.StopRun;
import dev.tideline.server.handover.HandoverMessage.TellPace;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.session.Database;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Database.Standing;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.Rows;
import dev.tideline.server.session.StandIn;
import dev.tideline.storage.Storage;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Lane;
import dev.tideline.transport.ShortTurns;
import dev.tideline.transport.Transport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in moving statements, as a gateway and as a coordinator. This gives the rest their messages and their timers. */
public final class Handover {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);
    private static final Channel CHANNEL = new Channel(47, Lane.HANDOVER);
    private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ReplicatedCatalog catalog;
    private final Transport transport;
    private final HandoverNode node;
    private final RemoteRuns remote;
    private final GuestRuns guests;
    private final PaceSampler sampler;
    private final AtomicBoolean roundPending = new AtomicBoolean();
    private volatile List<String> others = List.of();
    private volatile boolean isCutOff;

    // Of the thread that watches the pace.
    private long roundNanos = System.nanoTime();
    private Slowness saidSlowness = Slowness.NONE;

    /** The folder is for temporary files. */
    public Handover(ReplicatedCatalog catalog, Storage storage, Path folder) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        int self = catalog.self();
        OwnPace pace = new OwnPace(Runtime.getRuntime().availableProcessors());
        this.catalog = catalog;
        this.transport = catalog.transport();
        HandoverNode.Post post =
                (to, message) -> catalog.transport().send(to, CHANNEL, HandoverMessage.CODEC.encode(message));
        this.node = new HandoverNode(
                catalog,
                post,
                pace,
                new Helpers(self, pace),
                new KeptSnapshots(self, catalog.localCopy(), storage::pinVersion, heapBytes / 32),
                new SnapshotClaims(self, storage::pinVersion),
                storage::pinVersion,
                new AtomicLong(heapBytes / 64),
                folder);
        this.remote = new RemoteRuns(post, heapBytes / 8);
        this.sampler = new PaceSampler(pace);
        this.guests = new GuestRuns(node);
    }

    /** It takes other nodes' statements only while it serves clients. */
    public void start(Database database, OwnRun.OnBasis runs, BooleanSupplier isServing) {
        transport.execute(CHANNEL, ShortTurns::forThisThread);
        transport.listen(
                CHANNEL,
                (from, bytes) -> receive(from, HandoverMessage.CODEC.decode(bytes), database, runs, isServing));
        transport.onPeerLost(CHANNEL, lost -> {
            node.helpers().lost(lost);
            remote.lost(lost);
            guests.lost(lost);
        });
        tick();
        sampler.begin();
        Thread.ofPlatform().name("own-pace").daemon().start(() -> {
            while (true) {
                guarded(this::watchPace);
            }
        });
        // On a busy machine this takes many seconds, for which the ticks must not wait.
        Thread.ofPlatform()
                .name("handover-warm-up")
                .daemon()
                .start(() -> guarded(() -> new HandoverWarmUp(node).run()));
        Thread.ofPlatform().name("handover").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(TICK_NANOS);
                guarded(this::tick);
            }
        });
    }

    /** Empty if the read must stay with its session. Call only for a transaction that has changed nothing. */
    public Optional<Rows> read(Request request, Caller caller, ReadBasis basis, OwnRun.ForClient here) {
        requireReach();
        sampler.awaitVerdict();
        return PortableStatement.of(request, caller)
                .map(read -> new MovableRead(node, remote, read, basis, caller).open(here));
    }

    /** Empty unless this node is very slow, while most are not, since a write that is passed on has one more node to lose. */
    public Optional<StandIn> standIn(Caller caller) {
        sampler.awaitVerdict();
        boolean isWanted = node.pace().isVerySlow()
                && (catalog.isSlow(node.self()) || node.helpers().isSlowerThanItsNeighbours());
        return isWanted ? Optional.of(new PassedStatement(node, remote, caller)) : Optional.empty();
    }

    /** Call once the node no longer serves. Returns how many of other nodes' statements still run at the deadline. */
    public int awaitGuests(long deadlineNanos) throws InterruptedException {
        for (int other : ring(catalog.local().members())) {
            // A slow node asks too seldom to find out in time.
            if (catalog.isSlow(other)) {
                node.post()
                        .send(
                                other,
                                new TellPace(
                                        node.pace().lateNanos(), node.pace().isSlow(), false));
                guests.noteDealings(other);
            }
        }
        return guests.awaitEnd(deadlineNanos);
    }

    /** It is never so on most nodes at once. */
    public boolean isSlowerThanOthers() {
        return node.pace().isSlow() && node.helpers().isSlowerThanItsNeighbours();
    }

    public Standing standing() {
        // The identity is a part of the tickets' key, so clients get only half of its bits.
        return new Standing(Long.hashCode(node.catalog().local().identity()), others, isCutOff || isSlowerThanOthers());
    }

    private void receive(
            int from, HandoverMessage message, Database database, OwnRun.OnBasis runs, BooleanSupplier isServing) {
        switch (message) {
            case StartRun start -> guests.start(start.run(), new GuestRun(from, start, node, runs));
            case StartSession start
            when isServing.getAsBoolean() -> guests.start(start.run(), new GuestSession(from, start, node, database));
            case StartSession start -> guests.decline(from, start.run());
            case CopyData(long run, byte[] bytes) -> guests.session(run).ifPresent(session -> session.take(bytes));
            case AllowCommit(long run) -> guests.session(run).ifPresent(GuestSession::allowCommit);
            case CancelWrite(long run) -> guests.session(run).ifPresent(GuestSession::cancel);
            case AllowBytes allow -> guests.allow(from, allow);
            case StopRun(long run) -> guests.stop(run);
            case RunNews news -> remote.receive(from, news);
            case AskPace _ ->
                node.post()
                        .send(
                                from,
                                new TellPace(
                                        node.pace().lateNanos(), node.pace().isSlow(), isServing.getAsBoolean()));
            case TellPace pace -> node.helpers().heard(from, pace);
            case KeepVersions(List<Long> versions) -> node.kept().wish(from, versions);
        }
    }

    /** As {@link HandoverNode#requireReach}. */
    public void requireReach() {
        node.requireReach();
    }

    private void tick() {
        List<Member> members = node.catalog().local().members();
        ClusterHealth health = catalog.health();
        List<Integer> ring = ring(members);
        List<Integer> withinReach = ring.stream()
                .filter(other -> !health.isCut(node.self(), other) && !health.isCutOff(other))
                .toList();
        node.helpers().noteCutOff(health.isCutOff(node.self()));
        // Its clients may reach those that it cannot.
        List<Integer> chosen = node.helpers().chooseFrom(withinReach.isEmpty() ? ring : withinReach);
        others = Refuges.of(node.self(), chosen, members);
        List<Integer> voters = node.catalog().local().voters();
        isCutOff = health.isCutOff(node.self())
                || 2 * voters.stream().filter(node.catalog()::isUp).count() <= voters.size();
        node.helpers().keepInTouch(this::askPace);
        // On the network thread, which has by then taken in this node's own word.
        transport.execute(() -> ShortTurns.favour(catalog.isSlow(node.self())));
        remote.renewAll();
        guests.tick();
        node.claims().tick((keeper, versions) -> node.post().send(keeper, new KeepVersions(versions)));
        node.kept().tick();
    }

    private List<Integer> ring(List<Member> members) {
        List<Integer> ring = new ArrayList<>();
        for (int step = 1; step < members.size(); step++) {
            int other = (node.self() + step) % members.size();
            if (node.catalog().isUp(other) && members.get(other).takesWork()) {
                ring.add(other);
            }
        }
        return ring;
    }

    private void watchPace() {
        sampler.sleepOnce();
        long now = System.nanoTime();
        // A little short of a round, so that a node that runs once in each round misses none.
        boolean isRoundDue = now - roundNanos >= Helpers.ROUND_NANOS - OwnPace.INTERVAL_NANOS / 2;
        roundNanos = isRoundDue ? now : roundNanos;
        boolean hasWork =
                node.pace().isSuspect() || !remote.isEmpty() || node.helpers().isWatchingAny();
        // On the lane's thread, so that no round passes while answers lie unread.
        if (isRoundDue && hasWork && roundPending.compareAndSet(false, true)) {
            transport.execute(CHANNEL, () -> {
                roundPending.set(false);
                node.helpers().beginRound(remote.coordinators(3 * Helpers.ROUND_NANOS / 2), this::askPace);
            });
        }
        Slowness slowness = node.pace().slowness();
        if (slowness != saidSlowness) {
            saidSlowness = slowness;
            ShortTurns.favour(slowness != Slowness.NONE);
            catalog.saySlow(slowness);
            LOG.info(
                    switch (slowness) {
                        case NONE -> "This node is no longer slow";
                        case BRIEF -> "This node is slow: it gets too little of its processors";
                        case LASTING -> "This node has been slow for seconds";
                    });
        }
    }

    private void askPace(int peer) {
        node.post().send(peer, new AskPace());
    }

    private static void guarded(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | OutOfMemoryError failure) {
            Errors.forClient("Watching over moving queries", failure);
        }
    }
}
