package dev.tideline.dataflow.schedule;

import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.roster.Agenda;
import dev.tideline.dataflow.roster.SplitCursor;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Where each split of one job stands. Splits go by their place on the agenda. Nothing here sends, waits or judges.
 *
 * <pre>
 *   in the {@link Backlog} --give--> owed --settle, and the ledger takes it--> counted
 *                                    ^  |
 *                               give |  | settle in vain, release, writeOff, hedge (which leaves it owed too)
 *                                    |  v
 *                                  uncovered
 * </pre>
 */
final class Attempts {
    /** How often something has befallen each split, which for most is never. */
    static final class Tally {
        private final Map<Integer, Integer> times = new HashMap<>();

        int of(int split) {
            return times.getOrDefault(split, 0);
        }

        /** Returns the new count. */
        int addOne(int split) {
            return times.merge(split, 1, Integer::sum);
        }
    }

    /** A split that is late keeps no more than this part of a portion from being forgotten. */
    private static final int BLOCKS_AT_ONCE = 16;

    final Ledger ledger;
    final DrawnSplits splits;

    /** The splits that have no place yet. */
    final SplitCursor undrawn;

    /** How often each was given back as failed. */
    final Tally failures = new Tally();

    /** How often each was dropped for want of memory. That is no failure, but the next replica should be tried. */
    final Tally crowdings = new Tally();

    /** How often each was given up, since its input could not be fetched. */
    final Tally unfetched = new Tally();

    private final TreeMap<Integer, NodeProgress> assignees = new TreeMap<>();
    private final BitSet uncovered = new BitSet();
    private long excusedNanos;

    Attempts(Agenda agenda, UnaryOperator<Split> asScheduled, boolean idempotent, int mostAtOnce) {
        this.undrawn = agenda.rest();
        this.ledger = new Ledger(agenda.size(), idempotent);
        boolean isLong = undrawn.undrawn() > 0;
        this.splits = new DrawnSplits(isLong ? mostAtOnce / BLOCKS_AT_ONCE : agenda.size(), isLong);
        int[] numbers = agenda.listed().numbers();
        for (Split listed : agenda.listed().splits()) {
            Split split = asScheduled.apply(listed);
            splits.append(split, numbers[splits.size()]);
            enlist(split.replicas());
        }
        undrawn.stacks().forEach(stack -> enlist(stack.replicas()));
    }

    /** Gives a split that has just been drawn its place, and returns that. */
    int add(Split split, int number) {
        return splits.append(split, number);
    }

    /** How many splits have a place, and are not counted. */
    int open() {
        return ledger.missing() - undrawn.undrawn();
    }

    /** Every replica of any split, by number. */
    Collection<NodeProgress> assignees() {
        return assignees.values();
    }

    /** Every node may be so much later than its work explains, and keeps its splits for at least so long. */
    void excuse(long nanos) {
        excusedNanos = nanos;
        assignees().forEach(node -> node.excusedNanos = nanos);
    }

    long excusedNanos() {
        return excusedNanos;
    }

    boolean involves(int node) {
        return assignees.containsKey(node);
    }

    NodeProgress of(int node) {
        return Objects.requireNonNull(assignees.get(node));
    }

    List<Integer> replicas(int split) {
        return splits.get(split).replicas();
    }

    /** The same work, which more nodes can now do. */
    void widen(int split, Split wider) {
        splits.replace(split, wider);
        enlist(wider.replicas());
    }

    /** The splits that may need another attempt. Do not change it. */
    BitSet uncovered() {
        return uncovered;
    }

    void uncover(int split) {
        uncovered.set(split);
    }

    /** It is counted, or in good hands. */
    void covered(int split) {
        uncovered.clear(split);
    }

    /** The node has delivered these, and the ledger has had its say. */
    void settle(NodeProgress sender, int[] delivered) {
        for (int split : delivered) {
            sender.owed.clear(split);
            uncovered.set(split, !ledger.isCounted(split));
        }
    }

    /** The node will not do this split. Returns whether it owed it. The caller finds it another place. */
    boolean release(NodeProgress sender, int split) {
        boolean wasOwed = sender.owed.get(split);
        sender.owed.clear(split);
        return wasOwed;
    }

    /** What the node owes is also to be given to others. */
    void hedge(NodeProgress straggler, long wasDueAt) {
        straggler.straggling = true;
        straggler.wasDueAt = wasDueAt;
        uncovered.or(straggler.owed);
    }

    /** Stops waiting for what a node owes. Should it deliver after all, the ledger decides. */
    void writeOff(NodeProgress node) {
        uncovered.or(node.owed);
        node.forgetDebts();
        node.knowsJob = false;
        node.straggling = false;
    }

    boolean isOwedBy(int split, Predicate<NodeProgress> such) {
        return replicas(split).stream().map(this::of).anyMatch(node -> node.owed.get(split) && such.test(node));
    }

    long weightOwedBy(NodeProgress node) {
        return node.owed.stream().mapToLong(splits::weight).sum();
    }

    /** For how long each node that had work was at it. */
    Map<Integer, Long> nanosByNode(long now) {
        Map<Integer, Long> nanos = new TreeMap<>();
        for (NodeProgress node : assignees()) {
            if (node.sequence > 0) {
                nanos.put(node.node, Math.min(node.finishedAt, now));
            }
        }
        return nanos;
    }

    /** Whether no node has any of the splits that are open. */
    boolean areAllUncovered() {
        return uncovered.cardinality() == open() && assignees().stream().allMatch(each -> each.owed.isEmpty());
    }

    private void enlist(List<Integer> replicas) {
        replicas.forEach(node -> assignees.computeIfAbsent(node, NodeProgress::new));
    }
}
