package dev.tideline.operators.window;

import dev.tideline.columns.Batch;
import dev.tideline.plan.WindowCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The sorted rows whose results are wanted, from one up to another. The rest are there only to be looked at, and some of
 * those may have been left out.
 */
record WantedRows(long from, long to, Map<WindowCall.Total, List<Gap>> gaps) {
    static final WantedRows WHOLE = new WantedRows(0, Long.MAX_VALUE, Map.of());

    /** @param state one row: an aggregate's state over the rows that were left out */
    record Gap(long nextRow, Batch state) {}

    /** The same, counting from a later row. */
    WantedRows after(long rows) {
        Map<WindowCall.Total, List<Gap>> moved = new HashMap<>();
        gaps.forEach((total, its) -> moved.put(
                total,
                its.stream()
                        .filter(gap -> gap.nextRow > rows)
                        .map(gap -> new Gap(gap.nextRow - rows, gap.state))
                        .toList()));
        return new WantedRows(from - rows, to - rows, moved);
    }

    List<Gap> gapsOf(WindowCall.Total total) {
        return gaps.getOrDefault(total, List.of());
    }
}
