package dev.tideline.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Parquet files, starting from those that DuckDB writes with each codec and both generations of encodings. */
record ParquetFile(Path scratch) implements Target {
    private static final List<String> COLUMNS = List.of(
            "nullif(k, 3)::INTEGER AS i, k % 2 = 0 AS b",
            "'depot ' || k % 3 AS s, k * 1000003 AS l",
            "'é' || k AS s, k / 7 AS f",
            "(k / 4)::DECIMAL(9,2) AS n, (k / 4)::DECIMAL(30,4) AS w, k::FLOAT AS f",
            "DATE '2026-01-01' + k::INTEGER AS d, make_timestamp(k * 1000000007) AS t, k::UBIGINT AS l");

    @Override
    public List<byte[]> seeds() throws SQLException, IOException {
        List<byte[]> files = new ArrayList<>();
        Path file = scratch.resolve("seed.parquet");
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duck.createStatement()) {
            for (String columns : COLUMNS) {
                for (String codec : List.of("uncompressed", "snappy", "zstd", "gzip", "lz4_raw")) {
                    for (String version : List.of("V1", "V2")) {
                        statement.execute(
                                "COPY (SELECT %s FROM range(40) r(k)) TO '%s' (COMPRESSION '%s', PARQUET_VERSION %s)"
                                        .formatted(columns, file, codec, version));
                        files.add(Files.readAllBytes(file));
                    }
                }
            }
        }
        return files;
    }

    @Override
    public void take(byte[] input) throws IOException {
        Sample.load(scratch.resolve("input.parquet"), input);
    }
}
