package dev.tideline.dataflow.measure;

import dev.tideline.columns.Sink;
import dev.tideline.plan.Plan;
import dev.tideline.plan.RepeatedSteps;
import dev.tideline.plan.explain.Figures;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PhysicalNode;
import dev.tideline.plan.physical.PhysicalPlan;
import dev.tideline.plan.physical.PlanFragment;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * EXPLAIN ANALYZE's figures for each step of one query. A step's rows are counted at the physical nodes that give them, on the
 * gateway or on workers. Steps are known by identity, so the plan must not hold one object twice.
 */
public final class Analysis {
    /** Knows no step, and so wraps and notes nothing. */
    public static final Analysis OFF = new Analysis();

    private final Map<Plan, StepAccount> accounts = new IdentityHashMap<>();
    private final Map<Gauges.Place, StepAccount> givenAt = new HashMap<>();
    private final RepeatedSteps repeated;
    private final LongSupplier clock;
    private final Stopwatch onGateway;

    public Analysis(Plan plan, LongSupplier nanos) {
        long startedAt = nanos.getAsLong();
        open(plan, null);
        this.repeated = RepeatedSteps.of(plan);
        this.clock = () -> nanos.getAsLong() - startedAt;
        this.onGateway = new Stopwatch(clock, accounts.size());
    }

    private Analysis() {
        this.repeated = RepeatedSteps.NONE;
        this.clock = null;
        this.onGateway = null;
    }

    /** Notes which nodes give each step's rows. */
    public void follow(PhysicalPlan plan) {
        if (this == OFF) {
            return;
        }
        synchronized (this) {
            for (PhysicalNode node : plan.root().subtree()) {
                // A scan's own figure is the rows that it read. Those that it gives are its filter's.
                node.origin()
                        .step()
                        .filter(step -> !(step instanceof Plan.Scan))
                        .ifPresent(step -> note(node, false, step));
                if (node.operation() instanceof Operation.Scan read) {
                    note(node, true, read.scan());
                }
            }
        }
    }

    /** Where a node's rows go on the gateway. They are counted, and the time from there on is its consumer's. */
    public Sink leaving(PhysicalNode node, Sink sink) {
        if (!(givenAt.get(new Gauges.Place(node.id(), false)) instanceof StepAccount account)) {
            return sink;
        }
        Sink timed = onGateway.charging(numberOf(account.consumer), sink);
        return Sink.of(
                batch -> {
                    gave(account, batch.size());
                    timed.accept(batch);
                },
                () -> {
                    gave(account, 0);
                    timed.finish();
                });
    }

    /** Where a job's pieces go on the gateway. */
    public Sink receiving(PlanFragment fragment, Sink sink) {
        return this == OFF ? sink : onGateway.charging(numberOf(consumerOf(fragment)), sink);
    }

    /** The rows of a sample, or of a search for a percentile's brackets, are made again, and counted then. */
    public JobMeter meter(PlanFragment fragment, OutputForm form) {
        if (this == OFF || form instanceof OutputForm.Sample || fragment.operation() instanceof Operation.CountSlots) {
            return JobMeter.OFF;
        }
        StepAccount consumer = form instanceof OutputForm.Rows ? null : consumerOf(fragment);
        return new JobMeter(this, stepsOfOperators(fragment), consumer, scanOf(fragment));
    }

    /** Empty if the step never ran by itself. One that ran once for several readers has the same figures in each place. */
    public synchronized Optional<Figures> figures(Plan step) {
        if (accounts.get(step) instanceof StepAccount own && !own.seen) {
            return repeated.copies(step).stream()
                    .filter(copy -> accounts.get(copy).seen)
                    .findFirst()
                    .flatMap(this::figures);
        }
        return Optional.ofNullable(accounts.get(step))
                .map(account -> new Figures(
                        account.rows,
                        account.workerNanos + onGateway.nanos(account.number),
                        Math.max(account.lateNanos, heldNanos(step, account)),
                        account.lastNewsAt,
                        Math.max(1, account.passes),
                        account.attempts.tasks(),
                        account.attempts.retries(),
                        account.attempts.hedges(),
                        account.reusedRows,
                        account.skippedRows));
    }

    long now() {
        return clock.getAsLong();
    }

    /** From the first row in to the first row out, or to the end if none came out. */
    private long heldNanos(Plan step, StepAccount account) {
        if (step instanceof Plan.Filter || step instanceof Plan.Project || step instanceof Plan.Union) {
            return 0;
        }
        long firstIn = step.inputs().stream()
                .mapToLong(input -> accounts.get(input).firstRowAt)
                .min()
                .orElse(StepAccount.NEVER);
        return Math.max(0, Math.min(account.firstRowAt, account.lastNewsAt) - firstIn);
    }

    private synchronized void gave(StepAccount account, int rows) {
        account.seen = true;
        account.gave(rows, now());
    }

    private void note(PhysicalNode node, boolean stored, Plan step) {
        if (accounts.get(step) instanceof StepAccount account) {
            account.seen = true;
            givenAt.put(new Gauges.Place(node.id(), stored), account);
        }
    }

    private synchronized List<Optional<StepAccount>> stepsOfOperators(PlanFragment fragment) {
        return Gauges.places(fragment).stream()
                .map(place -> Optional.ofNullable(givenAt.get(place)))
                .toList();
    }

    private synchronized StepAccount scanOf(PlanFragment fragment) {
        return givenAt.get(new Gauges.Place(fragment.source().id(), true));
    }

    private StepAccount consumerOf(PlanFragment fragment) {
        return stepsOfOperators(fragment).stream()
                .flatMap(Optional::stream)
                .findFirst()
                .map(step -> step.consumer)
                .orElse(null);
    }

    private void open(Plan step, StepAccount consumer) {
        StepAccount account = new StepAccount(accounts.size(), consumer);
        if (accounts.put(step, account) != null) {
            throw new IllegalArgumentException("A measured plan holds one step twice: " + step);
        }
        step.inputs().forEach(input -> open(input, account));
    }

    private static int numberOf(StepAccount account) {
        return account == null ? Stopwatch.NOBODY : account.number;
    }
}
