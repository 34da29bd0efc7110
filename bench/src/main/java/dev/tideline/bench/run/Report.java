package dev.tideline.bench.run;

import dev.tideline.bench.workload.Template;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The percentiles of one run, for each query and each kind. */
public record Report(List<Timing> timings) {
    public void print(PrintStream out) {
        out.printf("%-24s %5s | %-20s | %-20s | %-20s%n", "ms", "", "first row", "90% of rows", "final");
        out.printf("%-24s %5s%s%n", "", "runs", " |    p50    p99  worst".repeat(3));
        by(Template::name).forEach((name, some) -> print(out, name, some));
        by(Template::kind).forEach((kind, some) -> print(out, "kind: " + kind, some));
    }

    /** The main job's number: the geometric mean, over the kinds, of the p99 time to final. */
    public double tail() {
        return geometricMean(by(Template::kind), 0.99);
    }

    /** The geometric mean, over the queries, of the median time to final. */
    public double typical() {
        return geometricMean(by(Template::name), 0.5);
    }

    /** By nearest rank, so it is always a time that was measured. */
    public static double percentile(List<Timing> some, ToDoubleFunction<Timing> measure, double share) {
        double[] sorted = some.stream().mapToDouble(measure).sorted().toArray();
        return sorted[(int) Math.ceil(share * sorted.length) - 1];
    }

    private Map<String, List<Timing>> by(Function<Template, String> label) {
        return timings.stream()
                .collect(Collectors.groupingBy(
                        timing -> label.apply(timing.query().template()), TreeMap::new, Collectors.toList()));
    }

    private static double geometricMean(Map<String, List<Timing>> groups, double share) {
        return Math.exp(groups.values().stream()
                .mapToDouble(some -> Math.log(percentile(some, Timing::toFinal, share)))
                .average()
                .orElseThrow());
    }

    private static void print(PrintStream out, String label, List<Timing> some) {
        out.printf("%-24s %5d", label, some.size());
        for (ToDoubleFunction<Timing> measure :
                List.<ToDoubleFunction<Timing>>of(Timing::firstRow, Timing::mostRows, Timing::toFinal)) {
            out.printf(
                    " | %6.1f %6.1f %6.1f",
                    percentile(some, measure, 0.5), percentile(some, measure, 0.99), percentile(some, measure, 1));
        }
        out.println();
    }
}
