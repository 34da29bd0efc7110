package dev.tideline.bench.targets;

import dev.tideline.bench.report.Check;
import dev.tideline.bench.run.Condition;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.run.Runner;
import dev.tideline.bench.run.TimedRun;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.bench.workload.Template;
import dev.tideline.cli.Loader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Forty analysts at once, while data loads and a node is slow. */
record Crowd(Study study) {
    private static final int CLIENTS = 40;
    private static final int COMMITS_PER_TABLE = 200;
    private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(5);

    void measure() throws Exception {
        List<Template.Instance> drawn =
                new ArrayList<>(study.workload().drawMix(6 * study.effort().secondary(), study.random()));
        drawn.addAll(
                study.workload().only(Template::isLookup).drawMix(study.effort().perKind(), study.random()));
        Collections.shuffle(drawn, study.random());
        List<Template.Instance> queries = study.shared(drawn);

        Runner runner = study.runner();
        runner.run("warm-up", Condition.parse("healthy"), CLIENTS, queries.subList(0, queries.size() / 3));
        TimedRun healthy = runner.run("crowd: healthy", Condition.parse("healthy"), CLIENTS, queries);
        Loading incoming = new Loading(study.scratchTable(), study.venue().urls());
        incoming.createTables();
        AtomicLong loaded = new AtomicLong();
        TimedRun hindered = runner.run(
                "crowd: loading, slow",
                Condition.parse("slow"),
                CLIENTS,
                queries,
                () -> keepLoading(incoming.workload().tables().getFirst(), loaded));
        incoming.dropTables();

        Timings lookups = hindered.timings().only(Template::isLookup);
        study.scorecard()
                .target(
                        "40 clients, while data loads, one node slow",
                        "85% of the healthy throughput, and lookups under 250 ms at p99",
                        ("%d queries of the mix, of which %d are lookups, through half of the nodes. Meanwhile %,d rows were loaded, in a commit every"
                                        + " %d s, to a table that they do not read, so that their answers can be checked.")
                                .formatted(queries.size(), lookups.count(), loaded.get(), COMMIT_INTERVAL.toSeconds()),
                        List.of(
                                new Check(
                                        "throughput",
                                        healthy.queriesPerSecond(),
                                        hindered.queriesPerSecond(),
                                        0.85 * healthy.queriesPerSecond(),
                                        "queries/s",
                                        true),
                                new Check(
                                        "lookups' p99",
                                        healthy.timings()
                                                .only(Template::isLookup)
                                                .p99(),
                                        lookups.p99(),
                                        250,
                                        "ms",
                                        false)));
    }

    /** Through the gateways in turn, since none of those is the slow node. */
    private AutoCloseable keepLoading(GeneratedTable table, AtomicLong loaded) {
        List<Integer> gateways = study.runner().gateways(CLIENTS, -1);
        CountDownLatch over = new CountDownLatch(1);
        FutureTask<Void> loading = new FutureTask<>(() -> {
            long due = System.nanoTime();
            for (int commit = 0; !over.await(due - System.nanoTime(), TimeUnit.NANOSECONDS); commit++) {
                int slice = commit % COMMITS_PER_TABLE;
                Loader loader = new Loader(study.venue().urls().get(gateways.get(commit % gateways.size())));
                loaded.addAndGet(loader.load(table.name(), out -> table.generate(slice, COMMITS_PER_TABLE, out)));
                due += COMMIT_INTERVAL.toNanos();
            }
            return null;
        });
        Thread.ofPlatform().start(loading);
        return () -> {
            over.countDown();
            loading.get();
        };
    }
}
