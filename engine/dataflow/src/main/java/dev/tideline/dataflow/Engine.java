package dev.tideline.dataflow;

import dev.tideline.columns.Heap;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.segment.SegmentSink;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.wire.UnknownTagException;
import dev.tideline.dataflow.execution.Fallback;
import dev.tideline.dataflow.execution.GatewayOperators;
import dev.tideline.dataflow.execution.Replanning;
import dev.tideline.dataflow.execution.SharedNodes;
import dev.tideline.dataflow.gateway.GatewayRoom;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.health.SelfWatch;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.measure.Analysis;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.schedule.JobRegistry;
import dev.tideline.dataflow.schedule.Spreading;
import dev.tideline.dataflow.worker.Worker;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certificate.Certificate;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalPlan;
import dev.tideline.plan.placement.Capacity;
import dev.tideline.plan.placement.ExpectedMemory;
import dev.tideline.plan.placement.LargeSteps;
import dev.tideline.plan.placement.PhysicalPlanner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * One node's part in running queries. Start reading here.
 *
 * <p>On a client's gateway, a certified plan becomes a physical one, {@code execution} cuts that into stages, and {@code gateway} runs
 * each stage as jobs and feeds their results through the last operators. For each job, {@code schedule}
 * hands splits to replicas, retries and hedges them, and counts each once in a ledger. On every
 * node, {@code worker} does those splits. The packages speak {@code protocol}, and reach the world only
 * through {@code host}.
 */
public final class Engine {
    private record Request(
            long number,
            Certificate certificate,
            Snapshot snapshot,
            QueryOptions options,
            MemoryAdmission admission,
            Fallback fallback,
            boolean defersErrors) {
        Request fallingBack(Plan plan) {
            return new Request(number, certify(plan), snapshot, options, admission, Fallback.NONE, false);
        }

        Request deferringErrors(Plan plan) {
            return new Request(number, certify(plan), snapshot, options, admission, fallback, true);
        }

        private Certificate certify(Plan plan) {
            return Certifier.certify(plan, snapshot, options.allBarriers());
        }
    }

    private final Host host;
    private final Outbox post;
    private final NodeHealth health;
    private final SelfWatch selfWatch;
    private final JobRegistry jobRegistry;
    private final Worker worker;
    private final MemoryBudget budget;
    private final GatewayRoom gatewayRoom;
    private final Map<QueryId, Query> running = new HashMap<>();

    public Engine(Host host, SegmentSource segments, SegmentSink sink, MemoryBudget pool) {
        this.host = host;
        this.budget = pool.spillingTo(host::newSpillFile, host.sizes().memory().mostStateBytes());
        this.post = new Outbox(host, message -> handle(host.self(), message), this::abort);
        this.gatewayRoom = new GatewayRoom(budget.limitBytes());
        this.health = new NodeHealth(post);
        this.selfWatch = new SelfWatch(host);
        this.jobRegistry = new JobRegistry(post, health, budget.limitBytes());
        this.worker = new Worker(jobRegistry, segments, sink, budget, this::forget);
    }

    /** For rows that wait for a client. They could not be made again, so what it spills has a second copy. */
    public MemoryBudget budgetForResults() {
        return budget.spillingTo(host::newMirroredSpillFile, budget.limitBytes() / 2);
    }

    /** Starts a query, from any thread. The snapshot's files must be kept until it ends. */
    public RunningQuery start(Certificate certificate, Snapshot snapshot, QueryOptions options) {
        return start(0, certificate, snapshot, options, MemoryAdmission.AT_ONCE, Fallback.NONE);
    }

    /** Likewise, under a number by which the nodes' logs name it, and once there is room. */
    public RunningQuery start(
            long number,
            Certificate certificate,
            Snapshot snapshot,
            QueryOptions options,
            MemoryAdmission admission,
            Fallback fallback) {
        // Rows that wait for the client cannot be made again, so unlike an operator's state they spill only for want of
        // room.
        RunningQuery results = new RunningQuery(budgetForResults());
        run(
                new Request(number, certificate, snapshot, options, admission, fallback, false),
                results,
                Replanning.Past.none());
        return results;
    }

