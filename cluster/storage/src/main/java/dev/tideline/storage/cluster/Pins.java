package dev.tideline.storage.cluster;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.copy.Tree;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Finds the horizon: a catalog version that no query reads from before, now or ever again. One node
 * reads the current version and then asks every gateway, by way of the {@link Tree}, for its oldest pin. A query pinned before
 * the question is in the answer, and one pinned after it reads at least that version. No clock is
 * involved, and a horizon never stops being true, so any node may work one out and pass it on.
 *
 * <p>Nor is it later than the oldest version that the catalog keeps for AS OF. A query that pins such a version, and then
 * reads that it is still kept, is safe for the same reason.
 *
 * <p>A gateway that has long been silent may be dead, or only paused. So there are two horizons, with it and without.
 */
public final class Pins {
    /** Holds back the horizon until it is released. */
    public final class Pin {
        private volatile long version;

        private Pin(long version) {
            this.version = version;
        }

        public void raiseTo(long later) {
            version = later;
        }

        public void release() {
            pins.remove(this);
        }
    }

    sealed interface Question {
        /** Of the node that is asked, and of all below it. */
        record OldestPin(Tree tree) implements Question {}

        /** A far node asks its parent, which is to pass the wish on and not to poll. */
        record Horizon(long wanted, boolean passOn) implements Question {}

        /** For a node that the asker cannot reach, though others can. */
        record Relayed(int node, Question question, long timeoutMillis) implements Question {}
    }

    /** {@code ofAll} is never later than {@code ofThoseHeard}. */
    private record Horizons(long ofAll, long ofThoseHeard) {
        static final Horizons NONE = at(0);

        static Horizons at(long version) {
            return new Horizons(version, version);
        }

        Horizons orEarlier(Horizons other) {
            return new Horizons(Math.min(ofAll, other.ofAll), Math.min(ofThoseHeard, other.ofThoseHeard));
        }

        Horizons orLater(Horizons other) {
            return new Horizons(Math.max(ofAll, other.ofAll), Math.max(ofThoseHeard, other.ofThoseHeard));
        }
    }

    private static final Channel CHANNEL = Channel.urgent(21);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** A larger cluster is polled less often: every five seconds at 1,000 nodes. */
    private static final int NODES_POLLED_PER_BEAT = 100;

    private static final Codec<Question> QUESTIONS = Codec.of(Question.class);
    private static final Codec<Horizons> HORIZONS = Codec.of(Horizons.class);

    private final Transport transport;
    private final Catalog catalog;
    private final PeerHealth peers;
    private final Calls calls;
    private final Set<Pin> pins = ConcurrentHashMap.newKeySet();
    private final AtomicReference<Horizons> horizons = new AtomicReference<>(Horizons.NONE);
    private final SnapshotAges ages = new SnapshotAges();
    private final AtomicBoolean pollWanted = new AtomicBoolean();

    private final AtomicLong wantedBelow = new AtomicLong();
    private long nextPollBeat;

