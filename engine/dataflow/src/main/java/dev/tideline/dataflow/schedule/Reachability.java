package dev.tideline.dataflow.schedule;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** For how long each copy that a job needs has been out of reach: its node silent, or the file gone. */
final class Reachability {
    private static final long ASK_AGAIN = 500 * MILLISECOND;
    private static final int MOST_PARTITIONS_NAMED = 400;

    private record Heard(long messages, long at) {}

    private record Copy(int split, int node) {}

    private record Refusal(long firstAt, long lastAt) {}

    private final JobRegistry jobRegistry;
    private final Job job;
    private final long deadline;
    private final Map<Integer, Heard> heard = new HashMap<>();
    private final Map<Copy, Refusal> refusals = new HashMap<>();
    private final BitSet refusers = new BitSet();

    Reachability(JobRegistry jobRegistry, Job job) {
        this.jobRegistry = jobRegistry;
        this.job = job;
        this.deadline = job.policy().deadlineNanos();
    }

    long checkInterval() {
        return Math.min(100 * MILLISECOND, deadline / 8);
    }

    /** Asks a quiet node for a sign of life, and gives it up if it has shown none for long. */
    void check(int node, long now) {
        long messages = jobRegistry.suspicion().messagesHeard(node);
        Heard last = heard.get(node);
        if (last != null && last.messages() != messages) {
            heard.put(node, new Heard(messages, now));
            return;
        }
        heard.putIfAbsent(node, new Heard(messages, now));
        jobRegistry.suspicion().pingUnlessWithin(node, checkInterval() * 3 / 4);
        if (silence(node, now) > Math.min(SECOND, deadline / 3)) {
            jobRegistry.suspicion().lost(node);
        }
    }

    boolean hasRefusedAny(int node) {
        return refusers.get(node);
    }

    void refused(int split, int node, long now) {
        refusers.set(node);
        refusals.merge(new Copy(split, node), new Refusal(now, now), (old, _) -> new Refusal(old.firstAt(), now));
    }

    boolean refusedLately(int split, int node, long now) {
        Refusal refusal = refusals.isEmpty() ? null : refusals.get(new Copy(split, node));
        return refusal != null && now - refusal.lastAt() < ASK_AGAIN;
    }

    boolean isPastDeadline(int split, int node, long now) {
        return silence(node, now) > deadline
                || refusedLately(split, node, now)
                        && now - refusals.get(new Copy(split, node)).firstAt() > deadline;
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
                ("%s: no replica delivered within %d ms (tried nodes %s). "
                                + "Rows already delivered are correct, but the result is incomplete. "
                                + "Retry when a replica is back, or raise tideline.partition_deadline.")
                        .formatted(subject, deadline / MILLISECOND, nodes));
    }

    private long silence(int node, long now) {
        Heard last = heard.get(node);
        return last == null ? 0 : now - last.at();
    }
}
