package dev.tideline.bench;

import dev.tideline.bench.run.Condition;
import dev.tideline.bench.run.Condition.Part;
import dev.tideline.cli.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The cluster to run on: one that is started for the occasion, or one that is there already. */
final class Venue {
    @Option(names = "--url", split = ",", description = "Use these running nodes, and start none.")
    private List<String> urls;

    @Option(
            names = "--dir",
            description = "Keep the data here for next time. A cluster that runs here is used, and left running.")
    private Path directory;

    @Option(names = "--nodes")
    private int nodes = 5;

    @Option(names = "--port")
    private int port = 6439;

    @Option(names = "--memory", description = "For each node.")
    private String memory;

    @Option(names = "--cores", description = "For each node.")
    private int cores = 1;

    @Option(
            names = "--pin",
            paramLabel = "FIRST_CPU",
            description = "Pin each node to cores of its own, from this one up.")
    private int firstCpu = LocalCluster.NOT_PINNED;

    private LocalCluster cluster;

    Venue(String memory) {
        this.memory = memory;
    }

    /** Starts what is needed. Closing the result, or ending the program, undoes that. */
    AutoCloseable open() throws IOException {
        boolean temporary = directory == null;
        directory = temporary ? Files.createTempDirectory("tideline-") : Files.createDirectories(directory);
        boolean ours = urls == null
                && LocalCluster.open(directory)
                        .flatMap(existing -> existing.process(0))
                        .isEmpty();
        Runnable cleanUp = () -> {
            if (ours && cluster != null) {
                cluster.stop();
            }
            if (temporary) {
                delete(directory);
            }
        };
        Thread onExit = new Thread(cleanUp);
        Runtime.getRuntime().addShutdownHook(onExit);
        if (urls == null) {
            cluster = LocalCluster.open(directory)
                    .orElseGet(() -> LocalCluster.create(
                            directory, new LocalCluster.Settings(nodes, port, memory, cores, firstCpu)));
            cluster.start();
            urls = cluster.nodes().stream().map(cluster::url).toList();
        }
        return () -> {
            Runtime.getRuntime().removeShutdownHook(onExit);
            cleanUp.run();
        };
    }

    List<String> urls() {
        return urls;
    }

    LocalCluster cluster() {
        if (cluster == null) {
            throw new IllegalArgumentException("This needs a cluster on this machine, and not --url.");
        }
        return cluster;
    }

    Path directory() {
        return directory;
    }

    /** Faults can be imposed only on this machine's processes. */
    AutoCloseable impose(Condition condition, Function<LocalCluster, AutoCloseable> faults) {
        if (cluster != null) {
            return faults.apply(cluster);
        }
        if (Stream.of(Part.SLOW, Part.MOVING, Part.KILL).anyMatch(condition::has)) {
            throw new IllegalArgumentException(
                    "With --url, slow or kill the machines yourself; only a local cluster can be `" + condition.name()
                            + "`.");
        }
        return () -> {};
    }

    private static void delete(Path folder) {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
