package dev.tideline.bench.gateway;

import dev.tideline.bench.run.Cpus;
import dev.tideline.bench.run.Slowdown;
import dev.tideline.bench.run.Testbed;
import dev.tideline.bench.run.Venue;
import dev.tideline.cli.LocalCluster;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.cli.proxy.LocalProxy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "gateway",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        description =
                "Sends ten queries a second through psql to one of five nodes, while it is well, stopped in bursts and starved.")
public final class GatewayCommand implements Callable<Integer> {
    private static final int NODES = 5;
    private static final int GATEWAY = NODES - 1;
    private static final int TABLE_ROWS = 2_000_000;
    private static final int RESULT_ROWS = 10_000;
    private static final int GROUPS = 50;
    private static final int SESSIONS = 10;
    private static final int PER_SECOND = 10;
    private static final int RIVALS = 19;
    private static final Duration LEAD_IN = Duration.ofSeconds(2);

    enum GatewayFault {
        NONE,
        STOPPED,
        STARVED
    }

    private record Timed(boolean isLarge, double millis) {}

    @Option(names = "--seconds", description = "For each line of figures.")
    private int seconds = 20;

    @Option(names = "--faults", split = ",", description = "In this order: ${COMPLETION-CANDIDATES}.")
    private List<GatewayFault> faults = List.of(GatewayFault.values());

    @Option(names = "--proxy", description = "Measures each again through the proxy.")
    private boolean alsoThroughProxy;

    @Option(
            names = "--build",
            paramLabel = "CHECKOUT",
            description = "Start the nodes with this checkout's ./tideline.")
    private @Nullable Path build;

    @Option(names = "--pin", paramLabel = "FIRST_CPU", description = "Each node gets one core, from this one up.")
    private int firstCpu;

    @Option(names = "--port")
    private int port = 6439;

    private final Random random = new Random(1);

