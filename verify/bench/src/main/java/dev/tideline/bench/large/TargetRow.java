package dev.tideline.bench.large;

import dev.tideline.bench.report.Check;
import dev.tideline.bench.report.ReportTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One row of the table. It can be printed at any moment, so that a run that is out of time still says what it saw. */
final class TargetRow {
    private final LargeTarget target;
    private final Map<String, Map<String, Check>> checksByGroup = new LinkedHashMap<>();
    private final List<Measurement> failures = new ArrayList<>();
    private int runs;
    private String note = "";
    private boolean complete;

    TargetRow(LargeTarget target) {
        this.target = target;
    }

    /** The summary shows the worst of each group. A check replaces an earlier one with the same label. */
    synchronized void check(String group, Check check) {
        checksByGroup.computeIfAbsent(group, _ -> new LinkedHashMap<>()).put(check.label(), check);
    }

    synchronized void check(Check check) {
        check(check.label(), check);
    }

    /** Counts the run, and says whether it gave the right answer. */
    synchronized boolean accept(Measurement run) {
        runs++;
        if (run.failed()) {
            failures.add(run);
        }
        return !run.failed();
    }

    synchronized void note(String text) {
        note = text;
    }

    synchronized void complete() {
        complete = true;
    }

    synchronized String verdict() {
        if (!failures.isEmpty() || !checks().allMatch(Check::isMet)) {
            return complete ? "MISS" : "MISS, unfinished";
        }
        return runs == 0 && checksByGroup.isEmpty() ? "not measured" : complete ? "met" : "unfinished";
    }

    synchronized String summary() {
        List<String> parts = new ArrayList<>();
        for (Map<String, Check> group : checksByGroup.values()) {
            Check worst = Collections.max(group.values(), Comparator.comparingDouble(Check::strain));
            long missed =
                    group.values().stream().filter(check -> !check.isMet()).count();
            parts.add(brief(worst) + (group.size() > 1 ? " [%d/%d miss]".formatted(missed, group.size()) : ""));
        }
        if (runs > 0) {
            Map<String, Long> reasons = failures.stream()
                    .collect(Collectors.groupingBy(Measurement::failure, TreeMap::new, Collectors.counting()));
            parts.add("%d/%d right%s".formatted(runs - failures.size(), runs, reasons.isEmpty() ? "" : " " + reasons));
        }
        if (!note.isEmpty()) {
            parts.add(note);
        }
        return "%s %s: %s".formatted(target, verdict(), String.join("; ", parts));
    }

    synchronized String details() {
        ReportTable table = new ReportTable("figure", "measured", "limit", "unit", "");
        checks().forEach(check ->
                table.add(check.label(), check.measured(), check.limit(), check.unit(), check.isMet() ? "" : "MISS"));
        failures.forEach(run -> table.add(run.name(), run.failure(), "", "", "MISS"));
        return "## %s%n%n%s%n%n%s%n%n%s%n".formatted(target, target.statement(), summary(), table);
    }

    private Stream<Check> checks() {
        return checksByGroup.values().stream().flatMap(group -> group.values().stream());
    }

    private static String brief(Check check) {
        return "%s %s%s (%s%s)"
                .formatted(
                        check.label(),
                        ReportTable.figure(check.measured()),
                        check.unit(),
                        check.isFloor() ? ">=" : "<=",
                        ReportTable.figure(check.limit()));
    }
}
