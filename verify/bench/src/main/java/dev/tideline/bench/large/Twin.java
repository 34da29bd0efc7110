package dev.tideline.bench.large;

import dev.tideline.bench.workload.Template;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/** A second cluster like the one under test, which loads the machine as the other half of a doubled cluster would. */
final class Twin implements AutoCloseable {
    private final LargeStudy study;
    private final Testbed testbed;

    Twin(LargeStudy study) throws Exception {
        this.study = study;
        this.testbed = study.testbed().twin();
        Runtime.getRuntime().addShutdownHook(new Thread(testbed::close));
        try {
            testbed.start();
            LargeCommand.load(study.data(), testbed, study.options().csv);
            study.warmUp(this::ask);
        } catch (Exception failure) {
            close();
            throw failure;
        }
    }

    /** Both clusters run the query equally often, and both answers are checked. Only the study's own runs are timed. */
    LargeStudy.Baseline repeatBeside(Template.Instance query, TargetRow row) throws Exception {
        // Or the twin would go on while DuckDB works it out.
        study.duckDb().answer(query);
        FutureTask<List<Measurement>> twinsRuns = new FutureTask<>(() ->
                Stream.generate(() -> ask(query)).limit(study.options().repeats).toList());
        Thread.ofPlatform().daemon().start(twinsRuns);
        LargeStudy.Baseline own = study.repeat("beside twin", query);
        for (Measurement run : twinsRuns.get()) {
            row.accept(study.conclude("twin", run));
        }
        return own;
    }

    private Measurement ask(Template.Instance query) {
        String url = testbed.urls().get(testbed.gateway());
        return Measurement.take(url, LargeStudy.HEALTHY, query, study.options().timeout(), () -> {});
    }

    @Override
    public void close() {
        testbed.close();
    }
}
