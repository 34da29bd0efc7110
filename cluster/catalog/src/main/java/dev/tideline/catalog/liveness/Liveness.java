package dev.tideline.catalog.liveness;

import dev.tideline.catalog.copy.CatchUp;
import dev.tideline.catalog.copy.Checksummed;
import dev.tideline.catalog.copy.Fork;
import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.copy.Tree;
import dev.tideline.catalog.liveness.LivenessView.Status;
import dev.tideline.catalog.liveness.News.Mark;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.Tip;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Lane;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gossip on who is up, what ails them, who leads and how far the catalog has got. Each node pings those 1, 2, 4, ...
 * places after it in turn, with a digest of its view; changes travel only when digests differ. So an
 * idle node's traffic does not depend on the cluster's size, and news takes logarithmic time.
 *
 * <p>Only hints come from here, and the news of a {@link Fork}. It all runs on the network thread.
 */
public final class Liveness {
    private static final Logger LOG = LoggerFactory.getLogger(Liveness.class);
    private static final Channel CHANNEL = Channel.urgent(12);
    private static final long TICK_MILLIS = 500;
    private static final long SPREAD_MILLIS = 10;
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration PATIENT_TIMEOUT = Duration.ofSeconds(2);
    private static final int WITNESSES = 2;

    /** Between two racks that are cut apart, only a witness in a third can tell. */
    private static final int WITNESSES_AMONG_FEW = 5;

    private static final Channel PROBES = new Channel(18, Lane.PROBE);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

    /** More than a jumbo frame holds. */
    private static final int PROBE_BYTES = 9500;

    private static final Duration BETWEEN_LOOKS_AROUND = Duration.ofSeconds(1);

    /** Small messages may still pass. It also keeps loops that try again from spinning. */
    private static final long PATIENCE_WITHOUT_LINKS_MILLIS = 300;

    /** A node that is behind with its own messages must not call others down for that. */
    private static final int TIMEOUT_PER_LAG = 16;

    /** In a large cluster, how far a node looks for its next live neighbour. */
    private static final int MOST_STEPS = 4;

    /**
     * Both a ping and its reply.
     *
     * @param heard how much of the other end's view the sender has
     * @param answers the incarnation of the other end that asked for the changes
     * @param changes null unless the other end is known to need them
     * @param fork null unless the sender is stopping because the catalog has forked
     */
    private record Gossip(
            long digest, long catalog, Tip tip, Mark own, Mark heard, long answers, LivenessView changes, Fork fork) {}

    private static final Codec<Gossip> GOSSIP = Codec.of(Gossip.class);

    private final Transport transport;
    private final LocalCatalog copy;
    private final CatchUp catchUp;
    private final int seeds;
    private final Calls calls;
    private final long incarnation = ThreadLocalRandom.current().nextLong();
    private final News news = new News(incarnation);
    private final Witnesses witnesses;
    private final List<IntConsumer> restartListeners = new CopyOnWriteArrayList<>();
    private final Set<Integer> suspects = ConcurrentHashMap.newKeySet();
    private final Calls probes;
    private final LinkWatch links = new LinkWatch(new Links());
    private volatile LivenessView view = LivenessView.EMPTY;
    private volatile ClusterHealth health = ClusterHealth.WELL;
    private volatile Runnable impairedListener = () -> {};
    private volatile boolean joinerHeard;
    private volatile Symptoms symptoms = Symptoms.NONE;
    private volatile long lookAroundNanos = System.nanoTime();
    private long digest;
    private boolean serving;
    private boolean spreading;
    private int stride = 1;

    public Liveness(Transport transport, LocalCatalog copy, CatchUp catchUp, int seeds) {
        this.transport = transport;
        this.copy = copy;
        this.catchUp = catchUp;
        this.seeds = seeds;
        this.calls = new Calls(transport, CHANNEL, this::answer);
        this.witnesses = new Witnesses(transport, () -> allowingForLag(PATIENT_TIMEOUT));
        this.probes = new Calls(transport, PROBES, (_, probe) -> CompletableFuture.completedFuture(probe));
        transport.onPeerLost(this::suspect);
        transport.onAnyLaneLost(links::doubt);
        restartListeners.add(node -> transport.execute(() -> links.clear(node)));
        copy.forked().thenRunAsync(this::pingNeighbours, transport::execute);
        transport.execute(() -> {
            update(view);
            tick();
        });
    }

