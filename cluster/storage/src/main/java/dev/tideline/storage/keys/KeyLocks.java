package dev.tideline.storage.keys;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.wire.Codec;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Has the writers of a table with keys wait for each other, at one node that the table's id picks. It only spares them conflicts:
 * the catalog keeps keys unique whatever happens here. So nothing is stored, and whoever cannot get an answer goes ahead.
 */
public final class KeyLocks {
    sealed interface Request {
        @SuppressWarnings("ArrayRecordComponent") // It is only a message.
        record Take(long table, long owner, long[] keys, boolean wantsTurn) implements Request {}

        @SuppressWarnings("ArrayRecordComponent") // Likewise.
        record TakeForGroup(long table, long owner, long[] keys) implements Request {}

        record Release(long table, long owner) implements Request {}
    }

    /** One transaction's. For one thread at a time. */
    public final class Held implements AutoCloseable {
        private record Place(int keeper, long table) {}

        private final long owner = ThreadLocalRandom.current().nextLong();
        private final Set<Place> places = new HashSet<>();

        /** Waits until no other transaction holds any of these hashes of keys, nor the table's turn to commit if that is wanted. */
        public void take(long table, long[] keys, boolean wantsTurn) {
            var _ = ask(table, new Request.Take(table, owner, keys, wantsTurn));
        }

        /** Likewise with the turn, but false if one of the keys is held for more than a commit. */
        public boolean tryToTake(long table, long[] keys) {
            return ask(table, new Request.TakeForGroup(table, owner, keys));
        }

        private boolean ask(long table, Request take) {
            byte[] request = REQUESTS.encode(take);
            for (int keeper = keeperOf(table); ; keeper = keeperOf(table)) {
                places.add(new Place(keeper, table));
                CompletableFuture<byte[]> reply = calls.call(keeper, request, LONGEST_WAIT);
                if (endsAt(keeper, table, reply)) {
                    return reply.state() != Future.State.SUCCESS || !Arrays.equals(reply.resultNow(), REFUSED);
                }
            }
        }

        @Override
        public void close() {
            for (Place place : places) {
                var _ = calls.call(
                        place.keeper(), REQUESTS.encode(new Request.Release(place.table(), owner)), LONGEST_WAIT);
            }
            places.clear();
        }
    }

    private static final Channel CHANNEL = Channel.urgent(87);
    private static final Codec<Request> REQUESTS = Codec.of(Request.class);
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);
    private static final int POLL_MILLIS = 50;
    private static final byte[] DONE = new byte[0];
    private static final byte[] REFUSED = {1};

    private final Transport transport;
    private final Catalog catalog;
    private final PeerHealth peers;
    private final Calls calls;

    /** Only the network thread uses it. */
    private final Map<Long, KeyQueue> queues = new HashMap<>();

    public KeyLocks(Transport transport, Catalog catalog, PeerHealth peers) {
        this.transport = transport;
        this.catalog = catalog;
        this.peers = peers;
        this.calls = new Calls(transport, CHANNEL, this::serve);
    }

    /** It costs nothing until it takes something. */
    public Held begin() {
        return new Held();
    }

    public void beat() {
        transport.execute(() -> {
            queues.values().forEach(queue -> queue.expire(peers::isUp, System.nanoTime()));
            queues.values().removeIf(KeyQueue::isEmpty);
        });
    }

    private CompletableFuture<byte[]> serve(int from, byte[] request) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        switch (REQUESTS.decode(request)) {
            case Request.Take take ->
                queues.computeIfAbsent(take.table(), _ -> new KeyQueue())
                        .request(
                                new KeyQueue.Owner(from, take.owner()),
                                take.keys(),
                                take.wantsTurn(),
                                () -> reply.complete(DONE),
                                System.nanoTime());
            case Request.TakeForGroup take ->
                queues.computeIfAbsent(take.table(), _ -> new KeyQueue())
                        .requestTurn(
                                new KeyQueue.Owner(from, take.owner()),
                                take.keys(),
                                () -> reply.complete(DONE),
                                () -> reply.complete(REFUSED),
                                System.nanoTime());
            case Request.Release(long table, long owner) -> {
                KeyQueue queue = queues.get(table);
                if (queue != null) {
                    queue.release(new KeyQueue.Owner(from, owner), System.nanoTime());
                }
                reply.complete(DONE);
            }
        }
        return reply;
    }

    /** False if another node has become the table's keeper first. */
    private boolean endsAt(int keeper, long table, CompletableFuture<byte[]> grant) {
        while (true) {
            try {
                grant.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
                return true;
            } catch (TimeoutException _) {
                Cancellation.checkBeforeWaiting();
                if (keeperOf(table) != keeper) {
                    return false;
                }
            } catch (ExecutionException _) {
                return true;
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                return true;
            }
        }
    }

    private int keeperOf(long table) {
        return catalog.local().members().stream()
                .filter(Member::isActive)
                .map(Member::number)
                .filter(node -> peers.isWithinReach(node) && catalog.health().canServeAll(node))
                .min(Comparator.comparingLong(node -> RowHash.mix(RowHash.mix(table) + node)))
                .orElse(catalog.self());
    }
}
