package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.CatchUp;
import dev.tideline.catalog.copy.Checksummed;
import dev.tideline.catalog.copy.Deltas;
import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.copy.Tree;
import dev.tideline.catalog.fence.Ancestry;
import dev.tideline.catalog.liveness.ClusterHealth;
import dev.tideline.catalog.liveness.Liveness;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.Tip;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Gets an entry into the log from any node: straight to the leader or, if that is silent, by way of other voters, which it remembers as a {@link Detour}. A far node sends it up the {@link Tree} first. */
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
    private static final int POLLS_BEFORE_LOOKING_AROUND = 6;
    private static final int POLLS_BEFORE_HEDGING = 16;

    private static final int POLLS_BEFORE_HEDGING_IN_TREE = 80;
    private static final int POLLS_BEFORE_FAR_RETRY = 10;

    /** Several times what an entry takes to come down the tree. */
    private static final int POLLS_BEFORE_FAR_FETCH = 8;

    private static final int POLLS_BEFORE_FAR_FETCH_FROM_LEADER = 40;

    /** For a proposal's version: the proposer gets new entries from its parent, so the receipt need bring none. */
    private static final long WANTS_NO_DELTAS = Long.MAX_VALUE - 1;

    /**
     * @param catalog the identity of the one that the entry is meant for, or 0 from a node that has none yet
     * @param basis all that the proposer knew when it made the entry
     * @param asksForRacks the entry is not to be logged. The leader turns it away unless two racks hold the basis.
     */
    private record Proposal(long catalog, Tip basis, Entry entry, long version, boolean relayed, boolean asksForRacks) {
        Proposal asRelayed() {
            return new Proposal(catalog, basis, entry, version, true, asksForRacks);
        }
    }

    /** The version is 0 if the entry was turned away before it reached any log. */
    private record Receipt(int leader, long version, Deltas deltas) {
        static final Receipt TURNED_AWAY = new Receipt(-1, 0, Deltas.NONE);
    }

    /** The receipt is null if the attempt ended in doubt. */
    private record Attempt(int node, Receipt receipt) {}

    private static final Codec<Proposal> PROPOSALS = Codec.of(Proposal.class);
    private static final Codec<Receipt> RECEIPTS = Codec.of(Receipt.class);

    private final int self;
    private final LocalCatalog copy;
    private final CatchUp catchUp;
    private final Liveness liveness;
    private final Voter voter;
    private final Supplier<Tree> tree;
    private final Leading leading;
    private final Calls calls;
    private final Detour detour = new Detour(System::nanoTime);

    public Proposals(
            Transport transport,
            LocalCatalog copy,
            CatchUp catchUp,
            Liveness liveness,
            Voter voter,
            Supplier<Tree> tree) {
        this.self = transport.self();
        this.copy = copy;
        this.catchUp = catchUp;
        this.liveness = liveness;
        this.voter = voter;
        this.tree = tree;
        this.leading = new Leading(copy);
        this.calls = new Calls(transport, CHANNEL, (_, bytes) -> serve(PROPOSALS.decode(bytes)));
    }

    /** For an entry that does no harm if it is left in doubt. The caller's work can be cancelled meanwhile. */
    public Fate commit(Entry entry, Duration patience) throws InterruptedException {
        return commit(entry, patience, _ -> Cancellation.checkBeforeWaiting());
    }

    /**
     * Patience is counted in polls rather than by the clock, so a pause of this process does not use it up. A far node
     * has it twice: for the tree, and for the voters.
     *
     * @param beforeWaiting is told the entry's fate so far, and may throw to give up
     */
    public Fate commit(Entry entry, Duration patience, Consumer<Fate> beforeWaiting) throws InterruptedException {
        return propose(entry, false, patience, beforeWaiting);
    }

    /** Whether the leader says in time that voters of two racks answer it, and hold all that this node's copy does. */
    public boolean confirmRacks(Duration patience) throws InterruptedException {
        Entry nothing = Entry.of(new Command.Nothing(), Entry.REPEATABLE).getFirst();
        return propose(nothing, true, patience, _ -> Cancellation.checkBeforeWaiting()) == Fate.APPLIED;
    }

    private Fate propose(Entry entry, boolean asksForRacks, Duration patience, Consumer<Fate> beforeWaiting)
            throws InterruptedException {
        boolean far = tree.get().isFar(self);
        History known = copy.history();
        byte[] proposal = PROPOSALS.encode(new Proposal(
                known.state().identity(),
                known.tip(),
                entry,
                far ? WANTS_NO_DELTAS : known.version(),
                false,
                asksForRacks));
        long polls = patience.toMillis() / POLL_MILLIS;
        long treeAnsweredAt = 0;
        BlockingQueue<Attempt> ended = new LinkedBlockingQueue<>();
        Set<Integer> waitingOn = new HashSet<>();
        int inDoubt = 0;
        int leader = -1;
        int lastRelay = -1;
        int attempts = 0;
        long hedgeAt = 0;
        List<Integer> knownWay = far ? List.of() : detour.toward(liveness.lastLeader());
        for (long poll = 0; poll < (far ? 2 * polls : polls) && !liveness.waitsInVain(poll * POLL_MILLIS); poll++) {
            // Under overload every receipt may come too late, and each further attempt would add to the load.
            if (copy.history().outcome(entry.id()).isPresent()) {
                if (!far && waitingOn.contains(lastRelay)) {
                    // No receipt has come to say which way worked. If this guess is wrong, the leader soon wins a race.
                    detour.worked(leader, lastRelay);
                }
                return Fate.APPLIED;
            }
            beforeWaiting.accept(inDoubt == 0 ? Fate.NEVER_LOGGED : Fate.UNKNOWN);
            if (poll >= POLLS_BEFORE_LOOKING_AROUND) {
                liveness.lookAround();
            }
            if (leader != liveness.lastLeader()) {
                leader = liveness.lastLeader();
                waitingOn.clear();
                attempts = 0;
            }
            Tree now = tree.get();
            // Being turned away shows that the tree works. Were all to call the voters then, they might never elect
            // anyone.
            boolean inTree = now.isFar(self) && poll - treeAnsweredAt < polls;
            if (waitingOn.isEmpty() || poll >= hedgeAt) {
                hedgeAt = poll + (inTree && attempts > 0 ? POLLS_BEFORE_HEDGING_IN_TREE : POLLS_BEFORE_HEDGING);
                List<Integer> nodes = knownWay;
                knownWay = List.of();
                if (nodes.isEmpty()) {
                    IntPredicate isFree = node -> liveness.isWell(node) && !waitingOn.contains(node);
                    nodes = List.of(inTree ? now.uplink(self, attempts, isFree) : voterFor(attempts, leader));
                    attempts++;
                }
                for (int node : nodes) {
                    if (waitingOn.add(node)) {
                        inDoubt++;
                        lastRelay = node == leader ? lastRelay : node;
                        calls.call(node, proposal, CALL_TIMEOUT)
                                .thenApply(bytes -> Checksummed.decode(RECEIPTS, bytes))
                                .whenComplete((receipt, _) -> catchUp.take(
                                        receipt == null ? Deltas.NONE : receipt.deltas(),
                                        () -> ended.add(new Attempt(node, receipt))));
                    }
                }
            }
            if (ended.poll(POLL_MILLIS, TimeUnit.MILLISECONDS) instanceof Attempt(int node, Receipt receipt)) {
                if (receipt != null && receipt.version() > 0) {
                    detour.worked(receipt.leader(), node);
                    return catchUpWith(node, receipt, far, patience, beforeWaiting) ? Fate.APPLIED : Fate.UNKNOWN;
                }
                waitingOn.remove(node);
                inDoubt -= receipt == null ? 0 : 1;
                treeAnsweredAt = inTree && receipt != null ? poll : treeAnsweredAt;
                poll += far ? POLLS_BEFORE_FAR_RETRY : 0;
                rest(far ? POLLS_BEFORE_FAR_RETRY : 1, leader);
            }
        }
        return inDoubt == 0 ? Fate.NEVER_LOGGED : Fate.UNKNOWN;
    }

    /** News of another leader ends it early. */
    private void rest(int polls, int leader) throws InterruptedException {
        for (int poll = 0; poll < polls && liveness.lastLeader() == leader; poll++) {
            Thread.sleep(POLL_MILLIS);
        }
    }

    /** The leader and the other voters take turns. Those that are known to be no way to the leader come last, as this node does. */
    private int voterFor(int attempt, int leader) {
        List<Integer> voters = new ArrayList<>(tree.get().voters());
        Collections.rotate(voters, -self);
        if (leader >= 0) {
            voters.remove(Integer.valueOf(leader));
            ClusterHealth health = liveness.health();
            if (attempt % 2 == (health.isCut(self, leader) ? 1 : 0) || voters.isEmpty()) {
                return leader;
            }
            voters.sort(
                    Comparator.comparing(node -> node == self || health.isCut(node, leader) || !liveness.isWell(node)));
        }
        return voters.get(attempt / 2 % voters.size());
    }

    private boolean catchUpWith(int way, Receipt receipt, boolean far, Duration patience, Consumer<Fate> beforeWaiting)
            throws InterruptedException {
        boolean broughtAll = receipt.deltas().through() >= receipt.version();
        for (long poll = 0;
                poll < patience.toMillis() / POLL_MILLIS && !liveness.waitsInVain(poll * POLL_MILLIS);
                poll++) {
            if (far ? poll >= POLLS_BEFORE_FAR_FETCH_FROM_LEADER : poll > 0 || !broughtAll) {
                catchUp.heard(receipt.leader(), receipt.version());
            } else if (far && poll > 0 && poll % POLLS_BEFORE_FAR_FETCH == 0) {
                // The node that it follows may be another, and slow.
                catchUp.heard(way, receipt.version());
            }
            if (copy.await(receipt.version(), POLL_MILLIS)) {
                return true;
            }
            beforeWaiting.accept(Fate.UNKNOWN);
        }
        return false;
    }

    /** Its ids would stand for other tables, uploads and segments here. */
    private boolean isOfAnotherHistory(Proposal proposal, RaftRun leader) {
        History ours = copy.history();
        Ancestry ofLeader = ours.tip().ancestry().movedTo(leader.last().era());
        return proposal.catalog() != 0 && proposal.catalog() != ours.state().identity()
                || !proposal.basis().ancestry().equals(ofLeader)
                        && !ours.lineage().holds(proposal.basis());
    }

    private CompletableFuture<byte[]> serve(Proposal proposal) {
        if (voter.run() instanceof RaftRun run && run.leads()) {
            if (isOfAnotherHistory(proposal, run)) {
                return CompletableFuture.completedFuture(Checksummed.encode(RECEIPTS, Receipt.TURNED_AWAY));
            }
            if (proposal.asksForRacks()) {
                long version = proposal.basis().version();
                return new RackCheck(run, copy.state().members())
                        .confirm(version)
                        .thenApply(holds -> holds ? new Receipt(self, version, Deltas.NONE) : Receipt.TURNED_AWAY)
                        .thenApply(receipt -> Checksummed.encode(RECEIPTS, receipt));
            }
            return leading.append(run, proposal.entry())
                    .thenApply(
                            version -> new Receipt(self, version, copy.after(proposal.version(), Deltas.INLINE_BYTES)))
                    .thenApply(receipt -> Checksummed.encode(RECEIPTS, receipt));
        }
        Tree now = tree.get();
        if (now.isFar(self) && !proposal.relayed()) {
            return calls.call(now.uplink(self, 0, liveness::isWell), PROPOSALS.encode(proposal), CALL_TIMEOUT);
        }
        int leader = liveness.lastLeader();
        if (proposal.relayed() || leader < 0 || leader == self) {
            return CompletableFuture.completedFuture(Checksummed.encode(RECEIPTS, Receipt.TURNED_AWAY));
        }
        return calls.call(leader, PROPOSALS.encode(proposal.asRelayed()), CALL_TIMEOUT);
    }
}