    public boolean isUp(int node) {
        return view.isUp(node);
    }

    /** Whether it is up, and this node would not have to wait for it. */
    public boolean isWell(int node) {
        return isUp(node) && !health.isImpaired(node) && !isCutFrom(node);
    }

    /** Whether this node is cut off from all that it watches. In a large cluster that stands for all. */
    public boolean reachesNobody() {
        return health.isCutOff(transport.self()) && peers().stream().allMatch(this::isCutFrom);
    }

    /** Whether work that has waited so long for other nodes should end now, since it would only wait for its deadline. */
    public boolean waitsInVain(long waitedMillis) {
        return waitedMillis >= PATIENCE_WITHOUT_LINKS_MILLIS && reachesNobody();
    }

    /** Told each time that this node becomes impaired, or may have. It must not block. */
    public void onImpaired(Runnable listener) {
        impairedListener = listener;
    }

    /** For a sign that is too brief to gossip, but on which a leader may act. */
    public void noteOwnTrouble() {
        impairedListener.run();
    }

    public ClusterHealth health() {
        return health;
    }

    /** Whether it has just left a ping of this node's unanswered, and may be about to count as down. */
    public boolean isSuspected(int node) {
        return suspects.contains(node);
    }

    /** For work that has begun to wait. In a small cluster, it then finds out about all silent nodes in the time of one. */
    public void lookAround() {
        if (System.nanoTime() - lookAroundNanos >= 0 && !isLarge()) {
            lookAroundNanos = System.nanoTime() + BETWEEN_LOOKS_AROUND.toNanos();
            transport.execute(() -> peers().forEach(this::watch));
        }
    }

    /** Tells the others whether this node finds itself slow. */
    public void saySlow(Slowness slowness) {
        transport.execute(() -> {
            say(symptoms.withProcessor(serving ? slowness : Slowness.NONE));
            // A slow node's timer would wait for its next turn.
            pingNeighbours();
        });
    }

    public FailedDisks failedDisks(int node) {
        return view.nodes().get(node) instanceof Status status
                ? status.symptoms().failedDisks()
                : FailedDisks.NONE;
    }

    /** Call it now and then, from one thread. */
    public void sayOfDisks(boolean areSlow, FailedDisks failed) {
        if (areSlow != symptoms.slowDisk() || failed != symptoms.failedDisks()) {
            transport.execute(() -> say(symptoms.withDisks(areSlow, failed)));
        }
    }

    private void say(Symptoms latest) {
        symptoms = latest;
        update(view);
    }

    /** Whether a node that is no seed has been heard. Only a cluster that exists can have given it its number. */
    public boolean hasHeardAJoiner() {
        return joinerHeard;
    }

    /** The last leader heard of, up or not; -1 if none. */
    public int lastLeader() {
        return view.leader();
    }

    public void onRestart(IntConsumer listener) {
        restartListeners.add(listener);
    }

    /** From now on this node counts as up. Completes once its neighbours have been told, or have failed to answer. */
    public CompletableFuture<Void> startServing() {
        return CompletableFuture.supplyAsync(
                        () -> {
                            serving = true;
                            update(view);
                            return pingNeighbours();
                        },
                        transport::execute)
                .thenCompose(told -> told);
    }

    public void leads(int node, long term) {
        if (term > view.term()) {
            transport.execute(() -> update(view.merge(new LivenessView(Map.of(), term, node))));
        }
    }

    /** A round trip to a node, which fails after a second. */
    public CompletableFuture<Void> ping(int node) {
        return CompletableFuture.supplyAsync(() -> exchange(node, null, PING_TIMEOUT), transport::execute)
                .thenCompose(done -> done);
    }

    private int size() {
        return Math.max(seeds, copy.state().members().size());
    }

    private boolean isLarge() {
        return new Tree(copy.state().voters(), size()).hasFarNodes();
    }

