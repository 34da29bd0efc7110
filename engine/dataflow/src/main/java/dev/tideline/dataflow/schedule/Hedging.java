package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.schedule.Lateness.NOT_YET;

import dev.tideline.dataflow.health.HedgeBudget;
import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds one job's slow nodes, by {@link NodeHealth} and {@link Lateness}, and uncovers what they owe. */
final class Hedging {
    private static final Logger LOG = LoggerFactory.getLogger(Hedging.class);

    /** Covers a round trip, a turn on the processor and a young collection. */
    private static final long SLACK = 8 * MILLISECOND;

    /** An answer this recent is still news, once a job is old enough not to mind the wait. */
    private static final long MAX_PING_AGE = 50 * MILLISECOND;

    /** In a younger job every node is soon due anyway, and the pings would only cost time. */
    private static final long LEAST_AGE_TO_ASK_EARLY = 40 * MILLISECOND;

    private static final long LEAST_WATCHED_AGE = 100 * MILLISECOND;
    private static final int TIMES_USUAL_IN_A_CROWD = 3;

    private final JobId id;
    private final Job job;
    private final Attempts attempts;
    private final NodeHealth health;
    private final AwakeClock clock;
    private final Tempo tempo;
    private final StageScheduler.Client client;
    private final List<NodeProgress> justHedged = new ArrayList<>();
    private Set<Integer> stuttering = Set.of();
    private long mostFinishedAt = NOT_YET;
    private long judgedFrom;

    /** Among many nodes, a reducer is held up by its bursts of fetches, which its weight does not show. */
    private final long burstNanos;

    Hedging(
            JobId id,
            Job job,
            Attempts attempts,
            NodeHealth health,
            Tempo tempo,
            AwakeClock clock,
            StageScheduler.Client client) {
        this.id = id;
        this.job = job;
        this.attempts = attempts;
        this.health = health;
        this.clock = clock;
        this.tempo = tempo;
        this.client = client;
        this.judgedFrom = tempo.longestUnjudgedNanos();
        this.burstNanos = job.fragment().table().isPresent() ? 0 : tempo.slackNanos();
    }

    /**
     * Call at every tick. While first attempts remain and nodes are busy with them, nobody is free to redo anything.
     *
     * @param nanosToReadAgain for each unit of weight, if the job's pace is that of kept states, which other replicas lack
     */
    void findStragglers(boolean allHandedOut, double nanosToReadAgain) {
        long now = clock.now();
        Lateness lateness = Lateness.of(attempts.assignees(), now);
        mostFinishedAt = Lateness.haveMostFinished(attempts.assignees()) ? Math.min(mostFinishedAt, now) : NOT_YET;
        if (mostFinishedAt == now) {
            judgedFrom = Math.min(
                    judgedFrom,
                    tempo == Tempo.CROWDED
                            ? TIMES_USUAL_IN_A_CROWD * now + tempo.slackNanos()
                            : now + lateness.usualWait(attempts.assignees()));
        }
        if (!isTimeToJudge()) {
            return;
        }
        for (NodeProgress node : attempts.assignees()) {
            boolean isLate = lateness.isLate(node, tempo.slackNanos());
            if (node.straggling || !(isLate || isAwaited(node, now))) {
                node.pingedAt = NOT_YET;
                continue;
            }
            long owed = attempts.weightOwedBy(node);
            if (!lateness.isTooLittleToAskAbout(owed, attempts.assignees(), tempo)) {
                keepAsking(node, now);
            }
            long slack = Math.max(SLACK + burstNanos, client.leastPatienceNanos());
            if ((lateness.isSilent(node, owed, slack) && (allHandedOut || mostFinishedAt != NOT_YET))
                    || (isLate
                            && lateness.isLeftBehind(
                                    node,
                                    owed,
                                    attempts.assignees(),
                                    mostFinishedAt,
                                    slack + (long) (owed * nanosToReadAgain)))) {
                hedgeIfWorthwhile(node, lateness);
            }
        }
    }

    /**
     * Finds a throttled node while the others still have work, so that nobody need stand idle to find it out. Returns
     * whether there is a new one.
     */
    boolean findThrottled() {
        long age = client.queryAgeNanos();
        if (age < LEAST_WATCHED_AGE) {
            return false;
        }
        for (NodeProgress node : attempts.assignees()) {
            // Among many cells every node coordinates, and would ping its whole cell whenever short jobs are held up.
            boolean watchesAll = tempo != Tempo.CROWDED && clock.now() >= tempo.longestUnjudgedNanos();
            boolean isWorthWatching = watchesAll ? node.sequence > 0 : node.pingedAt != NOT_YET;
            if (isWorthWatching && node.node != id.coordinator()) {
                health.watch(node.node, age);
            }
        }
        Set<Integer> known = stuttering;
        stuttering = health.stuttering();
        for (int node : stuttering) {
            health.watch(node, age);
            relieve(node);
        }
        // Nobody waits for its pieces yet, so it is worth being sure: two collections in a row look like throttling.
        for (int node : health.throttledFor(age)) {
            if (health.admitsStops(node) && attempts.involves(node)) {
                reportUseless(attempts.of(node));
            }
        }
        return !known.containsAll(stuttering);
    }

