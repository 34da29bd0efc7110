package dev.tideline.dataflow.schedule;

import dev.tideline.columns.table.Cells;
import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.reuse.KeptBroadcasts;
import dev.tideline.dataflow.roster.SplitSource;
import dev.tideline.dataflow.shuffle.FetchRequests;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The jobs that this node coordinates, and the nodes that it has involved in each query. */
public final class JobRegistry {
    /** Stands for the definition of a job that never leaves this node, whose worker takes it from {@link #ownJob}. */
    @SuppressWarnings("MutablePublicArray") // Only its identity counts.
    public static final byte[] NOT_ENCODED = {0};

    private static final int PART_WORTH_A_NAME = 128;

    final PeerDisks disks = new PeerDisks();

    private final Outbox post;
    private final NodeHealth health;
    private final Map<JobId, StageScheduler> coordinators = new HashMap<>();
    private final Involved involved;
    private final KeptBroadcasts broadcasts;
    private final FetchRequests fetchRequests;
    private int nextNumber;

    public JobRegistry(Outbox post, NodeHealth health, long memoryBytes) {
        this.broadcasts = new KeptBroadcasts(post.host().sizes().mostBytesUnasked() / PART_WORTH_A_NAME, memoryBytes);
        this.post = post;
        this.health = health;
        this.involved = new Involved(post, health);
        this.fetchRequests = new FetchRequests(post, health::tempo);
        // A restarted node must not take answers meant for its former self.
        this.nextNumber = (int) post.host().random();
    }

    public Outbox post() {
        return post;
    }

    public Host host() {
        return post.host();
    }

    public FetchRequests fetchRequests() {
        return fetchRequests;
    }

    public NodeHealth health() {
        return health;
    }

    public KeptBroadcasts broadcasts() {
        return broadcasts;
    }

    /** From any thread. Rows of which each cell is sent only its own part get no name. */
    public KeptBroadcasts.Named nameBroadcasts(QueryId query, Job job) {
        int nodes = host().nodeCount();
        return job.broadcasts().isEmpty() || nodes == 1 || (Cells.count(nodes) > 1 && PartitionedBroadcast.suits(job))
                ? new KeptBroadcasts.Named(job, job)
                : broadcasts.name(job, query);
    }

    /** A coordinator, not yet started, that goes through relays if the splits span several cells. */
    public StageScheduler coordinate(
            QueryId query, Job job, byte[] definition, SplitSource splits, StageScheduler.Client client) {
        involved.noteJob(query, job, definition);
        List<Branching.Limb> limbs = client.branching().of(splits, new Grid(host().nodeCount(), query.gateway()));
        return !limbs.isEmpty()
                ? new RelayTree(this, query, job, definition, splits.size(), limbs, client)
                : new Scheduler(
                        this,
                        query,
                        job,
                        definition,
                        splits.agenda(host().sizes().mostSplitsAtOnce()),
                        client);
    }

    public void receive(int from, Message.ToCoordinator message) {
        StageScheduler coordinator = coordinators.get(message.job());
        if (coordinator != null) {
            coordinator.receive(from, message);
        } else if (message instanceof Message.Relayed relayed && !relayed.done()) {
            post.send(from, new Message.Dismiss(message.job()));
        }
    }

    /** The job itself, if this node still schedules it. */
    public Optional<Job> ownJob(JobId id) {
        return coordinators.get(id) instanceof Scheduler scheduler ? Optional.of(scheduler.job()) : Optional.empty();
    }

    public Involved involved() {
        return involved;
    }

    /** For the holders of each partition that is out of reach, the longest that one of the query's jobs here has waited. */
    public Map<Set<Integer>, Long> outOfReachNanos(QueryId query) {
        Map<Set<Integer>, Long> longest = new HashMap<>();
        schedulersOf(query)
                .forEach(job -> job.deadlines
                        .outOfReachNanos()
                        .forEach((holders, nanos) -> longest.merge(holders, nanos, Math::max)));
        return longest;
    }

    /** Fails those of the query's jobs here that wait for these holders, as their deadline would. */
    public void giveUpIfOutOfReach(QueryId query, Set<Integer> holders) {
        schedulersOf(query).forEach(job -> job.deadlines.giveUpIfOutOfReach(holders));
    }

    /** A relay that cannot reach a partition hands its splits to the gateway, so these see all that is out of reach. */
    private List<Scheduler> schedulersOf(QueryId query) {
        return coordinators.entrySet().stream()
                .filter(job -> job.getKey().query().equals(query) && job.getValue() instanceof Scheduler)
                .map(job -> (Scheduler) job.getValue())
                .toList();
    }

    JobId register(QueryId query, StageScheduler coordinator) {
        JobId job = new JobId(query, host().self(), nextNumber++);
        coordinators.put(job, coordinator);
        return job;
    }

    void unregister(JobId job) {
        coordinators.remove(job);
    }
}