    private void tick() {
        long millis = ThreadLocalRandom.current().nextLong(TICK_MILLIS / 2, TICK_MILLIS * 3 / 2);
        transport.loop().schedule(this::tick, millis, TimeUnit.MILLISECONDS);
        stride = 2 * stride < size() ? 2 * stride : 1;
        pingFrom(transport.self() + stride);
        links.tick();
        if (!isLarge()) {
            links.doubtNext();
        }
    }

    private CompletableFuture<Void> pingNeighbours() {
        CompletableFuture<Void> all = CompletableFuture.completedFuture(null);
        for (int distance = 1; distance < size(); distance *= 2) {
            all = CompletableFuture.allOf(all, pingFrom(transport.self() + distance));
        }
        return all;
    }

    /** Pings the node at a place in the ring and, if it is down or out of reach, the next that is not, so no node goes unwatched. */
    private CompletableFuture<Void> pingFrom(int place) {
        int size = size();
        int first = place % size;
        int live = first;
        // While a large cluster starts, few are up, and all would converge on them. There only the nearest place is
        // searched.
        int steps = !isLarge() ? size : serving && place == transport.self() + 1 ? MOST_STEPS : 0;
        for (int step = 1; step <= steps && (!view.isUp(live) || isCutFrom(live)); step++) {
            live = (first + step) % size;
        }
        if (live != first) {
            watch(first);
        }
        return watch(live);
    }

    private CompletableFuture<Void> watch(int node) {
        return exchange(node, null, PING_TIMEOUT).exceptionally(_ -> {
            suspect(node);
            return null;
        });
    }

    /**
     * One more chance, since the first silence may have been this node's own pause. A node that answers others is up, and it
     * is the link that is in doubt. Among few, nobody waits for the witnesses: they may be the ones that are silent too. A
     * node that is cut off leaves the verdict to others.
     */
    private void suspect(int node) {
        Status status = view.nodes().get(node);
        if (view.isUp(node) && node < size() && suspects.add(node)) {
            boolean large = isLarge();
            links.doubt(node);
            CompletableFuture<Boolean> answersOthers =
                    large ? CompletableFuture.completedFuture(false) : witnesses.hearFrom(node, witnessesTo(node));
            exchange(node, null, large ? PATIENT_TIMEOUT : PING_TIMEOUT)
                    .thenApply(_ -> false)
                    .exceptionallyCompose(_ -> large
                            ? witnesses.confirm(node, witnessesTo(node))
                            : CompletableFuture.completedFuture(!answersOthers.getNow(false)))
                    .thenAccept(silent -> {
                        if (silent && !health.isCutOff(transport.self())) {
                            update(view.with(
                                    node, new Status(status.epoch(), status.incarnation(), false, status.symptoms())));
                        }
                        suspects.remove(node);
                    });
        }
    }

    /** Those behind a cut link come last. Small messages may still pass it, and there may be no others. */
    private List<Integer> witnessesTo(int suspect) {
        List<Integer> peers = new ArrayList<>(peers());
        Collections.shuffle(peers);
        return peers.stream()
                .filter(node -> node != suspect)
                .sorted(Comparator.comparing(node -> health.isCut(node, suspect) || isCutFrom(node)))
                .limit(isLarge() ? WITNESSES : WITNESSES_AMONG_FEW)
                .toList();
    }

    /** The others that are up, or in a large cluster those of its neighbours, so that connections stay few. */
    private List<Integer> peers() {
        int size = size();
        boolean large = isLarge();
        return IntStream.iterate(1, distance -> distance < size, distance -> large ? 2 * distance : distance + 1)
                .map(distance -> (transport.self() + distance) % size)
                .filter(view::isUp)
                .boxed()
                .toList();
    }

    private boolean isCutFrom(int node) {
        return health.isCut(transport.self(), node);
    }

    private final class Links implements LinkWatch.Network {
        @Override
        public List<Integer> peers() {
            return serving ? Liveness.this.peers() : List.of();
        }

        @Override
        public boolean isUp(int node) {
            return serving && view.isUp(node);
        }

        @Override
        public CompletableFuture<Boolean> probe(int node) {
            return probes.call(node, new byte[PROBE_BYTES], PROBE_TIMEOUT).handle((reply, _) -> reply != null);
        }

