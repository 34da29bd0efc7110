package dev.tideline.drill;

import dev.tideline.broker.Brokers;
import dev.tideline.cli.LocalCluster;
import dev.tideline.drill.clients.DrillWorkload;
import dev.tideline.drill.clients.FeedWorkload;
import dev.tideline.drill.clients.Gateways;
import dev.tideline.drill.clients.Observer;
import dev.tideline.drill.faults.FaultKind;
import dev.tideline.drill.faults.ForeignDisks;
import dev.tideline.drill.faults.Inspector;
import dev.tideline.drill.faults.Links;
import dev.tideline.drill.faults.Saboteur;
import dev.tideline.drill.history.Event;
import dev.tideline.drill.history.Recorder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/** Load, faults, healing, and a last look at everything, all written to a history file. */
record Drill(Path historyFile, Duration duration, DrillWorkload.Crowd crowd, long seed) {
    /** Workers store any result that is thought to have more rows than this, where usually it takes 500,000. */
    private static final String WORKERS_WRITE = "-Dtideline.mostRowsWrittenByGateway=50";

    /** The first node leaves the last three of its ports free. */
    private static final int BROKERS_OFFSET = LocalCluster.PORTS_PER_NODE - 3;

    /** Starts the cluster, harms it, and stops it. */
    void runOn(LocalCluster cluster, List<FaultKind> faults) throws Exception {
        Thread cleanUp = new Thread(() -> cluster.kill(cluster.nodes()));
        Runtime.getRuntime().addShutdownHook(cleanUp);
        try (Recorder recorder = new Recorder(historyFile);
                Brokers brokers = crowd.feed()
                        ? new Brokers(
                                historyFile.resolveSibling("kafka"), cluster.sqlPort(0) + BROKERS_OFFSET, 2, Map.of())
                        : null) {
            if (faults.contains(FaultKind.FOREIGN_DISKS)) {
                new ForeignDisks(cluster).runEarlierCluster();
            }
            cluster.withJavaOptions(node -> List.of(WORKERS_WRITE, new Links(cluster).javaOption(node)))
                    .start();
            Gateways gateways =
                    new Gateways(cluster.nodes().stream().map(cluster::url).toList(), recorder);
            DrillWorkload workload = new DrillWorkload(gateways, recorder, crowd, seed);
            Saboteur saboteur = new Saboteur(cluster, workload, gateways, recorder, seed);
            FeedWorkload feed = brokers == null ? null : new FeedWorkload(gateways, recorder, brokers, seed);
            run(workload, gateways, recorder, () -> {
                if (feed != null) {
                    feed.start();
                }
                saboteur.run(faults, duration);
                if (feed != null) {
                    feed.stop();
                }
                return saboteur.survivors();
            });
            if (feed != null) {
                feed.audit(saboteur.survivors());
            }
            recorder.add(new Inspector(cluster, gateways, saboteur.survivors()).damageAndInspect(new Random(seed)));
        } finally {
            Runtime.getRuntime().removeShutdownHook(cleanUp);
            cluster.kill(cluster.nodes());
        }
    }

    /** Somebody else imposes the faults, and has every node running again by the end. */
    void runOn(List<String> urls) throws Exception {
        try (Recorder recorder = new Recorder(historyFile)) {
            Gateways gateways = new Gateways(urls, recorder);
            DrillWorkload workload = new DrillWorkload(gateways, recorder, crowd, seed);
            run(workload, gateways, recorder, () -> {
                long end = System.nanoTime() + duration.toNanos();
                while (System.nanoTime() - end < 0) {
                    Thread.sleep(Duration.ofSeconds(3));
                    workload.rush();
                }
                return IntStream.range(0, urls.size()).boxed().toList();
            });
        }
    }

    /** @param faults returns, when they are over, the nodes that should be serving */
    private void run(DrillWorkload workload, Gateways gateways, Recorder recorder, Callable<List<Integer>> faults)
            throws Exception {
        workload.start();
        List<Integer> serving;
        try {
            serving = faults.call();
        } finally {
            workload.stop();
        }
        String trouble = new Observer(gateways).awaitWhole(serving);
        recorder.add(new Event.Audit(recorder.now(), trouble));
        workload.audit(serving);
    }
}
