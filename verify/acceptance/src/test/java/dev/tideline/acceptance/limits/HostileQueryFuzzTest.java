package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Hostile statements on the smallest nodes there are, each stopped after half a second by a timeout or a cancel. Each must
 * end cleanly, on the gateway and on the workers, while {@link Bystanders} get every answer. Try others with
 * {@code -DfirstSeed=N -Dseeds=N}.
 */
class HostileQueryFuzzTest {
    private static final Duration RUN_FOR = Duration.ofMillis(Long.getLong("runMillis", 500));

    /** The aim is a second, and the worst is printed. This allows for a machine that is busy with other tests. */
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    private static final String LONG_TEXT = "replace(lpad(x::text, 60000, 'a'), 'a', repeat('a', 50))";

    private static final List<String> KNOWN = List.of(
            "SELECT count(*) FROM texts WHERE t ~ '((a{1000}){1000}){1000}'",
            "SELECT count(*) FROM small WHERE " + LONG_TEXT + " ~ '(a|aa){0,900}b'",
            "SELECT count(*) FROM small WHERE " + LONG_TEXT + " LIKE '%' || repeat('a_', 30000) || 'b%'",
            "SELECT " + LONG_TEXT.replace("x::text", "''") + " LIKE '%' || repeat('a_', 30000) || 'b%'",
            "SELECT max(%s x %s) FROM small".formatted("nullif(".repeat(60), ", 3)".repeat(60)),
            "SELECT max(x) FROM %s small %s WHERE x > 3"
                    .formatted("(SELECT x + x - x AS x FROM ".repeat(40), ") t".repeat(40)),
            "SELECT count(*) FROM texts WHERE t ~* '[\u0400-\u2000]'",
            "SELECT count(*) FROM small WHERE x = 1" + " OR x BETWEEN 1 AND 2".repeat(2500),
            "SELECT count(*) FROM texts WHERE " + Tables.list(3000, " OR ", n -> "t ~ '(x{999}){9}" + n + "'"));

    private final List<String> findings = new ArrayList<>();
    private final Map<String, Integer> outcomes = new TreeMap<>();
    private long answers;
    private Duration slowestStop = Duration.ZERO;
    private Duration slowestBystander = Duration.ZERO;

    @Test
    void knownAndRandomStatementsHarmNobody() throws Exception {
        attack(KNOWN, 0, 25);
    }

    @Test
    @Tag("long")
    void manyMore() throws Exception {
        attack(List.of(), Long.getLong("firstSeed", 25), Long.getLong("seeds", 600));
    }

    private void attack(List<String> known, long firstSeed, long seeds) throws Exception {
        // Known statements take the numbers before the first seed.
        for (long seed = firstSeed - known.size(); seed < firstSeed + seeds; ) {
            try (TestCluster cluster = TestCluster.start(5, "512m")) {
                Tables.createNumbers(cluster, 200);
                Tables.createTexts(cluster, 2000);
                boolean fit = true;
                try (Bystanders bystanders = new Bystanders(cluster)) {
                    for (; fit && seed < firstSeed + seeds; seed++) {
                        String sql = seed < firstSeed
                                ? known.get((int) (firstSeed - seed - 1))
                                : new HostileQueries(seed).next();
                        fit = isSurvived(cluster, bystanders, seed, sql);
                    }
                    answers += bystanders.answers();
                }
                if (fit) {
                    Freed.await(cluster);
                } else {
                    printBusyThreads(cluster);
                }
            }
        }
        System.out.printf(
                "%s; slowest stop %s; %d answers to bystanders, the slowest in %s%n",
                outcomes, slowestStop, answers, slowestBystander);
        assertThat(findings).isEmpty();
        assertThat(answers).isPositive();
    }

    private static void printBusyThreads(TestCluster cluster) throws IOException {
        String jstack =
                Path.of(System.getProperty("java.home"), "bin", "jstack").toString();
        for (int node : cluster.local().nodes()) {
            Optional<ProcessHandle> process = cluster.local().process(node);
            if (process.isEmpty()) {
                System.out.println(Files.readString(cluster.local().log(node)));
                continue;
            }
            String threads = String.join(
                    "\n", Finished.run("", jstack, "" + process.get().pid()).lines());
            Stream.of(threads.split("\n(?=\")"))
                    .filter(thread -> thread.matches("(?s)\"(compute|client|deep-statement).*RUNNABLE.*")
                            && !thread.contains("Net.poll"))
                    .forEach(thread -> thread.lines().limit(16).forEach(System.out::println));
        }
    }

