package dev.tideline.dataflow.worker;

import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.segment.QueryReads;
import dev.tideline.columns.segment.SegmentSink;
import dev.tideline.columns.segment.SegmentSource;
import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.NodeLoad;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.reuse.KeptBroadcasts;
import dev.tideline.dataflow.schedule.JobRegistry;
import dev.tideline.dataflow.shuffle.ShuffleStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work that this node does for other nodes' queries. All of it can be redone, so any of it may be forgotten. */
public final class Worker {
    /** How often a gateway says that its query still runs. Each time costs a message to every node. */
    public static final long VOUCH_INTERVAL = SECOND * 3 / 2;

    private static final long INQUIRY_INTERVAL = SECOND;
    private static final int LOOKS_BEFORE_INQUIRY = 2;
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
    private static final int MOST_UNANSWERED = 5;

    /** So many of a query's jobs are kept although they are idle, since they may get more splits. */
    private static final int RECENT_JOBS = 128;

    /** A task that fills the heap by itself pauses all the others each time, so it cannot be tried for ever. */
    private static final int MOST_EXCUSES = 8;

    /** Many light queries are no crowd. Taken for one, they would be judged more patiently, last longer, and seem more still. */
    private static final double LEAST_CROWDED_SHARE = 0.35;

    private final class Visit implements Siblings {
        final MemoryBudget budget;
        final ShuffleStore shuffleStore;
        final Map<JobId, TaskQueue> assignments = new LinkedHashMap<>();
        final Map<JobId, Relay> relays = new LinkedHashMap<>();
        final Map<Integer, IndexCache> indexes = new LinkedHashMap<>();
        final AtomicInteger excuses = new AtomicInteger();
        final AtomicInteger jobsAtWork = new AtomicInteger();
        long vouchedAt = Long.MIN_VALUE;
        final Seniority seniority;
        final QueryReads reads = new QueryReads();
        final RelayWatch relayWatch;
        int unanswered;
        boolean hasRunShort;

        Visit(QueryId query) {
            budget = nodeBudget.forQuery(query);
            shuffleStore = new ShuffleStore(post, budget.child());
            seniority = new Seniority(post.host(), busy, usualWait, this::handBack);
            relayWatch = new RelayWatch(query, post.host().self(), jobRegistry.health());
        }

        /** Returns whether the query has next to nothing left here. */
        boolean handBack() {
            List<TaskQueue> atWork = assignments.values().stream()
                    .filter(job -> !job.isIdle() && !job.isStopped())
                    .toList();
            return atWork.stream()
                            .filter(job -> job.handBack(seniority.usedNanos()))
                            .count()
                    == atWork.size();
        }

        Stream<JobId> jobsUnderWay() {
            return Stream.concat(
                    assignments.keySet().stream()
                            .filter(job -> !assignments.get(job).isIdle()),
                    relays.keySet().stream());
        }

        @Override
        public int inputsInHand() {
            return assignments.values().stream()
                    .mapToInt(TaskQueue::inputsInHand)
                    .sum();
        }

        @Override
        public Optional<NodeLoad> load() {
            return Worker.this.load();
        }

        @Override
        public Seniority seniority() {
            return seniority;
        }

        @Override
        public QueryReads reads() {
            return reads;
        }

        @Override
        public SharedPass sharedPass() {
            return sharedPass;
        }

        @Override
        public KeptBroadcasts broadcasts() {
            return jobRegistry.broadcasts();
        }

        @Override
        public Tempo tempo() {
            return Tempo.of(post.host(), NodeLoad.isCrowd(jobRegistry.health().ownQueries()));
        }

        @Override
        public boolean runAlone() {
            return hasRunShort;
        }

        @Override
        public void dropped(boolean ranShort) {
            hasRunShort |= ranShort;
            makeRoom();
        }

        @Override
        public void atWork(boolean now) {
            if (now && jobsAtWork.getAndIncrement() == 0) {
                queriesAtWork.incrementAndGet();
            } else if (!now && jobsAtWork.decrementAndGet() == 0) {
                queriesAtWork.decrementAndGet();
            }
        }

        @Override
        public boolean excuse() {
            return excuses.incrementAndGet() <= MOST_EXCUSES;
        }

        @Override
        public void delivered() {
            excuses.set(0);
        }

        IndexCache indexesOf(int input) {
            return indexes.computeIfAbsent(input, _ -> new IndexCache(post.host(), budget));
        }
    }

