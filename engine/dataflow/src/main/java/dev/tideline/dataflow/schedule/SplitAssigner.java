package dev.tideline.dataflow.schedule;

import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides which node gets which of a job's splits next. First attempts come from the {@link Backlog}. Whatever fails, is
 * refused by the {@link Ledger} or is uncovered by {@link Hedging} is spread over the other replicas, so that each has
 * little to redo. Lives on the control thread.
 */
final class SplitAssigner {
    private static final int RETRIES_IN_PLACE = 1;

    private final Job job;
    private final Attempts attempts;
    private final RangeAffinity affinity;
    private final Backlog backlog;
    private final AwakeClock clock;
    private final StageScheduler.Client client;
    private final Ledger ledger;
    private final NodeHealth health;
    private final Recalls recalls;
    private final Deadlines deadlines;
    private final Hedging hedging;
    private final Ranking ranking;
    private final SplitDrawer drawer;
    private final AssignmentSender assignments;
    private boolean stopped;

    SplitAssigner(
            ScheduledJob scheduled,
            Deadlines deadlines,
            Hedging hedging,
            Ranking ranking,
            SplitDrawer drawer,
            AssignmentSender assignments) {
        this.job = scheduled.job();
        this.attempts = scheduled.attempts();
        this.affinity = scheduled.affinity();
        this.backlog = scheduled.backlog();
        this.clock = scheduled.clock();
        this.client = scheduled.client();
        this.ledger = attempts.ledger;
        this.health = scheduled.registry().health();
        this.recalls = new Recalls(scheduled.registry().post(), scheduled.id(), attempts, affinity, health.tempo());
        this.deadlines = deadlines;
        this.hedging = hedging;
        this.ranking = ranking;
        this.drawer = drawer;
        this.assignments = assignments;
    }

    void start() {
        Map<Integer, Integer> ranks = new HashMap<>();
        attempts.assignees().forEach(node -> ranks.put(node.node, ranking.of(node)));
        long all = 0;
        for (int split = 0; split < attempts.splits.size(); split++) all += attempts.splits.weight(split);
        boolean grouped = !affinity.applies() && !job.prefersFirstReplica() && job.fragment().table().isPresent() && attempts.splits.size() > 8 && all < dev.tideline.dataflow.host.Lab.knob("groups", 0) * 1_000_000;
        int first = ranking.id().coordinator() + 1;
        IntFunction<IntUnaryOperator> firstRanks = affinity.firstRanks(node -> Objects.requireNonNull(ranks.get(node)) + (grouped && ranks.get(node) == Rank.GOOD ? Math.floorMod(node - first, 3) : 0));
        for (int split = 0; split < attempts.splits.size(); split++) {
            if (!backlog.deal(split, firstRanks.apply(split))) {
                attempts.uncover(split);
            }
        }
        drawer.drawFirst();
        backlog.chooseSplitsPerTask();
        assignments.sendFirst(node -> nextPortion(node, false));
        ranks.forEach((node, rank) -> {
            if (rank == Rank.LAST_RESORT) {
                health.passedOver(node);
            }
        });
    }

    void stop() {
        stopped = true;
    }

    /** Deals what the node has not been given yet to whoever now ranks best. */
    void dealShareAgain(NodeProgress node) {
        backlog.takeWholeShare(node.node).forEach(this::deal);
    }

    void recallFrom(NodeProgress straggler) {
        recalls.fromStraggler(straggler, clock.now());
    }

    void takeBack(NodeProgress sender, Message.Returned returned) {
        // It has read the partition of a key range, which any other node would have to do again.
        boolean staysBest = affinity.applies() && ranking.of(sender) == Rank.GOOD;
        List<Integer> unstarted = new ArrayList<>();
        for (int split : returned.splits()) {
            if (!attempts.release(sender, split)) {
                continue;
            }
            switch (returned.reason()) {
                case NOT_STARTED -> {
                    if (staysBest) {
                        unstarted.add(split);
                    } else {
                        deal(split);
                    }
                }
                case NO_COPY -> {
                    attempts.uncover(split);
                    deadlines.reachability.refused(split, sender.node);
                }
                case SLOW_DISK -> {
                    attempts.uncover(split);
                    sender.onSlowDisk.add(split);
                }
                case NOT_STORED -> {
                    attempts.uncover(split);
                    deadlines.notStored(split, sender.node);
                }
                case FAILED -> {
                    attempts.uncover(split);
                    if (deadlines.failed(split)
                            && staysBest
                            && attempts.failures.of(split) == 1
                            && !ledger.isCounted(split)) {
                        client.attempted(new Counts(0, 1, 0, 0));
                        assignments.send(sender, List.of(split), true);
                    }
                }
            }
        }
        backlog.putFirst(sender.node, unstarted);
        feedIfSettled(sender);
    }