    /** A query whose steps outgrow the gateway may start over, knowing that they are large. */
    private void run(Request request, RunningQuery results, Replanning.Past past) {
        QueryId id = new QueryId(host.self(), request.number, host.random());
        results.follow(request.certificate);
        Analysis analysis =
                request.options.measured() ? new Analysis(request.certificate.plan(), host::nanos) : Analysis.OFF;
        Query query = new Query(id, jobRegistry, request.options, gatewayRoom, results, analysis, () -> {
            running.remove(id);
            forget(new Message.Close(id, jobRegistry.involved().ageNanos(id)));
        });
        // One that was cancelled before this run is over already.
        query.decide(() -> {
            running.put(id, query);
            jobRegistry.involved().open(id);
            vouchLater(id);
        });
        Replanning replanning = new Replanning(query, past, more -> run(request, results, more));
        query.start(() -> {
            PhysicalPlan plan = plan(request.certificate, request.snapshot, request.options, past);
            CompletableFuture<Void> room =
                    request.admission.roomFor(ExpectedMemory.bytesPerNode(plan, host.nodeCount()));
            if (room.state() != Future.State.SUCCESS) {
                // A fresh run follows the wait, since a query's patience with its nodes goes by its age.
                results.follow(plan);
                query.giveWay(() -> room.whenComplete((_, refusal) -> {
                    if (refusal == null) {
                        run(request, results, past);
                    } else {
                        results.cancel(Errors.forClient(id.toString(), refusal));
                    }
                }));
            }
            replanning.fallBackIfNeeded(request.fallback, slower -> {
                Request careful = request.fallingBack(slower);
                return more -> run(careful, results, more);
            });
            GatewayOperators.run(query, plan, request.snapshot, replanning);
            if (!request.defersErrors) {
                replanning.deferErrorsIfNeeded(request.certificate.plan(), plan, deferring -> {
                    Request careful = request.deferringErrors(deferring);
                    return more -> run(careful, results, more);
                });
            }
        });
    }

    /** How a query would run, unless one of its steps proved larger than was thought. */
    public PhysicalPlan plan(Certificate certificate, Snapshot snapshot, QueryOptions options) {
        return plan(certificate, snapshot, options, Replanning.Past.none());
    }

    /** How it would go on once its recursions had outgrown the gateway. Empty if it has none that can. */
    public Optional<PhysicalPlan> planInRounds(Certificate certificate, Snapshot snapshot, QueryOptions options) {
        List<Plan> recursions = plan(certificate, snapshot, options).root().subtree().stream()
                .filter(node -> node.operation() instanceof Operation.Recursion)
                .flatMap(node -> node.origin().thoughtSmall().stream())
                .toList();
        Replanning.Past grown = Replanning.Past.none().knowing(LargeSteps.NONE.plus(recursions));
        return recursions.isEmpty() ? Optional.empty() : Optional.of(plan(certificate, snapshot, options, grown));
    }

    private PhysicalPlan plan(Certificate certificate, Snapshot snapshot, QueryOptions options, Replanning.Past past) {
        LargeSteps large = past.large();
        Capacity capacity = host.sizes().capacity(host.nodeCount(), host.cores());
        return SharedNodes.merged(
                options.target().isPresent()
                        ? PhysicalPlanner.planInto(
                                options.target().get().table(),
                                past.hasSentRows(),
                                certificate,
                                snapshot,
                                options.samples(),
                                capacity,
                                options.allBarriers(),
                                large)
                        : PhysicalPlanner.plan(
                                certificate, snapshot, options.samples(), capacity, options.allBarriers(), large));
    }

    /** Call on the control thread. */
    public void receive(int from, byte[] message) {
        long began = System.nanoTime();
        decode(message).ifPresent(decoded -> { handle(from, decoded); dev.tideline.dataflow.host.Lab.message('R', from, decoded, message.length, System.nanoTime() - began); });
    }

