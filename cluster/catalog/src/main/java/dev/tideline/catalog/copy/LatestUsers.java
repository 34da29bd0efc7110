package dev.tideline.catalog.copy;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Lane;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The latest users that a node knows of. A slow one has a neighbour read them, since its own copy would first have to apply all
 * that others have committed. Thread-safe.
 */
public final class LatestUsers {
    private static final Channel CHANNEL = new Channel(24, Lane.HANDOVER);
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final long POLL_MILLIS = 100;
    private static final int POLLS_BEFORE_HEDGING = 5;

    /** Any two may have failed. */
    private static final int MAX_ASKED = 3;

    private record Known(long era, long version, Users users) {}

    /** @param users empty if they are as they were at the version that the question named */
    private record Answer(long catalog, long era, long version, Optional<Users> users) {}

    private static final Codec<Long> VERSIONS = Codec.of(Long.class);
    private static final Codec<Answer> ANSWERS = Codec.of(Answer.class);

    private final int self;
    private final LocalCatalog copy;
    private final IntPredicate isWell;
    private final Calls calls;
    private final AtomicReference<Known> fetched;

    public LatestUsers(Transport transport, LocalCatalog copy, QuorumReads reads, IntPredicate isWell) {
        this.self = transport.self();
        this.copy = copy;
        this.isWell = isWell;
        this.fetched = new AtomicReference<>(ofCopy());
        this.calls = new Calls(transport, CHANNEL, (_, bytes) -> {
            long known = VERSIONS.decode(bytes);
            return reads.read()
                    .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .thenApply(state -> Checksummed.encode(ANSWERS, answer(state, known)));
        });
    }

    /** At once. They are no older than the copy's, nor than those of any {@link #refresh} that has succeeded. */
    public Users get() {
        return known().users();
    }

    /** Blocks. True once {@link #get} holds every change acknowledged before the call, and false if no neighbour could say. */
    public boolean refresh() throws InterruptedException {
        Known before = known();
        List<Integer> nodes = neighbours();
        var first = new CompletableFuture<Known>();
        List<CompletableFuture<?>> asked = new ArrayList<>();
        for (int poll = 0; asked.size() < nodes.size() || !asked.stream().allMatch(CompletableFuture::isDone); poll++) {
            Cancellation.checkBeforeWaiting();
            if (poll % POLLS_BEFORE_HEDGING == 0 && asked.size() < nodes.size()) {
                asked.add(ask(nodes.get(asked.size()), before).thenAccept(first::complete));
            }
            if (isAnswered(first)) {
                break;
            }
        }
        if (first.isDone()) {
            fetched.accumulateAndGet(first.join(), LatestUsers::later);
        }
        return first.isDone();
    }

    /** The next few that are well. A gateway keeps connections to those open on this lane. */
    private List<Integer> neighbours() {
        int size = copy.state().members().size();
        return IntStream.range(1, size)
                .map(step -> (self + step) % size)
                .filter(isWell)
                .limit(MAX_ASKED)
                .boxed()
                .toList();
    }

    private static boolean isAnswered(CompletableFuture<Known> first) throws InterruptedException {
        try {
            first.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
            return true;
        } catch (TimeoutException | ExecutionException _) {
            return false;
        }
    }

    private CompletableFuture<Known> ask(int node, Known before) {
        // A call that the transport's closing cuts short is never completed by it.
        return calls.call(node, VERSIONS.encode(before.version()), TIMEOUT)
                .thenApply(bytes -> {
                    Answer answer = Checksummed.decode(ANSWERS, bytes);
                    if (answer.catalog() != copy.state().identity() || answer.era() != before.era()) {
                        throw new IllegalStateException("node " + node + " has another history");
                    }
                    return new Known(
                            answer.era(), answer.version(), answer.users().orElse(before.users()));
                })
                .orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private Answer answer(CatalogState fresh, long known) {
        boolean isNews = known < fresh.version() && known < copy.lastDefinition();
        return new Answer(
                fresh.identity(),
                copy.history().era(),
                fresh.version(),
                isNews ? Optional.of(fresh.users()) : Optional.empty());
    }

    private Known known() {
        return later(fetched.get(), ofCopy());
    }

    private Known ofCopy() {
        History history = copy.history();
        return new Known(history.era(), history.version(), history.state().users());
    }

    /** After an override the same versions stand for other things. */
    private static Known later(Known one, Known other) {
        return (one.era() == other.era() ? one.version() > other.version() : one.era() > other.era()) ? one : other;
    }
}
