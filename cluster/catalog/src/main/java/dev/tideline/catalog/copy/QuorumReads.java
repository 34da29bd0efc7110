package dev.tideline.catalog.copy;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.Tip;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Linearizable reads that need no leader. One rule makes them so: no version is shown to anyone, as
 * an acknowledgement or as a snapshot, until three voters hold it in their copies. So a reader asks
 * all five, catches up with any three, and hands over the difference if it is then ahead of them.
 *
 * <p>A copy dies with its process, so a voter's word counts only once it {@linkplain #vouch vouches}.
 * All of this runs on the network thread.
 */
public final class QuorumReads implements AutoCloseable {
    private static final Channel CHANNEL = Channel.urgent(10);
    private static final long FIRST_RETRY_MILLIS = 10;
    private static final long USUAL_RETRY_MILLIS = 100;
    private static final long SLOWEST_RETRY_MILLIS = 1000;
    private static final int RETRY_PER_LAG = 4;

    /** A slow voter is seldom of use, and on a busy cluster it would be asked by every read that is a little late. */
    private static final long SPARING_MILLIS = 1000;

    private static final long BACKLOG_BYTES = 1 << 20;

    private sealed interface Message {}

    private record Ask(long read, long version, Deltas deltas) implements Message {}

    private record Answer(long read, long catalog, Tip tip, boolean vouches, Deltas deltas) implements Message {}

    private static final Codec<Message> MESSAGES = Codec.of(Message.class);

    private final Transport transport;
    private final LocalCatalog copy;
    private final CatchUp catchUp;
    private final List<Integer> founders;
    private final Applier applier;
    private final Map<Long, Read> reads = new ConcurrentHashMap<>();
    private long nextRead = ThreadLocalRandom.current().nextLong();
    private Set<Integer> quickest = Set.of();
    private volatile boolean vouches;
    private volatile IntPredicate isSlow = _ -> false;
    private volatile IntPredicate isWell = _ -> true;

    public QuorumReads(Transport transport, LocalCatalog copy, CatchUp catchUp, List<Integer> founders) {
        this.transport = transport;
        this.copy = copy;
        this.catchUp = catchUp;
        this.founders = founders;
        this.applier = new Applier("catalog-apply", copy);
        transport.listen(CHANNEL, this::receive);
        copy.onChange(() -> {
            // A read that is not listed yet will see this change as it starts.
            if (!reads.isEmpty()) {
                transport.execute(() -> List.copyOf(reads.values()).forEach(Read::advance));
            }
        });
    }

    /** Call once the copy holds an entry proposed after this process began, and so all that an earlier one held. */
    public void vouch() {
        vouches = true;
    }

    /** Slow voters are asked only if the others have not settled a read in a second, or too few of them are well. */
    public void spare(IntPredicate slowVoters, IntPredicate wellVoters) {
        isWell = wellVoters;
        isSlow = slowVoters;
    }

    public boolean vouches() {
        return vouches && copy.fork() == null;
    }

    /** Keeps trying until it succeeds or is cancelled. The result is no older than the copy is now. */
    public CompletableFuture<CatalogState> read() {
        return read(Long.MAX_VALUE, false);
    }

    /** Likewise, just after a commit. The voters learn of it from the question itself, so one round is enough. */
    public CompletableFuture<CatalogState> readBringing(long entriesAfter) {
        return read(entriesAfter, false);
    }

    /** Likewise, but until its first retry it asks only the voters that settled this node's last read. */
    public CompletableFuture<CatalogState> readFromFew() {
        return read(Long.MAX_VALUE, true);
    }

    private CompletableFuture<CatalogState> read(long bringsAfter, boolean asksFew) {
        var result = new CompletableFuture<CatalogState>();
        transport.execute(() -> new Read(nextRead++, result, bringsAfter, asksFew ? quickest : Set.of()).start());
        return result;
    }

    private void receive(int from, byte[] bytes) {
        switch (Checksummed.decode(MESSAGES, bytes)) {
            case Ask ask -> afterApplying(ask.deltas(), () -> answer(from, ask));
            case Answer answer -> afterApplying(answer.deltas(), () -> heard(from, answer));
        }
    }

    private void afterApplying(Deltas deltas, Runnable then) {
        if (!applier.offer(deltas, () -> transport.execute(then))) {
            then.run();
        }
    }

