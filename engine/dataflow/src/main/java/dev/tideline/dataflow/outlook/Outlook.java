package dev.tideline.dataflow.outlook;

import dev.tideline.plan.estimate.Range;
import java.util.List;
import java.util.Optional;

/**
 * What is certain about result rows that have not left yet. It stays true however the query goes on, provided that it
 * has an answer at all. Nothing in it is a result row.
 *
 * @param rows the first few, in the result's order if it has one
 * @param others how many more rows are known of
 * @param moreMayAppear whether the result may also have rows of which nothing has been seen
 */
public record Outlook(List<Row> rows, long others, boolean moreMayAppear) {
    public static final Outlook NOTHING = new Outlook(List.of(), 0, true);
    public static final int MOST_ROWS = 10;

    /**
     * @param name the same in every outlook of a query that has this row
     * @param values where each column's final value lies, if the row is in the result
     * @param certain whether it is sure to be in the result
     */
    public record Row(List<Object> name, List<Range> values, boolean certain, Optional<Places> places) {}

    /** Where in a sorted result a row can end up, counting from one. */
    public record Places(long best, long worst) {
        public static final long NO_LIMIT = Long.MAX_VALUE;
    }
}
