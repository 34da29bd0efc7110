package dev.tideline.dataflow.measure;

import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Readings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Books one job's news to the steps that it runs. Called on the control thread. */
public final class JobMeter {
    public static final JobMeter OFF = new JobMeter(null, List.of(), null, null);

    private final Analysis analysis;
    /** For each of {@link Gauges#places}, the step whose rows it counts, if any. */
    private final List<Optional<StepAccount>> operators;

    private final List<StepAccount> steps = new ArrayList<>();
    private final StepAccount consumer;
    private final StepAccount scan;
    private long lateSince = StepAccount.NEVER;

    /** @param consumer the step for which workers merge or sort the job's rows, or null
     * @param scan the step that reads the job's source, or null */
    JobMeter(Analysis analysis, List<Optional<StepAccount>> operators, StepAccount consumer, StepAccount scan) {
        this.scan = scan;
        this.analysis = analysis;
        this.operators = operators;
        this.consumer = consumer;
        operators.forEach(step -> step.ifPresent(steps::add));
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
            if (operators.get(place).orElse(null) instanceof StepAccount step) {
                step.gave(readings.rows()[place], now);
                step.workerNanos += readings.nanos()[place];
                step.skippedRows += readings.rows()[operators.size() + 1 + place];
            }
        }
        if (scan != null) {
            scan.reusedRows += readings.rows()[operators.size()];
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
