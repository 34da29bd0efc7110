package dev.tideline.plan.estimate;

import dev.tideline.columns.table.Table;
import java.util.Map;
import java.util.Optional;

/** The samples by which one query is planned. Only its speed may depend on them. */
public record Samples(Map<Long, TableSample> byTableId) {
    public static final Samples NONE = new Samples(Map.of());

    Optional<TableSample> of(Table table) {
        return Optional.ofNullable(byTableId.get(table.id()))
                .filter(sample -> sample.table().equals(table));
    }
}
