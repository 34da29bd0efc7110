package dev.tideline.dataflow.measure;

import dev.tideline.columns.Sink;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Readings;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/**
 * Measures one attempt at a split on a worker. Its readings travel inside the piece, so they count only if the
 * ledger accepts that. In a job that is not measured, every method hands back what it was given.
 */
public final class Gauges {
    private static final Gauges OFF = new Gauges(List.of(), () -> 0);

    private final Map<Plan, Integer> places = new IdentityHashMap<>();
    private final long[] rows;
    private final Stopwatch stopwatch;
    /** After the operators' places comes one for what the output's form does with their rows. */
    private final int exit;

    private Gauges(List<Plan> operators, LongSupplier clock) {
        operators.forEach(operator -> places.put(operator, places.size()));
        this.exit = operators.size();
        this.rows = new long[exit + 1];
        this.stopwatch = new Stopwatch(clock, exit + 1);
    }

    public static Gauges of(Job job, LongSupplier clock) {
        return job.policy().measured() ? new Gauges(operators(job.source(), job.fragment()), clock) : OFF;
    }

    /** In an order on which the gateway and the workers agree: each chain from its top down. */
    static List<Plan> operators(Job.Source source, Plan fragment) {
        List<Plan> operators = chain(fragment);
        if (source instanceof Job.Source.Table table) {
            operators.add(table.scan());
            for (Job.Neighbour neighbour : new TreeMap<>(table.neighbours()).values()) {
                operators.addAll(chain(neighbour.fragment()));
                operators.add(neighbour.table().scan());
            }
        }
        return operators;
    }

    /** Leaves out the joins that a later pass adds, to drop what earlier passes gave. */
    static List<Plan> chain(Plan fragment) {
        List<Plan> chain = new ArrayList<>();
        for (Plan step = fragment;
                step != null;
                step = step.inputs().isEmpty() ? null : step.inputs().getFirst()) {
            if (!(step instanceof Plan.Join join && ((Plan.RemoteSource) join.right()).id() < 0)) {
                chain.add(step);
            }
        }
        return chain;
    }

    /** Makes an operator, and counts the rows that it gives and the time that it takes. */
    public Sink around(Plan operator, Sink out, UnaryOperator<Sink> make) {
        if (!(places.get(operator) instanceof Integer place)) {
            return make.apply(out);
        }
        Sink counted = Sink.of(
                batch -> {
                    rows[place] += batch.size();
                    out.accept(batch);
                },
                out::finish);
        int outer = stopwatch.switchTo(place);
        Sink in = make.apply(counted);
        stopwatch.switchTo(outer);
        return stopwatch.charging(place, in);
    }

    public void scanning(Job job, SplitData.Morsel morsel, Runnable scan) {
        if (this == OFF) {
            scan.run();
        } else {
            int place = places.get(((Job.Source.Table) job.source()).scan());
            rows[place] += morsel.toRow() - morsel.fromRow();
            stopwatch.charge(place, scan);
        }
    }

    public Sink leaving(Sink out) {
        return this == OFF ? out : stopwatch.charging(exit, out);
    }

    /** Does the last of the output's work, and gives the attempt's readings. */
    public Readings after(Runnable leaving) {
        if (this == OFF) {
            leaving.run();
            return Readings.NONE;
        }
        stopwatch.charge(exit, leaving);
        long[] nanos = new long[rows.length];
        for (int place = 0; place < nanos.length; place++) {
            nanos[place] = stopwatch.nanos(place);
        }
        return new Readings.Taken(rows, nanos);
    }
}
