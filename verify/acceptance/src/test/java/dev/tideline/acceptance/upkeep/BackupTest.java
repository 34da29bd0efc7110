package dev.tideline.acceptance.upkeep;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.Connections;
import dev.tideline.stores.S3Server;
import dev.tideline.stores.StoreFront;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
    private static final Path FORMATS = Path.of("src/test/resources/formats");
    private static final String FIRST_WITH_KEYS = "backup-b35764360.tar.xz";
    private static final String THIS_RELEASE = "backup-0.2.0.tar.xz";
    private static final int WRITERS = 3;

    @TempDir
    Path folder;

    /** Each transaction adds ten events, deletes one of the last transaction's, and counts itself in another table. */
    @Test
    void aClusterThatIsDestroyedUnderLoadComesBackAsOneSnapshot() throws Exception {
        try (S3Server s3 = new S3Server(folder)) {
            String location =
                    "CREATE LOCATION vault 's3://%s/vault' FOR BACKUPS OPTIONS (endpoint '%s', region '%s', access_key '%s', secret_key '%s')"
                            .formatted(
                                    S3Server.BUCKET,
                                    s3.endpoint(),
                                    S3Server.REGION,
                                    S3Server.ACCESS_KEY,
                                    S3Server.SECRET_KEY);
            AtomicIntegerArray saved = new AtomicIntegerArray(WRITERS);
            int[] savedBefore;
            try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
                    TestCluster cluster = TestCluster.start(5, "512m")) {
                cluster.execute(
                        0, Files.readAllLines(FORMATS.resolve("backup-1.sql")).toArray(String[]::new));
                cluster.execute(
                        0,
                        location,
                        "CREATE TABLE events (writer INT, turn INT, n INT) PARTITION BY HASH (n) PARTITIONS 24",
                        "CREATE TABLE turns (writer INT, turn INT)",
                        "CREATE MATERIALIZED VIEW kept AS TABLE totals",
                        "CREATE TABLE large PARTITION BY HASH (n) PARTITIONS 1 AS SELECT n, random() AS a, random() AS b, random() AS c, random() AS d FROM generate_series(1, 400000) AS s(n)");
                IntStream.range(0, WRITERS)
                        .forEach(writer -> clients.execute(() -> keepWriting(cluster, writer, saved)));
                while (IntStream.range(0, WRITERS).anyMatch(writer -> saved.get(writer) < 3)) {
                    Thread.sleep(50);
                }
                savedBefore = IntStream.range(0, WRITERS).map(saved::get).toArray();
                AtomicInteger files = new AtomicInteger();
                s3.front().follow((number, request) -> {
                    if (request.matches("PUT .*segment.*") && files.incrementAndGet() == 5) {
                        cluster.kill(4);
                    }
                    return number % 7 == 0 ? StoreFront.Fate.THROTTLED : StoreFront.Fate.SERVED;
                });
                cluster.execute(3, "CREATE TEMPORARY TABLE passing AS SELECT 1 AS n", "BACKUP TO vault");

                s3.front().follow((_, request) -> {
                    if (!request.startsWith("PUT") || request.contains("begun")) {
                        return StoreFront.Fate.SERVED;
                    }
                    cluster.kill(0, 1, 2, 3);
                    return StoreFront.Fate.DROPPED;
                });
                assertThatThrownBy(() -> cluster.execute(3, "BACKUP TO vault")).isInstanceOf(SQLException.class);
            }
            s3.front().heal();
            assertThat(s3.bucket().resolve("vault/files/00000001/catalog"))
                    .content(ISO_8859_1)
                    .doesNotContain("lake-secret", S3Server.SECRET_KEY, "passing");

            try (TestCluster cluster = TestCluster.start(6, "512m")) {
                cluster.execute(5, location, "RESTORE BACKUP FROM vault");
                repeatTheLoad(cluster);
                assertHoldsTheScript(cluster);
                assertThat(cluster.query(0, "SELECT count(a + b + c + d) FROM large"))
                        .containsExactly("400000");
                for (int writer = 0; writer < WRITERS; writer++) {
                    assertThat(wholeTurns(cluster, writer)).isBetween(savedBefore[writer], saved.get(writer) + 1);
                    try (Connection connection = cluster.connect(writer)) {
                        int restored = wholeTurns(cluster, writer);
                        write(connection, writer, restored + 1);
                        assertThat(wholeTurns(cluster, writer)).isEqualTo(restored + 1);
                    }
                }
                cluster.execute(1, "CREATE TABLE newer AS SELECT * FROM totals");
                cluster.kill(0, 1, 2, 3, 4, 5);
                cluster.restart();
                assertThat(cluster.query(2, "TABLE newer INTERSECT TABLE totals INTERSECT TABLE kept"))
                        .containsExactly("991|7000");
            }
        }
    }

    /** Each was taken after backup-1.sql, and the second has a spare manifest. Never write one again with a later build: a new format gets an archive of its own. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "backup-1.tar.xz",
                "backup-2.tar.xz",
                "backup-55de217c.tar.xz",
                "backup-0171020f.tar.xz",
                FIRST_WITH_KEYS,
                THIS_RELEASE
            })
    void aBackupOfEachFormatIsRestored(String archive) throws Exception {
        assertThat(Finished.run(
                                "",
                                "tar",
                                "-C",
                                folder.toString(),
                                "-xf",
                                FORMATS.resolve(archive).toString())
                        .exitCode())
                .isZero();
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            cluster.execute(0, "CREATE LOCATION vault '" + folder + "' FOR BACKUPS");
            assertFails("42704", () -> cluster.execute(0, "RESTORE BACKUP 9 FROM vault"));
            cluster.execute(0, "RESTORE BACKUP FROM vault");
            if (archive.equals(THIS_RELEASE) || archive.equals(FIRST_WITH_KEYS)) {
                repeatTheLoad(cluster);
                StoredFeatures.assertKept(cluster, "saved", archive.equals(THIS_RELEASE) ? 14 : 13);
            } else {
                assertFails("23505", () -> repeatTheLoad(cluster));
            }
            assertHoldsTheScript(cluster);
            assertFails("55000", () -> cluster.execute(0, "RESTORE BACKUP FROM vault"));
            assertFails("42809", () -> cluster.execute(0, "BACKUP TO lake"));
        }
    }

    private static void repeatTheLoad(TestCluster cluster) throws SQLException {
        cluster.execute(1, "SET tideline.load_id = 'monday'", "INSERT INTO yard.loads VALUES (1001, 'late', 70)");
    }

    private static void assertHoldsTheScript(TestCluster cluster) throws SQLException {
        try (Connection ada = Connections.open(Connections.as(cluster.url(2), "ada", "lovelace"))) {
            assertThat(TestCluster.query(ada, "TABLE totals")).containsExactly("991|7000");
            assertFails("42501", () -> TestCluster.query(ada, "TABLE yard.loads"));
            assertFails("42501", () -> TestCluster.query(ada, "SHOW BACKUPS IN vault"));
        }
    }

    /** Fails unless the two tables show the same transactions, with no gap. */
    private static int wholeTurns(TestCluster cluster, int writer) throws SQLException {
        int turns = cluster.query(0, "SELECT turn FROM turns WHERE writer = " + writer)
                .size();
        assertThat(cluster.query(
                        0, "SELECT turn, count(*) FROM events WHERE writer = " + writer + " GROUP BY 1 ORDER BY 1"))
                .isEqualTo(IntStream.rangeClosed(1, turns)
                        .mapToObj(turn -> turn + (turn < turns ? "|9" : "|10"))
                        .toList());
        return turns;
    }

    private static void keepWriting(TestCluster cluster, int writer, AtomicIntegerArray saved) {
        try (Connection connection = cluster.connect(writer)) {
            while (true) {
                write(connection, writer, saved.get(writer) + 1);
                saved.incrementAndGet(writer);
            }
        } catch (SQLException destroyed) {
            System.out.println("Writer " + writer + " ended: " + destroyed);
        }
    }

    private static void write(Connection connection, int writer, int turn) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("""
                    DELETE FROM events WHERE writer = %1$d AND turn = %2$d - 1 AND n = 1;
                    INSERT INTO events SELECT %1$d, %2$d, n FROM generate_series(1, 10) AS s(n);
                    INSERT INTO turns VALUES (%1$d, %2$d)""".formatted(writer, turn));
        }
    }
}