    private final Outbox post;
    private final JobRegistry jobRegistry;
    private final SegmentSource segments;
    private final SegmentSink sink;
    private final MemoryBudget nodeBudget;
    private final Consumer<QueryId> whenAbandoned;
    private final Map<QueryId, Visit> visits = new LinkedHashMap<>();

    private final UsualWait usualWait = new UsualWait();
    private final UnderWay underWay = new UnderWay();

    private final AtomicInteger queriesAtWork = new AtomicInteger();
    private final BusyShare busy;
    private final SharedPass sharedPass;

    public Worker(
            JobRegistry jobRegistry,
            SegmentSource segments,
            SegmentSink sink,
            MemoryBudget nodeBudget,
            Consumer<QueryId> whenAbandoned) {
        this.post = jobRegistry.post();
        this.jobRegistry = jobRegistry;
        this.segments = segments;
        this.sink = sink;
        this.nodeBudget = nodeBudget;
        this.whenAbandoned = whenAbandoned;
        this.busy = new BusyShare(post.host());
        this.sharedPass =
                new SharedPass(segments, post.host()::readAhead, post.host().cores(), nodeBudget.limitBytes());
    }

    public void receive(int from, Message.ToWorker message) {
        switch (message) {
            case Message.Assign assign -> assign(assign);
            case Message.Define define -> define(define.job(), define.definition());
            case Message.Poll poll -> {
                TaskQueue assignment = assignment(poll.job());
                if (assignment == null || assignment.isIdle()) {
                    post.reply(new Message.Idle(poll.job(), poll.sequence()));
                } else {
                    assignment.reports().reportWork(segments.diskLoad());
                }
            }
            case Message.Recall recall -> {
                if (assignment(recall.job()) instanceof TaskQueue assignment) {
                    assignment.recall(recall);
                }
            }
            case Message.SlowDisk slow -> segments.compareDisksWith(slow.usualBytesPerSecond());
            case Message.Withdraw withdraw -> withdraw(withdraw.job());
            case Message.DropIndexes(var query, var inputs) -> {
                if (visits.get(query) instanceof Visit visit) {
                    inputs.forEach(input -> visit.indexesOf(input).clear());
                    visit.budget.diskShare().recursionEnded(Fragment.ROUNDS);
                }
            }
            case Message.Fetch fetch -> {
                Visit visit = visits.get(fetch.query());
                if (visit == null) {
                    post.send(from, ShuffleStore.allGone(fetch));
                } else {
                    visit.shuffleStore.serve(from, fetch);
                }
            }
        }
    }

    public void receive(Message.ToRelay message) {
        Visit visit = visits.get(message.job().query());
        Relay relay = visit == null ? null : visit.relays.get(message.job());
        switch (message) {
            case Message.Delegate delegate when relay == null -> startRelay(delegate);
            case Message.Proceed proceed when relay != null -> relay.proceed(proceed.rollCall());
            case Message.Reroute reroute when relay != null -> relay.reroute(reroute);
            case Message.Dismiss _ when relay != null -> relay.stop();
            default -> {
                // A repeat, or news for a relay that is gone.
            }
        }
    }

    /** Any thread may ask. */
    public Optional<NodeLoad> load() {
        Host host = post.host();
        NodeLoad load = Cells.count(host.nodeCount()) == 1
                ? new NodeLoad(queriesAtWork.get(), host.lagNanos())
                : new NodeLoad(
                        Math.max(queriesAtWork.get(), jobRegistry.health().ownQueries()),
                        host.lagNanos(),
                        host.usualLagNanos());
        return load.unlessLight();
    }

    public void stillRunning(Message.Running news) {
        Visit visit = visits.get(news.query());
        if (visit != null && news.at() > visit.vouchedAt) {
            visit.vouchedAt = news.at();
            visit.unanswered = 0;
            if (news.query().gateway() != post.host().self()) {
                jobRegistry.involved().passOn(news);
            }
        }
    }

    public void close(Message.Close news) {
        Visit visit = visits.remove(news.query());
        underWay.ended(news);
        countUnderWay();
        if (visit != null) {
            if (!visit.assignments.isEmpty()) {
                usualWait.note(visit.seniority.waitedNanos());
            }
            visit.assignments.values().forEach(TaskQueue::stop);
            List.copyOf(visit.relays.values()).forEach(Relay::stop);

            visit.budget.close();
        }
    }

