package dev.tideline.plan.explain;

import java.util.Locale;

/**
 * What one step did when its query ran. Work that was done twice for a retry or a hedge counts once in its rows and time.
 *
 * @param busyNanos in this step itself, summed over all nodes
 * @param waitedNanos from its first row in to its first row out; for a scan, the time that it waited for late nodes
 * @param doneNanos from the start of the query
 * @param passes more than one if it ran again for late rows of a join, or for more of a recursion; rows add up over them
 * @param reusedRows stored rows that a scan did not read, since earlier queries had left their partial results
 * @param skippedRows those of a scan's rows that were in blocks with no match, of which it needed at most the columns that it tested
 */
public record Figures(
        long rows,
        long busyNanos,
        long waitedNanos,
        long doneNanos,
        int passes,
        long tasks,
        long retries,
        long hedges,
        long reusedRows,
        long skippedRows) {

    String text() {
        String attempts = "; %s, %s, %s"
                .formatted(
                        count(tasks, "task", "tasks"),
                        count(retries, "retry", "retries"),
                        count(hedges, "hedge", "hedges"));
        return count(rows, "row", "rows")
                + (reusedRows == 0 ? "" : " read and " + count(reusedRows, "row", "rows") + " reused")
                + (passes == 1 ? "" : " in " + passes + " passes")
                + ", busy %s ms, waited %s ms, done at %s ms"
                        .formatted(millis(busyNanos), millis(waitedNanos), millis(doneNanos))
                + (tasks == 0 ? "" : attempts)
                + (skippedRows == 0 ? "" : "; " + count(skippedRows, "row", "rows") + " skipped");
    }

    String json() {
        return ("{\"rows\": %s, \"busy_ms\": %s, \"waited_ms\": %s, \"done_ms\": %s,"
                        + " \"passes\": %s, \"tasks\": %s, \"retries\": %s, \"hedges\": %s, \"reused_rows\": %s,"
                        + " \"skipped_rows\": %s}")
                .formatted(
                        rows,
                        millis(busyNanos),
                        millis(waitedNanos),
                        millis(doneNanos),
                        passes,
                        tasks,
                        retries,
                        hedges,
                        reusedRows,
                        skippedRows);
    }

    private static String count(long number, String one, String many) {
        return String.format(Locale.ROOT, "%,d %s", number, number == 1 ? one : many);
    }

    private static String millis(long nanos) {
        return String.format(Locale.ROOT, "%.1f", nanos / 1e6);
    }
}
