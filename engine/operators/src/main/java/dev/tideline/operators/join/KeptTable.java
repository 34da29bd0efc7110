package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.operators.state.Reservation;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The dense table that was last made of some rows which never change, so that later joins to them need not build it again.
 * It must be used with those rows only. Thread-safe.
 */
public final class KeptTable {
    private volatile @Nullable DenseTable kept;

    public long bytes() {
        DenseTable table = kept;
        return table == null ? 0 : table.retainedBytes();
    }

    /** Empty if the join or its rows do not suit. The query is charged for a table whether or not it builds it. */
    Optional<DirectTable> tableFor(JoinShape shape, List<Batch> right, Reservation memory) {
        Optional<DenseTable> table = Optional.ofNullable(kept)
                .flatMap(old -> old.sharedWith(shape))
                .or(() -> DenseTable.of(shape, right, memory));
        table.ifPresent(made -> {
            memory.resize(made.retainedBytes());
            kept = made;
        });
        return table.map(DirectTable.class::cast);
    }
}
