package dev.tideline.columns.table;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.PlaceLimit;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.util.ArrayList;
import java.util.List;

/** Holds places to their columns' shapes and SRIDs. */
final class PlaceLimits {
    private PlaceLimits() {}

    static Batch fit(Table table, Batch batch) {
        List<Vector> vectors = new ArrayList<>(batch.columns());
        for (int index = 0; index < vectors.size(); index++) {
            Column column = table.columns().get(index);
            if (!column.placeLimit().equals(PlaceLimit.NONE)) {
                vectors.set(index, fit(vectors.get(index), batch.size(), column, index));
            }
        }
        return new Batch(batch.size(), vectors);
    }

    private static Vector fit(Vector places, int rows, Column column, int index) {
        PlaceLimit limit = column.placeLimit();
        VectorBuilder fitted = new VectorBuilder(column.type());
        for (int row = 0; row < rows; row++) {
            try {
                fitted.add(places.isNull(row) ? null : limit.fit(Utf8Span.of(places, row)));
            } catch (SqlException misfit) {
                Tentative.requireCausedByValues(misfit);
                throw new BadRowException(
                        misfit.state(),
                        "%s in column \"%s\"".formatted(misfit.getMessage(), column.name()),
                        row,
                        index);
            }
        }
        return fitted.build();
    }
}
