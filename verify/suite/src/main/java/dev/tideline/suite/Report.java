package dev.tideline.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** What a run prints. */
final class Report {
    private static final int LOG_LINES = 120;
    private static final int MAX_LINE_LENGTH = 1000;

    private Report() {}

    /** A failure's cause follows at once, since the run may be stopped before its summary. */
    static String progress(Outcome outcome) {
        return "%-6s %4d s %4d passed  %s%s"
                .formatted(
                        outcome.failed().isEmpty() ? "ok" : "FAILED",
                        outcome.took().toSeconds(),
                        outcome.passed(),
                        outcome.test().id(),
                        outcome.failed().stream().map("\n    "::concat).collect(Collectors.joining()));
    }

    /** Every test that did not run, the end of each failed class's log, every failure, and the counts. */
    static String summary(List<Outcome> outcomes) throws IOException {
        List<String> lines = new ArrayList<>();
        for (Outcome outcome : outcomes) {
            String name = outcome.test().simpleName();
            outcome.skipped().forEach(test -> lines.add("skipped " + name + " " + test));
            if (outcome.ranNothing()) {
                lines.add("skipped " + name + ": it needs --long");
            }
        }
        List<String> failures = new ArrayList<>();
        for (Outcome outcome : outcomes) {
            if (!outcome.failed().isEmpty()) {
                lines.add("\n=== The end of " + outcome.log());
                lines.addAll(endOfLog(outcome));
                lines.add(outcome.setting());
                outcome.failed()
                        .forEach(test -> failures.add(
                                "FAILED %s %s\n    %s".formatted(outcome.test().simpleName(), test, outcome.log())));
            }
        }
        lines.add("");
        lines.addAll(failures);
        lines.add("%d passed, %d failed"
                .formatted(outcomes.stream().mapToInt(Outcome::passed).sum(), failures.size()));
        return String.join("\n", lines);
    }

    private static List<String> endOfLog(Outcome outcome) throws IOException {
        List<String> log =
                new String(Files.readAllBytes(outcome.log()), UTF_8).lines().toList();
        return log.stream()
                .skip(Math.max(0, log.size() - LOG_LINES))
                .map(line -> line.substring(0, Math.min(line.length(), MAX_LINE_LENGTH)))
                .toList();
    }
}
