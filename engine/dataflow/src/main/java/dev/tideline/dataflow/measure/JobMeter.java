package dev.tideline.dataflow.measure;

import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Readings;
import java.util.ArrayList;
import java.util.List;

/** Books one job's news to the steps that it runs. Called on the control thread. */
public final class JobMeter {
    static final JobMeter OFF = new JobMeter(null, List.of(), null);

    private final Analysis analysis;
    /** For each of {@link Gauges#operators}, the steps whose rows it gives, lowest first. */
    private final List<List<StepAccount>> operators;

    private final List<StepAccount> steps = new ArrayList<>();
    private final StepAccount consumer;
    private long lateSince = StepAccount.NEVER;

    /** @param consumer the step for which workers merge or sort the job's rows, or null */
    JobMeter(Analysis analysis, List<List<StepAccount>> operators, StepAccount consumer) {
        this.analysis = analysis;
        this.operators = operators;
        this.consumer = consumer;
        operators.forEach(steps::addAll);
    }

    public void started() {
        note(() -> steps.forEach(step -> {
            step.seen = true;
            step.passes++;
        }));
    }

    /** Only for pieces that the ledger has counted. */
    public void accepted(Readings readings) {
        if (readings instanceof Readings.Taken taken) {
            note(() -> book(taken, analysis.now()));
        }
    }

    /** A split that is tried again goes through every step of its job again. */
    public void attempted(Counts counts) {
        note(() -> {
            steps.forEach(step -> step.attempts = step.attempts.plus(counts));
            if (consumer != null) {
                consumer.attempts = consumer.attempts.plus(counts);
            }
        });
    }

    /** Whether the job is now waiting for a node that is late or down. That time goes to its lowest step. */
    public void isLate(boolean late) {
        note(() -> {
            if (lateSince != StepAccount.NEVER && !steps.isEmpty()) {
                steps.getLast().lateNanos += analysis.now() - lateSince;
            }
            lateSince = late ? analysis.now() : StepAccount.NEVER;
        });
    }

    private void book(Readings.Taken readings, long now) {
        for (int place = 0; place < operators.size(); place++) {
            List<StepAccount> given = operators.get(place);
            for (StepAccount step : given) {
                step.gave(readings.rows()[place], now);
            }
            if (!given.isEmpty()) {
                given.getFirst().workerNanos += readings.nanos()[place];
            }
        }
        if (consumer != null) {
            consumer.workerNanos += readings.nanos()[operators.size()];
        }
    }

    private void note(Runnable news) {
        if (this != OFF) {
            synchronized (analysis) {
                news.run();
            }
        }
    }
}
