package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.plan.estimate.Pruning;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.source.FileSource;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** For how long each copy that a job needs has been out of reach: its node silent, or the file gone. */
final class Reachability {
    private static final long ASK_AGAIN = 500 * MILLISECOND;
    private static final long CROWDED_QUIET = 400 * MILLISECOND;
    private static final int MOST_PARTITIONS_NAMED = 400;

    private static final long MOST_COUNTED_PAUSE = 250 * MILLISECOND;

    private record Heard(long messages, long at, long awakeAt) {}

    private record Copy(int split, int node) {}

    private record Refusal(long firstAt, long lastAt) {}

    private final JobRegistry jobRegistry;
    private final Job job;
    private final long deadline;
    private final Map<Integer, Heard> heard = new HashMap<>();
    private final Map<Copy, Refusal> refusals = new HashMap<>();
    private final BitSet refusers = new BitSet();
    private final BitSet refusedSplits = new BitSet();
    private final AwakeClock clock;

    Reachability(JobRegistry jobRegistry, Job job, AwakeClock clock) {
        this.clock = clock;
        this.jobRegistry = jobRegistry;
        this.job = job;
        this.deadline = job.policy().deadlineNanos();
    }

    /** So little that one pause of the coordinator's own never makes a peer miss the deadline. */
    static long mostCountedPause(Job job) {
        return Math.min(MOST_COUNTED_PAUSE, job.policy().deadlineNanos() / 8);
    }

    long checkInterval() {
        return Math.min(100 * MILLISECOND, deadline / 8);
    }

    /** Asks a quiet node for a sign of life, and gives it up if it has shown none for long. */
    void check(int node) {
        long messages = jobRegistry.health().messagesHeard(node);
        Heard last = heard.get(node);
        Heard latest = new Heard(messages, clock.elapsed(), clock.now());
        if (last != null && last.messages() != messages) {
            heard.put(node, latest);
            return;
        }
        heard.putIfAbsent(node, latest);
        long quiet = last == null ? 0 : latest.awakeAt() - last.awakeAt();
        // In a crowd, most nodes soon speak of some other job.
        if (jobRegistry.health().tempo() != Tempo.CROWDED || quiet > Math.min(CROWDED_QUIET, deadline / 8)) {
            jobRegistry.health().pingUnlessWithin(node, checkInterval() * 3 / 4);
        }
        if (quiet > Math.min(jobRegistry.health().silenceOfTheDead(node), deadline / 3)) {
            jobRegistry.health().lost(node);
        }
    }

    /** It is not being asked, so its silence means nothing. */
    void overlook(int node) {
        heard.remove(node);
    }

    boolean hasRefusedAny(int node) {
        return refusers.get(node);
    }

    /** The splits that some replica has refused. */
    BitSet refusedSplits() {
        return refusedSplits;
    }

    void refused(int split, int node) {
        long now = clock.elapsed();
        refusers.set(node);
        refusedSplits.set(split);
        refusals.merge(new Copy(split, node), new Refusal(now, now), (old, _) -> new Refusal(old.firstAt(), now));
    }

    /** A node that has lost its disk refuses as many splits as it is given. */
    void forgetRefusals(IntPredicate isCounted) {
        refusals.keySet().removeIf(copy -> isCounted.test(copy.split()));
        refusedSplits.stream().filter(isCounted).boxed().toList().forEach(refusedSplits::clear);
    }

    /** When the node last refused the split, or the least of all times if it never has. */
    long refusedAt(int split, int node) {
        return refusedSplits.get(split) && refusals.get(new Copy(split, node)) instanceof Refusal refusal
                ? refusal.lastAt()
                : Long.MIN_VALUE;
    }

    boolean hasRefused(int split, int node) {
        return refusedAt(split, node) != Long.MIN_VALUE;
    }

    boolean refusedLately(int split, int node) {
        return refusedAt(split, node) > clock.elapsed() - ASK_AGAIN;
    }

    /** A copy that is still refused a deadline after it first was stays so, however long the next attempt takes to say it. */
    boolean isPastDeadline(int split, int node) {
        long now = clock.elapsed();
        return heard.get(node) instanceof Heard last && now - last.at() > deadline
                || refusals.get(new Copy(split, node)) instanceof Refusal refusal
                        && (refusedLately(split, node) ? now : refusal.lastAt()) - refusal.firstAt() > deadline;
    }

    SqlException error(List<Split> unreachable) {
        SortedSet<Integer> partitions = new TreeSet<>();
        SortedSet<Integer> nodes = new TreeSet<>();
        for (Split split : unreachable) {
            nodes.addAll(split.replicas());
            if (split.work() instanceof SplitData.Scan scan) {
                partitions.add(scan.partition());
            }
        }
        if (job.fragment().source().operation() instanceof Operation.Scan read
                        && read.scan().source() instanceof FileSource
                || job.output().route() instanceof OutputSpec.Route.Store store
                        && store.folder().isPresent()) {
            return new SqlException(
                    SqlState.UNREACHABLE,
                    ("Within %d ms, none of the nodes %s finished with its files in a location. Their logs say why. "
                                    + "Rows already delivered are correct, but the result is incomplete.")
                            .formatted(deadline / MILLISECOND, nodes));
        }
        String fresh = "";
        if (partitions.remove(Segment.FRESH) && job.fragment().source().operation() instanceof Operation.Scan read) {
            Pruning.partitions(read.scan(), read.condition()).stream().forEach(partitions::add);
            fresh = " The latest rows of these partitions are in fresh segments on those nodes.";
        } else if (!job.fresh().isEmpty()) {
            SortedSet<Integer> holders = new TreeSet<>();
            job.fresh().values().forEach(files -> files.forEach(file -> holders.addAll(file.holders())));
            fresh = " They must also reach fresh segments, on nodes %s.".formatted(holders);
        }
        String named = partitions.stream()
                .limit(MOST_PARTITIONS_NAMED)
                .map(String::valueOf)
                .collect(Collectors.joining(", "));
        String subject = job.fragment().table().orElse(null) instanceof Table table
                ? "Table %s, partition_id %s%s"
                        .formatted(table.name(), named, partitions.size() > MOST_PARTITIONS_NAMED ? " and more" : "")
                : "A shuffle";
        if (job.output().route() instanceof OutputSpec.Route.Store store) {
            return new SqlException(
                    SqlState.UNREACHABLE,
                    ("%s: within %d ms no replica could both read these rows and store them in %s on three nodes (tried nodes %s). "
                                    + "Nodes are unreachable or out of disk space. Nothing was saved.")
                            .formatted(
                                    subject,
                                    deadline / MILLISECOND,
                                    store.write().table().name(),
                                    nodes));
        }
        return new SqlException(
                SqlState.UNREACHABLE,
                ("%s: no replica delivered within %d ms (tried nodes %s).%s "
                                + "Rows already delivered are correct, but the result is incomplete. "
                                + "Retry when a replica is back, or raise tideline.partition_deadline.")
                        .formatted(subject, deadline / MILLISECOND, nodes, fresh));
    }
}
