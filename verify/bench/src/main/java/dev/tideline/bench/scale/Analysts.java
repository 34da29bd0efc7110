package dev.tideline.bench.scale;

import dev.tideline.bench.check.Digest;
import dev.tideline.bench.run.Runner;
import dev.tideline.bench.run.Timing;
import dev.tideline.bench.scale.Attempt.Outcome;
import dev.tideline.bench.workload.Template;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Clients that each ask again as soon as they are answered. A failure is recorded, and stops nothing. */
final class Analysts {
    /** A query that has not ended this long after its phase did is cut off. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Machines machines;
    private final Map<String, Digest> answers;
    private final String settings;
    private final Queue<Template.Instance> waiting;
    private final Queue<Attempt> attempts = new ConcurrentLinkedQueue<>();
    private final Map<StreamingClient, Integer> connections = new ConcurrentHashMap<>();
    private final Set<StreamingClient> cutOff = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> complaints = new ConcurrentHashMap<>();
    private final long start = System.nanoTime();

    Analysts(Machines machines, Map<String, Digest> answers, String settings, List<Template.Instance> queries) {
        this.machines = machines;
        this.answers = answers;
        this.settings = settings;
        this.waiting = new ConcurrentLinkedQueue<>(queries);
    }

    double seconds() {
        return Runner.secondsSince(start);
    }

    /** Goes on until the queries run out, or it is enough. */
    List<Attempt> run(int clients, BooleanSupplier enough) throws SQLException, InterruptedException {
        List<Integer> gateways = machines.gateways(clients);
        List<Thread> threads = new ArrayList<>();
        for (int client = 0; client < clients; client++) {
            int first = client;
            threads.add(Thread.ofPlatform().daemon().start(() -> {
                for (int turn = first; !waiting.isEmpty() && !enough.getAsBoolean(); turn++) {
                    askThrough(gateways.get(turn % gateways.size()), enough);
                }
            }));
        }
        while (!waiting.isEmpty() && !enough.getAsBoolean()) {
            Thread.sleep(Duration.ofMillis(20));
        }
        Set<Integer> up = awaitAll(threads);
        new TreeMap<>(complaints)
                .entrySet().stream()
                        .limit(8)
                        .forEach(entry -> System.out.printf("  %d x %s%n", entry.getValue(), entry.getKey()));
        return attempts.stream()
                .map(attempt -> new Attempt(
                        attempt.start(),
                        attempt.gateway(),
                        attempt.timing(),
                        blame(attempt.outcome(), up.contains(attempt.gateway()))))
                .sorted(Comparator.comparingDouble(Attempt::start))
                .toList();
    }

    /** Only a gateway that turns out to be dead excuses a connection that was lost or closed. */
    private static Outcome blame(Outcome outcome, boolean gatewayLives) {
        return switch (outcome) {
            case RIGHT, WRONG, FAILED -> outcome;
            case ORPHANED -> gatewayLives ? Outcome.FAILED : Outcome.ORPHANED;
            case CUT_OFF -> gatewayLives ? Outcome.CUT_OFF : Outcome.ORPHANED;
        };
    }

    /** A machine without power says nothing, so its clients are cut off from here. Returns the nodes that are up. */
    private Set<Integer> awaitAll(List<Thread> threads) throws SQLException, InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        for (Thread thread : threads) {
            while (!thread.join(Duration.ofSeconds(5))) {
                Set<Integer> up = System.nanoTime() < deadline ? machines.up() : Set.of();
                connections.forEach((connection, gateway) -> {
                    if (!up.contains(gateway)) {
                        cutOff.add(connection);
                        connection.close();
                    }
                });
            }
        }
        return machines.up();
    }

    private void askThrough(int gateway, BooleanSupplier enough) {
        Template.Instance query = waiting.poll();
        double began = seconds();
        BooleanSupplier wasCutOff = () -> false;
        try (StreamingClient client = new StreamingClient(machines.url(gateway))) {
            wasCutOff = () -> cutOff.contains(client);
            connections.put(client, gateway);
            client.run(settings);
            for (; query != null; query = enough.getAsBoolean() ? null : waiting.poll()) {
                began = seconds();
                try {
                    Timing timing = Timing.of(query, client::run);
                    Digest expected = answers.get(query.sql());
                    boolean right = timing.digest().matches(expected);
                    if (!right) {
                        complaints.merge(
                                "WRONG: %s instead of %s: %s".formatted(timing.digest(), expected, query.sql()),
                                1,
                                Integer::sum);
                    }
                    attempts.add(new Attempt(began, gateway, timing, right ? Outcome.RIGHT : Outcome.WRONG));
                } catch (SQLException failure) {
                    if (client.isClosed()) {
                        throw failure;
                    }
                    failed(query, began, gateway, failure);
                }
            }
        } catch (SQLException failure) {
            if (query != null && wasCutOff.getAsBoolean()) {
                unanswered(query, began, gateway, Outcome.CUT_OFF);
            } else if (query != null) {
                failed(query, began, gateway, failure);
            }
            LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
        }
    }

    private void failed(Template.Instance query, double began, int gateway, SQLException failure) {
        String reason = "%s: %s %s"
                .formatted(
                        query.template().name(),
                        failure.getSQLState(),
                        String.valueOf(failure.getMessage()).replaceAll("\\d+", "N"));
        complaints.merge(reason.substring(0, Math.min(reason.length(), 200)), 1, Integer::sum);
        unanswered(query, began, gateway, Machines.isConnectionLost(failure) ? Outcome.ORPHANED : Outcome.FAILED);
    }

    private void unanswered(Template.Instance query, double began, int gateway, Outcome outcome) {
        double millis = (seconds() - began) * 1000;
        attempts.add(
                new Attempt(began, gateway, new Timing(query, millis, millis, millis, Digest.ofCount(0)), outcome));
    }
}
