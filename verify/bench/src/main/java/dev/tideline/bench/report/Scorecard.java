package dev.tideline.bench.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Prints each result as it comes, and in the end saves them all as targets.md, beside the plots. */
public final class Scorecard {
    private final Path folder;
    private final ReportTable verdicts =
            new ReportTable("condition", "target", "result", "nearest to its limit, or furthest past it");
    private final StringBuilder details = new StringBuilder();
    private final Set<String> plots = new LinkedHashSet<>();
    private final boolean brief;
    private int missed;

    public Scorecard(Path folder) {
        this(folder, false);
    }

    /** @param brief prints only the verdicts */
    public Scorecard(Path folder, boolean brief) {
        this.folder = folder;
        this.brief = brief;
    }

    /** @param basis how it was measured, and on how many queries */
    public void target(String condition, String target, String basis, List<Check> checks) {
        if (checks.isEmpty()) {
            return;
        }
        ReportTable table = new ReportTable("", "baseline", "measured", "limit", "unit", "result");
        checks.forEach(check -> table.add(
                check.label(),
                check.baseline(),
                check.measured(),
                check.limit(),
                check.unit(),
                check.isMet() ? "met" : "MISSED"));
        note(condition + ": " + target, basis, table);
        long misses = checks.stream().filter(check -> !check.isMet()).count();
        missed += misses == 0 ? 0 : 1;
        String result = misses == 0
                ? "met"
                : checks.size() == 1 ? "MISSED" : "MISSED in %d of %d".formatted(misses, checks.size());
        verdicts.add(
                condition,
                target,
                result,
                Collections.max(checks, Comparator.comparingDouble(Check::strain))
                        .summary());
    }

    /** What could not be measured is not met. */
    public void failed(String part, Exception failure) {
        failure.printStackTrace();
        notMeasured(part, failure.toString().lines().findFirst().orElseThrow());
    }

    public void notMeasured(String part, String reason) {
        missed++;
        verdicts.add(part, "", "NOT MEASURED", reason);
    }

    /** Figures that have no target. */
    public void note(String title, String basis, ReportTable table) {
        String text = "\n### %s\n\n%s\n\n%s".formatted(title, basis, table);
        System.out.print(brief ? "" : text);
        details.append(text);
    }

    /** Replaces any earlier plot of this name. */
    public void plot(String name, Svg picture) throws IOException {
        Files.writeString(folder.resolve(name + ".svg"), picture.toString());
        plots.add("\n![%s](%s.svg)\n".formatted(name, name));
    }

    /** Returns the number of targets missed. */
    public int finish(String setUp) throws IOException {
        String summary = "## Targets\n\n%s\n\n%s".formatted(setUp, verdicts);
        Files.writeString(folder.resolve("targets.md"), summary + String.join("", plots) + details);
        System.out.printf("%n%s%nThe tables, plots and timings are in %s. Targets missed:%n", summary, folder);
        return missed;
    }
}
