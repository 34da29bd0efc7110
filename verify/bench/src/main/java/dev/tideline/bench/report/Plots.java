package dev.tideline.bench.report;

import dev.tideline.bench.run.Timing;
import dev.tideline.bench.run.Timings;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The kinds of picture. Each takes named runs, in the order of the legend. */
public final class Plots {
    private static final int ROW_HEIGHT = 26;
    private static final int DECADE_HEIGHT = 90;
    private static final int DECADES = 3;

    private Plots() {}

    /** A row for each group of queries, with a dot for each run. */
    public static Svg dots(
            String title,
            Map<String, Timings> runs,
            Function<Timings, SortedMap<String, Timings>> groups,
            ToDoubleFunction<Timings> figure) {
        List<SortedMap<String, Timings>> series =
                runs.values().stream().map(groups).toList();
        List<String> rows = List.copyOf(series.getFirst().keySet());
        Svg svg = new Svg(
                title,
                List.copyOf(runs.keySet()),
                series.stream()
                        .flatMap(run -> run.values().stream())
                        .mapToDouble(figure)
                        .summaryStatistics(),
                rows.size() * ROW_HEIGHT);
        for (int row = 0; row < rows.size(); row++) {
            double y = Svg.TOP + (row + 0.5) * ROW_HEIGHT;
            svg.row(y, rows.get(row));
            for (int run = 0; run < series.size(); run++) {
                Timings some = series.get(run).get(rows.get(row));
                if (some != null) {
                    // A little apart, so that equal times do not hide each other.
                    svg.dot(svg.x(figure.applyAsDouble(some)), y + 3 * (run - (series.size() - 1) / 2.0), run);
                }
            }
        }
        return svg;
    }

    /** A row for each size of cluster, and a line through the rows for each series of times. A NaN leaves its dot out. */
    public static Svg curves(String title, List<String> rows, Map<String, double[]> series) {
        Svg svg = new Svg(
                title,
                List.copyOf(series.keySet()),
                series.values().stream()
                        .flatMapToDouble(Arrays::stream)
                        .filter(Double::isFinite)
                        .summaryStatistics(),
                rows.size() * DECADE_HEIGHT);
        IntStream.range(0, rows.size()).forEach(row -> svg.row(Svg.TOP + (row + 0.5) * DECADE_HEIGHT, rows.get(row)));
        int colour = 0;
        for (double[] millis : series.values()) {
            StringBuilder path = new StringBuilder();
            for (int row = 0; row < millis.length; row++) {
                if (Double.isFinite(millis[row])) {
                    double y = Svg.TOP + (row + 0.5) * DECADE_HEIGHT;
                    svg.dot(svg.x(millis[row]), y, colour);
                    path.append("%s%.0f %.0f".formatted(path.isEmpty() ? "M" : "L", svg.x(millis[row]), y));
                }
            }
            svg.curve(path.toString(), colour++);
        }
        return svg;
    }

    /** For each run, the share of its queries that are not yet final, as time goes by. */
    public static Svg tails(String title, Map<String, Timings> runs) {
        Svg svg = new Svg(
                title,
                List.copyOf(runs.keySet()),
                runs.values().stream()
                        .flatMap(run -> run.all().stream())
                        .mapToDouble(Timing::toFinal)
                        .summaryStatistics(),
                DECADES * DECADE_HEIGHT);
        List<String> shares = List.of("all still running", "one in 10", "one in 100", "one in 1,000");
        for (int decade = 0; decade <= DECADES; decade++) {
            svg.row(Svg.TOP + decade * DECADE_HEIGHT, shares.get(decade));
        }
        int series = 0;
        for (Timings run : runs.values()) {
            double[] millis =
                    run.all().stream().mapToDouble(Timing::toFinal).sorted().toArray();
            String steps = IntStream.range(0, millis.length)
                    .mapToObj(ended -> "V%.0fH%.0f"
                            .formatted(
                                    Svg.TOP
                                            + DECADE_HEIGHT
                                                    * Math.min(
                                                            DECADES,
                                                            Math.log10(
                                                                    (double) millis.length / (millis.length - ended))),
                                    svg.x(millis[ended])))
                    .distinct()
                    .collect(Collectors.joining());
            svg.curve("M%d %d%s".formatted(Svg.LEFT, Svg.TOP, steps), series++);
        }
        return svg;
    }
}
