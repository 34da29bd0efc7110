package dev.tideline.catalog.liveness;

import dev.tideline.catalog.copy.CatchUp;
import dev.tideline.catalog.copy.Copy;
import dev.tideline.catalog.liveness.View.Status;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Gossip on who is up, who leads and how far the catalog has got. Each node pings those 1, 2, 4, ...
 * places after it in turn, with a digest of its view; views travel only when digests differ. So an
 * idle node's traffic does not depend on the cluster's size, and news takes logarithmic time.
 *
 * <p>Only hints come from here. It all runs on the network thread.
 */
public final class Liveness {
    private static final Channel CHANNEL = Channel.urgent(12);
    private static final long TICK_MILLIS = 500;
    private static final long SPREAD_MILLIS = 10;
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);

    /** Both a ping and its reply. The view is null unless the other end is known to need it. */
    private record Gossip(long digest, long version, View view) {}

    private static final Codec<Gossip> GOSSIP = Codec.of(Gossip.class);

    private final Transport transport;
    private final Copy copy;
    private final CatchUp catchUp;
    private final int seeds;
    private final Calls calls;
    private final long incarnation = ThreadLocalRandom.current().nextLong();
    private final List<IntConsumer> restartListeners = new CopyOnWriteArrayList<>();
    private final Set<Integer> suspects = new HashSet<>();
    private volatile View view = View.EMPTY;
    private long digest;
    private boolean serving;
    private boolean spreading;
    private int stride = 1;

    public Liveness(Transport transport, Copy copy, CatchUp catchUp, int seeds) {
        this.transport = transport;
        this.copy = copy;
        this.catchUp = catchUp;
        this.seeds = seeds;
        this.calls = new Calls(transport, CHANNEL, this::answer);
        transport.onPeerLost(this::suspect);
        transport.execute(() -> {
            update(view);
            tick();
        });
    }

    public boolean isUp(int node) {
        return view.isUp(node);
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
            transport.execute(() -> update(view.merge(new View(Map.of(), term, node))));
        }
    }

    /** A round trip to a node, which fails after a second. */
    public CompletableFuture<Void> ping(int node) {
        return CompletableFuture.supplyAsync(() -> exchange(node, null), transport::execute)
                .thenCompose(done -> done);
    }

    private int size() {
        return Math.max(seeds, copy.state().members().size());
    }

    private void tick() {
        long millis = ThreadLocalRandom.current().nextLong(TICK_MILLIS / 2, TICK_MILLIS * 3 / 2);
        transport.loop().schedule(this::tick, millis, TimeUnit.MILLISECONDS);
        stride = 2 * stride < size() ? 2 * stride : 1;
        pingFrom(transport.self() + stride);
    }

    private CompletableFuture<Void> pingNeighbours() {
        CompletableFuture<Void> all = CompletableFuture.completedFuture(null);
        for (int distance = 1; distance < size(); distance *= 2) {
            all = CompletableFuture.allOf(all, pingFrom(transport.self() + distance));
        }
        return all;
    }

    /** Pings the node at a place in the ring and, if it is down, the next that is up, so no node goes unwatched. */
    private CompletableFuture<Void> pingFrom(int place) {
        int size = size();
        int first = place % size;
        int live = first;
        for (int step = 1; step <= size && !view.isUp(live); step++) {
            live = (first + step) % size;
        }
        if (live != first) {
            watch(first);
        }
        return watch(live);
    }

    private CompletableFuture<Void> watch(int node) {
        return exchange(node, null).exceptionally(_ -> {
            suspect(node);
            return null;
        });
    }

    /** One more chance, since the first silence may have been this node's own pause. */
    private void suspect(int node) {
        Status status = view.nodes().get(node);
        if (view.isUp(node) && node < size() && suspects.add(node)) {
            exchange(node, null).whenComplete((_, failure) -> {
                suspects.remove(node);
                if (failure != null) {
                    update(view.with(node, new Status(status.epoch(), status.incarnation(), false)));
                }
            });
        }
    }

    /** A view is sent only in answer to a message, so a node that hears nothing cannot spread its gloom. */
    private CompletableFuture<Void> exchange(int node, View offered) {
        if (node == transport.self()) {
            return CompletableFuture.completedFuture(null);
        }
        return calls.call(node, GOSSIP.encode(new Gossip(digest, copy.version(), offered)), PING_TIMEOUT)
                .thenCompose(bytes -> {
                    Gossip reply = hear(node, bytes);
                    return reply.digest() == digest || offered != null
                            ? CompletableFuture.completedFuture(null)
                            : exchange(node, view);
                });
    }

    private CompletableFuture<byte[]> answer(int from, byte[] bytes) {
        Gossip ping = hear(from, bytes);
        Gossip reply = new Gossip(digest, copy.version(), ping.digest() == digest ? null : view);
        return CompletableFuture.completedFuture(GOSSIP.encode(reply));
    }

    private Gossip hear(int from, byte[] bytes) {
        Gossip gossip = GOSSIP.decode(bytes);
        catchUp.heard(from, gossip.version());
        if (gossip.view() != null) {
            update(view.merge(gossip.view()));
        }
        return gossip;
    }

    private void update(View heard) {
        View before = view;
        Status own = heard.nodes().getOrDefault(transport.self(), new Status(0, 0, false));
        view = own.incarnation() == incarnation && own.up() == serving
                ? heard
                : heard.with(transport.self(), new Status(own.epoch() + 1, incarnation, serving));
        if (view.equals(before)) {
            return;
        }
        digest = view.digest();
        before.nodes().forEach((node, status) -> {
            if (view.nodes().get(node).incarnation() != status.incarnation()) {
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
