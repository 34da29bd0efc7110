package dev.tideline.bench.peers;

import dev.tideline.bench.check.Reference;
import dev.tideline.bench.run.Venue;
import dev.tideline.bench.workload.GeneratedTable;
import dev.tideline.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A workload's tables as Parquet, a folder for each. Large tables are up to 64 files in arrival order, which suits
 * Trino twice as well as a file for each partition does. Closing it deletes them.
 */
public record ParquetCopy(Path folder) implements AutoCloseable {
    private static final int MOST_FILES = 64;

    public static ParquetCopy write(Reference reference, Workload workload, Path parent, String compression)
            throws IOException {
        Path folder = Files.createTempDirectory(parent, "parquet-").toAbsolutePath();
        for (GeneratedTable table : workload.tables()) {
            Path files = Files.createDirectory(folder.resolve(table.name()));
            int count = Math.clamp(table.rows() / 500_000, 1, MOST_FILES);
            IntStream.range(0, count).parallel().forEach(file -> {
                try {
                    reference.execute(
                            "COPY (FROM %s WHERE rowid >= %d AND rowid < %d) TO '%s/%02d.parquet' (COMPRESSION %s, ROW_GROUP_SIZE 1000000)"
                                    .formatted(
                                            table.name(),
                                            table.rows() * file / count,
                                            table.rows() * (file + 1) / count,
                                            files,
                                            file,
                                            compression));
                } catch (SQLException failure) {
                    throw new IllegalStateException(failure);
                }
            });
        }
        return new ParquetCopy(folder);
    }

    public long bytes() throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.filter(Files::isRegularFile)
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }

    @Override
    public void close() {
        Venue.delete(folder);
    }
}
