package dev.tideline.catalog.state;

import java.util.List;

/**
 * Where a foreign table's rows lie. The table itself never has a segment.
 *
 * @param path a key in the location, or a table's dotted name in the location's catalog
 * @param fields for each column, what it is read from: a Parquet column's name, or an Iceberg field's id
 * @param identity an Iceberg table's UUID, without which its fields' ids mean nothing
 */
public record ForeignFiles(long location, Kind kind, String path, List<String> fields, String identity) {
    public enum Kind {
        PARQUET,
        ICEBERG_FOLDER,
        ICEBERG_CATALOG
    }
}
