package dev.tideline.server.source;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.SourceDefinition;
import dev.tideline.columns.table.Table;
import dev.tideline.server.kafka.KafkaMessage;
import java.util.List;

/** What messages take once they are rows. A short one may become 1,600 columns, in each of several tables. */
final class RowSizes {
    private RowSizes() {}

    /** How many of the first messages fit. At least one does, if there is any. */
    static int fitting(List<KafkaMessage> messages, long maxBytes, SourceDefinition source, CatalogState state) {
        long bytesOfEach = source.targets().stream()
                .flatMap(target -> state.table(target.table()).stream())
                .mapToLong(content -> bytesOfEmptyRow(content.table(), state))
                .sum();
        long copies = source.targets().stream()
                .mapToLong(target -> 1
                        + target.fields().stream()
                                .filter(field -> field.origin().path().isEmpty())
                                .count())
                .sum();
        int count = 0;
        for (long bytes = 0; count < messages.size() && (count == 0 || bytes < maxBytes); count++) {
            bytes += bytesOfEach + copies * messages.get(count).bytes();
        }
        return count;
    }

    private static long bytesOfEmptyRow(Table table, CatalogState state) {
        return (long) Long.BYTES * table.columns().size()
                + state.directory().details(CatalogObject.of(table)).defaults().values().stream()
                        .mapToLong(value -> value.text().length())
                        .sum();
    }
}
