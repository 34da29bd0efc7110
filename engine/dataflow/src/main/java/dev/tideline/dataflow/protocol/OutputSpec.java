package dev.tideline.dataflow.protocol;

import dev.tideline.plan.Plan;
import java.util.List;

/** How a worker combines the results of several splits into one piece, and where the piece goes. */
public record OutputSpec(Form form, Route route) {
    public sealed interface Form {
        /** Plain rows, of which nobody needs more than the limit. */
        record Rows(long limit) implements Form {
            public static final Rows ALL = new Rows(Long.MAX_VALUE);
        }

        record Partials(Plan.Grouped grouping) implements Form {}

        /** Partial states that are already made, and only need merging. */
        record States(Plan.Grouped grouping) implements Form {}

        record Top(Plan.Sort sort) implements Form {}
    }

    public sealed interface Route {
        /** To the coordinator, and often if rows can leave early. */
        record Send(boolean early) implements Route {}

        /** Kept by the worker, in buckets by these columns, for reducers to fetch. */
        record Hold(List<Integer> keys) implements Route {}
    }

    /** Whether a split that is part of two accepted pieces does no harm. */
    boolean idempotent() {
        return form instanceof Form.Partials(var grouping)
                && grouping.calls().stream()
                        .allMatch(call -> call.bind(grouping.input()).idempotent());
    }
}
