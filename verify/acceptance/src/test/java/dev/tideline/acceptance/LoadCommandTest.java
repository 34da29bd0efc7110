package dev.tideline.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.cli.Loader;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code ./tideline load}, on files that DuckDB wrote. */
class LoadCommandTest extends SharedCluster {
    private static final String ROWS = """
            SELECT i AS id, i % 3 = 0 AS flag, CAST(i % 100 - 50 AS TINYINT) AS small, CAST(i / 8 - 9 AS DECIMAL(12,3)) AS price,
                CAST(i AS DECIMAL(30,2)) * -1000000000000000 AS huge, nullif(i, 5) / 4 AS ratio, 'é, "' || i % 7 || '"' AS label,
                DATE '1969-12-01' + CAST(i % 90 AS INTEGER) AS due, TIMESTAMP '2026-01-01' + to_microseconds(i * 1001) AS seen
            FROM range(40000) r(i)""";
    private static final String SUMMARY = """
            SELECT count(*), sum(id), count(*) FILTER (WHERE flag), sum(small), sum(price), sum(huge), count(ratio), max(ratio),
                max(label), min(due), max(seen) FROM\s""";

    @TempDir
    Path folder;

    @Test
    void parquetAndCsvLoadTogetherByNameOrPosition() throws Exception {
        CLUSTER.execute(0, """
                CREATE TABLE mixed (id BIGINT NOT NULL, flag BOOLEAN, small SMALLINT, price DECIMAL(12,3), huge DECIMAL(38,2),
                    ratio DOUBLE PRECISION, label TEXT, due DATE, seen TIMESTAMP) PARTITION BY HASH (id) PARTITIONS 16""");
        String reordered = "SELECT seen, * EXCLUDE (seen) FROM (" + ROWS + ") WHERE id % 5 = ";
        Finished load = load(
                "mixed",
                write(reordered + 0, "a.parquet", "COMPRESSION zstd"),
                write(reordered + 1, "b.parquet", "COMPRESSION snappy"),
                write(reordered + 2, "c.parquet", "COMPRESSION lz4_raw"),
                write(reordered + 3, "header.csv.gz", "HEADER"),
                write(ROWS + " WHERE i % 5 = 4", "bare.csv", "HEADER false"));
        assertThat(load.exitCode()).as(load.errors()).isZero();
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
            assertThat(CLUSTER.query(1, SUMMARY + "mixed"))
                    .isEqualTo(TestCluster.query(duck, SUMMARY + "(" + ROWS + ")"));
        }
    }

    @Test
    void defaultsAreWorkedOutInTheLoadsZoneOrElseTheUsers() throws Exception {
        CLUSTER.execute(
                0,
                "CREATE TABLE zoned (n INTEGER, at TIMESTAMPTZ DEFAULT now(), clock TIMESTAMP DEFAULT localtimestamp)",
                "CREATE USER islander PASSWORD 'p' IN ROLE writer",
                "GRANT ALL ON zoned TO islander",
                "ALTER USER islander SET TimeZone = 'Pacific/Kiritimati'");
        String url = CLUSTER.url(1).replace("tideline@", "islander:p@");
        List<List<String>> ways = List.of(
                List.of("--url", url),
                List.of("--url", url, "--time-zone", "Asia/Tokyo"),
                List.of("--url", url + "?options=-c%20TimeZone%3DAmerica/Lima"),
                List.of("--url", url + "?options=-c%20search_path%3Dpublic"));
        for (List<String> way : ways) {
            String file = file("zoned.csv", "n\n" + ways.indexOf(way) + "\n").toString();
            Finished load = Finished.tideline(Stream.of(List.of("load"), way, List.of("zoned", file))
                    .flatMap(List::stream)
                    .toArray(String[]::new));
            assertThat(load.exitCode()).as(load.errors()).isZero();
        }
        assertThat(
                        CLUSTER.query(
                                0,
                                "SELECT round(extract(epoch FROM clock - (at AT TIME ZONE 'UTC')) / 3600) FROM zoned ORDER BY n"))
                .containsExactly("14", "9", "-5", "14");
        assertThat(CLUSTER.query(0, "SELECT clock = at AT TIME ZONE 'Asia/Tokyo' FROM zoned WHERE n = 1"))
                .containsExactly("t");
    }

    @Test
    void aHeaderOfTwoNamesWithOneMisspeltIsNotARow() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE routes (depot TEXT, carrier TEXT)");
        assertThat(load("routes", csv("carrier,depot_name\nAlbatross,Leeds\n")).errors())
                .contains("depot_name");
        assertThat(CLUSTER.query(2, "SELECT count(*) FROM routes")).containsExactly("0");
    }

    @Test
    void aBadRowInAnyFileSavesNothingAndIsNamed() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE strict (id SMALLINT NOT NULL, note TEXT)");
        Path good = write("SELECT 1 AS id", "good.parquet", "FORMAT parquet");
        assertRefused(good, csv("id,note\n1,\"two\nlines\"\nx,y\n"), "bad.csv, line 4, column id");
        assertRefused(good, csv("1,a\n,b\n"), "bad.csv, line 2, column id");
        assertRefused(good, csv("1,a\n2\n"), "bad.csv, line 2, column note");
        assertRefused(
                good,
                write("SELECT i AS id FROM range(40000) r(i)", "big.parquet", "FORMAT parquet"),
                "big.parquet, row 32769, column id");
        assertRefused(
                good,
                write("SELECT 1 AS id, 2 AS other", "wide.parquet", "FORMAT parquet"),
                "column \"other\" of table \"strict\"");
        assertRefused(good, Files.writeString(folder.resolve("torn.parquet"), "PAR1 and nothing more"), "torn.parquet");
        assertThat(CLUSTER.query(2, "SELECT count(*) FROM strict")).containsExactly("0");
    }

    @Test
    void aFirstLineThatNamesOnlyAFewColumnsIsNotGuessedAt() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE lanes (depot TEXT, carrier TEXT, lane TEXT)");
        assertThat(load("lanes", csv("carrier,depot_name,way\nAlbatross,Leeds,north\n"))
                        .errors())
                .contains("bad.csv", "--no-header");
        Path rows = csv("Leeds,carrier,north\n");
        Finished.tideline("load", "--url", CLUSTER.url(3), "--no-header", "lanes", rows.toString());
        assertThat(CLUSTER.query(1, "SELECT * FROM lanes")).containsExactly("Leeds|carrier|north");
    }

    @Test
    void anInstantSurvivesEveryExportFromAnyZone() throws Exception {
        CLUSTER.execute(0, """
                CREATE TABLE scans (seen TIMESTAMPTZ);
                CREATE TABLE scans_again (seen TIMESTAMPTZ);
                INSERT INTO scans VALUES ('2026-10-25 02:30:00.000001+02'), ('2026-10-25 02:30+01'), ('1800-01-01 00:00Z'), (NULL)""");
        String url = CLUSTER.url(1) + "?options=-c%20TimeZone%3DEurope/Berlin";
        for (String name : List.of("scans.parquet", "scans.csv", "scans.jsonl")) {
            Finished.tideline(
                    "export", "--url", url, "scans", folder.resolve(name).toString());
        }
        assertThat(folder.resolve("scans.jsonl")).content().contains("{\"seen\":\"2026-10-25 02:30:00+01\"}");
        assertThat(load("scans_again", folder.resolve("scans.parquet"), folder.resolve("scans.csv"))
                        .errors())
                .isEmpty();
        assertThat(CLUSTER.query(
                        1, "SELECT (seen AT TIME ZONE 'UTC')::text, count(*) FROM scans_again GROUP BY 1 ORDER BY 1"))
                .containsExactly(
                        "1800-01-01 00:00:00|2", "2026-10-25 00:30:00.000001|2", "2026-10-25 01:30:00|2", "NULL|2");
    }

    @Test
    void jsonIsNotTakenForCsv() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE pairs_of_json (a TEXT, b TEXT)");
        Finished load = load("pairs_of_json", write("SELECT 'x' AS a, 'y' AS b", "pairs.jsonl", "FORMAT json"));
        assertThat(load.exitCode()).as(load.errors()).isZero();
        assertThat(CLUSTER.query(1, "SELECT a, b FROM pairs_of_json")).containsExactly("x|y");
    }

    /** Arrow writes a duration of 90 seconds as this bare integer. */
    @Test
    void aDurationWithoutItsUnitIsRefused() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE waits (wait INTERVAL)");
        Finished load = load("waits", write("SELECT 90000000000 AS wait", "waits.parquet", "FORMAT parquet"));
        assertThat(load.errors()).contains("column wait: an integer has no unit");
        assertThat(load.exitCode()).isOne();
    }

    @Test
    void nanosecondsAreRoundedAsTheirTextIsAndInfinityIsRefused() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE fine (seen TIMESTAMP, said TIMESTAMP)");
        Path halves = write("""
                SELECT make_timestamp_ns(i * 500) AS seen, CAST(make_timestamp_ns(i * 500) AS TEXT) AS said
                FROM range(-2000, 2000) r(i)""", "halves.parquet", "FORMAT parquet");
        assertThat(load("fine", halves).exitCode()).isZero();
        assertThat(CLUSTER.query(1, "SELECT count(*) FROM fine WHERE seen = said"))
                .containsExactly("4000");
        Path endless = write(
                "SELECT CAST('infinity' AS TIMESTAMP_NS) AS seen, NULL AS said", "endless.parquet", "FORMAT parquet");
        assertThat(load("fine", endless).errors()).contains("timestamp out of range");
    }

    /** To pandas, what DuckDB writes for infinity is Timestamp.max and min, which often stand for an open end. */
    @Test
    void theExtremesOfNanosecondsAreTimesToOtherWriters() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE ends (valid TIMESTAMP)");
        Path ends = write(
                "SELECT CAST(unnest(['infinity', '-infinity']) AS TIMESTAMP_NS) AS valid",
                "ends.parquet",
                "FORMAT parquet");
        Files.writeString(ends, Files.readString(ends, ISO_8859_1).replace("DuckDB", "pandas"), ISO_8859_1);
        assertThat(load("ends", ends).errors()).isEmpty();
        assertThat(CLUSTER.query(1, "SELECT valid::text FROM ends ORDER BY 1"))
                .containsExactly("1677-09-21 00:12:43.145224", "2262-04-11 23:47:16.854776");
    }

    @Test
    void foldersNamedAsHiveNamesThemGiveTheirColumns() throws Exception {
        String rows = """
                SELECT * FROM (VALUES (1, DATE '2026-01-01', 'a/b=c: 100%+é'), (2, DATE '2026-01-02', 'plain'), (3, NULL, 'plain'))
                v (id, day, depot)""";
        Path lake = write(rows, "lake", "FORMAT parquet, PARTITION_BY (day, depot)");
        Files.createFile(lake.resolve("_SUCCESS"));
        file("lake/_temporary/day=2026-01-01/depot=x/half.csv", "9\n");
        file("lake/DAY=__HIVE_DEFAULT_PARTITION__/depot=__HIVE_DEFAULT_PARTITION__/bare.csv", "4\n");
        Path single = file("other/day=2026-01-05/depot=50% a+b/named.csv", "id\n5\n");
        CLUSTER.execute(
                0,
                "CREATE TABLE lake (day DATE, id INTEGER NOT NULL, depot TEXT) PARTITION BY HASH (day) PARTITIONS 4");
        Finished load = load("lake", lake, single);
        assertThat(load.errors()).isEmpty();
        assertThat(CLUSTER.query(1, "SELECT id, day, depot FROM lake ORDER BY id"))
                .containsExactly(
                        "1|2026-01-01|a/b=c: 100%+é",
                        "2|2026-01-02|plain", "3|NULL|plain", "4|NULL|NULL", "5|2026-01-05|50% a+b");
    }

    @Test
    void aFolderThatCannotBeTrustedSavesNothing() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE dated (id INTEGER, day DATE NOT NULL)");
        assertThat(load("dated", file("a/day=soon/x.csv", "1\n")).errors()).contains("the folder for column day");
        assertThat(load("dated", file("b/day=__HIVE_DEFAULT_PARTITION__/x.csv", "1\n"))
                        .errors())
                .contains("not-null");
        file("delta/day=2026-01-01/x.csv", "1\n");
        file("delta/_delta_log/0.json", "{}");
        assertThat(load("dated", folder.resolve("delta")).errors()).contains("_delta_log");
        assertThat(CLUSTER.query(1, "SELECT count(*) FROM dated")).containsExactly("0");
    }

    @Test
    void aColumnThatNothingGivesIsNamed() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE sparse (id INTEGER, day DATE)");
        Finished load = load(
                "sparse",
                write("SELECT 1 AS id", "one.parquet", "FORMAT parquet"),
                file("date=2026-01-01/two.csv", "id\n2\n"));
        assertThat(load.exitCode()).isZero();
        assertThat(load.errors())
                .contains("Column \"day\" is not given, so it is NULL", "one.parquet and 1 more", "date=... is ignored")
                .hasLineCount(2);
    }

    @Test
    void aRepeatedLoadIdAddsNothing() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE repeated (id INTEGER)");
        String file = csv("1\n2\n").toString();
        for (int node = 0; node < 2; node++) {
            assertThat(Finished.tideline("load", "--url", CLUSTER.url(node), "--load-id", "it's", "repeated", file)
                            .exitCode())
                    .isZero();
        }
        assertThat(CLUSTER.query(2, "SELECT id FROM repeated")).containsExactlyInAnyOrder("1", "2");
    }

    @Test
    void itClaimsOnlyRowsThatItAdded() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE claimed (id INTEGER)", "CREATE TABLE claimed_too (id INTEGER)");
        Path file = csv("1\n2\n");
        assertThat(loadAs("day 1", "claimed", file).output()).startsWith("Saved 2 rows");
        assertThat(loadAs("day 1", "claimed", file).output()).startsWith("Added no rows");
        Finished elsewhere = loadAs("day 1", "claimed_too", file);
        assertThat(elsewhere.exitCode()).isOne();
        assertThat(elsewhere.errors()).contains("other tables");
        assertThat(loadAs("day 1 too", "claimed_too", file).output()).startsWith("Saved 2 rows");
        assertThat(CLUSTER.query(1, "SELECT count(*) FROM claimed_too")).containsExactly("2");
    }

    @Test
    void anEmptyLoadIdIsRefused() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE unnamed (id INTEGER)");
        assertThat(loadAs("", "unnamed", csv("1\n")).errors()).contains("load id is empty");
        assertThat(CLUSTER.query(1, "SELECT count(*) FROM unnamed")).containsExactly("0");
    }

    @Test
    void aTableThatIsMadeAgainWithOtherColumnsTakesNoRows() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE remade (charge DECIMAL(10,2))");
        AtomicInteger attempts = new AtomicInteger();
        TestCluster.assertFails(
                "40001",
                () -> new Loader(CLUSTER.url(1)).load("remade", out -> {
                    if (attempts.incrementAndGet() == 1) {
                        String remake = "DROP TABLE remade; CREATE TABLE remade (charge DECIMAL(12,4))";
                        Finished.tideline("sql", "--url", CLUSTER.url(0), "-c", remake);
                        throw new UncheckedIOException(
                                new IOException(new SQLException("as if it were lost", "08006")));
                    }
                    out.accept(Batch.ofRows(List.of(Type.decimal(10, 2)), List.of(List.of(1250L))));
                }));
        assertThat(CLUSTER.query(1, "SELECT charge FROM remade")).isEmpty();
    }

    @Test
    void parquetNumbersKeepTheirOwnDigits() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE digits (a DECIMAL(10,4), b TEXT, c TEXT, d TEXT, e BIGINT)");
        load("digits", write("""
                SELECT 1234.56::FLOAT AS a, 0.1::FLOAT AS b, 0::DECIMAL(18,8) AS c, 0.0000001::DECIMAL(30,10) AS d,
                    134217728::FLOAT AS e""", "digits.parquet", "FORMAT parquet"));
        assertThat(CLUSTER.query(1, "SELECT * FROM digits"))
                .containsExactly("1234.5600|0.1|0.00000000|0.0000001000|134217728");
    }

    @Test
    void parquetWithLongValuesLoads() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE lengthy (k INTEGER, note TEXT)");
        // The short rows bring the average down, so that the footer gives no warning of the long ones.
        Finished load = load("lengthy", write("""
                SELECT i AS k, CASE WHEN i < 1200 THEN repeat(lpad(i::TEXT, 6, '0'), 10000) WHEN i % 2 = 0 THEN 'x' END AS note
                FROM range(100000) r(i)""", "lengthy.parquet", "COMPRESSION zstd"));
        assertThat(load.exitCode()).as(load.errors()).isZero();
        assertThat(CLUSTER.query(1, "SELECT count(*), sum(length(note)) FROM lengthy"))
                .containsExactly("100000|" + (1200 * 60_000 + 49_400));
        assertThat(CLUSTER.query(1, "SELECT count(*) FROM lengthy WHERE k < 1200 AND substr(note, 1, 6)::INTEGER = k"))
                .containsExactly("1200");
    }

    @Test
    void aGzipFileIsReadWholeOrNotAtAll() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE zipped (id BIGINT)");
        // Longer than the reader's buffer.
        byte[] first = gzip(new Random(1).longs(20_000).mapToObj(n -> n + "\n").collect(Collectors.joining()));
        byte[] second = gzip("1\n2\n");
        byte[] damaged = second.clone();
        damaged[0] ^= 1;
        assertThat(load("zipped", joined(first, Arrays.copyOf(second, 6))).errors())
                .contains("not a sound gzip");
        assertThat(load("zipped", joined(second, damaged, second)).errors()).contains("not a sound gzip");
        assertThat(load("zipped", joined(second, first, gzip(""), second, new byte[100]))
                        .errors())
                .isEmpty();
        assertThat(CLUSTER.query(1, "SELECT count(*) FROM zipped")).containsExactly("20004");
    }

    @Test
    void aPartitionOfADeltaTableIsRefusedAndSoAreItsFiles() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE governed (id INTEGER, day INTEGER)");
        Path current = file("delta/day=1/new.csv", "1\n");
        file("delta/day=1/old.csv", "1\n");
        file("delta/_delta_log/0.json", "{}");
        assertThat(load("governed", current.getParent()).errors()).contains("_delta_log");
        assertThat(load("governed", current).errors()).contains("_delta_log");
        assertThat(CLUSTER.query(1, "SELECT * FROM governed")).isEmpty();
    }

    @Test
    void aFileThatIsNamedTwiceIsReadOnce() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE twice (id INTEGER)");
        Path file = file("lake/one.csv", "1\n");
        Finished load = load("twice", file.getParent(), file, folder.resolve("lake/../lake/one.csv"));
        assertThat(CLUSTER.query(1, "SELECT id FROM twice")).containsExactly("1");
        assertThat(load.errors()).contains("named twice");
    }

    private static byte[] gzip(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(StandardCharsets.UTF_8));
        }
        return bytes.toByteArray();
    }

    private Path joined(byte[]... members) throws IOException {
        var bytes = new ByteArrayOutputStream();
        Stream.of(members).forEach(bytes::writeBytes);
        return Files.write(folder.resolve("members.csv.gz"), bytes.toByteArray());
    }

    private static Finished loadAs(String loadId, String table, Path file) {
        return Finished.tideline("load", "--url", CLUSTER.url(3), "--load-id", loadId, table, file.toString());
    }

    private void assertRefused(Path good, Path bad, String message) {
        Finished load = load("strict", good, bad);
        assertThat(load.errors()).contains(message).hasLineCount(1);
        assertThat(load.exitCode()).isOne();
    }

    private static Finished load(String table, Path... files) {
        List<String> command = List.of("load", "--url", CLUSTER.url(3), table);
        return Finished.tideline(
                Stream.concat(command.stream(), Stream.of(files).map(Path::toString))
                        .toArray(String[]::new));
    }

    private Path file(String name, String content) throws IOException {
        Files.createDirectories(folder.resolve(name).getParent());
        return Files.writeString(folder.resolve(name), content);
    }

    private Path csv(String content) throws IOException {
        return Files.writeString(folder.resolve("bad.csv"), content);
    }

    private Path write(String query, String name, String options) throws SQLException {
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
            duck.createStatement().execute("COPY (%s) TO '%s' (%s)".formatted(query, folder.resolve(name), options));
        }
        return folder.resolve(name);
    }
}
