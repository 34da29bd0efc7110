package dev.tideline.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.SqlException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds the Parquet reader against DuckDB's and pyarrow's. */
class ParquetFilesTest {
    private static final TestTable ALL_TYPES = TestTable.of(
            "i integer, l bigint, f double, s text, b boolean, d date, t timestamp, n decimal(9,2), w decimal(30,4)");
    private static final List<String> CODECS = List.of("uncompressed", "snappy", "gzip", "zstd", "brotli", "lz4_raw");

    @TempDir
    Path folder;

    @AutoClose
    private final Connection duck;

    ParquetFilesTest() throws SQLException {
        duck = DriverManager.getConnection("jdbc:duckdb:");
    }

    /** For a longer run, give -Dseeds=5000. */
    @Test
    void generatedFilesGiveTheRowsThatDuckDbReads() throws Exception {
        for (int seed = 0; seed < Integer.getInteger("seeds", 120); seed++) {
            var random = new SplittableRandom(seed);
            int percentNull = List.of(0, 5, 50, 100).get(random.nextInt(4));
            int distinct = List.of(1, 5, 1_000_000).get(random.nextInt(3));
            int rows = seed % 41 == 0 ? 50_000 : random.nextInt(random.nextBoolean() ? 30 : 3000);
            Path parquet = write(
                    """
                    SELECT (h %% 100000 - 500)::INTEGER i, h * 7 - 999999 l, h / 7 f, 'é' || h s, h %% 2 = 0 b,
                        DATE '1950-01-01' + (h %% 30000)::INTEGER d, make_timestamp(h %% 4000000000000000) t,
                        (h %% 99999 / 100)::DECIMAL(9,2) n, (-h)::DECIMAL(30,4) w
                    FROM (SELECT CASE WHEN hash(k, 1) %% 100 >= %d THEN (hash(k %% %d, %d) >> 6)::BIGINT END h FROM range(%d) r(k))
                    """.formatted(percentNull, distinct, seed, rows),
                    "rows.parquet",
                    "ROW_GROUP_SIZE 20000, COMPRESSION '%s', PARQUET_VERSION V%d"
                            .formatted(CODECS.get(seed % CODECS.size()), 1 + random.nextInt(2)));
            Path csv = write("FROM '" + parquet + "'", "rows.csv", "HEADER");
            assertThat(ALL_TYPES.rows(parquet))
                    .as("seed %d", seed)
                    .hasSize(rows)
                    .isEqualTo(ALL_TYPES.rows(csv, "--empty-rows", "keep"));
        }
    }

