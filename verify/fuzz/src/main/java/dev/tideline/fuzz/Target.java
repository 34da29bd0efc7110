package dev.tideline.fuzz;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** Something that takes bytes from outside. */
interface Target {
    enum Kind {
        SQL_PORT,
        INTERNAL_PORT,
        CATALOG,
        PARQUET,
        CSV,
        SEGMENT;

        Target open(Path scratch) throws Exception {
            return switch (this) {
                case SQL_PORT -> new SqlPort(LiveCluster.in(scratch));
                case INTERNAL_PORT -> new InternalPort(LiveCluster.in(scratch));
                case CATALOG -> new CatalogCommands();
                case PARQUET -> new ParquetFile(scratch);
                case CSV -> new CsvFile(scratch);
                case SEGMENT -> new SegmentFile();
            };
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /** Good inputs to start from. They are made afresh, so they follow the formats as those change. */
    List<byte[]> seeds() throws Exception;

    /** Returns if the input was accepted, or refused with a clear error. Anything thrown is a finding. */
    void take(byte[] input) throws Exception;

    /** Checks what is too slow to check after each input. */
    default void audit() throws Exception {}
}