    /** Returns whether the cluster is fit for another. */
    private boolean isSurvived(TestCluster cluster, Bystanders bystanders, long seed, String sql) throws Exception {
        long startedAt = System.nanoTime();
        String outcome = run(cluster, seed, sql);
        outcomes.merge(outcome.substring(0, 5), 1, Integer::sum);
        List<String> wrong = new ArrayList<>();
        if (outcome.matches("(?s)(XX|08|58|never).*")) {
            wrong.add(outcome);
        }
        boolean stopped = !outcome.startsWith("never") && (outcome.equals("final") || awaitRest(cluster, bystanders));
        if (!stopped) {
            wrong.add("The work went on");
        }
        Duration late = Duration.ofNanos(System.nanoTime() - startedAt).minus(RUN_FOR);
        Duration bystander = bystanders.takeSlowest();
        slowestStop = late.compareTo(slowestStop) > 0 ? late : slowestStop;
        slowestBystander = bystander.compareTo(slowestBystander) > 0 ? bystander : slowestBystander;
        wrong.addAll(bystanders.takeComplaints());
        String summary = "Seed %d, %d characters: %.200s ... %s"
                .formatted(seed, sql.length(), sql, sql.substring(Math.max(0, sql.length() - 150)));
        if (!wrong.isEmpty() || late.toSeconds() >= 1) {
            System.out.printf("%s%n  stopped %s late with %.100s; %.300s%n", summary, late, outcome, wrong);
        }
        wrong.forEach(finding -> findings.add("%s: %.300s".formatted(summary, finding)));
        return stopped
                && cluster.local().nodes().stream()
                        .allMatch(node -> cluster.local().process(node).isPresent());
    }

    private static String run(TestCluster cluster, long seed, String sql)
            throws SQLException, IOException, InterruptedException, ExecutionException {
        try (StreamingClient client = new StreamingClient(cluster.url(Math.floorMod(seed, 5)))) {
            boolean byTimeout = seed % 2 == 0;
            client.run("SET statement_timeout = " + (byTimeout ? RUN_FOR.toMillis() : 0));
            CompletableFuture<String> outcome = CompletableFuture.supplyAsync(() -> {
                try {
                    client.run(sql);
                    return "final";
                } catch (SQLException error) {
                    return error.getSQLState() + " " + error.getMessage();
                }
            });
            // A cancel that arrives before its statement is rightly ignored, so it is repeated.
            for (Duration waited = Duration.ZERO;
                    waited.compareTo(PATIENCE.plus(RUN_FOR)) < 0;
                    waited = waited.plus(RUN_FOR)) {
                try {
                    return outcome.get(RUN_FOR.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException _) {
                    if (!byTimeout) {
                        client.cancel();
                    }
                }
            }
            return "never ended";
        }
    }

    /** The bystanders pause, since on cold nodes their work alone would pass for the statement's. */
    private static boolean awaitRest(TestCluster cluster, Bystanders bystanders) throws InterruptedException {
        long end = System.nanoTime() + PATIENCE.toNanos();
        if (!bystanders.pause(PATIENCE.toNanos())) {
            return false;
        }
        try {
            return restsBefore(end, cluster);
        } finally {
            bystanders.resume();
        }
    }

    /** Waits until no node's compute threads are busy for a fifth of the time. */
    private static boolean restsBefore(long end, TestCluster cluster) throws InterruptedException {
        String reading = "SELECT compute_ms FROM system.activity ORDER BY node";
        while (System.nanoTime() < end) {
            try {
                List<String> before = cluster.query(0, reading);
                Thread.sleep(100);
                List<String> after = cluster.query(0, reading);
                if (before.size() == 5
                        && after.size() == 5
                        && cluster.local().nodes().stream()
                                .allMatch(node ->
                                        Long.parseLong(after.get(node)) - Long.parseLong(before.get(node)) < 20)) {
                    return true;
                }
            } catch (SQLException _) {
                return false;
            }
        }
        return false;
    }
}
