package dev.tideline.dataflow.gateway;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.Errors;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.protocol.Unit;
import dev.tideline.dataflow.schedule.Coordinator;
import dev.tideline.dataflow.schedule.Suspicion;
import dev.tideline.dataflow.schedule.Switchboard;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** One query on its gateway. Stages are decided on the control thread, and operators run on the strand. */
public final class Query {

    private final QueryId id;
    private final Switchboard switchboard;
    private final QueryOptions options;
    private final MemoryBudget budget;
    private final Runnable whenOver;
    private final Strand strand;
    private final RunningQuery results;
    private final List<Stage> stages = new ArrayList<>();
    private final List<Coordinator> coordinators = new ArrayList<>();
    private final AtomicLong unmergedBytes = new AtomicLong();
    private final long startedAt;
    private long progressedAt;
    private boolean over;

    public Query(
            QueryId id, Switchboard switchboard, QueryOptions options, MemoryBudget nodeBudget, Runnable whenOver) {
        this.id = id;
        this.switchboard = switchboard;
        this.options = options;
        this.budget = nodeBudget.child();
        this.whenOver = whenOver;
        this.strand = new Strand(host(), failure -> failNow(Errors.forClient(failure)));
        this.results = new RunningQuery(this::end, nodeBudget.child());
        this.startedAt = host().nanos();
        this.progressedAt = startedAt;
    }

    /** Runs the wiring, which adds the stages, and then starts them. */
    public void start(Runnable wiring) {
        later(() -> {
            wiring.run();
            decide(() -> stages.forEach(Stage::start));
        });
    }

    public RunningQuery results() {
        return results;
    }

    /** Where the plan's last operator sends its rows. Finishing it is what makes the answer final. */
    public Sink client() {
        return Sink.of(results::add, () -> {
            results.complete();
            end();
        });
    }

    public QueryOptions options() {
        return options;
    }

    public Sizes sizes() {
        return host().sizes();
    }

    public MemoryBudget budget() {
        return budget;
    }

    /** Runs something on the strand, after what is already there. */
    public void later(Runnable event) {
        strand.post(event);
    }

    /** Runs something on the control thread, unless the query is over by then. */
    public void decide(Runnable decision) {
        host().control(() -> {
            try {
                if (!over) {
                    decision.run();
                }
            } catch (RuntimeException | Error failure) {
                failNow(Errors.forClient(failure));
            }
        });
    }

    void add(Stage stage) {
        stages.add(stage);
    }

    Host host() {
        return switchboard.host();
    }

    Suspicion suspicion() {
        return switchboard.suspicion();
    }

    Job.Policy policy() {
        return new Job.Policy(
                options.hedging(),
                options.taskFailureRate(),
                options.partitionDeadline().toNanos(),
                false);
    }

    Coordinator coordinate(Job job, List<Unit> units, Coordinator.Client client) {
        Coordinator coordinator = switchboard.coordinate(id, job, units, client);
        coordinators.add(coordinator);
        return coordinator;
    }

    /** Lets go of a coordinator that has stopped. */
    void forget(Coordinator coordinator) {
        coordinators.remove(coordinator);
    }

    /** Like {@link #later}, for an event that keeps rows alive until it has run. */
    void merge(long bytes, Runnable event) {
        unmergedBytes.addAndGet(bytes);
        later(() -> {
            unmergedBytes.addAndGet(-bytes);
            event.run();
        });
    }

    /** While this holds no more work is handed out, so a slow client slows only its own query. */
    boolean isCongested() {
        return unmergedBytes.get() + results.waitingBytes() > 4 * sizes().mostBytesUnasked();
    }

    boolean isOver() {
        return over;
    }

    void progressed() {
        progressedAt = host().nanos();
    }

    long nanosSinceProgress() {
        return host().nanos() - progressedAt;
    }

    long ageNanos() {
        return host().nanos() - startedAt;
    }

    /** Fails once the pieces already accepted have given their rows. */
    void fail(SqlException error) {
        later(() -> failNow(error));
    }

    private void failNow(SqlException error) {
        results.fail(error);
        end();
    }

    private void end() {
        strand.stop();
        decide(() -> {
            over = true;
            List.copyOf(coordinators).forEach(Coordinator::stop);
            budget.close();
            whenOver.run();
        });
    }
}
