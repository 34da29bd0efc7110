package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.CatchUp;
import dev.tideline.catalog.copy.Copy;
import dev.tideline.catalog.copy.Deltas;
import dev.tideline.catalog.liveness.Liveness;
import dev.tideline.catalog.state.Entry;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Gets an entry into the log from any node: straight to the leader or, if that is silent, by way of other voters. */
public final class Proposals {
    /** What is known of an entry. */
    public enum Fate {
        /** It is committed, and in this node's copy. */
        APPLIED,
        NEVER_LOGGED,
        UNKNOWN
    }

    private static final Channel CHANNEL = Channel.urgent(14);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final long POLL_MILLIS = 25;
    private static final int POLLS_BEFORE_HEDGING = 16;

    private record Proposal(Entry entry, long version, boolean relayed) {}

    /** The version is 0 if the entry was turned away before it reached any log. */
    private record Receipt(int leader, long version, Deltas deltas) {
        static final Receipt TURNED_AWAY = new Receipt(-1, 0, Deltas.NONE);
    }

    /** The receipt is null if the attempt ended in doubt. */
    private record Attempt(int node, Receipt receipt) {}

    private static final Codec<Proposal> PROPOSALS = Codec.of(Proposal.class);
    private static final Codec<Receipt> RECEIPTS = Codec.of(Receipt.class);

    private final int self;
    private final Copy copy;
    private final CatchUp catchUp;
    private final Liveness liveness;
    private final Voter voter;
    private final List<Integer> founders;
    private final Leading leading;
    private final Calls calls;

    public Proposals(
            Transport transport, Copy copy, CatchUp catchUp, Liveness liveness, Voter voter, List<Integer> founders) {
        this.self = transport.self();
        this.copy = copy;
        this.catchUp = catchUp;
        this.liveness = liveness;
        this.voter = voter;
        this.founders = founders;
        this.leading = new Leading(copy);
        this.calls = new Calls(transport, CHANNEL, (_, bytes) -> serve(PROPOSALS.decode(bytes)));
    }

    /** Patience is counted in polls rather than by the clock, so a pause of this process does not use it up. */
    public Fate commit(Entry entry, Duration patience) throws InterruptedException {
        byte[] proposal = PROPOSALS.encode(new Proposal(entry, copy.version(), false));
        BlockingQueue<Attempt> ended = new LinkedBlockingQueue<>();
        Set<Integer> waitingOn = new HashSet<>();
        int inDoubt = 0;
        int leader = -1;
        int attempts = 0;
        for (long poll = 0; poll < patience.toMillis() / POLL_MILLIS; poll++) {
            if (leader != liveness.lastLeader()) {
                leader = liveness.lastLeader();
                waitingOn.clear();
                attempts = 0;
            }
            if (waitingOn.isEmpty() || poll % POLLS_BEFORE_HEDGING == 0) {
                int node = attempts % 2 == 0 && leader >= 0 ? leader : anyVoter(attempts / 2);
                attempts++;
                if (waitingOn.add(node)) {
                    inDoubt++;
                    calls.call(node, proposal, CALL_TIMEOUT)
                            .thenApply(RECEIPTS::decode)
                            .whenComplete((receipt, _) -> ended.add(new Attempt(node, receipt)));
                }
            }
            if (ended.poll(POLL_MILLIS, TimeUnit.MILLISECONDS) instanceof Attempt(int node, Receipt receipt)) {
                if (receipt != null && receipt.version() > 0) {
                    return catchUpWith(receipt, patience) ? Fate.APPLIED : Fate.UNKNOWN;
                }
                waitingOn.remove(node);
                inDoubt -= receipt == null ? 0 : 1;
                Thread.sleep(POLL_MILLIS);
            }
        }
        return inDoubt == 0 ? Fate.NEVER_LOGGED : Fate.UNKNOWN;
    }

    private int anyVoter(int turn) {
        List<Integer> voters =
                copy.state().voters().isEmpty() ? founders : copy.state().voters();
        return voters.get((self + turn) % voters.size());
    }

    private boolean catchUpWith(Receipt receipt, Duration patience) throws InterruptedException {
        copy.apply(receipt.deltas());
        for (long poll = 0; poll < patience.toMillis() / POLL_MILLIS; poll++) {
            catchUp.heard(receipt.leader(), receipt.version());
            if (copy.await(receipt.version(), POLL_MILLIS)) {
                return true;
            }
        }
        return false;
    }

    private CompletableFuture<byte[]> serve(Proposal proposal) {
        if (voter.run() instanceof RaftRun run && run.leads()) {
            return leading.append(run, proposal.entry())
                    .thenApply(
                            version -> new Receipt(self, version, copy.after(proposal.version(), Deltas.INLINE_BYTES)))
                    .thenApply(RECEIPTS::encode);
        }
        int leader = liveness.lastLeader();
        if (proposal.relayed() || leader < 0 || leader == self) {
            return CompletableFuture.completedFuture(RECEIPTS.encode(Receipt.TURNED_AWAY));
        }
        return calls.call(
                leader, PROPOSALS.encode(new Proposal(proposal.entry(), proposal.version(), true)), CALL_TIMEOUT);
    }
}
