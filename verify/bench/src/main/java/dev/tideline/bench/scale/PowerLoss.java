package dev.tideline.bench.scale;

import dev.tideline.bench.run.Timings;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;

/** Forty clients while data loads. The operator cuts some machines' power meanwhile, and the phase ends once their copies have been made again. */
final class PowerLoss {
    /** Nodes are seen to be down only some time after they die. */
    private static final int NOTICE_SECONDS = 10;

    private final ScaleDriver scaleDriver;
    private final Analysts analysts;
    private volatile double seenDown = Double.NaN;
    private volatile double repaired = Double.NaN;
    private int lostNodes;

    PowerLoss(ScaleDriver scaleDriver) {
        this.scaleDriver = scaleDriver;
        this.analysts = scaleDriver.analysts(ScaleDriver.HEALTHY, scaleDriver.mix());
    }

    void measure() throws Exception {
        RunRecords records = scaleDriver.records();
        LoadFeed feed =
                new LoadFeed(scaleDriver.machines(), scaleDriver.answers().workload());
        FutureTask<Void> watch = new FutureTask<>(this::watch);
        Thread.ofPlatform().daemon().start(watch);
        List<Attempt> attempts =
                scaleDriver.measure("crowd", analysts, 40, this::isOver).attempts();
        feed.stop();
        watch.get();
        feed.finish(records);

        double end = attempts.getLast().start();
        double calmUntil = Double.isNaN(seenDown) ? end : seenDown - NOTICE_SECONDS;
        window("before", attempts, 0, calmUntil);
        window("around", attempts, calmUntil, Math.min(end, seenDown + NOTICE_SECONDS));
        window("after", attempts, seenDown + NOTICE_SECONDS, end);
        records.put("crowd_lost_nodes", lostNodes);
        records.put("crowd_repair_s", repaired - seenDown);
        System.out.printf(
                "  %d nodes were seen down at %.1f s (Unix time %.1f); three copies again %.1f s later%n",
                lostNodes,
                seenDown,
                System.currentTimeMillis() / 1e3 - analysts.seconds() + seenDown,
                repaired - seenDown);
    }

    private boolean isOver() {
        return analysts.seconds() > scaleDriver.seconds() || !Double.isNaN(repaired);
    }

    private Void watch() throws Exception {
        Machines machines = scaleDriver.machines();
        int before = machines.up().size();
        while (!isOver()) {
            try {
                if (Double.isNaN(seenDown)) {
                    seenDown = machines.up().size() < before ? analysts.seconds() : Double.NaN;
                } else if (machines.number("SELECT sum(under_replicated) FROM system.storage") == 0) {
                    lostNodes = before - machines.up().size();
                    // A node that only seemed down for a moment is not the loss that we wait for.
                    seenDown = lostNodes > 0 ? seenDown : Double.NaN;
                    repaired = lostNodes > 0 ? analysts.seconds() : Double.NaN;
                }
            } catch (SQLException failure) {
                System.out.println("  The watch: " + failure);
            }
            Thread.sleep(Duration.ofSeconds(1));
        }
        lostNodes = before - machines.up().size();
        return null;
    }

    private void window(String name, List<Attempt> attempts, double from, double to) {
        List<Attempt> inside = attempts.stream()
                .filter(attempt -> attempt.start() >= from && attempt.start() < to)
                .toList();
        if (!inside.isEmpty()) {
            Timings timings = Attempt.timings(inside);
            double perHour = Attempt.count(inside, Attempt.Outcome.RIGHT) * 3600 / (to - from);
            scaleDriver.records().put("crowd_" + name + "_per_hour", perHour);
            scaleDriver.records().put("crowd_" + name + "_p99_ms", timings.p99());
            scaleDriver.records().put("crowd_" + name + "_worst_ms", timings.worst());
            System.out.printf(
                    "  %s the loss: %,.0f an hour; median %.0f, p99 %.0f, worst %.0f ms%n",
                    name, perHour, timings.median(), timings.p99(), timings.worst());
        }
    }
}
