package dev.tideline.bench.scale;

import dev.tideline.bench.check.Digest;
import dev.tideline.bench.run.Condition;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.scale.Attempt.Outcome;
import dev.tideline.bench.tally.ExpectedAnswers;
import dev.tideline.bench.workload.Template;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * The client machine's part: it runs one phase, checks every answer, and prints a few lines.
 *
 * @param seconds the longest that a phase may go on starting queries
 * @param clients of a throng
 */
record ScaleDriver(
        Machines machines, ExpectedAnswers answers, RunRecords records, int perKind, int seconds, int clients) {
    static final String HEALTHY = Condition.parse("healthy").settings(0);
    private static final String FAILING = Condition.parse("failing").settings(0.01);

    /** More than any phase gets through. */
    private static final int ENDLESS = 200_000;

    record Measured(List<Attempt> attempts, Usage usage) {
        Timings timings() {
            return Attempt.timings(attempts);
        }
    }

    void run(Phase phase) throws Exception {
        switch (phase) {
            case LOAD -> new Loads(machines, answers.workload()).oversee(records, Duration.ofSeconds(seconds));
            case WARM -> {
                // The crowd shows the compilers what is hot on every gateway. They get the processor only once it has
                // gone.
                measure(phase.label(), analysts(HEALTHY, mix()), 40, seconds / 4);
                measure(phase.label(), analysts(HEALTHY, mix()), 1, seconds * 3 / 4);
            }
            case HEALTHY -> eachKind(phase, HEALTHY);
            case COSTS -> costs();
            case CPU, NETWORK, MOVING, KILLED -> eachKind(phase, FAILING);
            case CROWD -> new PowerLoss(this).measure();
            case THRONG -> {
                List<Attempt> attempts = measure(phase.label(), analysts(HEALTHY, mix()), clients, seconds)
                        .attempts();
                double last = attempts.stream().mapToDouble(Attempt::end).max().orElseThrow();
                records.put("throng_per_hour", Attempt.count(attempts, Outcome.RIGHT) * 3600 / last);
                System.out.printf("  %,.0f right answers an hour%n", records.get("throng_per_hour"));
                printTails(Attempt.timings(attempts));
            }
            case DISK, SLOW_DISK -> disk(phase);
        }
    }

    /** In the mix's own proportions. */
    List<Template.Instance> mix() {
        return answers.like(answers.workload().drawMix(ENDLESS, new Random(answers.seed())));
    }

    Analysts analysts(String settings, List<Template.Instance> queries) {
        return analysts(settings, queries, answers.digests());
    }

    Analysts analysts(String settings, List<Template.Instance> queries, Map<String, Digest> digests) {
        return new Analysts(machines, digests, settings, queries);
    }

    Measured measure(String name, Analysts analysts, int clients, int limit) throws Exception {
        return measure(name, analysts, clients, () -> analysts.seconds() > limit);
    }

    Measured measure(String name, Analysts analysts, int clients, BooleanSupplier enough) throws Exception {
        Usage before = Usage.read(machines);
        List<Attempt> attempts = analysts.run(clients, enough);
        records.keep(name, attempts);
        Timings timings = Attempt.timings(attempts);
        System.out.printf(
                "%s: %d queries by %d in %.0f s; %d wrong, %d failed, %d cut off, %d orphaned; median %.1f, p99 %.1f, worst %.1f ms%n",
                name,
                attempts.size(),
                clients,
                analysts.seconds(),
                Attempt.count(attempts, Outcome.WRONG),
                Attempt.count(attempts, Outcome.FAILED),
                Attempt.count(attempts, Outcome.CUT_OFF),
                Attempt.count(attempts, Outcome.ORPHANED),
                timings.median(),
                timings.p99(),
                timings.worst());
        Usage usage = Usage.read(machines).since(before);
        StringBuilder line = new StringBuilder(
                "  each query, mean/median/most of " + usage.byNode().size() + " nodes:");
        for (Usage.Counter counter : Usage.Counter.values()) {
            double mean = usage.mean(counter) / attempts.size();
            double most = (double) usage.most(counter) / attempts.size();
            records.put(name + "_mean_" + counter.column(), mean);
            records.put(name + "_most_" + counter.column(), most);
            line.append((most < 1000 ? " %s %.1f/%.1f/%.1f" : " %s %.0f/%.0f/%.0f")
                    .formatted(counter.column(), mean, (double) usage.median(counter) / attempts.size(), most));
        }
        System.out.println(line);
        if (clients == 1) {
            int gateway = machines.gateways(1).getFirst();
            System.out.printf(
                    "  at the gateway: messages %.1f, process_ms %.1f%n",
                    (double) usage.of(gateway, Usage.Counter.MESSAGES) / attempts.size(),
                    (double) usage.of(gateway, Usage.Counter.PROCESS_MS) / attempts.size());
        }
        return new Measured(attempts, usage);
    }

    /** Every condition gets the same queries in the same order. */
    private void eachKind(Phase phase, String settings) throws Exception {
        List<Template.Instance> queries =
                answers.like(answers.workload().drawEachKind(perKind, new Random(answers.seed())));
        printTails(
                measure(phase.label(), analysts(settings, queries), 1, seconds).timings());
    }

    private void costs() throws Exception {
        for (Template template : answers.workload().templates()) {
            List<Template.Instance> queries =
                    answers.of(template.name()).stream().limit(perKind).toList();
            measure("costs_" + template.name(), analysts(HEALTHY, queries), 1, seconds);
        }
    }

    private static void printTails(Timings timings) {
        System.out.println("  p99 (queries): "
                + timings.byKind().entrySet().stream()
                        .map(kind -> "%s %.0f (%d)"
                                .formatted(
                                        kind.getKey(),
                                        kind.getValue().p99(),
                                        kind.getValue().count()))
                        .collect(Collectors.joining(", ")));
        System.out.println("  median/worst: "
                + timings.byQuery().entrySet().stream()
                        .map(query -> "%s %.0f/%.0f"
                                .formatted(
                                        query.getKey(),
                                        query.getValue().median(),
                                        query.getValue().worst()))
                        .collect(Collectors.joining(", ")));
    }

    /** A scan of every column, and one of three. The operator keeps the caches cold and caps the disks. */
    private void disk(Phase phase) throws Exception {
        double tableBytes = machines.number("SELECT bytes FROM system.tables WHERE table_name = 'shipment_events'");
        for (String query : List.of(ExpectedAnswers.EVERY_COLUMN.name(), "sum_by_carrier")) {
            String name = phase.label() + "_" + query;
            Measured run = measure(
                    name,
                    analysts(
                            HEALTHY,
                            Collections.nCopies(perKind, answers.of(query).getFirst())),
                    1,
                    seconds / 2);
            double perSecond = 1000 / run.timings().median() / (1 << 20);
            System.out.printf("  each disk read %.1f MiB/s%n", records.get(name + "_mean_disk_read_bytes") * perSecond);
            if (query.equals(ExpectedAnswers.EVERY_COLUMN.name())) {
                records.put(phase.label() + "_scanned_mib_s", tableBytes / machines.count() * perSecond);
                System.out.printf(
                        "  the table's bytes over the nodes and the median time: %.1f MiB/s%n",
                        records.get(phase.label() + "_scanned_mib_s"));
            }
        }
    }
}
