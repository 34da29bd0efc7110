package dev.tideline.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;

/** A cluster of Kafka on loopback, with a process for each broker. The first is also the controller. */
public final class Brokers implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Path folder;
    private final int firstPort;
    private final int count;
    private final Map<String, String> ofFirst;
    private final String id = Uuid.randomUuid().toString();
    private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
    private final Admin admin;

    /**
     * Returns once all have joined.
     *
     * @param firstPort the brokers take one each from here, and the controller the next
     * @param ofFirst more settings for the first broker. Any {@code listeners} are added to its own.
     */
    public Brokers(Path folder, int firstPort, int count, Map<String, String> ofFirst)
            throws IOException, InterruptedException {
        this.folder = Files.createDirectories(folder);
        this.firstPort = firstPort;
        this.count = count;
        this.ofFirst = ofFirst;
        for (int broker = 0; broker < count; broker++) {
            start(broker);
        }
        this.admin = Admin.create(Map.of("bootstrap.servers", addresses(), "default.api.timeout.ms", 120_000));
        try {
            awaitAll();
        } catch (IOException | InterruptedException failure) {
            close();
            throw failure;
        }
    }

    /** As host:port, with commas. */
    public String addresses() {
        return IntStream.range(0, count).mapToObj(this::address).collect(Collectors.joining(","));
    }

    public String address(int broker) {
        return HOST + ":" + (firstPort + broker);
    }

    public Admin admin() {
        return admin;
    }

    /** Each partition is on every broker. */
    public void createTopic(String name, int partitions) throws IOException, InterruptedException {
        createTopic(new NewTopic(name, partitions, (short) count));
    }

    /** Returns once every partition has a leader that answers. */
    public void createTopic(NewTopic topic) throws IOException, InterruptedException {
        try {
            admin.createTopics(List.of(topic)).all().get();
        } catch (ExecutionException failure) {
            throw new IOException(failure);
        }
        try (TopicWriter writer = new TopicWriter(addresses(), topic.name(), Map.of())) {
            writer.partitions();
        }
    }

    /** It does not wait. Does nothing if the broker is running. */
    public void start(int broker) throws IOException {
        if (processes.containsKey(broker)) {
            return;
        }
        Path file = folder.resolve("broker-" + broker + ".properties");
        try (Writer out = Files.newBufferedWriter(file, ISO_8859_1)) {
            settings(broker).store(out, null);
        }
        processes.put(
                broker,
                new ProcessBuilder(
                                Path.of(System.getProperty("java.home"), "bin", "java")
                                        .toString(),
                                "-Xmx400m",
                                "-XX:+UseSerialGC",
                                "-XX:TieredStopAtLevel=1",
                                "--enable-native-access=ALL-UNNAMED",
                                "--sun-misc-unsafe-memory-access=allow",
                                "-Dlogback.configurationFile=dev/tideline/broker/logback.xml",
                                "-cp",
                                System.getProperty("java.class.path"),
                                BrokerMain.class.getName(),
                                file.toString(),
                                id)
                        .redirectErrorStream(true)
                        .redirectOutput(
                                ProcessBuilder.Redirect.appendTo(log(broker).toFile()))
                        .start());
    }

    /** Returns once every broker has all of every partition. */
    public void awaitInStep(String topic) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        try {
            while (admin.describeTopics(List.of(topic)).allTopicNames().get().values().stream()
                    .flatMap(description -> description.partitions().stream())
                    .anyMatch(partition -> partition.isr().size() < count)) {
                if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
                    throw new IOException("A broker did not catch up");
                }
                Thread.sleep(200);
            }
        } catch (ExecutionException failure) {
            throw new IOException(failure);
        }
    }

    public void kill(int broker) {
        Process process = processes.remove(broker);
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
        List.copyOf(processes.keySet()).forEach(this::kill);
    }

    private void awaitAll() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        var joined = admin.describeCluster().nodes();
        try {
            while (!joined.isDone() || joined.get().size() < count) {
                for (Map.Entry<Integer, Process> each : processes.entrySet()) {
                    if (!each.getValue().isAlive() || System.nanoTime() - startNanos > PATIENCE.toNanos()) {
                        throw new IOException("A broker did not start: " + Files.readString(log(each.getKey())));
                    }
                }
                joined = joined.isDone() ? admin.describeCluster().nodes() : joined;
                Thread.sleep(100);
            }
        } catch (ExecutionException failure) {
            throw new IOException(failure);
        }
    }

    private Path log(int broker) {
        return folder.resolve("broker-" + broker + ".log");
    }

    private Properties settings(int broker) {
        String controller = HOST + ":" + (firstPort + count);
        Properties settings = new Properties();
        settings.putAll(Map.of(
                "node.id", Integer.toString(broker),
                "process.roles", broker == 0 ? "broker,controller" : "broker",
                "controller.quorum.voters", "0@" + controller,
                "controller.listener.names", "CONTROLLER",
                "inter.broker.listener.name", "PLAINTEXT",
                "log.dirs", folder.resolve("broker-" + broker).toString(),
                "auto.create.topics.enable", "false",
                "log.cleaner.dedupe.buffer.size", "4000000",
                "log.cleaner.backoff.ms", "500"));
        settings.putAll(Map.of(
                "transaction.state.log.replication.factor",
                "1",
                "transaction.state.log.min.isr",
                "1",
                "transaction.state.log.num.partitions",
                "1",
                "offsets.topic.replication.factor",
                "1",
                "offsets.topic.num.partitions",
                "1",
                "broker.heartbeat.interval.ms",
                "500",
                "broker.session.timeout.ms",
                "5000",
                "listener.security.protocol.map",
                "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL"));
        String listeners = "PLAINTEXT://" + address(broker);
        if (broker == 0) {
            settings.putAll(ofFirst);
            listeners += ",CONTROLLER://" + controller
                    + (ofFirst.containsKey("listeners") ? "," + ofFirst.get("listeners") : "");
        }
        settings.setProperty("listeners", listeners);
        return settings;
    }
}