    /**
     * Random rows as parquet-java, pyarrow, Polars and fastparquet write them, with each codec and encoding. A file's name
     * has the checksum of what pyarrow reads from it. journal/decisions/files/parquet-reader.md says how they were made.
     */
    @Test
    void filesOfOtherWritersGiveTheRowsThatPyarrowReads() throws IOException {
        int files = 0;
        try (var zip = new ZipInputStream(getClass().getResourceAsStream("/parquet-of-other-writers.zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                CRC32 checksum = new CRC32();
                ALL_TYPES.read(Files.write(folder.resolve("other.parquet"), zip.readAllBytes()), row -> {
                    for (Object value : row) {
                        Object exact = value instanceof Double number ? Double.doubleToLongBits(number) : value;
                        checksum.update((exact + "|").getBytes(UTF_8));
                    }
                });
                assertThat(entry.getName()).endsWith("." + checksum.getValue() + ".parquet");
                files++;
            }
        }
        assertThat(files).isGreaterThan(60);
    }

    @Test
    void typesWithoutAColumnOfTheirOwnAreConverted() throws Exception {
        Path file = parquet("""
                SELECT '0b9e7c1a-52d4-4f0e-9a31-7c5d2e8f6a10'::UUID u, TIME '10:30:00.25' t, INTERVAL '1 day 90 minutes' i,
                    4001234567890123::DOUBLE id, TIMESTAMP_NS '2026-03-31 23:59:59.999999999' d""");
        assertThat(TestTable.of("u text, t text, i interval, id bigint, d date").rows(file))
                .containsExactly(
                        "0b9e7c1a-52d4-4f0e-9a31-7c5d2e8f6a10|10:30:00.25|1 day 01:30:00|4001234567890123|2026-03-31");
        assertThatThrownBy(() -> ALL_TYPES.rows(parquet("SELECT 9007199254740993::DOUBLE l")))
                .hasMessageContaining("exact integer");
    }

    @Test
    void columnsCanBeLeftOut() throws Exception {
        Path file = parquet("SELECT 1 id, [{a: 1, b: 2}] tags, 'x' note, 5 __index_level_0__");
        TestTable notes = TestTable.of("id integer, note text");
        assertThatThrownBy(() -> notes.rows(file)).hasMessageContaining("--skip-columns 'tags'");
        assertThat(notes.rows(file, "--skip-columns", "tags")).containsExactly("1|x");
        assertThat(notes.rows(file, "--columns", "note")).containsExactly("NULL|x");
    }

    @Test
    void generatedListsAndStructsGiveTheJsonThatDuckDbReads() throws Exception {
        TestTable nested = TestTable.of("a bigint[], t text[], s jsonb, d jsonb, m jsonb");
        for (int seed = 0; seed < 12; seed++) {
            Path parquet = write(
                    """
                    SELECT a, list_transform(a, lambda x: 'é"' || x) t, CASE WHEN h %% 7 > 0 THEN {x: nullif(h %% 3, 0), l: a} END s,
                        list_transform(a, lambda x: CASE WHEN x %% 4 > 0 THEN {k: [a, NULL, []], b: x %% 2 = 0} END) d,
                        CASE WHEN h %% 5 > 0 THEN MAP {'k' || h %% 3: a} END m
                    FROM (SELECT h, CASE WHEN h %% 9 > 0 THEN list_transform(range(h %% 6), lambda x: nullif((h + x) %% 11, 0)) END a
                        FROM (SELECT (hash(k, %d) >> 8)::BIGINT h FROM range(%d) r(k)))
                    """.formatted(seed, seed == 0 ? 30_000 : 1 + 150 * seed),
                    "nested.parquet",
                    "PARQUET_VERSION V" + (1 + seed % 2));
            Path json = write("FROM '" + parquet + "'", "nested.json", "FORMAT json, ARRAY " + (seed % 3 == 0));
            assertThat(nested.rows(parquet)).as("seed %d", seed).isNotEmpty().isEqualTo(nested.rows(json));
        }
    }

    @Test
    void aListIsRefusedForAColumnOfSingleValues() {
        assertThatThrownBy(() -> ALL_TYPES.rows(parquet("SELECT [1] i"))).isInstanceOf(SqlException.class);
    }

    @Test
    void sparksLegacyCalendarIsRefusedWhereItDiffers() throws Exception {
        for (String mark : List.of("legacyDateTime': ''", "version': '2.4.8'")) {
            String options = "KV_METADATA {'org.apache.spark." + mark + "}";
            assertThat(TestTable.of("d date").rows(write("SELECT DATE '1600-01-01' d", "old.parquet", options)))
                    .containsExactly("1600-01-01");
            assertThatThrownBy(() -> ALL_TYPES.rows(write("SELECT DATE '0001-01-01' d", "old.parquet", options)))
                    .hasMessageContaining("Julian");
        }
    }

    @Test
    void anInstantIsOneValueFromEitherFormat() throws Exception {
        Path parquet =
                parquet("SELECT unnest([TIMESTAMPTZ '2026-10-25 02:30+02', TIMESTAMPTZ '2026-10-25 02:10+01']) t");
        for (Path file : List.of(parquet, csv("t\n2026-10-25 02:30:00+02:00\n2026-10-25T02:10:00+01:00\n"))) {
            assertThat(TestTable.of("t timestamp").rows(file))
                    .containsExactly("2026-10-25 00:30:00", "2026-10-25 01:10:00");
            String zone = "--time-zone=America/New_York";
            assertThat(TestTable.of("t timestamptz").rows(file, zone))
                    .containsExactly("2026-10-25 00:30:00+00", "2026-10-25 01:10:00+00");
            assertThat(TestTable.of("t timestamp").rows(file, zone))
                    .containsExactly("2026-10-24 20:30:00", "2026-10-24 21:10:00");
            assertThat(TestTable.of("t date").rows(file, zone)).containsExactly("2026-10-24", "2026-10-24");
        }
        assertThat(TestTable.of("t text").rows(parquet))
                .containsExactly("2026-10-25 00:30:00+00", "2026-10-25 01:10:00+00");
        assertThat(TestTable.of("t text").rows(parquet, "--time-zone=Europe/Berlin"))
                .containsExactly("2026-10-25 02:30:00+02", "2026-10-25 02:10:00+01");
        assertThatThrownBy(() -> TestTable.of("t date").rows(csv("t\n2026-03-04 00:00+01\n")))
                .hasMessageContaining("--time-zone");
    }

    @Test
    void aTimeWithoutAZoneIsInTheLoadsZone() throws Exception {
        for (Path file : List.of(parquet("SELECT TIMESTAMP '2026-07-01 12:00' t"), csv("t\n2026-07-01 12:00\n"))) {
            String zone = "--time-zone=Europe/Berlin";
            assertThat(TestTable.of("t timestamptz").rows(file)).containsExactly("2026-07-01 12:00:00+00");
            assertThat(TestTable.of("t timestamptz").rows(file, zone)).containsExactly("2026-07-01 10:00:00+00");
            assertThat(TestTable.of("t timestamp").rows(file, zone)).containsExactly("2026-07-01 12:00:00");
        }
    }

    private Path csv(String text) throws IOException {
        return Files.writeString(folder.resolve("rows.csv"), text);
    }

    private Path parquet(String query) throws SQLException {
        return write(query, "rows.parquet", "FORMAT parquet");
    }

    private Path write(String query, String name, String options) throws SQLException {
        try (Statement statement = duck.createStatement()) {
            statement.execute("COPY (%s) TO '%s' (%s)".formatted(query, folder.resolve(name), options));
        }
        return folder.resolve(name);
    }
}
