package dev.tideline.dataflow.protocol;

import dev.tideline.plan.physical.FileAccess;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.OutputForm;
import java.util.List;
import java.util.Optional;

/** How a worker combines the results of several splits into one piece, and where the piece goes. */
public record OutputSpec(OutputForm form, Route route) {
    public sealed interface Route {
        /** To the coordinator, and often if rows can leave early. */
        record Send(boolean early) implements Route {}

        /** Each split's rows are a piece, which the worker keeps until the gateway has had those of all earlier splits. */
        record InTurn() implements Route {}

        /** Kept by the worker, in buckets by these columns, for reducers to fetch. */
        record Hold(List<Integer> keys) implements Route {}

        /** Into segments under this upload. Each split is a piece by itself, which describes them. */
        record Store(long upload, Operation.Write write, Optional<FileAccess.Folder> folder) implements Route {}
    }

    /** Whether a split that is part of two accepted pieces does no harm. */
    boolean idempotent() {
        return form instanceof OutputForm.Partials(var grouping)
                && grouping.calls().stream()
                        .allMatch(call -> call.bind(grouping.input()).idempotent());
    }
}
