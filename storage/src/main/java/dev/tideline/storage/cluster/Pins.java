package dev.tideline.storage.cluster;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds the horizon: a catalog version that no query reads from before, now or ever again. One node
 * reads the current version and then asks every gateway for its oldest pin. A query pinned before
 * the question is in the answer, and one pinned after it reads at least that version. No clock is
 * involved, and a horizon never stops being true, so any node may work one out and pass it on.
 */
public final class Pins {
    /** Holds back the horizon until it is released. */
    public final class Pin {
        private final long version = catalog.local().version();

        public void release() {
            pins.remove(this);
        }
    }

    sealed interface Question {
        record OldestPin() implements Question {}

        record Horizon(long wanted) implements Question {}
    }

    private static final Channel CHANNEL = Channel.urgent(21);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Codec<Question> QUESTIONS = Codec.of(Question.class);
    private static final Codec<Long> VERSIONS = Codec.of(Long.class);

    private final Catalog catalog;
    private final Peers peers;
    private final Calls calls;
    private final Set<Pin> pins = ConcurrentHashMap.newKeySet();
    private final AtomicLong horizon = new AtomicLong();
    private final AtomicBoolean pollWanted = new AtomicBoolean();

    public Pins(Transport transport, Catalog catalog, Peers peers) {
        this.catalog = catalog;
        this.peers = peers;
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, question) ->
                        CompletableFuture.completedFuture(VERSIONS.encode(answer(QUESTIONS.decode(question)))));
    }

    /** To be called before the snapshot is read, which is then no older than the pin. */
    public Pin pin() {
        Pin pin = new Pin();
        pins.add(pin);
        return pin;
    }

    public long horizon() {
        return horizon.get();
    }

    /** Asks, without waiting, for a newer horizon. The leader polls for all, which spares nodes asking each other. */
    public void wantHorizon(long version) {
        if (horizon() < version) {
            ask(catalog.leader().orElse(catalog.self()), new Question.Horizon(version))
                    .thenAccept(this::advance);
        }
    }

    /** Polls the gateways, if some node is waiting for that. Blocks. */
    public void pollIfWanted() {
        if (!pollWanted.getAndSet(false)) {
            return;
        }
        CatalogState state = catalog.read();
        List<CompletableFuture<Long>> answers = state.members().stream()
                .map(Member::number)
                .map(node -> ask(node, new Question.OldestPin())
                        .exceptionally(_ -> peers.isAbandoned(node) ? Long.MAX_VALUE : 0))
                .toList();
        advance(answers.stream().map(CompletableFuture::join).reduce(state.version(), Math::min));
    }

    private long answer(Question question) {
        return switch (question) {
            case Question.OldestPin() ->
                pins.stream().mapToLong(pin -> pin.version).min().orElse(Long.MAX_VALUE);
            case Question.Horizon(long wanted) -> {
                if (horizon() < wanted) {
                    pollWanted.set(true);
                }
                yield horizon();
            }
        };
    }

    private CompletableFuture<Long> ask(int node, Question question) {
        return calls.call(node, QUESTIONS.encode(question), TIMEOUT).thenApply(VERSIONS::decode);
    }

    private void advance(long version) {
        horizon.accumulateAndGet(version, Math::max);
    }
}