    void takeBack(NodeProgress sender, Message.Recalled recalled) {
        List<Integer> idle = idleNodes();
        long weight = 0;
        for (int split : Arrays.stream(recalled.splits()).sorted().toArray()) {
            if (!attempts.release(sender, split)) {
                continue;
            }
            weight += attempts.splits.weight(split);
            if (ledger.isCounted(split) || attempts.isOwedBy(split, _ -> true)) {
                attempts.uncover(split);
            } else if (!backlog.deal(split, node -> idle.contains(node) ? Rank.GOOD : Rank.UNUSABLE)) {
                deal(split, recalled.isFull() ? sender : null);
            }
        }
        sender.recalled(weight, recalled.remainingWeight());
        recalls.answered(sender, weight > 0, clock.now());
        if (weight > 0) {
            idle.forEach(node -> feed(attempts.of(node), true));
            feedIfSettled(sender);
        }
    }

    void notePace(NodeProgress node, long remainingWeight) {
        long now = clock.now();
        node.reported(remainingWeight, now);
        node.crawling =
                job.policy().hedging() && Lateness.of(attempts.assignees(), now).isCrawling(node);
    }

    void feedIfSettled(NodeProgress node) {
        if (node.owed.isEmpty()) {
            notePace(node, 0);
            node.hedgeRefusedAt = Long.MAX_VALUE;
            node.straggling = false;
            feed(node, true);
            stealForIdle();
        }
    }

    void feed(NodeProgress node, boolean mayTakeOver) {
        List<Integer> portion = nextPortion(node, mayTakeOver);
        if (!portion.isEmpty()) {
            assignments.send(node, portion, false);
        }
    }

    void stealForIdle() {
        if (!stopped && !client.congested() && !job.prefersFirstReplica() && hedging.isTimeToJudge()) {
            recalls.forIdle(idleNodes(), clock.now());
        }
    }

    void cover(@Nullable NodeProgress justFailed) {
        if (stopped || attempts.uncovered().isEmpty() || client.congested()) {
            return;
        }
        SecondAttempts round = new SecondAttempts(justFailed, health.loads());
        for (int split : attempts.uncovered().stream().toArray()) {
            List<NodeProgress> replicas = new ArrayList<>();
            attempts.replicas(split).forEach(node -> replicas.add(attempts.of(node)));
            // Among equals, each failure moves on to another, so that all get tried.
            boolean inOrder = job.prefersFirstReplica() && attempts.failures.of(split) <= RETRIES_IN_PLACE;
            Collections.rotate(replicas, inOrder ? 0 : -attempts.failures.of(split) - attempts.crowdings.of(split));
            if (ledger.isCounted(split)
                    || round.place(
                            split,
                            attempts.splits.weight(split),
                            replicas,
                            inOrder,
                            ranking.forRetry(split, replicas))) {
                attempts.covered(split);
            }
        }
        client.attempted(round.counts());
        round.forEachPortion((node, portion) -> assignments.send(attempts.of(node), portion, true));
    }

    private List<Integer> nextPortion(NodeProgress node, boolean mayTakeOver) {
        if (stopped || backlog.isEmpty() || client.congested() || ranking.of(node) == Rank.UNUSABLE) {
            return List.of();
        }
        // More work would put off the time at which it is due, and so at which it is relieved.
        if (node.crawling && !node.owed.isEmpty()) {
            return List.of();
        }
        boolean hasMoreOfItsOwn = drawer.drawFor(node);
        List<Integer> portion = new ArrayList<>(backlog.takePortion(node));
        if (portion.isEmpty()
                && !hasMoreOfItsOwn
                && mayTakeOver
                && clock.now() >= attempts.excusedNanos()
                && !job.prefersFirstReplica()
                && ranking.mayTakeOthersWork(node)) {
            portion.addAll(backlog.takeOver(node));
        }
        // A returned split may meanwhile have been hedged, or even counted.
        portion.removeIf(split -> ledger.isCounted(split) || node.owed.get(split));
        return portion;
    }

    private List<Integer> idleNodes() {
        return attempts.assignees().stream()
                .filter(each -> each.owed.isEmpty() && !each.crawling && ranking.mayTakeOthersWork(each))
                .map(each -> each.node)
                .toList();
    }

    private void deal(int split) {
        deal(split, null);
    }

    private void deal(int split, @Nullable NodeProgress lastResort) {
        IntUnaryOperator ranks = node -> Math.max(
                ranking.of(attempts.of(node)),
                lastResort != null && node == lastResort.node ? Rank.LAST_RESORT : Rank.GOOD);
        if (!backlog.deal(split, ranks)) {
            attempts.uncover(split);
        }
    }
}
