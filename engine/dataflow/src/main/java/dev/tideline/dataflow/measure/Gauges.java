package dev.tideline.dataflow.measure;

import dev.tideline.columns.Sink;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Readings;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PlanFragment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Measures one attempt at a split on a worker. Its readings travel inside the piece, so they count only if the
 * ledger accepts that. In a job that is not measured, every method hands back what it was given.
 */
public final class Gauges {
    /**
     * One reading: the rows that a node gave, or those that a scan read before its condition dropped any.
     */
    record Place(int node, boolean stored) {}

    public static final Gauges OFF = new Gauges(List.of(), () -> 0);

    private final List<Place> places;
    private final long[] rows;
    private final Stopwatch stopwatch;

    /** After the nodes' places comes one for what the output's form does with their rows, and then one for what each skipped. */
    private final int exit;

    private Gauges(List<Place> places, LongSupplier clock) {
        this.places = places;
        this.exit = places.size();
        this.rows = new long[2 * exit + 1];
        this.stopwatch = new Stopwatch(clock, rows.length);
    }

    public static Gauges of(Job job, LongSupplier clock) {
        return job.policy().measured() ? new Gauges(places(job.fragment()), clock) : OFF;
    }

    /** In an order on which the gateway and the workers agree. The nodes that a later pass adds have none. */
    static List<Place> places(PlanFragment fragment) {
        List<Place> places = new ArrayList<>();
        for (PlanFragment node : fragment.subtree()) {
            if (node.id() > 0) {
                places.add(new Place(node.id(), false));
            }
            if (node.operation() instanceof Operation.Scan) {
                places.add(new Place(node.id(), true));
            }
        }
        return places;
    }

    /** Where a node's rows go. They are counted. */
    public Sink giving(PlanFragment node, Sink out) {
        int place = places.indexOf(new Place(node.id(), false));
        return place < 0
                ? out
                : Sink.of(
                        batch -> {
                            rows[place] += batch.size();
                            out.accept(batch);
                        },
                        out::finish);
    }

    /** An input of a node. The time from there on is the node's. */
    public Sink taking(PlanFragment node, Sink in) {
        int place = places.indexOf(new Place(node.id(), false));
        return place < 0 ? in : stopwatch.charging(place, in);
    }

    public void scanning(PlanFragment node, long rowsRead, Runnable scan) {
        if (this == OFF) {
            scan.run();
        } else {
            int place = places.indexOf(new Place(node.id(), true));
            rows[place] += rowsRead;
            stopwatch.charge(place, scan);
        }
    }

    /** Of the rows that a scan is counted as having read, so many were in blocks that it ruled out. */
    public void skipped(PlanFragment node, long storedRows) {
        rows[exit + 1 + places.indexOf(new Place(node.id(), true))] += storedRows;
    }

    /** For a scan that was made before the attempt began. */
    public void scanned(PlanFragment node, long rowsRead, long nanos) {
        if (this != OFF) {
            int place = places.indexOf(new Place(node.id(), true));
            rows[place] += rowsRead;
            stopwatch.add(place, nanos);
        }
    }

    /** For so many stored rows whose result an earlier query left. They are counted in the place of the output's form. */
    public void reused(long storedRows) {
        if (this != OFF) {
            rows[exit] += storedRows;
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
