package dev.tideline.dataflow.schedule;

import dev.tideline.dataflow.roster.SplitCursor;
import dev.tideline.dataflow.roster.SplitCursor.Stack;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/**
 * Makes a long scan's splits as its nodes come to need them, and deals them into the {@link Backlog}. One decision makes
 * only so many, and none are made for nodes whose shares are full. Lives on the control thread.
 * journal/decisions/coordination/splits-made-as-they-are-dealt.md has the figures.
 */
final class SplitDrawer {
    /** Each look at the deadlines searches the catalog for every uncovered split. */
    private static final int PART_UNCOVERED = 16;

    private final SplitCursor cursor;
    private final Attempts attempts;
    private final Backlog backlog;
    private final Ranking ranking;
    private final IntPredicate isDown;
    private final int mostAtOnce;
    private int allowance;

    SplitDrawer(ScheduledJob scheduled, Ranking ranking) {
        this.attempts = scheduled.attempts();
        this.cursor = attempts.undrawn;
        this.backlog = scheduled.backlog();
        this.ranking = ranking;
        this.isDown = scheduled.registry().health()::isDown;
        this.mostAtOnce = scheduled.registry().host().sizes().mostSplitsAtOnce();
    }

    /** The other half is for sending them. */
    void beginDecision() {
        allowance = Math.ceilDiv(mostAtOnce, 2);
    }

    /** Draws for every node's first portion. */
    void drawFirst() {
        if (cursor.undrawn() > 0) {
            IntUnaryOperator ranks = ranksNow();
            draw(ranks, stack -> hasRoom(stack, ranks), () -> true);
        }
    }

    /**
     * Fills the node's share. The order is the same whoever asks, so that like scans read the same splits on the same
     * nodes at about the same time. Returns whether any that are still unmade would be the node's.
     */
    boolean drawFor(NodeProgress node) {
        if (cursor.undrawn() == 0 || !backlog.wantsMore(node)) {
            return cursor.undrawn() > 0;
        }
        IntUnaryOperator ranks = ranksNow();
        Predicate<Stack> isItsOwn =
                stack -> stack.replicas().contains(node.node) && ranks.applyAsInt(node.node) == bestRank(stack, ranks);
        if (cursor.stacks().stream().noneMatch(isItsOwn)) {
            return false;
        }
        draw(ranks, stack -> hasRoom(stack, ranks), () -> backlog.wantsMore(node));
        return true;
    }

    /**
     * Nobody asks for the splits whose replicas are all down. A few are kept uncovered, so that {@link Deadlines} finds
     * their other copies, or fails the job in time.
     */
    void drawOrphans() {
        if (cursor.undrawn() > 0 && attempts.assignees().stream().anyMatch(node -> isDown.test(node.node))) {
            int most = Math.ceilDiv(mostAtOnce, PART_UNCOVERED);
            draw(_ -> Rank.UNUSABLE, this::isOrphan, () -> attempts.uncovered().cardinality() < most);
        }
    }

    /** Whether no node that is up has any of the splits that are still unmade. */
    boolean hasOnlyOrphans() {
        return cursor.stacks().stream().allMatch(this::isOrphan);
    }

    private void draw(IntUnaryOperator ranks, Predicate<Stack> isWanted, BooleanSupplier needsMore) {
        if (allowance <= 0) {
            return;
        }
        PriorityQueue<Stack> next = new PriorityQueue<>(SplitCursor.NEXT_FIRST);
        next.addAll(cursor.stacks());
        while (allowance > 0 && !next.isEmpty() && needsMore.getAsBoolean()) {
            Stack stack = next.remove();
            if (isWanted.test(stack)) {
                allowance -= stack.draw((split, number) -> {
                    int place = attempts.add(split, number);
                    if (!backlog.deal(place, ranks)) {
                        attempts.uncover(place);
                    }
                });
                if (!stack.isEmpty()) {
                    next.add(stack);
                }
            }
        }
    }

    private boolean hasRoom(Stack stack, IntUnaryOperator ranks) {
        int best = bestRank(stack, ranks);
        return best != Rank.UNUSABLE
                && stack.replicas().stream().anyMatch(node -> ranks.applyAsInt(node) == best && backlog.hasRoom(node));
    }

    private boolean isOrphan(Stack stack) {
        return stack.replicas().stream().allMatch(isDown::test);
    }

    private static int bestRank(Stack stack, IntUnaryOperator ranks) {
        List<Integer> replicas = stack.replicas();
        return replicas.stream().mapToInt(ranks::applyAsInt).min().orElse(Rank.UNUSABLE);
    }

    /** Asks about each node once. */
    private IntUnaryOperator ranksNow() {
        Map<Integer, Integer> ranks = new HashMap<>();
        return node -> ranks.computeIfAbsent(node, _ -> ranking.of(attempts.of(node)));
    }
}
