package dev.tideline.sql.bind;

import dev.tideline.columns.SqlState;
import dev.tideline.sql.typing.WithdrawnForm;
import java.util.function.Supplier;

/** An aggregate or a GROUPING that names only an enclosing query's columns, even through a subquery, belongs to that query. */
final class OuterAggregates {
    private OuterAggregates() {}

    /** Binds a call's arguments, and refuses the call if it is of that kind. */
    static <T> T refusing(Scope scope, Supplier<T> arguments) {
        int ownReads = scope.block().reads();
        int outerReads = scope.outerReads();
        Runnable check = () -> {
            if (scope.block().reads() == ownReads && scope.outerReads() > outerReads) {
                throw WithdrawnForm.OUTER_GROUPING.refusal();
            }
        };
        try {
            T bound = arguments.get();
            check.run();
            return bound;
        } catch (LocatedError failure) {
            // Inside its own query's aggregate, a column need not be a key.
            if (failure.error().state() == SqlState.GROUPING_ERROR) {
                check.run();
            }
            throw failure;
        }
    }
}