    private void assign(Message.Assign assign) {
        assign.throttled().forEach(sink::avoid);
        TaskQueue assignment = define(assign.job(), assign.definition());
        // Without the definition it stays undone, until a poll finds this node idle.
        if (assignment != null) {
            noteWork(assign.query());
            assignment.orFail(() -> assignment.add(assign));
        }
    }

    private TaskQueue define(JobId job, byte[] definition) {
        TaskQueue assignment = assignment(job);
        Optional<Job> own = post.host().isLarge() ? jobRegistry.ownJob(job) : Optional.empty();
        if (assignment == null && definition.length > 0 && (own.isPresent() || definition != JobRegistry.NOT_ENCODED)) {
            Visit visit = visit(job);
            assignment = new TaskQueue(
                    jobRegistry.fetchRequests(),
                    job,
                    definition,
                    own,
                    segments,
                    sink,
                    visit.budget.forJob(job),
                    visit.shuffleStore,
                    visit::indexesOf,
                    visit);
            forgetOldJobs(visit);
            visit.assignments.put(job, assignment);
        }
        return assignment;
    }

    /** Nobody says when a job is over, so idle ones may still hold join tables. Any that is needed will be defined again. */
    private void makeRoom() {
        visits.values().stream()
                .flatMap(visit -> visit.assignments.entrySet().stream())
                .filter(job -> job.getValue().isStopped() || job.getValue().isIdle())
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::withdraw);
    }

    /** A recursion has new jobs in every round, and may have any number of rounds. */
    private void forgetOldJobs(Visit visit) {
        visit.assignments.entrySet().stream()
                .limit(Math.max(0, visit.assignments.size() - RECENT_JOBS))
                .filter(job -> job.getValue().isIdle())
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::withdraw);
    }

    private void startRelay(Message.Delegate delegate) {
        Visit visit = visit(delegate.job());
        noteWork(delegate.job().query());
        jobRegistry.involved().open(delegate.job().query());
        // It holds its job's broadcast rows, and a recursion has any number of jobs.
        Runnable forget = () -> visit.relays.remove(delegate.job());
        Relay.of(jobRegistry, delegate, visit.budget, visit.shuffleStore, forget)
                .ifPresent(relay -> {
                    visit.relays.put(delegate.job(), relay);
                    relay.start(delegate.rollCall());
                });
    }

    private TaskQueue assignment(JobId job) {
        Visit visit = visits.get(job.query());
        TaskQueue assignment = visit == null ? null : visit.assignments.get(job);
        if (assignment != null && assignment.isStopped()) {
            withdraw(job);
            return null;
        }
        return assignment;
    }

    private void withdraw(JobId job) {
        Visit visit = visits.get(job.query());
        TaskQueue assignment = visit == null ? null : visit.assignments.remove(job);
        if (assignment != null) {
            assignment.stop();
        }
    }

    private void dropJobsOf(int relay, Visit visit) {
        for (JobId job :
                visit.jobsUnderWay().filter(each -> each.coordinator() == relay).toList()) {
            LOG.debug("Job {} of {} is dropped here, since node {} is silent", job.number(), job.query(), relay);
            withdraw(job);
            Optional.ofNullable(visit.relays.get(job)).ifPresent(Relay::stop);
        }
    }

    private Visit visit(JobId job) {
        return visits.computeIfAbsent(job.query(), query -> {
            LOG.debug("{} has work here", query);
            inquireLater(query);
            return new Visit(query);
        });
    }

    private void noteWork(QueryId query) {
        underWay.hasWork(query, post.host().nanos());
        countUnderWay();
    }

    private void countUnderWay() {
        int count = underWay.count(post.host().nanos());
        jobRegistry.health().noteOwnQueries(busy.share() < LEAST_CROWDED_SHARE ? 0 : count);
    }

    private void inquireLater(QueryId query) {
        post.host().controlAfter(INQUIRY_INTERVAL, () -> {
            Visit visit = visits.get(query);
            if (visit == null) {
                return;
            }
            if (++visit.unanswered > MOST_UNANSWERED) {
                LOG.info("{} is dropped here, since its gateway is silent", query);
                whenAbandoned.accept(query);
                return;
            }
            countUnderWay();
            if (visit.unanswered > LOOKS_BEFORE_INQUIRY) {
                post.send(query.gateway(), new Message.Inquire(query));
            }
            visit.relayWatch.look(visit.jobsUnderWay(), relay -> dropJobsOf(relay, visit));
            inquireLater(query);
        });
    }
}
