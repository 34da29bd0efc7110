package dev.tideline.bench.run;

import dev.tideline.bench.workload.Template;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Some timed queries, and their percentiles. */
public record Timings(List<Timing> all) {
    public SortedMap<String, Timings> byQuery() {
        return by(Template::name);
    }

    public SortedMap<String, Timings> byKind() {
        return by(Template::kind);
    }

    public Timings only(Predicate<Template> wanted) {
        return new Timings(all.stream()
                .filter(timing -> wanted.test(timing.query().template()))
                .toList());
    }

    public int count() {
        return all.size();
    }

    /** By nearest rank, so it is always a time that was measured. */
    public double percentile(ToDoubleFunction<Timing> measure, double share) {
        double[] sorted = all.stream().mapToDouble(measure).sorted().toArray();
        return sorted[(int) Math.ceil(share * sorted.length) - 1];
    }

    public double median() {
        return percentile(Timing::toFinal, 0.5);
    }

    public double p99() {
        return percentile(Timing::toFinal, 0.99);
    }

    public double worst() {
        return percentile(Timing::toFinal, 1);
    }

    /** The main job's number: the geometric mean, over the kinds, of the p99 time to final. */
    public double tail() {
        return geometricMean(byKind(), Timings::p99);
    }

    /** The geometric mean, over the queries, of the median time to final. */
    public double typical() {
        return typical(Timing::toFinal);
    }

    public double typical(ToDoubleFunction<Timing> measure) {
        return geometricMean(byQuery(), some -> some.percentile(measure, 0.5));
    }

    public void print(PrintStream out) {
        out.printf("%-24s %5s | %-20s | %-20s | %-20s%n", "ms", "", "first row", "90% of rows", "final");
        out.printf("%-24s %5s%s%n", "", "runs", " |    p50    p99  worst".repeat(3));
        byQuery().forEach((name, some) -> some.printLine(out, name));
        byKind().forEach((kind, some) -> some.printLine(out, "kind: " + kind));
    }

    private void printLine(PrintStream out, String label) {
        out.printf("%-24s %5d", label, count());
        for (ToDoubleFunction<Timing> measure :
                List.<ToDoubleFunction<Timing>>of(Timing::firstRow, Timing::mostRows, Timing::toFinal)) {
            out.printf(
                    " | %6.1f %6.1f %6.1f",
                    percentile(measure, 0.5), percentile(measure, 0.99), percentile(measure, 1));
        }
        out.println();
    }

    private SortedMap<String, Timings> by(Function<Template, String> label) {
        return all.stream()
                .collect(Collectors.groupingBy(
                        timing -> label.apply(timing.query().template()),
                        TreeMap::new,
                        Collectors.collectingAndThen(Collectors.toList(), Timings::new)));
    }

    private static double geometricMean(Map<String, Timings> groups, ToDoubleFunction<Timings> figure) {
        return Math.exp(groups.values().stream()
                .mapToDouble(figure)
                .map(Math::log)
                .average()
                .orElseThrow());
    }
}
