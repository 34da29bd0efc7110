package dev.tideline.bench.day;

import dev.tideline.bench.day.RequestResult.Outcome;
import dev.tideline.bench.day.Targets.Target;
import dev.tideline.bench.day.Targets.Verdict;
import dev.tideline.bench.oracle.DayQueries;
import dev.tideline.bench.oracle.Kind;
import dev.tideline.bench.report.Check;
import dev.tideline.bench.report.ReportTable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;

/** A checked run as Markdown, with a last line of name=value pairs for scripts. */
final class DayReport {
    private static final int MAX_ERRORS = 8;

    private final DayRecord run;
    private final Sample day;
    private final Targets targets;
    private final Optional<OnDiskReport> disks;
    private final List<Target> allTargets;

    DayReport(DayRecord run, Sample baseline) {
        this.run = run;
        this.day = new Sample(run.results());
        this.targets = new Targets(day, baseline);
        this.disks = run.onDisk() ? Optional.of(new OnDiskReport(run)) : Optional.empty();
        this.allTargets = disks.map(OnDiskReport::targets).orElseGet(targets::all);
    }

    String text() {
        StringBuilder text = new StringBuilder("## A working day\n\n%,d rows, data seed %d, seed %d. %s\n"
                .formatted(run.rows(), run.dataSeed(), run.querySeed(), run.setUp()));
        text.append(
                "Times are ms from the planned start. A request that failed, was wrong or was cut off takes Infinity.\n");
        for (DayPhase phase : DayPhase.values()) {
            if (phase != DayPhase.WARM && day.in(phase).size() > 0) {
                text.append(phase(phase));
            }
        }
        return text + disks.map(OnDiskReport::text).orElse("") + rates() + errors() + verdicts() + "\n" + lastLine()
                + "\n";
    }

    private String phase(DayPhase phase) {
        Sample all = day.in(phase);
        Sample main = phase == DayPhase.SLOW ? all.ownClients(false) : all;
        ReportTable table = table("class");
        for (RequestClass traffic : RequestClass.values()) {
            addRow(table, traffic.label(), main.of(traffic));
        }
        for (Kind kind : Kind.values()) {
            addRow(table, "ad_hoc " + lowerCase(kind), adHoc(main, kind));
        }
        for (RequestClass traffic : RequestClass.TIMED) {
            addRow(
                    table,
                    "own clients: " + traffic.label(),
                    all.ownClients(true).of(traffic));
        }
        Sample commits = all.of(RequestClass.COMMIT);
        return "\n### %s\n\n%s\n%,d of %,d events saved. %d requests were sent again. The driver was %.1f ms late at p99.\n"
                .formatted(
                        phase.label(),
                        table,
                        events(commits.only(commit -> !commit.reply().isEmpty())),
                        events(commits),
                        all.only(result -> result.tries() > 1).size(),
                        all.percentile(result -> (result.queued() - result.planned()) / 1e6, 0.99));
    }

    private String rates() {
        RateSearch search = RateSearch.of(day.results(), Targets.rateLimit(day, targets.baseline()));
        ReportTable table = table("queries a second");
        search.steps().forEach((rate, step) -> addRow(table, rate.toString(), step));
        return search.steps().isEmpty()
                ? ""
                : "\n### rate\n\n%s\nThe highest rate that held a p99 of %.1f ms: %d a second.\n"
                        .formatted(table, search.limitMillis(), search.highestHeld());
    }

    /** Wrong answers first, then one example of each of the commonest errors. */
    private String errors() {
        String lines = day.only(result -> !result.error().isEmpty()).results().stream()
                .collect(Collectors.groupingBy(
                        result -> result.phase() + result.error().replaceAll("(?<= )\\d+", "")))
                .values()
                .stream()
                .sorted(Comparator.<List<RequestResult>, Outcome>comparing(
                                alike -> alike.getFirst().outcome())
                        .thenComparingInt(alike -> -alike.size()))
                .limit(MAX_ERRORS)
                .map(alike -> "- %d %s in %s: %s\n"
                        .formatted(
                                alike.size(),
                                alike.getFirst().outcome(),
                                alike.getFirst().phase(),
                                alike.getFirst().error().replace('\n', ' ')))
                .collect(Collectors.joining());
        return lines.isEmpty() ? "" : "\n### Errors\n\n" + lines;
    }

    private String verdicts() {
        ReportTable table = new ReportTable("target", "compared with", "measured", "limit", "unit", "result");
        for (Target target : allTargets) {
            Check check = target.check();
            String verdict = switch (target.verdict()) {
                case MET -> "met";
                case MISSED -> target.eventsSaved() ? "MISSED" : "MISSED: events were not saved";
                case NOT_MEASURED -> "not measured";
            };
            table.add(check.label(), check.baseline(), check.measured(), check.limit(), check.unit(), verdict);
        }
        return "\n### Targets\n\n" + table;
    }

    private String lastLine() {
        StringBuilder line = new StringBuilder("requests=" + day.size());
        for (Outcome outcome : List.of(Outcome.WRONG, Outcome.FAILED, Outcome.CUT_OFF)) {
            line.append(
                    " %s=%d".formatted(lowerCase(outcome), targets.unanswered().count(outcome)));
        }
        for (Verdict verdict : Verdict.values()) {
            line.append(" %s=%d"
                    .formatted(
                            lowerCase(verdict),
                            allTargets.stream()
                                    .filter(target -> target.verdict() == verdict)
                                    .count()));
        }
        for (DayPhase phase : DayPhase.values()) {
            if (phase != DayPhase.WARM && !phase.needsDisks() && day.in(phase).size() > 0) {
                line.append(" %s_ms=%.1f".formatted(phase.label(), tail(day.in(phase))));
            }
        }
        return line
                + disks.map(OnDiskReport::figures).orElseGet(() -> " rate=%.0f".formatted(targets.highestRate(day)));
    }

    /** The main job's number: the geometric mean, over the kinds, of the p99 of every client's ad hoc queries. */
    private static double tail(Sample phase) {
        return Math.exp(Arrays.stream(Kind.values())
                .mapToDouble(kind -> Math.log(adHoc(phase, kind).p99()))
                .average()
                .orElseThrow());
    }

    private static Sample adHoc(Sample sample, Kind kind) {
        return sample.of(RequestClass.AD_HOC)
                .only(result -> DayQueries.adHocKind(result.request().number()) == kind);
    }

    private static long events(Sample commits) {
        return commits.results().stream()
                .mapToLong(commit -> commit.request().rows())
                .sum();
    }

    private static ReportTable table(String title) {
        return new ReportTable(title, "count", "median", "p99", "worst", "failed", "wrong", "cut off");
    }

    private static void addRow(ReportTable table, String label, Sample sample) {
        if (sample.size() > 0) {
            table.add(
                    label,
                    sample.size(),
                    sample.percentile(RequestResult::millis, 0.5),
                    sample.p99(),
                    sample.percentile(RequestResult::millis, 1),
                    sample.count(Outcome.FAILED),
                    sample.count(Outcome.WRONG),
                    sample.count(Outcome.CUT_OFF));
        }
    }

    static String lowerCase(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
