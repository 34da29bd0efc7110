package dev.tideline.storage.stream;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.CommitMember;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Heap;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.wire.Codec;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's door to the tables' streams. A stream is only a short cut: a transaction that it does not save at once comes
 * back, surely unsaved, to commit alone. So one attempt is open at a time, and no rule depends on which node streams. Thread-safe.
 */
public final class SharedCommits {
    /** A larger write is worth a file of its own, and its gateway can encode that beside the others. */
    public static final long MAX_BYTES = 512 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(SharedCommits.class);
    private static final Channel CHANNEL = Channel.bulk(104);
    private static final Codec<Offer> OFFERS = Codec.of(Offer.class);
    private static final Codec<StreamVerdict> VERDICTS = Codec.of(StreamVerdict.class);
    private static final StreamVerdict IN_DOUBT = new StreamVerdict.InDoubt();
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

    /** Patience is counted in these, so that a pause of this node uses up only one. */
    private static final long SLICE_NANOS = Duration.ofMillis(25).toNanos();

    private final Catalog catalog;
    private final TableStreams streams;
    private final StreamChoice choice;
    private final Calls calls;
    private final AtomicLong nextId = new AtomicLong(new SecureRandom().nextLong());

    private volatile boolean hasOffered;

    public SharedCommits(Transport transport, Catalog catalog, PeerHealth peers, GroupWriter writer, Executor threads) {
        this.catalog = catalog;
        this.streams = new TableStreams(catalog, writer, threads);
        this.choice = new StreamChoice(peers);
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, bytes) -> streams.take(OFFERS.decode(bytes)).thenApply(VERDICTS::encode));
    }

    /**
     * A fresh catalog for a statement that writes. Loads share their reads by way of the tree, since all nodes may begin one at once.
     * A node that takes small commits asks the voters itself, so that its parent cannot hold them up.
     */
    public CatalogState readCatalog() {
        if (catalog.isSlow(catalog.self())) {
            return catalog.readDefinitions();
        }
        return hasOffered ? catalog.readFromFew() : catalog.readUnhurried();
    }

    /** Call once a beat. */
    public void forgetIdle() {
        streams.forgetIdle();
    }

    /**
     * Gives the outcome, saved or unknown, or nothing if the transaction must commit alone. If it throws, nothing is saved.
     *
     * @param command one that {@link CommitMember#admits}
     * @param bearableNanos how long its writer could wait for company
     */
    public Optional<Outcome> commit(Command command, Table table, Batch rows, long bearableNanos) {
        CatalogState state = catalog.local();
        OptionalInt node = choice.nodeOf(table.id(), state, catalog.leader());
        if (node.isEmpty()) {
            return Optional.empty();
        }
        hasOffered = true;
        long holdNanos = Sharing.in(state).holdNanos(bearableNanos);
        var member = new CommitMember(nextId.getAndIncrement(), state.version(), command);
        var offer = new Offer(member, table, rows, holdNanos, holdNanos + choice.patienceNanos());
        byte[] message = node.getAsInt() == catalog.self() ? new byte[0] : OFFERS.encode(offer);
        Cancellation.checkBeforeWaiting();
        try {
            return offer(node.getAsInt(), offer, message);
        } catch (RuntimeException | OutOfMemoryError failure) {
            // Any other error would say that nothing is saved.
            LOG.warn("Lost track of a write", failure instanceof OutOfMemoryError full ? Heap.survive(full) : failure);
            return Optional.of(unknown("this node failed during the write"));
        }
    }

    private Optional<Outcome> offer(int node, Offer offer, byte[] message) {
        long sentNanos = System.nanoTime();
        CompletableFuture<StreamVerdict> answer = node == catalog.self()
                ? streams.take(offer)
                : calls.call(node, message, CALL_TIMEOUT)
                        .thenApply(VERDICTS::decode)
                        .exceptionally(_ -> IN_DOUBT);
        StreamVerdict verdict = await(answer, offer.patienceNanos());
        long nanos = System.nanoTime() - sentNanos;
        if (verdict instanceof StreamVerdict.Saved saved) {
            choice.wasPrompt(node, nanos - saved.heldNanos());
        } else if (verdict instanceof StreamVerdict.InDoubt || nanos >= offer.patienceNanos()) {
            choice.wasLate(node);
        }
        return verdict instanceof StreamVerdict.InDoubt ? withdraw(offer.member(), answer) : outcomeOf(verdict);
    }

    private static StreamVerdict await(CompletableFuture<StreamVerdict> answer, long patienceNanos) {
        // One slice more, in which a stream that gives up can say so.
        for (long waited = 0; waited < patienceNanos + SLICE_NANOS; waited += SLICE_NANOS) {
            try {
                return answer.get(SLICE_NANOS, TimeUnit.NANOSECONDS);
            } catch (TimeoutException _) {
                LOG.trace("Still waiting for a stream");
            } catch (ExecutionException _) {
                break;
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                break;
            }
        }
        return IN_DOUBT;
    }

    /** The client cannot cancel this, since its write may be saved. But a late verdict makes it needless. */
    private Optional<Outcome> withdraw(CommitMember member, CompletableFuture<StreamVerdict> answer) {
        Outcome outcome;
        try {
            outcome = Cancellation.call(
                    Cancellation.when(() -> !answer.getNow(IN_DOUBT).equals(IN_DOUBT)),
                    () -> catalog.submit(new Command.Withdraw(member.id(), member.since())));
        } catch (RuntimeException failure) {
            outcome = new Outcome.NotSaved(String.valueOf(failure.getMessage()));
        }
        if (outcome instanceof Outcome.Saved settled) {
            return outcomeOf(
                    settled.id() == 0 ? new StreamVerdict.Declined() : new StreamVerdict.Saved(settled.id(), 0));
        }
        return outcomeOf(answer.getNow(IN_DOUBT));
    }

    private static Optional<Outcome> outcomeOf(StreamVerdict verdict) {
        return switch (verdict) {
            case StreamVerdict.Saved saved -> Optional.of(new Outcome.Saved(saved.version(), 0, false));
            case StreamVerdict.Declined _ -> Optional.empty();
            case StreamVerdict.InDoubt _ ->
                Optional.of(unknown("the catalog could not be asked what became of the write"));
        };
    }

    private static Outcome unknown(String why) {
        return new Outcome.Unknown(why + "; the write may or may not be saved");
    }
}
