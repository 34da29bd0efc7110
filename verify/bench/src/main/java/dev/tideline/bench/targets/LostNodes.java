package dev.tideline.bench.targets;

import dev.tideline.bench.report.Check;
import dev.tideline.bench.run.FaultInjector;
import dev.tideline.bench.run.Loading;
import dev.tideline.bench.run.Runner;
import dev.tideline.bench.run.Signals;
import dev.tideline.bench.run.Timing;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.workload.Template;
import dev.tideline.cli.LocalCluster;
import dev.tideline.cli.client.StreamingClient;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** A node is killed or frozen while a query runs, again and again. */
record LostNodes(Study study) {
    private enum Fault {
        FROZEN,
        KILLED
    }

    /** @param gapMillis the longest that any lookup took, of those begun in the two seconds after the fault */
    private record Incident(double healthyMillis, Timing hit, boolean struckInTime, double gapMillis) {}

    private static final Duration WATCH = Duration.ofSeconds(2);

    void measure() throws Exception {
        for (Fault fault : Fault.values()) {
            // A killed node takes seconds to come back.
            int incidents = study.effort().rounds(fault == Fault.FROZEN ? 6 : 16);
            repeat(fault, false, incidents);
            repeat(fault, true, Math.max(1, incidents / 2));
        }
    }

    private void repeat(Fault fault, boolean leader, int count) throws Exception {
        String condition = "%s %s mid-query"
                .formatted(leader ? "the leader" : "a node", fault.name().toLowerCase(Locale.ROOT));
        List<Template.Instance> queries =
                new ArrayList<>(study.rounds(study.workload().only(query -> !query.isLookup()), count));
        Collections.shuffle(queries, study.random());
        List<Incident> incidents = new ArrayList<>();
        for (int next = 0; incidents.size() < count; next++) {
            Incident incident = strike(condition, fault, leader, queries.get(next));
            if (incident.struckInTime()) {
                incidents.add(incident);
            }
        }
        double[] gaps =
                incidents.stream().mapToDouble(Incident::gapMillis).sorted().toArray();
        study.scorecard()
                .target(
                        condition,
                        "running queries within 2x + 100 ms",
                        ("%d incidents, each 20-60%% of the way through a query that had just been timed on the healthy cluster."
                                        + " The gap for new queries (the slowest lookup begun in the next two seconds) was %.0f ms at the median and %.0f ms at worst.")
                                .formatted(count, gaps[(count - 1) / 2], gaps[count - 1]),
                        incidents.stream()
                                .map(incident -> Check.within(
                                        incident.hit().query().template().name(),
                                        incident.hit().toFinal(),
                                        incident.healthyMillis(),
                                        2,
                                        100))
                                .toList());
    }

    private Incident strike(String name, Fault fault, boolean leader, Template.Instance query) throws Exception {
        Runner runner = study.runner();
        LocalCluster cluster = study.venue().cluster();
        int leaderNode = leader ? runner.leader() : -1;
        List<Integer> gateway = runner.gateways(1, leaderNode);
        int victim = leader
                ? leaderNode
                : new FaultInjector(study.venue(), gateway, 1, study.random())
                        .anyButGateways()
                        .getFirst();
        ProcessHandle process = cluster.process(victim).orElseThrow();
        List<Timing> before = new ArrayList<>();
        List<Timing> lookups;
        Incident incident;
        try (var _ = study.venue().clientCpus().occupy();
                StreamingClient client = new StreamingClient(cluster.url(gateway.getFirst()));
                StreamingClient newcomer = new StreamingClient(cluster.url(gateway.getFirst()))) {
            for (int run = 0; run < 5; run++) {
                before.add(Timing.of(query, client::run));
            }
            double healthy = new Timings(before).median();
            AtomicLong struckAt = new AtomicLong();
            long due =
                    System.nanoTime() + (long) (healthy * 1e6 * study.random().nextDouble(0.2, 0.6));
            FutureTask<List<Timing>> aftermath = new FutureTask<>(() -> {
                LockSupport.parkNanos(due - System.nanoTime());
                if (fault == Fault.KILLED) {
                    process.destroyForcibly();
                } else {
                    Signals.stop(process);
                }
                struckAt.set(System.nanoTime());
                return lookUp(newcomer, struckAt.get() + WATCH.toNanos());
            });
            Thread.ofPlatform().start(aftermath);
            Timing hit = Timing.of(query, client::run);
            boolean struckInTime = struckAt.get() != 0;
            lookups = aftermath.get();
            incident = new Incident(healthy, hit, struckInTime, new Timings(lookups).worst());
        } finally {
            Signals.resume(process);
            recover(cluster);
        }
        runner.check(name + ": before", new Timings(before));
        runner.check(name + (incident.struckInTime() ? "" : ": too late"), new Timings(List.of(incident.hit())));
        runner.check(name + ": new queries", new Timings(lookups));
        if (fault == Fault.KILLED) {
            study.warmUp(study.workload(), study.effort().warmUp() / 40);
        }
        return incident;
    }

    private List<Timing> lookUp(StreamingClient client, long untilNanos) throws SQLException, InterruptedException {
        List<Timing> timings = new ArrayList<>();
        for (Template.Instance lookup : study.rounds(study.workload().only(Template::isLookup), 100)) {
            if (System.nanoTime() - untilNanos > 0) {
                break;
            }
            timings.add(Timing.of(lookup, client::run));
            Thread.sleep(WATCH.dividedBy(100));
        }
        return timings;
    }

    private void recover(LocalCluster cluster) throws SQLException, InterruptedException {
        cluster.start();
        Loading loading = new Loading(study.workload(), study.venue().urls().reversed());
        while (loading.number("SELECT count(*) FROM system.nodes WHERE state <> 'up'") > 0) {
            Thread.sleep(Duration.ofMillis(100));
        }
        loading.settle();
    }
}
