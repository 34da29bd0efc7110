package dev.tideline.bench.peers;

import dev.tideline.bench.run.Venue;
import dev.tideline.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Another system's processes, run by its script in bench/peers: a one-core worker for each of the nodes' cores. */
public abstract class PeerCluster implements AutoCloseable {
    public interface Starter {
        PeerCluster start(Venue venue, Workload workload, Path data) throws Exception;
    }

    private static final Path ROOT = Path.of(System.getProperty("tideline.root", "."));

    /** Where it is installed, which is kept for next time. */
    final Path home;

    /** The nodes' ports may still be in use, so this is past them. */
    final int port;

    private final String name;
    private final Venue venue;
    private final Thread onExit = new Thread(this::stop);

    PeerCluster(String name, Venue venue) {
        this.name = name;
        this.venue = venue;
        this.home = ROOT.resolve("target/peers").resolve(name).toAbsolutePath();
        this.port = venue.cluster().sqlPort(venue.urls().size());
        Runtime.getRuntime().addShutdownHook(onExit);
    }

    /** The ways of running queries on it, by name. */
    public abstract SequencedMap<String, Peer> modes();

    /** The processes of one worker, counted from 0. */
    public List<ProcessHandle> worker(int number) throws IOException {
        ProcessHandle worker = ProcessHandle.of(
                        Long.parseLong(Files.readString(home.resolve("nodes/worker-" + number + ".pid"))
                                .strip()))
                .orElseThrow();
        return Stream.concat(Stream.of(worker), worker.descendants()).toList();
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(onExit);
        stop();
    }

    ProcessBuilder script(String command, String... arguments) {
        List<String> line = new ArrayList<>(
                List.of(ROOT.resolve("verify/bench/peers").resolve(name).toString(), command, home.toString()));
        line.addAll(List.of(arguments));
        List<Integer> cpus = venue.nodeCpus().numbers();
        ProcessBuilder script = new ProcessBuilder(line);
        script.environment()
                .putAll(Map.of(
                        "JAVA_HOME", System.getProperty("java.home"),
                        "PORT", "" + port,
                        "COORDINATOR_CPUS", venue.clientCpus().toString(),
                        "WORKER_CPUS",
                                IntStream.range(0, venue.cores())
                                        .mapToObj(worker -> "" + cpus.get(worker % cpus.size()))
                                        .collect(Collectors.joining(" "))));
        return script;
    }

    void run(String command, String... arguments) {
        try {
            if (script(command, arguments).inheritIO().start().waitFor() != 0) {
                throw new IllegalStateException("`%s %s` failed. Its logs are in %s.".formatted(name, command, home));
            }
        } catch (IOException | InterruptedException failure) {
            throw new IllegalStateException(failure);
        }
    }

    private void stop() {
        run("stop");
    }
}
