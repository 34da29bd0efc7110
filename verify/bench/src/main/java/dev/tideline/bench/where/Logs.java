package dev.tideline.bench.where;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The lines of a run's logs that tell of its time. */
record Logs(List<QueryLine> queries, List<JobLine> jobs, List<Counters> counters) {
    private static final String QUERY = "TimelineLog: query ";
    private static final String JOB = "TimelineLog: job ";

    /** No two clocks differ by as much. It tells a query from one that had its number before a restart. */
    private static final long SLACK_MICROS = 2_000_000;

    private record Key(int gateway, long number) {}

    /** Reads every file in these folders whose name ends in {@code .log}. */
    static Logs read(List<Path> folders) throws IOException {
        Logs logs = new Logs(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (Path folder : folders) {
            try (Stream<Path> files = Files.walk(folder)) {
                for (Path file :
                        files.filter(path -> path.toString().endsWith(".log")).toList()) {
                    try (BufferedReader lines =
                            new BufferedReader(new InputStreamReader(Files.newInputStream(file), UTF_8))) {
                        lines.lines().forEach(logs::add);
                    }
                }
            }
        }
        return logs;
    }

    void add(String line) {
        if (line.contains(JOB)) {
            jobs.add(JobLine.of(numbersAfter(JOB, line)));
        } else if (line.contains(QUERY)) {
            queries.add(QueryLine.of(numbersAfter(QUERY, line)));
        } else if (line.startsWith("watch ")) {
            counters.add(Counters.parse(line));
        }
    }

    /** Each query with its jobs, all by its gateway's clock. */
    List<QueryRun> runs() {
        Map<Key, List<JobLine>> byQuery =
                jobs.stream().collect(Collectors.groupingBy(job -> new Key(job.gateway(), job.query())));
        List<QueryRun> runs = queries.stream()
                .map(query -> new QueryRun(
                        query,
                        byQuery.getOrDefault(new Key(query.gateway(), query.number()), List.of()).stream()
                                .filter(job -> job.start() > query.start() - SLACK_MICROS
                                        && job.start() < query.start() + query.elapsed() + SLACK_MICROS)
                                .toList()))
                .toList();
        ClockOffsets clocks = ClockOffsets.of(runs);
        return runs.stream().map(clocks::aligned).toList();
    }

    private static long[] numbersAfter(String mark, String line) {
        return Arrays.stream(line.substring(line.indexOf(mark) + mark.length()).split(" ", -1))
                .mapToLong(Long::parseLong)
                .toArray();
    }
}
