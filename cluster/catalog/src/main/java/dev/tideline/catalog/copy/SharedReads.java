package dev.tideline.catalog.copy;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.History;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Reads for far nodes that are in no hurry, so that a thousand which start or load together do not all call the voters.
 * A node asks its parent, and one {@linkplain QuorumReads quorum read} answers all who asked before it began. The answer
 * is just a version, which was fresh and held by three voters. A question that is late is also put to a stand-in.
 */
public final class SharedReads {
    private static final Channel CHANNEL = Channel.urgent(16);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final long POLL_MILLIS = 25;
    private static final long RETRY_MILLIS = 250;

    private static final long HEDGE_MILLIS = 250;

    private record Heard(int node, Fresh answer) {}

    /** @param definitions an earlier version, or the same, since which no definition has changed */
    private record Fresh(long catalog, long era, long version, long definitions) {}

    private static final Codec<Long> VERSIONS = Codec.of(Long.class);
    private static final Codec<Fresh> ANSWERS = Codec.of(Fresh.class);

    private final int self;
    private final Transport transport;
    private final LocalCatalog copy;
    private final CatchUp catchUp;
    private final QuorumReads reads;
    private final Supplier<Tree> tree;
    private final IntPredicate isWell;
    private final Calls calls;

    /** The read under way, and the one that waits for it to end. Network thread only. */
    private CompletableFuture<Fresh> current = CompletableFuture.completedFuture(null);

    private CompletableFuture<Fresh> next;

    public SharedReads(
            Transport transport,
            LocalCatalog copy,
            CatchUp catchUp,
            QuorumReads reads,
            Supplier<Tree> tree,
            IntPredicate isWell) {
        this.self = transport.self();
        this.transport = transport;
        this.copy = copy;
        this.catchUp = catchUp;
        this.reads = reads;
        this.tree = tree;
        this.isWell = isWell;
        this.calls = new Calls(transport, CHANNEL, (from, bytes) -> {
            catchUp.heard(from, VERSIONS.decode(bytes));
            return nextRead().thenApply(ANSWERS::encode);
        });
        catchUp.offerToEmptyCopiesOnlyAfter(() -> nextRead());
    }

    /** What {@link QuorumReads#read} would give. Blocks. Null on a near node, and if the tree gave no answer in time. */
    public CatalogState read(Duration patience) throws InterruptedException {
        return read(patience, now -> now.isFar(self), Fresh::version);
    }

    /** What {@link dev.tideline.catalog.Catalog#readDefinitions} gives on a slow node, near or far. Otherwise as {@link #read}. */
    public CatalogState readDefinitions(Duration patience) throws InterruptedException {
        return read(patience, now -> !now.voters().isEmpty(), Fresh::definitions);
    }

    /** This node's copy, however far behind, once three voters are known to hold it. Null if the tree gave no answer in time. */
    public CatalogState confirmCopy(Duration patience) throws InterruptedException {
        return read(patience, now -> !now.voters().isEmpty(), _ -> 0);
    }

    private CatalogState read(Duration patience, Predicate<Tree> isOfUse, ToLongFunction<Fresh> needs)
            throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        History fresh = null;
        for (int failures = 0; isOfUse.test(tree.get()) && deadline - System.nanoTime() > 0; ) {
            try {
                Heard heard = await(askUplinks(tree.get(), failures));
                Fresh answer = heard.answer();
                long held = answer.version();
                while (fresh == null && deadline - System.nanoTime() > 0) {
                    Cancellation.checkBeforeWaiting();
                    long needed = needs.applyAsLong(answer);
                    catchUp.heard(heard.node(), needed);
                    fresh = copy.await(needed, POLL_MILLIS) ? copy.history() : null;
                }
                // A copy that is ahead may not be shown until the voters are known to hold as much.
                if (fresh != null
                        && fresh.version() <= held
                        && fresh.state().identity() == answer.catalog()
                        && fresh.era() == answer.era()) {
                    return fresh.state();
                }
                Thread.sleep(POLL_MILLIS);
            } catch (ExecutionException unanswered) {
                failures++;
                Thread.sleep(RETRY_MILLIS);
            }
        }
        return null;
    }

    private static Heard await(CompletableFuture<Heard> answer) throws ExecutionException, InterruptedException {
        while (true) {
            Cancellation.checkBeforeWaiting();
            try {
                return answer.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                // The call has a time limit of its own.
            }
        }
    }

    /** It fails when the first that it asked does. */
    private CompletableFuture<Heard> askUplinks(Tree now, int attempt) {
        int first = now.uplink(self, attempt, isWell);
        CompletableFuture<Heard> result = ask(first);
        hedge(now, new HashSet<>(Set.of(first)), result);
        return result;
    }

    private void hedge(Tree now, Set<Integer> asked, CompletableFuture<Heard> result) {
        Runnable askAnother = () -> {
            int other = now.uplink(self, 0, isWell.and(node -> !asked.contains(node)));
            if (!result.isDone() && asked.add(other)) {
                var _ = ask(other).thenAccept(result::complete);
                hedge(now, asked, result);
            }
        };
        CompletableFuture.delayedExecutor(HEDGE_MILLIS, TimeUnit.MILLISECONDS, transport::execute)
                .execute(askAnother);
    }

    private CompletableFuture<Heard> ask(int node) {
        // A call that the transport's closing cuts short is never completed by it.
        return calls.call(node, VERSIONS.encode(copy.version()), TIMEOUT)
                .thenApply(bytes -> {
                    Fresh answer = ANSWERS.decode(bytes);
                    if (copy.isStray(node, answer.catalog())) {
                        throw new IllegalStateException("node " + node + " has another catalog");
                    }
                    return new Heard(node, answer);
                })
                .orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<Fresh> nextRead() {
        if (next == null) {
            next = current.handleAsync((_, _) -> begin(), transport::execute).thenCompose(read -> read);
        }
        return next;
    }

    private CompletableFuture<Fresh> begin() {
        next = null;
        Tree now = tree.get();
        if (now.isFar(self)) {
            current = askUplinks(now, 0).thenApply(heard -> {
                catchUp.heard(heard.node(), heard.answer().version());
                return heard.answer();
            });
        } else {
            current = reads.read()
                    .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .thenApply(state -> new Fresh(
                            state.identity(),
                            copy.history().era(),
                            state.version(),
                            Math.min(state.version(), copy.lastDefinition())));
        }
        return current;
    }
}
