package dev.tideline.acceptance.limits;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Steps that only one node can run, on disks that are small, unusable or damaged. Each test has a gateway of its own. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SpillDisksTest {
    private static final int ROWS = 200_000;
    private static final int SPILLS_AT_ONCE = 3;

    /** Ordinary sizes, but for the last: an operator spills past 16 KB. */
    private static final String LITTLE_STATE =
            "-Dtideline.sizes=262144,4194304,4194304,8192,20000,500000,40000,4194304,16777216,16777216,4194304,8388608,16384";

    private static final String SMALL_DISK = "-Dtideline.mostSpillBytes=" + (400 << 20);

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.create(5, "512m");
        cluster.local()
                .withJavaOptions(
                        node -> node == SPILLS_AT_ONCE ? List.of(SMALL_DISK, LITTLE_STATE) : List.of(SMALL_DISK));
        cluster.restart();
        Tables.createNumbers(cluster, ROWS / 1000);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /**
     * A segment that might hold any key is lost, so the input never ends. What has not left by the error has waited for it.
     * The first branch gives a row at once, and from then on the query cannot start over on the workers.
     */
    @Test
    void aQueryThatIsSaidToStreamDoesSoThoughItSpills() throws Exception {
        cluster.execute(
                0,
                "CREATE TABLE lost PARTITION BY HASH (x) PARTITIONS 1 AS SELECT * FROM (VALUES (-1::bigint), (20000)) v (x)");
        deleteEveryCopy("lost");
        String query = """
                SELECT -2::bigint UNION ALL
                SELECT DISTINCT x FROM (SELECT x FROM numbers WHERE x < 20000 UNION ALL SELECT x FROM lost LIMIT 1000000) some_rows""";
        assertThat(cluster.query(SPILLS_AT_ONCE, "EXPLAIN " + query)).contains("Waits: streams. Barriers: 0.");
        List<String[]> rows = new ArrayList<>();
        try (StreamingClient client = new StreamingClient(cluster.url(SPILLS_AT_ONCE))) {
            client.run("SET tideline.partition_deadline = '5s'");
            assertFails("58000", () -> client.run(query, rows::add));
        }
        assertThat(rows.size()).as("rows before the error").isEqualTo(1 + 20_000);
    }

    /** One reducer gets all the key's rows, which are more than its disk has room for. */
    @Test
    void aHotKeyMayUseEveryDisk() throws SQLException {
        assertThat(outcome(1, """
                SET tideline.hedging = off;
                SELECT count(*) + count(a.x) + sum(length(b.t)) FROM numbers a
                FULL JOIN (SELECT CASE WHEN x % 10 > 0 THEN -1 ELSE x END AS k, repeat(md5(x::text), 64) AS t FROM numbers) b
                    ON a.x + 0 * a.x = b.k AND b.t <> a.x::text""")).isEqualTo("got " + (380_000 + ROWS + 2048L * ROWS));
    }

    @Test
    void aLargeSortOutlastsAGatewayThatCannotSpill() throws Exception {
        Path folder = cluster.local().dataDirectory(0).resolve("spill");
        // Spill files have no names, so the folder is empty.
        Files.deleteIfExists(folder);
        Files.createFile(folder);
        String query = """
                SELECT max(n) FROM (
                    SELECT row_number() OVER (ORDER BY repeat(md5(x::text), 32)) AS n FROM (SELECT x FROM numbers LIMIT 199999) a) b""";
        try {
            assertThat(outcome(0, query)).isEqualTo("got 199999");
        } finally {
            Files.delete(folder);
        }
    }

    /** Which files hold the cursor's rows cannot be seen from outside, so all are emptied, and there are several tries. */
    @Test
    void aCursorOutlastsDamageToItsUnreadRows() throws Exception {
        for (int tries = 0; tries < 10; tries++) {
            try (StreamingClient client = new StreamingClient(cluster.url(2))) {
                client.run("BEGIN; DECLARE c CURSOR FOR SELECT x, md5(x::text) FROM numbers; FETCH 1 FROM c");
                for (int looks = 0; looks < 15; looks++) {
                    Thread.sleep(200);
                    emptySpillFiles(2);
                }
                assertThat(outcome(client, "FETCH ALL FROM c; SELECT 'all'")).isEqualTo("got all");
            }
        }
    }

    private static String outcome(int node, String statements) throws SQLException {
        try (StreamingClient client = new StreamingClient(cluster.url(node))) {
            return outcome(client, statements);
        }
    }

    /** The last value that came, or the error's SQLSTATE. */
    private static String outcome(StreamingClient client, String statements) {
        List<String> values = new ArrayList<>();
        try {
            client.run(statements, row -> values.add(row[0]));
        } catch (SQLException error) {
            values.add(error.getSQLState());
        }
        return "got " + values.getLast();
    }

    /** Spill files have no names, so they are reached through the node's descriptors. */
    private static void emptySpillFiles(int node) throws IOException {
        long pid = cluster.local().process(node).orElseThrow().pid();
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                try {
                    if (Files.readSymbolicLink(descriptor).toString().contains(".spill")) {
                        FileChannel.open(descriptor, WRITE, TRUNCATE_EXISTING).close();
                    }
                } catch (IOException _) {
                    // The node has closed it.
                }
            }
        }
    }

    private static void deleteEveryCopy(String table) throws SQLException, IOException {
        String segment = cluster.query(0, "SELECT max(segment) FROM system.replicas WHERE table_name = '" + table + "'")
                .getFirst();
        String prefix = "%016x-".formatted(Long.parseLong(segment));
        int deleted = 0;
        for (int node : cluster.local().nodes()) {
            // Listing names only, since other files come and go meanwhile.
            try (Stream<Path> files =
                    Files.list(cluster.local().dataDirectory(node).resolve("storage/segments"))) {
                deleted +=
                        (int) files.filter(file -> file.getFileName().toString().startsWith(prefix))
                                .filter(copy -> copy.toFile().delete())
                                .count();
            }
        }
        assertThat(deleted).isEqualTo(3);
    }
}
