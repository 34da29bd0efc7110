package dev.tideline.dataflow.schedule;

import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.PackedWork;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells workers of their splits, and sees that each gets the job's definition once. Lives on the control thread. */
final class AssignmentSender {
    private static final Logger LOG = LoggerFactory.getLogger(AssignmentSender.class);

    /** Two nodes read their first range early, in case one is slow. */
    private static final int MAX_HURRIED = 2;

    private static final byte[] ALREADY_SENT = new byte[0];

    private final JobRegistry jobRegistry;
    private final JobId id;
    private final Job job;
    private final Attempts attempts;
    private final RangeAffinity affinity;
    private final Backlog backlog;
    private final AwakeClock clock;
    private final StageScheduler.Client client;
    private final byte[] definition;
    private final Hedging hedging;

    /** The nodes that read their first key range by itself, so that the first rows leave soon. It costs each a scan. */
    private List<Integer> hurried = List.of();

    private boolean rollCall;
    private byte @Nullable [] encodedDefine;
    private byte @Nullable [] withAllRows;

    /** Gathers the first assignments, if they are to be spread. */
    private @Nullable Spreading spreading;

    AssignmentSender(ScheduledJob scheduled, byte[] definition, Hedging hedging) {
        this.jobRegistry = scheduled.registry();
        this.id = scheduled.id();
        this.job = scheduled.job();
        this.attempts = scheduled.attempts();
        this.affinity = scheduled.affinity();
        this.backlog = scheduled.backlog();
        this.clock = scheduled.clock();
        this.client = scheduled.client();

        this.definition = definition;
        this.hedging = hedging;
    }

    /** Call once the splits are dealt. Everyone gets a first portion before anyone may take over another's. */
    void sendFirst(Function<NodeProgress, List<Integer>> takePortion) {
        if (affinity.applies() && job.output().route() instanceof OutputSpec.Route.Send(boolean early) && early) {
            hurried = backlog.leastBusy(MAX_HURRIED);
        }
        Spreading together = new Spreading(jobRegistry.post(), definition);
        // Spreading takes four copies, where a definition that is sent ahead takes one.
        boolean fits = definition.length <= jobRegistry.host().sizes().memory().mostGatewayBytes() / 4;
        spreading = fits && Spreading.suits(definition, jobRegistry.host()) ? together : null;
        Map<NodeProgress, List<Integer>> portions = new LinkedHashMap<>();
        attempts.assignees().forEach(node -> portions.put(node, takePortion.apply(node)));
        portions.values().removeIf(List::isEmpty);
        portions.forEach((node, portion) -> send(node, portion, false));
        spreading = null;
        together.send();
    }

    /** From now on, splits are only to be confirmed. */
    void beginRollCall() {
        rollCall = true;
    }

    void withdraw() {
        encodedDefine = null;
        withAllRows = null;
        // The query may go on, and should not have to carry this job's join tables, or its piled key ranges.
        boolean freeTables = (!job.broadcasts().isEmpty() && job.output().route() instanceof OutputSpec.Route.Hold)
                || affinity.applies();
        for (NodeProgress node : attempts.assignees()) {
            if (!node.owed.isEmpty() || ((freeTables || job.policy().brief()) && node.sequence > 0)) {
                jobRegistry.post().send(node.node, new Message.Withdraw(id));
            }
        }
    }

    void send(NodeProgress node, List<Integer> portion, boolean apart) {
        PackedWork work = PackedWork.of(affinity.work(
                portion,
                apart ? List.of() : backlog.shareOf(node.node),
                !apart && node.sequence == 0 && hurried.contains(node.node)));
        node.give(portion, attempts.splits, affinity.newPassWeight(portion, node.given), clock.now());
        LOG.trace("Job {} assigns {} splits to node {}, apart: {}", id.number(), portion.size(), node.node, apart);
        client.attempted(new Counts(portion.size(), 0, 0, 0));
        defineAheadIfLarge(node);
        Message.Assign assign = new Message.Assign(
                id,
                node.sequence,
                node.knowsJob || spreading != null ? ALREADY_SENT : definitionFor(node),
                portion.stream().mapToInt(Integer::intValue).toArray(),
                work.spelled(),
                apart,
                client.shuffled()
                        .neededBy(node.given.stream()
                                .mapToObj(split -> attempts.splits.get(split).work())),
                rollCall,
                isWriting() ? List.copyOf(hedging.stuttering()) : List.of(),
                work.ranges(),
                backlog.isEmpty(),
                apart || rollCall ? 1 : backlog.splitsPerTask());
        if (!jobRegistry.involved().add(node.node, id.query())) {
            return;
        }
        if (spreading == null) {
            jobRegistry.post().send(node.node, assign);
            node.knowsJob = true;
        } else {
            // Later messages take another way, and may be there first.
            spreading.add(node.node, assign);
            node.polledAt += Spreading.nanosToSend(definition);
            node.awaitsSpread = true;
        }
    }

    /** The node has begun none of its splits. Should this be lost, a poll finds it idle. */
    void sendAgainWithRows(NodeProgress node) {
        if (node.lacksRows) {
            return;
        }
        List<Integer> owed = node.owed.stream().boxed().toList();
        node.lacksRows = true;
        node.knowsJob = false;
        if (!owed.isEmpty()) {
            node.forgetDebts();
            send(node, owed, false);
        }
    }

    private byte[] definitionFor(NodeProgress node) {
        if (!node.lacksRows) {
            return definition;
        }
        withAllRows = withAllRows == null ? Outbox.JOBS.encode(job) : withAllRows;
        return withAllRows;
    }

    private void defineAheadIfLarge(NodeProgress node) {
        Host host = jobRegistry.host();
        if (spreading == null
                && !node.knowsJob
                && !node.lacksRows
                && node.node != host.self()
                && !job.broadcasts().isEmpty()
                && definition.length > host.sizes().memory().mostGatewayBytes() / 16) {
            encodedDefine =
                    encodedDefine == null ? Outbox.MESSAGES.encode(new Message.Define(id, definition)) : encodedDefine;
            host.send(node.node, encodedDefine);
            node.knowsJob = true;
        }
    }

    boolean isWriting() {
        return job.output().route() instanceof OutputSpec.Route.Store;
    }
}
