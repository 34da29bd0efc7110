package dev.tideline.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.tideline.acceptance.TestCluster;
import java.io.File;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;

/** A table of numbered rows, loaded in numbered slices, so that any lost or doubled row shows. */
final class Parcels {
    static final int SLICE_ROWS = 2000;

    private final TestCluster cluster;

    Parcels(TestCluster cluster) throws SQLException {
        this.cluster = cluster;
        cluster.execute(
                0,
                "CREATE TABLE parcels (id BIGINT NOT NULL, slice INTEGER NOT NULL, label VARCHAR) PARTITION BY HASH (id) PARTITIONS 24");
    }

    /** Under a load id of its own, so it may be repeated. */
    void load(int gateway, int slice) throws SQLException, IOException {
        try (Connection connection = cluster.connect(gateway)) {
            connection.createStatement().execute("SET tideline.load_id = 'slice-" + slice + "'");
            String rows = ids(slice)
                    .mapToObj(id -> id + "\t" + slice + "\tparcel " + id + "\n")
                    .collect(Collectors.joining());
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY parcels FROM STDIN", new StringReader(rows));
        }
    }

    /** The slices that a query sees, having checked that each is there whole and once. */
    List<Integer> slices(int gateway) throws SQLException {
        List<String> rows = cluster.query(
                gateway, "SELECT slice, count(*), sum(id), count(label) FROM parcels GROUP BY slice ORDER BY slice");
        List<Integer> slices = rows.stream()
                .map(row -> Integer.valueOf(row.substring(0, row.indexOf('|'))))
                .toList();
        assertThat(rows)
                .isEqualTo(slices.stream()
                        .map(slice -> "%d|%d|%d|%d"
                                .formatted(slice, SLICE_ROWS, ids(slice).sum(), SLICE_ROWS))
                        .toList());
        return slices;
    }

    void awaitSettled(int gateway) throws Exception {
        await(
                "storage has settled",
                () -> cluster.query(
                                gateway,
                                "SELECT table_name FROM system.storage WHERE to_compact + to_move + under_replicated > 0")
                        .isEmpty());
    }

    /** Waits until each node's disk holds as many segments as {@code system.replicas} says. */
    void awaitSwept(int gateway, int... nodes) throws Exception {
        for (int node : nodes) {
            await(
                    "node " + node + " holds what the catalog lists",
                    () -> listed(gateway, node) == files(node).size());
        }
    }

    int listed(int gateway, int node) throws SQLException {
        return cluster.query(gateway, "SELECT segment FROM system.replicas WHERE node = " + node)
                .size();
    }

    List<Path> files(int node) {
        File[] files = cluster.local()
                .dataDirectory(node)
                .resolve("storage/segments")
                .toFile()
                .listFiles();
        return files == null
                ? List.of()
                : Arrays.stream(files).map(File::toPath).toList();
    }

    void await(String what, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
        while (!condition.call()) {
            if (System.nanoTime() > deadline) {
                fail("Gave up waiting until " + what + cluster.logs());
            }
            Thread.sleep(200);
        }
    }

    private static LongStream ids(int slice) {
        return LongStream.range((long) slice * SLICE_ROWS, (slice + 1L) * SLICE_ROWS);
    }
}