    public Pins(Transport transport, Catalog catalog, PeerHealth peers) {
        this.transport = transport;
        this.catalog = catalog;
        this.peers = peers;
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, question) -> answer(QUESTIONS.decode(question)).thenApply(HORIZONS::encode));
    }

    /** To be called before the snapshot is read, which is then no older than the pin. */
    public Pin pin() {
        return pin(catalog.local().version());
    }

    /** For a version that some other pin, on any node, still holds. A horizon that has passed it does not go back. */
    public Pin pin(long version) {
        Pin pin = new Pin(version);
        pins.add(pin);
        return pin;
    }

    public long horizon() {
        return Math.max(horizonOfPins(), oldestAllowed());
    }

    /** As the horizon would be without erasure. No open block is from before it. */
    private long horizonOfPins() {
        return horizons.get().ofAll();
    }

    /** As the horizon would be, were all dead that have been {@linkplain PeerHealth#isAbandoned silent for long}. */
    public long horizonOfThoseHeard() {
        return Math.max(horizons.get().ofThoseHeard(), oldestAllowed());
    }

    /** Deleted rows must be erased, so no pin keeps the files of a version before this. */
    public long oldestAllowed() {
        return ages.oldestAllowed();
    }

    /** Call once a beat. */
    public void noteTime() {
        ages.note(catalog.local(), System.nanoTime());
    }

    /** Asks, without waiting, for a newer horizon. The leader polls for all, which spares nodes asking each other. */
    public void wantHorizon(long version) {
        if (horizonOfPins() < version) {
            Tree tree = Tree.of(catalog.local());
            int self = catalog.self();
            int source = tree.isFar(self)
                    ? tree.uplink(self, 0, catalog::isWell)
                    : catalog.leader().orElse(self);
            ask(source, new Question.Horizon(version, tree.isFar(self)), TIMEOUT)
                    .thenAccept(this::advance);
        }
    }

    /** Polls the gateways, if some node is waiting for that. Blocks. */
    public void pollIfWanted() {
        wantHorizon(wantedBelow.getAndSet(0));
        if (peers.beats() < nextPollBeat || !pollWanted.getAndSet(false)) {
            return;
        }
        CatalogState state = catalog.read();
        Tree tree = Tree.of(state);
        nextPollBeat = peers.beats() + tree.size() / NODES_POLLED_PER_BEAT;
        advance(oldestPin(tree, tree.near(), Horizons.at(Math.min(state.version(), state.oldestKept())))
                .join());
    }

    /** Whether a node's sessions are given up. Dials it without waiting, so that a later call knows better. */
    public boolean isTakenForDead(int node) {
        if (!peers.isAbandoned(node)) {
            return false;
        }
        askDirectly(node, new Question.Horizon(0, false), TIMEOUT);
        return !mayWake(node);
    }

    /** A silent node holds the horizon back until it is given up, and then its children answer for themselves. */
    private CompletableFuture<Horizons> oldestPin(Tree tree, List<Integer> nodes, Horizons atMost) {
        return nodes.stream()
                .map(node -> ask(node, new Question.OldestPin(tree), tree.patience(node, TIMEOUT))
                        .exceptionallyCompose(_ -> peers.isAbandoned(node)
                                ? oldestPin(
                                        tree,
                                        tree.farChildren(node),
                                        mayWake(node) ? new Horizons(0, atMost.ofThoseHeard()) : atMost)
                                : CompletableFuture.completedFuture(Horizons.NONE)))
                .reduce(
                        CompletableFuture.completedFuture(atMost),
                        (one, other) -> one.thenCombine(other, Horizons::orEarlier));
    }

    /** Pins end with their process. A node that has been sent away may still have clients, but is soon switched off for good. */
    private boolean mayWake(int node) {
        return !peers.hasLeft(node) && !transport.wasRefusedBy(node, CHANNEL);
    }

    private CompletableFuture<Horizons> answer(Question question) {
        return switch (question) {
            case Question.OldestPin(Tree tree) ->
                oldestPin(
                        tree,
                        tree.farChildren(catalog.self()),
                        Horizons.at(pins.stream()
                                .mapToLong(pin -> pin.version)
                                .min()
                                .orElse(Long.MAX_VALUE)));
            case Question.Relayed(int node, Question asked, long timeoutMillis) ->
                askDirectly(node, asked, Duration.ofMillis(timeoutMillis));
            case Question.Horizon(long wanted, boolean passOn) -> {
                if (passOn) {
                    wantedBelow.accumulateAndGet(wanted, Math::max);
                } else if (horizonOfPins() < wanted) {
                    pollWanted.set(true);
                }
                yield CompletableFuture.completedFuture(horizons.get());
            }
        };
    }

    /** A node that is up is never given up, so one broken link would hold the horizon back for good. */
    private CompletableFuture<Horizons> ask(int node, Question question, Duration timeout) {
        return askDirectly(node, question, timeout).exceptionallyCompose(failure -> {
            List<Integer> relays = catalog.local().voters().stream()
                    .filter(voter -> voter != node && voter != catalog.self() && peers.isUp(voter))
                    .toList();
            if (relays.isEmpty() || !peers.isUp(node)) {
                return CompletableFuture.failedFuture(failure);
            }
            int relay = relays.get(ThreadLocalRandom.current().nextInt(relays.size()));
            return askDirectly(relay, new Question.Relayed(node, question, timeout.toMillis()), timeout);
        });
    }

    private CompletableFuture<Horizons> askDirectly(int node, Question question, Duration timeout) {
        return calls.call(node, QUESTIONS.encode(question), timeout).thenApply(HORIZONS::decode);
    }

    private void advance(Horizons found) {
        horizons.accumulateAndGet(found, Horizons::orLater);
    }
}
