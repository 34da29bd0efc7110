package dev.tideline.dataflow.measure;

import dev.tideline.columns.Sink;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.plan.Plan;
import dev.tideline.plan.explain.Figures;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * EXPLAIN ANALYZE's figures for each step of one query. A step's rows arise on the gateway, where its sink is
 * wrapped, or on workers, where the layout says which operator of a fragment gives them. Steps and operators are
 * known by identity, so the plan must not hold one object twice.
 */
public final class Analysis {
    /** Knows no step, and so wraps and notes nothing. */
    public static final Analysis OFF = new Analysis();

    private final Map<Plan, StepAccount> accounts = new IdentityHashMap<>();
    private final Map<Plan, List<StepAccount>> givenBy = new IdentityHashMap<>();
    private final LongSupplier clock;
    private final Stopwatch onGateway;

    public Analysis(Plan plan, LongSupplier nanos) {
        long startedAt = nanos.getAsLong();
        open(plan, null);
        this.clock = () -> nanos.getAsLong() - startedAt;
        this.onGateway = new Stopwatch(clock, accounts.size());
    }

    private Analysis() {
        this.clock = null;
        this.onGateway = null;
    }

    /** Notes that an operator of a fragment gives a step's rows, and returns the operator. */
    public Plan giving(Plan step, Plan operator) {
        // A scan is in its job's source as it is, and needs no note.
        if (accounts.get(step) instanceof StepAccount account && !(step instanceof Plan.Scan)) {
            synchronized (this) {
                List<StepAccount> steps = givenBy.computeIfAbsent(operator, _ -> new ArrayList<>());
                account.seen = true;
                if (!steps.contains(account)) {
                    steps.add(account);
                }
            }
        }
        return operator;
    }

    /** Notes that a fragment stands in for another of the same shape, and returns it. */
    public Plan copying(Plan original, Plan copy) {
        if (this != OFF) {
            List<Plan> from = Gauges.chain(original);
            List<Plan> to = Gauges.chain(copy);
            synchronized (this) {
                for (int depth = 0; depth < from.size(); depth++) {
                    givenBy.put(to.get(depth), givenBy.getOrDefault(from.get(depth), new ArrayList<>()));
                }
            }
        }
        return copy;
    }

    /** Where a step's rows go on the gateway. They are counted, and the time from there on is its consumer's. */
    public Sink leaving(Plan step, Sink sink) {
        if (!(accounts.get(step) instanceof StepAccount account)) {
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
    public Sink receiving(Job.Source source, Plan fragment, Sink sink) {
        return this == OFF ? sink : onGateway.charging(numberOf(consumerOf(source, fragment)), sink);
    }

    public <T> Consumer<T> receiving(Job.Source source, Plan fragment, Consumer<T> news) {
        if (this == OFF) {
            return news;
        }
        int consumer = numberOf(consumerOf(source, fragment));
        return each -> onGateway.charge(consumer, () -> news.accept(each));
    }

    public JobMeter meter(Job.Source source, Plan fragment, OutputSpec.Form form) {
        if (this == OFF) {
            return JobMeter.OFF;
        }
        StepAccount consumer = form instanceof OutputSpec.Form.Rows ? null : consumerOf(source, fragment);
        return new JobMeter(this, stepsOfOperators(source, fragment), consumer);
    }

    /** Empty if the step never ran by itself. */
    public synchronized Optional<Figures> figures(Plan step) {
        return Optional.ofNullable(accounts.get(step))
                .filter(account -> account.seen)
                .map(account -> new Figures(
                        account.rows,
                        account.workerNanos + onGateway.nanos(account.number),
                        Math.max(account.lateNanos, heldNanos(step, account)),
                        account.lastNewsAt,
                        Math.max(1, account.passes),
                        account.attempts.tasks(),
                        account.attempts.retries(),
                        account.attempts.hedges()));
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

    private synchronized List<List<StepAccount>> stepsOfOperators(Job.Source source, Plan fragment) {
        return Gauges.operators(source, fragment).stream()
                .map(operator -> operator instanceof Plan.Scan && accounts.containsKey(operator)
                        ? List.of(accounts.get(operator))
                        : List.copyOf(givenBy.getOrDefault(operator, List.of())))
                .toList();
    }

    private StepAccount consumerOf(Job.Source source, Plan fragment) {
        return stepsOfOperators(source, fragment).stream()
                .filter(steps -> !steps.isEmpty())
                .findFirst()
                .map(steps -> steps.getLast().consumer)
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
