package dev.tideline.bench.where;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** For each window, what the mean machine's processors did, and the busiest one's. */
final class MachineTable {
    private static final double MEGA = 1e6;

    private record Growth(List<Counters> samples) {
        /** Step by step, so that a thread that ends loses only one step's count. */
        long of(String... prefixes) {
            long sum = 0;
            for (String prefix : prefixes) {
                for (int sample = 1; sample < samples.size(); sample++) {
                    sum += samples.get(sample).growthSince(samples.get(sample - 1), prefix);
                }
            }
            return sum;
        }

        long ticks() {
            return of("busy", "idle", "iowait", "steal");
        }

        double seconds() {
            return samples.getLast().unixSeconds() - samples.getFirst().unixSeconds();
        }
    }

    private final List<Counters> counters;
    private final List<String> rows = new ArrayList<>();

    MachineTable(List<Counters> counters) {
        this.counters = counters;
    }

    void add(TimeWindow window) {
        List<Growth> machines = counters.stream()
                .filter(sample -> window.holds(sample.unixSeconds()))
                .sorted(Comparator.comparingDouble(Counters::unixSeconds))
                .collect(Collectors.groupingBy(Counters::node))
                .values()
                .stream()
                .map(Growth::new)
                .filter(growth -> growth.ticks() > 0)
                .toList();
        machines.stream()
                .max(Comparator.comparingDouble(growth -> (double) growth.of("busy") / growth.ticks()))
                .ifPresent(busiest -> {
                    rows.add(row(window.name(), machines));
                    rows.add(row("busiest: node " + busiest.samples.getFirst().node(), List.of(busiest)));
                });
    }

    String text() {
        return "| % of the processors' time | computing | network threads | compilers | collector | other threads | outside the node, sending included "
                + "| withheld | idle | MB/s sent | MB/s read |\n|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|\n"
                + String.join("\n", rows) + "\n";
    }

    private static String row(String name, List<Growth> machines) {
        double percent = 100.0 / machines.stream().mapToLong(Growth::ticks).sum();
        double seconds = machines.stream().mapToDouble(Growth::seconds).sum();
        // Compute threads come and go, so they get all that the process used beside the lasting threads.
        long threads = Math.max(sum(machines, "process"), sum(machines, "thread."));
        long compute = threads - sum(machines, "thread.") + sum(machines, "thread.compute");
        long network = sum(machines, "thread.network");
        long compilers = sum(machines, "thread.CCompiler");
        long collector = sum(machines, "thread.VMThread", "thread.GCThread");
        return "| %s | %.0f | %.0f | %.0f | %.0f | %.0f | %.0f | %.0f | %.0f | %.1f | %.1f |"
                .formatted(
                        name,
                        compute * percent,
                        network * percent,
                        compilers * percent,
                        collector * percent,
                        (threads - compute - network - compilers - collector) * percent,
                        (sum(machines, "busy") - threads) * percent,
                        sum(machines, "steal") * percent,
                        sum(machines, "idle", "iowait") * percent,
                        sum(machines, "sent") / MEGA / seconds,
                        sum(machines, "read") / MEGA / seconds);
    }

    private static long sum(List<Growth> machines, String... prefixes) {
        return machines.stream().mapToLong(growth -> growth.of(prefixes)).sum();
    }
}
