package dev.tideline.drill.soak;

import static java.util.stream.Collectors.joining;

import dev.tideline.cli.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Runs {@link SoakTraffic} against a healthy cluster for a long time, and asks that every {@link Gauge} levels off, and that no node
 * outgrows its memory.
 */
public record Soak(Path folder, Duration duration, long seed) {
    private static final int ROUNDS = 60;
    private static final Duration REST = Duration.ofSeconds(1);

    /** A statement keeps every file that is retired while it runs. Deleting them takes three or four beats after it ends. */
    private static final Duration SWEEP = Duration.ofSeconds(5);

    /**
     * A heap has a fixed size, but its pages become resident when they are first used, tens of megabytes at a time. With all
     * of them resident from the start, whatever rises is outside the heap, and the total is the most that the node can come to.
     */
    private static final String WHOLE_HEAP = "-XX:+AlwaysPreTouch";

    private record Sample(int node, Map<Gauge, Long> readings) {}

    private record Rest(List<Sample> samples, Duration forSweep) {}

    public record Result(boolean passed, String report) {}

    /** Starts the cluster and stops it. The readings and each node's histograms are left in the folder. */
    public Result runOn(LocalCluster cluster) throws Exception {
        Thread cleanUp = new Thread(() -> cluster.kill(cluster.nodes()));
        Runtime.getRuntime().addShutdownHook(cleanUp);
        try {
            cluster.withJavaOptions(_ -> List.of(WHOLE_HEAP)).start();
            SoakTraffic traffic =
                    new SoakTraffic(cluster.nodes().stream().map(cluster::url).toList(), seed);
            traffic.start();
            List<Sample> samples;
            try {
                samples = watch(cluster, traffic);
            } finally {
                traffic.stop();
            }
            return judge(cluster, samples, traffic);
        } finally {
            Runtime.getRuntime().removeShutdownHook(cleanUp);
            cluster.kill(cluster.nodes());
        }
    }

    private List<Sample> watch(LocalCluster cluster, SoakTraffic traffic) throws IOException, InterruptedException {
        List<Sample> samples = new ArrayList<>();
        Instant start = Instant.now();
        try (PrintWriter table = new PrintWriter(Files.newBufferedWriter(folder.resolve("readings.tsv")), true)) {
            table.println("seconds\tnode\t"
                    + Arrays.stream(Gauge.values()).map(Gauge::name).collect(joining("\t")));
            for (int round = 0; round < ROUNDS; round++) {
                Duration due = duration.multipliedBy(round + 1).dividedBy(ROUNDS);
                Thread.sleep(Duration.between(Instant.now(), start.plus(due)));
                Rest rest = sampleAtRest(cluster, traffic, 1 + 3 * round / ROUNDS);
                // The clients get that time back.
                start = start.plus(rest.forSweep());
                for (Sample sample : rest.samples()) {
                    samples.add(sample);
                    table.println(due.toSeconds() + "\t" + sample.node() + "\t"
                            + sample.readings().values().stream()
                                    .map(String::valueOf)
                                    .collect(joining("\t")));
                }
            }
        }
        return samples;
    }

    /** A running query may hold ten times what its node does at rest, which would hide any leak. */
    private Rest sampleAtRest(LocalCluster cluster, SoakTraffic traffic, int third)
            throws IOException, InterruptedException {
        Instant asked = Instant.now();
        traffic.pause();
        try {
            boolean afterLongStatement = Instant.now().isAfter(asked.plus(REST));
            Thread.sleep(REST);
            List<Sample> samples = cluster.nodes().parallelStream()
                    .map(node -> sample(cluster, node, third))
                    .toList();
            if (!afterLongStatement) {
                return new Rest(samples, Duration.ZERO);
            }
            Thread.sleep(SWEEP);
            for (Sample sample : samples) {
                Map<Gauge, Long> swept = probe(cluster, sample.node()).readFolder();
                sample.readings().put(Gauge.FILES, swept.get(Gauge.FILES));
                sample.readings().put(Gauge.DISK, swept.get(Gauge.DISK));
            }
            return new Rest(samples, SWEEP);
        } finally {
            traffic.resume();
        }
    }

    private Sample sample(LocalCluster cluster, int node, int third) {
        Path histogram = folder.resolve("objects-%d-third-%d.txt".formatted(node, third));
        try {
            return new Sample(node, probe(cluster, node).read(histogram));
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("Could not examine node " + node + ".", e);
        }
    }

    private static Probe probe(LocalCluster cluster, int node) {
        long pid = cluster.process(node)
                .orElseThrow(() -> new IllegalStateException("Node " + node + " has died."))
                .pid();
        return new Probe(pid, cluster.dataDirectory(node), cluster.log(node));
    }

    private static Result judge(LocalCluster cluster, List<Sample> samples, SoakTraffic traffic) {
        List<Trend> trends = new ArrayList<>();
        for (Gauge gauge : Gauge.values()) {
            for (int node : cluster.nodes()) {
                List<Long> readings = samples.stream()
                        .filter(sample -> sample.node() == node)
                        .map(sample -> sample.readings().get(gauge))
                        .toList();
                trends.add(Trend.of(node, gauge, readings));
            }
        }
        long mostResident = samples.stream()
                .mapToLong(sample -> sample.readings().get(Gauge.RESIDENT))
                .max()
                .orElseThrow();
        long allowed = cluster.settings().memoryBytes() >> 10;
        boolean passed = trends.stream().allMatch(Trend::levelsOff)
                && mostResident <= allowed
                && traffic.failures().isEmpty()
                && !traffic.done().containsValue(0L);
        return new Result(passed, """
                done     %s
                failed   %s
                largest  %,d KB resident, of %,d allowed
                Levels in each third of the run:
                %s
                %s""".formatted(
                        traffic.done(),
                        traffic.failures(),
                        mostResident,
                        allowed,
                        trends.stream().map(Trend::toString).collect(joining("\n")),
                        passed ? "The soak passed." : "The soak FAILED."));
    }
}