    @Override
    public Integer call() throws Exception {
        if (firstCpu == LocalCluster.NOT_PINNED && faults.contains(GatewayFault.STARVED)) {
            System.err.println("Only a node that is pinned can be starved.");
            return 2;
        }
        Path folder = Files.createTempDirectory("tideline-gateway-");
        Testbed nodes = new Testbed(build, folder, port, firstCpu, new Testbed.Layout(NODES, 1, 2048, Map.of()));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            nodes.close();
            Venue.delete(folder);
        }));
        if (!nodes.fits(nodes.layout())) {
            System.err.println("The nodes need processors " + nodes.cpus() + ", and there are only " + Cpus.ALL + ".");
            return 2;
        }
        nodes.start();
        try (var _ = Cpus.ALL.avoiding(nodes.cpus()).occupy();
                LocalProxy proxy = new LocalProxy(nodes.urls().reversed(), 0)) {
            Thread.ofPlatform().daemon().start(new FutureTask<>(() -> {
                proxy.serve();
                return null;
            }));
            String direct = nodes.urls().get(GATEWAY);
            String proxied = "postgresql://tideline@127.0.0.1:" + proxy.port() + "/tideline";
            loadAndWarmUp(nodes.urls());
            for (GatewayFault fault : faults) {
                measure(fault, "psql", direct, nodes);
                if (alsoThroughProxy) {
                    measure(fault, "proxy", proxied, nodes);
                }
            }
        }
        return 0;
    }

    private void loadAndWarmUp(List<String> urls) throws Exception {
        try (StreamingClient client = new StreamingClient(urls.getFirst())) {
            client.run("CREATE TABLE t (k BIGINT, v INTEGER, s TEXT, d DATE) PARTITION BY HASH (k) PARTITIONS 10");
            client.run("INSERT INTO t SELECT i, i % 1000, 'shipment-' || i, DATE '2020-01-01' + (i % 900)::int"
                    + " FROM generate_series(1, " + TABLE_ROWS + ") g (i)");
        }
        for (String url : urls) {
            try (PsqlProcess psql = new PsqlProcess(url)) {
                for (int query = 0; query < (url.equals(urls.get(GATEWAY)) ? 400 : 100); query++) {
                    ask(psql, query % 2 == 0, random.nextInt(TABLE_ROWS - RESULT_ROWS));
                }
            }
        }
    }

    private void measure(GatewayFault fault, String through, String url, Testbed nodes) throws Exception {
        BlockingQueue<PsqlProcess> free = new LinkedBlockingQueue<>();
        try {
            for (int session = 0; session < SESSIONS; session++) {
                free.add(new PsqlProcess(url));
            }
            List<Timed> timed;
            try (var _ = impose(fault, nodes)) {
                send(LEAD_IN, free);
                timed = send(Duration.ofSeconds(seconds), free);
            }
            System.out.printf(
                    "%s %s: %d groups %s; %d rows %s%n",
                    fault, through, GROUPS, summary(timed, false), RESULT_ROWS, summary(timed, true));
        } finally {
            free.forEach(PsqlProcess::close);
        }
    }

    /** Arrivals keep their schedule, and time counts from the planned start. */
    private List<Timed> send(Duration length, BlockingQueue<PsqlProcess> free)
            throws InterruptedException, ExecutionException {
        List<Future<Timed>> sent = new ArrayList<>();
        try (var threads = Executors.newCachedThreadPool()) {
            long end = System.nanoTime() + length.toNanos();
            for (long next = System.nanoTime();
                    next < end;
                    next += (long) (random.nextExponential() * 1e9 / PER_SECOND)) {
                long planned = next;
                boolean isLarge = random.nextBoolean();
                int from = random.nextInt(TABLE_ROWS - RESULT_ROWS);
                LockSupport.parkNanos(planned - System.nanoTime());
                sent.add(threads.submit(() -> {
                    PsqlProcess psql = free.take();
                    try {
                        ask(psql, isLarge, from);
                    } finally {
                        free.add(psql);
                    }
                    return new Timed(isLarge, (System.nanoTime() - planned) / 1e6);
                }));
            }
        }
        List<Timed> timed = new ArrayList<>();
        for (Future<Timed> each : sent) {
            timed.add(each.get());
        }
        return timed;
    }

    private static void ask(PsqlProcess psql, boolean isLarge, int from) throws IOException {
        if (isLarge) {
            psql.ask("SELECT * FROM t WHERE k > %d AND k <= %d".formatted(from, from + RESULT_ROWS), RESULT_ROWS);
        } else {
            psql.ask(
                    "SELECT k %% %d, sum(v), count(*) FROM t WHERE k <> %d GROUP BY 1".formatted(GROUPS, from), GROUPS);
        }
    }

    /** Each rival has a session of its own, or Linux would give them all one share of the core. */
    private AutoCloseable impose(GatewayFault fault, Testbed nodes) throws IOException {
        return switch (fault) {
            case NONE -> () -> {};
            case STOPPED ->
                new Slowdown(() -> nodes.cluster().process(GATEWAY).stream().toList());
            case STARVED -> {
                List<Process> rivals = new ArrayList<>();
                String core = String.valueOf(firstCpu + GATEWAY);
                String whileWeLive = "while kill -0 " + ProcessHandle.current().pid() + "; do :; done";
                for (int rival = 0; rival < RIVALS; rival++) {
                    rivals.add(new ProcessBuilder("setsid", "taskset", "-c", core, "sh", "-c", whileWeLive).start());
                }
                yield () -> rivals.forEach(Process::destroyForcibly);
            }
        };
    }

    private static String summary(List<Timed> all, boolean large) {
        double[] millis = all.stream()
                .filter(timed -> timed.isLarge() == large)
                .mapToDouble(Timed::millis)
                .sorted()
                .toArray();
        return millis.length == 0
                ? "none"
                : "p50=%.0f p90=%.0f p99=%.0f"
                        .formatted(Stream.of(0.5, 0.9, 0.99)
                                .map(share -> millis[(int) Math.ceil(share * millis.length) - 1])
                                .toArray());
    }
}
