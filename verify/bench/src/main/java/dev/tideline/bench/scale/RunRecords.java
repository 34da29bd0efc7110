package dev.tideline.bench.scale;

import dev.tideline.bench.check.Digest;
import dev.tideline.bench.run.Timing;
import dev.tideline.bench.run.Timings;
import dev.tideline.bench.workload.Template;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What was measured on one cluster: a CSV file for each run of a phase, and figures.csv. Nothing is overwritten. Reports take the figures and
 * times of a phase's last run, and the wrong answers and failures of all.
 */
record RunRecords(Path folder) {
    private static final String FIGURES = "figures.csv";

    void put(String name, double value) {
        write(FIGURES, List.of("%s,%.3f".formatted(name, value)));
    }

    /** NaN if it was not measured. */
    double get(String name) {
        return lines(FIGURES).stream()
                .filter(line -> line.startsWith(name + ","))
                .mapToDouble(line -> Double.parseDouble(line.split(",")[1]))
                .reduce(Double.NaN, (_, later) -> later);
    }

    void keep(String phase, List<Attempt> attempts) {
        List<String> lines =
                new ArrayList<>(List.of("start_s,gateway,query,kind,rows,first_row_ms,most_rows_ms,final_ms,outcome"));
        for (Attempt attempt : attempts) {
            Timing timing = attempt.timing();
            Template template = timing.query().template();
            lines.add("%.3f,%d,%s,%s,%d,%.2f,%.2f,%.2f,%s"
                    .formatted(
                            attempt.start(),
                            attempt.gateway(),
                            template.name(),
                            template.kind(),
                            timing.digest().rows(),
                            timing.firstRow(),
                            timing.mostRows(),
                            timing.toFinal(),
                            attempt.outcome()));
        }
        write(file(phase, runs(phase) + 1), lines);
    }

    /** Empty if the phase was not run. */
    List<Attempt> last(String phase) {
        return read(file(phase, runs(phase)));
    }

    Timings timings(String phase) {
        return Attempt.timings(last(phase));
    }

    List<String> phases() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith("-1.csv"))
                    .map(name -> name.replace("-1.csv", ""))
                    .sorted()
                    .toList();
        }
    }

    List<Attempt> ofAllRuns(String phase) {
        return Stream.iterate(1, run -> run <= runs(phase), run -> run + 1)
                .flatMap(run -> read(file(phase, run)).stream())
                .toList();
    }

    int runs(String phase) {
        int runs = 0;
        while (Files.exists(folder.resolve(file(phase, runs + 1)))) {
            runs++;
        }
        return runs;
    }

    private static String file(String phase, int run) {
        return phase + "-" + run + ".csv";
    }

    private List<Attempt> read(String file) {
        return lines(file).stream()
                .skip(1)
                .map(line -> line.split(","))
                .map(fields -> new Attempt(
                        Double.parseDouble(fields[0]),
                        Integer.parseInt(fields[1]),
                        new Timing(
                                new Template.Instance(new Template(fields[2], 0, "", fields[3], ""), ""),
                                Double.parseDouble(fields[5]),
                                Double.parseDouble(fields[6]),
                                Double.parseDouble(fields[7]),
                                Digest.ofCount(Long.parseLong(fields[4]))),
                        Attempt.Outcome.valueOf(fields[8])))
                .toList();
    }

    private List<String> lines(String file) {
        try {
            return Files.exists(folder.resolve(file)) ? Files.readAllLines(folder.resolve(file)) : List.of();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void write(String file, List<String> lines) {
        try {
            Files.write(
                    Files.createDirectories(folder).resolve(file),
                    lines,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
