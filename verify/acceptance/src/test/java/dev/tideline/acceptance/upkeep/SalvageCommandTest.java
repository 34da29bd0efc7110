package dev.tideline.acceptance.upkeep;

import static dev.tideline.acceptance.Finished.tideline;
import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Type;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.SegmentFormat;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.storage.disk.SegmentStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The way to rows that are only in a tiled file without row numbers, from which no node can make its parts again. */
class SalvageCommandTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT);
    private static final String COLUMNS = " (k BIGINT, note TEXT) PARTITION BY HASH (k) PARTITIONS 3";

    @Test
    void everyRowOfAnUnreadableTableComesBackOnce() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            cluster.execute(
                    0,
                    "CREATE TABLE t" + COLUMNS,
                    "INSERT INTO t SELECT i % 100, NULLIF('note ' || (i % 4), 'note 0') FROM generate_series(1, 900) g(i)");
            List<String> rows = cluster.query(0, "SELECT * FROM t ORDER BY k, note");
            List<List<Path>> copies = copiesOfEachSegment(cluster);
            cluster.kill(0, 1, 2, 3, 4);
            assertThat(copies).hasSize(3);

            // Two segments were merged, and only one of them deleted. One copy of the merged file is damaged.
            List<Path> parts = List.of(copies.get(0).getFirst(), copies.get(1).getFirst());
            Files.writeString(setAsideMerged(parts, cluster, 0), "damaged");
            setAsideMerged(parts, cluster, 1);
            setAsideMerged(parts, cluster, 2);
            for (Path copy : copies.getFirst()) {
                Files.delete(copy);
            }
            cluster.restart(0, 1, 2, 3, 4);
            assertFails("58000", () -> cluster.execute(0, "SET tideline.partition_deadline = '1s'", "SELECT * FROM t"));
            cluster.execute(0, "CREATE TABLE saved" + COLUMNS, "CREATE TABLE other (k DATE, note TEXT)");

            assertThat(salvage(cluster).output())
                    .contains("set aside", "left out: its rows are in", "have 900 rows. The catalog lists 900 for t.");
            assertThat(salvage(cluster, "--into", "other").errors()).contains("have the types of");
            assertThat(salvage(cluster, "--into", "saved").output()).contains("Saved 900 rows in saved.");
            assertThat(salvage(cluster, "--into", "saved").errors()).contains("must be empty");
            assertThat(cluster.query(0, "SELECT * FROM saved ORDER BY k, note")).isEqualTo(rows);

            assertThat(cluster.query(0, "SALVAGE TABLE t"))
                    .singleElement()
                    .asString()
                    .contains("|0|");
            assertFails("25001", () -> cluster.execute(0, "BEGIN", "SALVAGE TABLE t ACCEPT LOSS"));
            String lost =
                    cluster.query(0, "SALVAGE TABLE t ACCEPT LOSS").getFirst().replaceAll(".*\\|", "");
            assertThat(cluster.query(0, "SELECT 900 - count(*) FROM t")).containsExactly(lost);
            cluster.execute(0, "TRUNCATE saved");
            assertThat(salvage(cluster, "--into", "saved").errors()).contains("not exactly the table's rows");
        }
    }

    @Test
    void deletedRowsStayDeletedWhereTheirFileIsFound() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            cluster.execute(
                    0,
                    "CREATE TABLE t" + COLUMNS,
                    "CREATE TABLE saved" + COLUMNS,
                    "INSERT INTO t SELECT i % 100, 'note ' || i FROM generate_series(1, 900) g(i)",
                    "DELETE FROM t WHERE note LIKE '%07'");
            List<List<Path>> copies = copiesOfEachSegment(cluster);
            setAsideMerged(
                    List.of(
                            copies.get(0).getFirst(),
                            copies.get(1).getFirst(),
                            copies.get(2).getFirst()),
                    cluster,
                    0);
            assertThat(salvage(cluster, "--into", "saved").output()).contains("8 are deleted", "Saved 892 rows");
            assertThat(cluster.query(0, "SELECT * FROM saved EXCEPT ALL SELECT * FROM t"))
                    .isEmpty();
        }
    }

    @Test
    void enumsPaddedTextsAndTheSignOfAZeroComeBack() throws Exception {
        try (TestCluster one = TestCluster.start(1, "768m")) {
            one.execute(
                    0,
                    "CREATE TYPE stage AS ENUM ('a', 'b')",
                    "CREATE TABLE t (k int, v float8, s stage, c char(3)) PARTITION BY HASH (k) PARTITIONS 1",
                    "CREATE TABLE saved (LIKE t)",
                    "INSERT INTO t SELECT i / 2, (CASE i % 2 WHEN 0 THEN '0' ELSE '-0' END)::float8, 'b', 'x' FROM generate_series(0, 1999) g (i)",
                    "DELETE FROM t WHERE k = 0 AND v::text = '-0'");
            String folder = one.local().dataDirectory(0).resolve("storage").toString();

            Finished run = Finished.tideline("salvage", "--url", one.url(0), "t", folder, "--into", "saved");

            assertThat(run.output()).as(run.errors()).contains("Saved 1999 rows");
            assertThat(one.query(0, "SELECT v::text, s, c FROM saved WHERE k = 0"))
                    .containsExactly("0|b|x  ");
        }
    }

    @Test
    void filesFromBeforeAnAlterationAreReadAsQueriesReadThem() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            cluster.execute(
                    0,
                    "CREATE TABLE t (k BIGINT, amount DECIMAL(9,2), card TEXT) PARTITION BY HASH (k) PARTITIONS 16",
                    "INSERT INTO t VALUES (1, 1250.00, 'card 4111')",
                    "ALTER TABLE t ALTER amount TYPE DECIMAL(14,4)",
                    "INSERT INTO t VALUES (2, 0.0001, 'card 5500')",
                    "ALTER TABLE t DROP card",
                    "ALTER TABLE t ADD currency TEXT DEFAULT 'EUR'",
                    "ALTER TABLE t ADD pin TEXT DEFAULT 'aaaa'",
                    "ALTER TABLE t DROP pin",
                    "INSERT INTO t VALUES (4, 7, 'GBP')",
                    "CREATE TABLE saved (LIKE t)");
            assertThat(cluster.query(
                            0, "SELECT count(DISTINCT partition_id) FROM system.replicas WHERE table_name = 't'"))
                    .as("files that upkeep cannot merge")
                    .containsExactly("3");
            // A node that got no file has no such folder yet.
            for (int node : cluster.local().nodes()) {
                Files.createDirectories(cluster.local().dataDirectory(node).resolve("storage"));
            }

            Finished salvaged = salvage(cluster, "--into", "saved");
            assertThat(salvaged.output()).as(salvaged.errors()).contains("Saved 3 rows");

            assertThat(cluster.query(0, "SELECT * FROM saved ORDER BY k"))
                    .containsExactly("1|1250.0000|EUR", "2|0.0001|EUR", "4|7.0000|GBP");
            assertThat(cluster.query(0, "SELECT table_name FROM system.shapes WHERE shape LIKE '%61616161%'"))
                    .isEmpty();
        }
    }

    @Test
    void aFileThatLacksAColumnsValuesIsNotExact() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            cluster.execute(
                    0,
                    "CREATE TABLE purged" + COLUMNS,
                    "INSERT INTO purged SELECT i, NULL FROM generate_series(1, 900) g(i)");
            Path file = setAsideMerged(
                    copiesOfEachSegment(cluster).stream().map(List::getFirst).toList(), cluster, 0);
            cluster.execute(
                    0,
                    "CREATE TABLE t" + COLUMNS,
                    "CREATE TABLE saved" + COLUMNS,
                    "INSERT INTO t SELECT i, NULLIF('note ' || (i % 9), 'note 0') FROM generate_series(1, 900) g(i)");

            Finished refused = tideline("salvage", "--url", cluster.url(0), "t", file.toString(), "--into", "saved");

            assertThat(refused.output()).contains("900 NULLs in \"note\", and the catalog counts 100");
            assertThat(refused.errors()).contains("not exactly the table's rows");
            assertThat(cluster.query(0, "SELECT count(*) FROM saved")).containsExactly("0");
        }
    }

    private static Finished salvage(TestCluster cluster, String... options) {
        List<String> words = new ArrayList<>(List.of("salvage", "--url", cluster.url(0), "t"));
        cluster.local().nodes().forEach(node -> words.add(cluster.local().dataDirectory(node) + "/storage"));
        words.addAll(List.of(options));
        return tideline(words.toArray(String[]::new));
    }

    /** Those that the catalog lists. A write that was tried twice leaves others for a moment. */
    private static List<List<Path>> copiesOfEachSegment(TestCluster cluster) throws SQLException {
        Map<Long, List<Path>> copies = new TreeMap<>();
        for (String copy : cluster.query(0, "SELECT segment, node FROM system.replicas")) {
            String[] parts = copy.split("\\|", 2);
            long segment = Long.parseLong(parts[0]);
            Path folder =
                    cluster.local().dataDirectory(Integer.parseInt(parts[1])).resolve("storage/segments");
            for (String name : folder.toFile().list((_, file) -> file.startsWith("%016x-".formatted(segment)))) {
                copies.computeIfAbsent(segment, _ -> new ArrayList<>()).add(folder.resolve(name));
            }
        }
        return List.copyOf(copies.values());
    }

    /** In two tiles, and in an order that says nothing of the parts'. */
    private static Path setAsideMerged(List<Path> parts, TestCluster cluster, int node) throws IOException {
        List<Batch> batches = new ArrayList<>();
        for (Path part : parts) {
            long checksum = SegmentStore.named(part).orElseThrow().checksum();
            for (Batch batch : SegmentReader.open(part, checksum, new ChunkCache(0), () -> {})
                    .readAll()) {
                int[] backwards = IntStream.range(0, batch.size())
                        .map(row -> batch.size() - 1 - row)
                        .toArray();
                batches.add(batch.gather(backwards, batch.size()));
            }
        }
        int rows = batches.stream().mapToInt(Batch::size).sum();
        var chunks = new ByteArrayOutputStream();
        var writer = new SegmentWriter(
                TYPES, new TileIndex(rows / 2, rows - rows / 2), false, SegmentFormat.UNINDEXED, chunks::writeBytes);
        batches.forEach(writer::add);
        SegmentWriter.Head head = writer.finish();
        Path file = Files.createDirectories(cluster.local().dataDirectory(node).resolve("storage/set-aside"))
                .resolve("%016x-%016x.segment".formatted(1L << 40, head.checksum()));
        Files.write(file, head.directory());
        return Files.write(file, chunks.toByteArray(), StandardOpenOption.APPEND);
    }
}
