package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.MissedDeadlineException;
import dev.tideline.dataflow.protocol.Outage;
import dev.tideline.dataflow.protocol.Split;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** When a job must fail, since some split has no replica that will do it. */
final class Deadlines {
    private static final int MAX_FAILURES = 500;

    final Reachability reachability;
    final StoreFailures storeFailures;
    private final JobRegistry jobRegistry;
    private final Job job;
    private final int gateway;
    private final Attempts attempts;
    private final AwakeClock clock;
    private final Consumer<SqlException> fail;
    private final Outages outages = new Outages();

    /** By node, the error of each that has neither room for the job nor a disk. */
    private final Map<Integer, String> shortages = new TreeMap<>();

    Deadlines(
            JobRegistry jobRegistry,
            Job job,
            int gateway,
            Attempts attempts,
            AwakeClock clock,
            Consumer<SqlException> fail) {
        this.jobRegistry = jobRegistry;
        this.job = job;
        this.gateway = gateway;
        this.attempts = attempts;
        this.clock = clock;
        this.fail = fail;
        this.reachability = new Reachability(jobRegistry, job, clock);
        this.storeFailures = new StoreFailures(job.policy().deadlineNanos());
    }

    /** Returns whether the split may be tried again. */
    boolean failed(int split) {
        if (attempts.failures.addOne(split) > MAX_FAILURES) {
            failFor(split);
            return false;
        }
        return true;
    }

    void notStored(int split, int node) {
        reachability.refused(split, node);
        storeFailures.failed(node, clock.now());
        attempts.failures.addOne(split);
        List<Integer> live = attempts.replicas(split).stream()
                .filter(replica -> !jobRegistry.health().isDown(replica))
                .toList();
        if (!attempts.ledger.isCounted(split) && storeFailures.isHopeless(live)) {
            failFor(split);
        }
    }

    /** It is the client's error only once every node that could do a split has met it. */
    void cannotSpill(NodeProgress sender, String shortage) {
        shortages.put(sender.node, shortage);
        for (int split : sender.owed.stream().toArray()) {
            reachability.refused(split, sender.node);
            if (shortages.keySet().containsAll(attempts.replicas(split))) {
                attempts.widen(split, attempts.splits.get(split).alsoOn(gateway));
            }
            if (!attempts.ledger.isCounted(split) && shortages.keySet().containsAll(attempts.replicas(split))) {
                fail.accept(new SqlException(SqlState.RESOURCE_LIMIT, shortage));
            }
        }
    }

    /**
     * Returns whether all the open splits are out of reach, though their deadline has not passed.
     *
     * @param isCongested nothing is tried again meanwhile, so the wait counts, but is not judged
     */
    boolean check(boolean isCongested) {
        // Among many cells, a young job that is going well has no question for a node that owes it nothing.
        boolean asksAll = jobRegistry.health().tempo() == Tempo.ONE_CELL
                || clock.elapsed() > Math.min(SECOND, job.policy().deadlineNanos() / 16)
                || !attempts.uncovered().isEmpty();
        for (NodeProgress node : attempts.assignees()) {
            if (asksAll || !node.owed.isEmpty()) {
                reachability.check(node.node);
            } else {
                reachability.overlook(node.node);
            }
        }
        // A refused split may never be seen uncovered, if each replica takes a while to refuse it.
        BitSet doubtful = (BitSet) attempts.uncovered().clone();
        reachability.forgetRefusals(attempts.ledger::isCounted);
        doubtful.or(reachability.refusedSplits());
        doubtful.stream().filter(attempts.ledger::isCounted).boxed().toList().forEach(doubtful::clear);
        if (doubtful.isEmpty()) {
            outages.update(List.of(), clock.elapsed());
            return false;
        }
        MovedCopies moved = new MovedCopies(job, jobRegistry.host().latestSnapshot());
        List<Split> unreachable = new ArrayList<>();
        Split overdue = null;
        Set<Set<Integer>> overdueHolders = new HashSet<>();
        for (int number : doubtful.stream().toArray()) {
            Split split = moved.widen(attempts.splits.get(number), jobRegistry.health()::isDown, gateway);
            attempts.widen(number, split);
            boolean isOverdue = split.replicas().stream().allMatch(node -> reachability.isPastDeadline(number, node));
            if (isOverdue) {
                overdue = split;
                overdueHolders.add(Set.copyOf(split.replicas()));
            }
            if (isOverdue
                    || split.replicas().stream()
                            .allMatch(node ->
                                    jobRegistry.health().isDown(node) || reachability.hasRefused(number, node))) {
                unreachable.add(split);
            }
        }
        outages.update(unreachable, clock.elapsed());
        if (isCongested) {
            return false;
        }
        overdueHolders.addAll(outages.outOfTime());
        if (!overdueHolders.isEmpty()) {
            fail.accept(errorFor(overdue == null ? List.of() : overdue.replicas(), overdueHolders, unreachable));
            return false;
        }
        return unreachable.size() == attempts.open();
    }

    /** For how long the job has been waiting for the partitions that are out of reach, by their holders. */
    Map<Set<Integer>, Long> outOfReachNanos() {
        return outages.nanos(clock.elapsed());
    }

    /** An earlier run of the query has used up the rest of these holders' deadline. */
    void giveUpIfOutOfReach(Set<Integer> holders) {
        outages.runOutOfTime(holders);
    }

    private SqlException errorFor(
            List<Integer> overdueReplicas, Set<Set<Integer>> overdueHolders, List<Split> unreachable) {
        return overdueReplicas.stream()
                .filter(shortages::containsKey)
                .findFirst()
                .map(node -> new SqlException(SqlState.RESOURCE_LIMIT, shortages.get(node)))
                .orElseGet(() -> new MissedDeadlineException(
                        String.valueOf(reachability.error(unreachable).getMessage()), waits(overdueHolders)));
    }

    private List<Outage> waits(Set<Set<Integer>> overdueHolders) {
        return outOfReachNanos().entrySet().stream()
                .map(wait -> {
                    List<Integer> holders = wait.getKey().stream().sorted().toList();
                    return new Outage(
                            holders,
                            holders.stream()
                                    .filter(jobRegistry.health()::isDown)
                                    .toList(),
                            overdueHolders.contains(wait.getKey())
                                    ? 0
                                    : job.policy().deadlineNanos() - wait.getValue());
                })
                .toList();
    }

    private void failFor(int split) {
        Split hopeless = attempts.splits.get(split);
        fail.accept(errorFor(List.of(), Set.of(Set.copyOf(hopeless.replicas())), List.of(hopeless)));
    }
}