    /** Among many cells some nodes always have longer lines than others, and asking them about it only lengthens those. */
    boolean isTimeToJudge() {
        return clock.now() >= judgedFrom;
    }

    /** A node that has been too slow to deliver its held pieces will be no quicker with its splits. */
    void relieveShunned() {
        for (int node : client.shunned()) {
            if (node != id.coordinator()) {
                relieve(node);
            }
        }
    }

    void hedge(NodeProgress straggler) {
        LOG.debug(
                "Job {} gives node {}'s {} splits to others too",
                id.number(),
                straggler.node,
                straggler.owed.cardinality());
        long now = clock.now();
        attempts.hedge(
                straggler, Math.min(now, Lateness.of(attempts.assignees(), now).dueAt(straggler)));
        justHedged.add(straggler);
    }

    /** The nodes that have been hedged since this was last called. */
    List<NodeProgress> takeJustHedged() {
        List<NodeProgress> taken = List.copyOf(justHedged);
        justHedged.clear();
        return taken;
    }

    Set<Integer> stuttering() {
        return stuttering;
    }

    /** Tells the client, once, that the node is down or throttled. */
    void reportUseless(NodeProgress useless) {
        if (!useless.reported && useless.sequence > 0) {
            useless.reported = true;
            client.writtenOff(useless.node);
        }
    }

    /** A throttled node may yet win the race with its hedges, but nobody could fetch its piece. */
    boolean wouldBeMadeAgain(NodeProgress sender, TaskOutput piece) {
        return sender.straggling
                && stuttering.contains(sender.node)
                && piece.content() instanceof TaskOutput.Held
                && Arrays.stream(piece.splits())
                        .allMatch(split -> attempts.isOwedBy(split, other -> !other.straggling));
    }

    /** Blames the stragglers that still owe a split which has just been counted. */
    void noteCounted(int split) {
        for (int node : attempts.replicas(split)) {
            NodeProgress replica = attempts.of(node);
            if (replica.straggling && replica.owed.get(split)) {
                health.overtaken(node);
                long age = client.queryAgeNanos();
                // A reducer may have been waiting for its input. If it is slow itself, that shows in what it serves.
                boolean isToBlame =
                        job.prefersFirstReplica() || client.shuffled().inputs().isEmpty();
                if (isToBlame
                        && Lateness.isFailing(
                                clock.now() - replica.wasDueAt,
                                health.isStandingStill(node),
                                health.excusedNanos(age),
                                age)) {
                    client.failing(node);
                }
            }
        }
    }

    /** With a large portion it may not be due for long. But if it is silent, idle nodes need not wait for that. */
    private boolean isAwaited(NodeProgress node, long now) {
        return now > LEAST_AGE_TO_ASK_EARLY && mostFinishedAt <= now - tempo.slackNanos() && !node.owed.isEmpty();
    }

    private void keepAsking(NodeProgress node, long now) {
        if (node.pingedAt == NOT_YET || health.hasAnswered(node.node, node.ping)) {
            node.pingedAt = now;
            node.ping = health.pingUnlessWithin(
                    node.node, Math.max(tempo.slackNanos(), Math.min(now / 4, MAX_PING_AGE)), client.queryAgeNanos());
        }
    }

    private void relieve(int node) {
        if (attempts.involves(node)
                && !attempts.of(node).relieved
                && !attempts.of(node).owed.isEmpty()) {
            attempts.of(node).relieved = true;
            hedge(attempts.of(node));
        }
    }

    private void hedgeIfWorthwhile(NodeProgress late, Lateness lateness) {
        if (!job.prefersFirstReplica()) {
            hedgeIfAffordable(late, lateness.now());
        } else if (lateness.isTooLateForAHome(
                late, health.excusedNanos(client.queryAgeNanos()), client.queryAgeNanos())) {
            client.failing(late.node);
            hedge(late);
        }
    }

    private void hedgeIfAffordable(NodeProgress late, long now) {
        late.hedgeRefusedAt = Math.min(late.hedgeRefusedAt, now);
        HedgeBudget.Suspect suspect = new HedgeBudget.Suspect(
                late.node,
                late.owed.cardinality(),
                health.silence(late.node),
                now - late.hedgeRefusedAt,
                late.hedgeRefusedAt);
        if (health.hedgeBudget()
                .trySpend(suspect, () -> late.owed.stream().allMatch(split -> hasIdleReplica(split, late)))) {
            hedge(late);
        }
    }

    private boolean hasIdleReplica(int split, NodeProgress besides) {
        return attempts.replicas(split).stream()
                .anyMatch(node -> node != besides.node && health.loads().hasSpareTime(node));
    }
}