        @Override
        public CompletableFuture<Boolean> answersOthers(int node) {
            return witnesses.hearFrom(node, witnessesTo(node));
        }

        @Override
        public void cutFrom(List<Integer> nodes) {
            LOG.warn("The nodes that answer others, and not this one, are now {}", nodes);
            say(symptoms.withCuts(nodes));
        }
    }

    /** Changes are sent only in answer to a message, so a node that hears nothing cannot spread its gloom. */
    private CompletableFuture<Void> exchange(int node, Gossip answered, Duration timeout) {
        if (node == transport.self()) {
            return CompletableFuture.completedFuture(null);
        }
        return calls.call(node, gossip(node, answered), allowingForLag(timeout)).thenCompose(bytes -> {
            Gossip reply = hear(node, bytes);
            return reply.digest() == digest || answered != null
                    ? CompletableFuture.completedFuture(null)
                    : exchange(node, reply, timeout);
        });
    }

    private Duration allowingForLag(Duration timeout) {
        return timeout.plusNanos(TIMEOUT_PER_LAG * transport.lag().meanNanos());
    }

    private CompletableFuture<byte[]> answer(int from, byte[] bytes) {
        return CompletableFuture.completedFuture(gossip(from, hear(from, bytes)));
    }

    private byte[] gossip(int node, Gossip answered) {
        History history = copy.history();
        boolean lacks = answered != null && answered.digest() != digest;
        return Checksummed.encode(
                GOSSIP,
                new Gossip(
                        digest,
                        history.state().identity(),
                        history.tip(),
                        news.own(),
                        news.heardFrom(node),
                        lacks ? answered.own().incarnation() : 0,
                        lacks ? news.since(answered.heard(), view) : null,
                        copy.fork()));
    }

    private Gossip hear(int from, byte[] bytes) {
        Gossip gossip = Checksummed.decode(GOSSIP, bytes);
        if (from >= seeds) {
            joinerHeard = true;
        }
        if (copy.isStray(from, gossip.catalog()) || copy.isOfAnotherOverride(from, gossip.tip())) {
            return gossip;
        }
        catchUp.overheard(from, gossip.tip());
        if (gossip.fork() instanceof Fork fork
                && fork.concernsAllAt(copy.history().tip().position())) {
            copy.met(fork);
        }
        // Until this node has a catalog, it cannot tell whose view that is.
        if (gossip.catalog() != 0 && gossip.catalog() != copy.state().identity()) {
            return gossip;
        }
        if (gossip.digest() == digest || gossip.answers() == incarnation) {
            news.caughtUpWith(from, gossip.own());
        }
        if (gossip.changes() != null) {
            update(view.merge(gossip.changes()));
        }
        return gossip;
    }

    private void update(LivenessView heard) {
        LivenessView before = view;
        Status own = heard.nodes().getOrDefault(transport.self(), new Status(0, 0, false, Symptoms.NONE));
        view = own.incarnation() == incarnation
                        && own.up() == serving
                        && own.symptoms().equals(symptoms)
                ? heard
                : heard.with(transport.self(), new Status(own.epoch() + 1, incarnation, serving, symptoms));
        if (view == before) {
            return;
        }
        digest = view.digest();
        boolean wasImpaired = health.isImpaired(transport.self());
        health = view.health();
        if (!wasImpaired && health.isImpaired(transport.self())) {
            impairedListener.run();
        }
        view.nodes().forEach((node, status) -> {
            Status old = before.nodes().get(node);
            if (status != old) {
                news.changed(node);
            }
            if (old != null && old.incarnation() != status.incarnation()) {
                restartListeners.forEach(listener -> listener.accept(node));
            }
        });
        spreadSoon();
    }

    /** A larger cluster waits longer, so that a burst of news travels as one view. */
    private void spreadSoon() {
        if (!spreading) {
            spreading = true;
            Runnable spread = () -> {
                spreading = false;
                pingNeighbours();
            };
            transport.loop().schedule(spread, SPREAD_MILLIS + size() / 2, TimeUnit.MILLISECONDS);
        }
    }
}
