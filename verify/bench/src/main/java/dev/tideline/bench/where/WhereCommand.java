package dev.tideline.bench.where;

import dev.tideline.bench.day.SentQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "where",
        mixinStandardHelpOptions = true,
        description = {
            "Tells where the time of a run's queries went.",
            "The nodes must have run with TIDELINE_JAVA_OPTIONS=-Dtideline.timeline=TRACE. The limit is the time that a query's"
                    + " tasks computed, shared evenly among all nodes."
        })
public final class WhereCommand implements Callable<Integer> {
    @Option(names = "--record", description = "A working day's record.tsv, for its phases and classes of query.")
    private @Nullable Path recordFile;

    @Option(
            names = "--window",
            paramLabel = "NAME=FROM,TO",
            description = "A stretch to report, in seconds of Unix time.")
    private List<String> stretches = List.of();

    @Parameters(
            paramLabel = "FOLDER",
            arity = "1..*",
            description = "With the nodes' logs, and any watch.log, at any depth.")
    private List<Path> folders = List.of();

    @Override
    public Integer call() throws IOException {
        List<TimeWindow> windows = stretches.stream().map(TimeWindow::parse).toList();
        Logs logs = Logs.read(folders);
        if (logs.jobs().isEmpty()) {
            System.err.println("These logs have no timeline. Start the nodes with -Dtideline.timeline=TRACE.");
            return 2;
        }
        DayWindows day =
                recordFile == null ? DayWindows.NONE : DayWindows.of(SentQuery.allIn(recordFile), logs.queries());
        System.out.print(report(logs, windows, day));
        return 0;
    }

    static String report(Logs logs, List<TimeWindow> stretches, DayWindows day) {
        List<TimeWindow> windows = new ArrayList<>(stretches);
        windows.addAll(day.windows());
        if (windows.isEmpty()) {
            windows.add(new TimeWindow("all", 0, Double.MAX_VALUE));
        }
        List<QueryRun> runs =
                logs.runs().stream().filter(run -> !run.jobs().isEmpty()).toList();
        QueryTable queries = new QueryTable(
                logs.jobs().stream().mapToInt(JobLine::node).max().orElseThrow() + 1);
        MachineTable machines = new MachineTable(logs.counters());
        for (TimeWindow window : windows) {
            runs.stream()
                    .filter(run -> window.holds(run.query().start() / 1e6))
                    .collect(Collectors.groupingBy(
                            run -> day.kinds().getOrDefault(run.query().textHash(), "queries"),
                            TreeMap::new,
                            Collectors.toList()))
                    .forEach((kind, group) -> queries.add(window.name() + ": " + kind, group));
            machines.add(window);
        }
        return queries.text() + (logs.counters().isEmpty() ? "" : "\n" + machines.text());
    }
}