    /** For what was sent by {@link Host#sendRows}. Any thread may call, and does the decoding. */
    public void receiveRows(int from, byte[] message) {
        decode(message).ifPresent(decoded -> host.control(() -> handle(from, decoded)));
    }

    private Optional<Message> decode(byte[] message) {
        try {
            return Optional.of(Outbox.MESSAGES.decode(message));
        } catch (OutOfMemoryError tooLarge) {
            // Any message may be lost.
            throw Heap.survive(tooLarge);
        } catch (UnknownTagException unknown) {
            // Dropping a job's message would only have it sent again, for as long as the builds are mixed.
            if (unknown.firstComponent().orElse(null) instanceof JobId job) {
                post.reply(Errors.report(job, unknown));
                return Optional.empty();
            }
            throw unknown;
        }
    }

    private void unpack(int from, Message.Spread spread) {
        Spreading.passOn(post, spread);
        switch (spread.parcels().stream()
                .findFirst()
                .flatMap(own -> decode(own.message()))
                .orElse(null)) {
            case Message.Assign assign -> {
                handle(from, new Message.Define(assign.job(), spread.definition()));
                handle(from, assign);
            }
            case Message.Delegate delegate -> handle(from, delegate.with(spread.definition()));
            case null, default -> {
                // Any message may be lost.
            }
        }
    }

    /** The connection to a node broke or was refused. Call on the control thread. */
    public void peerLost(int node) {
        health.lost(node);
    }

    private void handle(int from, Message message) {
        health.heardFrom(from);
        switch (message) {
            case Message.ToWorker request -> post.decide(request.query(), () -> worker.receive(from, request));
            case Message.ToRelay request -> post.decide(request.job().query(), () -> worker.receive(request));
            case Message.ToCoordinator report ->
                post.decide(report.job().query(), () -> jobRegistry.receive(from, report));
            case Message.Spread spread -> unpack(from, spread);
            case Message.Queued news -> jobRegistry.fetchRequests().receive(news);
            case Message.Aborted(QueryId query, SqlState state, String text) ->
                abort(query, new SqlException(state, text));
            case Message.Fetched answer -> {
                jobRegistry.fetchRequests().links().answered(from);
                jobRegistry.fetchRequests().receive(answer);
            }
            case Message.Close news -> forget(news);
            case Message.Inquire(QueryId query) ->
                post.send(
                        from,
                        running.containsKey(query)
                                ? new Message.Running(query, host.nanos())
                                : new Message.Close(query, 0));
            case Message.Running news -> worker.stillRunning(news);
            case Message.Ping(long sentAt) ->
                post.send(from, new Message.Pong(sentAt, selfWatch.hasJustResumed(), worker.load()));
            case Message.Pong pong -> {
                jobRegistry.fetchRequests().links().answered(from);
                health.answered(from, pong);
            }
        }
    }

    /** Any other node than the gateway also forgets the query, so that it meets the error again if its report is lost. */
    private void abort(QueryId query, Throwable failure) {
        if (running.get(query) instanceof Query own) {
            own.abort(failure);
            return;
        }
        SqlException error = Errors.forClient(query.toString(), failure);
        if (query.gateway() != host.self()) {
            post.send(query.gateway(), new Message.Aborted(query, error.state(), error.getMessage()));
            forget(query);
        }
    }

    /** Sent down the tree, this spares the gateway a question from every worker. */
    private void vouchLater(QueryId query) {
        host.controlAfter(Worker.VOUCH_INTERVAL, () -> {
            if (running.containsKey(query)) {
                jobRegistry.involved().passOn(new Message.Running(query, host.nanos()));
                vouchLater(query);
            }
        });
    }

    private void forget(QueryId query) {
        forget(new Message.Close(query, 0));
    }

    private void forget(Message.Close news) {
        if (!running.containsKey(news.query())) {
            worker.close(news);
            jobRegistry.involved().close(news);
        }
    }
}