    private void answer(int reader, Ask ask) {
        catchUp.heard(reader, ask.version());
        boolean vouched = vouches(); // Before the version, which is thus one that it covers.
        History history = copy.history();
        Tip tip = history.tip();
        // Thousands of questions may have waited out a pause, and each answer would carry the same entries.
        // A slow reader fetches them once, by itself.
        Deltas deltas = tip.version() > ask.version() && keepsUp(reader) && !isSlow.test(reader)
                ? copy.after(ask.version(), Deltas.INLINE_BYTES)
                : Deltas.NONE;
        var answer = new Answer(ask.read(), history.state().identity(), tip, vouched, deltas);
        transport.send(reader, CHANNEL, Checksummed.encode(MESSAGES, answer));
    }

    private boolean areMostWell() {
        List<Integer> voters = copy.state().voters();
        return 2 * voters.stream().filter(isWell::test).count() > voters.size();
    }

    private boolean keepsUp(int node) {
        return transport.queuedBytes(node, CHANNEL) < BACKLOG_BYTES;
    }

    private void heard(int voter, Answer answer) {
        if (!copy.isStray(voter, answer.catalog())
                && catchUp.heard(voter, answer.tip())
                && answer.vouches()
                && answer.catalog() == copy.state().identity()
                && reads.get(answer.read()) instanceof Read read) {
            read.tally.record(voter, answer.tip().version());
            read.advance();
        }
    }

    @Override
    public void close() {
        applier.close();
    }

    private final class Read {
        private final long id;
        private final CompletableFuture<CatalogState> result;
        private final VouchedVersions tally = new VouchedVersions();

        /** The version last offered to each voter, so that only the timer repeats a message. */
        private final Map<Integer, Long> offered = new HashMap<>();

        private CatalogState chosen;
        private long waitedMillis;
        private Future<?> timer;

        private final long bringsAfter;

        /** Unless it is empty, no other voter is asked before the first retry. */
        private final Set<Integer> few;

        Read(long id, CompletableFuture<CatalogState> result, long bringsAfter, Set<Integer> few) {
            this.bringsAfter = bringsAfter;
            this.few = few;
            this.id = id;
            this.result = result;
        }

        void start() {
            reads.put(id, this);
            retry(FIRST_RETRY_MILLIS);
        }

        private void retry(long millis) {
            if (result.isDone()) {
                reads.remove(id);
                return;
            }
            // Voters that take long may be overloaded, and asking more often would not help them.
            waitedMillis += millis;
            long next = Math.min(2 * millis, Math.clamp(waitedMillis / 4, USUAL_RETRY_MILLIS, SLOWEST_RETRY_MILLIS));
            // Nor would it help a node that is behind with reading the answers.
            long ownLagMillis = TimeUnit.NANOSECONDS.toMillis(transport.lag().meanNanos());
            timer = transport
                    .loop()
                    .schedule(() -> retry(next), Math.max(millis, RETRY_PER_LAG * ownLagMillis), TimeUnit.MILLISECONDS);
            offered.clear();
            advance();
        }

        void advance() {
            if (vouches()) {
                tally.record(transport.self(), copy.version());
            }
            CatalogState local = copy.state();
            if (chosen == null && tally.isFresh(local)) {
                chosen = local;
            }
            if (chosen == null) {
                askThoseUnheard(local);
            } else if (tally.isHeld(chosen)) {
                reads.remove(id);
                timer.cancel(false);
                quickest = tally.holdersOf(chosen);
                result.complete(chosen);
            } else {
                handOver(chosen);
            }
        }

        private void askThoseUnheard(CatalogState local) {
            for (int voter : local.voters().isEmpty() ? founders : local.voters()) {
                if (!offered.containsKey(voter) && tally.lowest(voter) > local.version()) {
                    offered.put(voter, -1L);
                    boolean brings = isFirstTry() && bringsAfter < local.version();
                    send(
                            voter,
                            new Ask(
                                    id,
                                    local.version(),
                                    brings ? copy.after(bringsAfter, Deltas.INLINE_BYTES) : Deltas.NONE));
                }
            }
        }

        private void handOver(CatalogState state) {
            for (int voter : state.voters()) {
                long held = tally.highest(voter);
                if (held < state.version() && !Long.valueOf(held).equals(offered.put(voter, held))) {
                    Deltas deltas = held < 0 ? Deltas.NONE : copy.after(held, Deltas.INLINE_BYTES);
                    send(voter, new Ask(id, state.version(), deltas));
                }
            }
        }

        private boolean isFirstTry() {
            return waitedMillis <= FIRST_RETRY_MILLIS;
        }

        private void send(int voter, Ask ask) {
            if (voter != transport.self()
                    && (few.isEmpty() || !isFirstTry() || few.contains(voter))
                    && keepsUp(voter)
                    && (waitedMillis > SPARING_MILLIS || !isSlow.test(voter) || !areMostWell())) {
                transport.send(voter, CHANNEL, Checksummed.encode(MESSAGES, ask));
            }
        }
    }
}
