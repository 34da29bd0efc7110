package dev.tideline.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two transactions stay open while two disks are replaced in turn and a third node crashes. No table lists their files. */
class UnlistedFilesTest {

    private static TestCluster cluster;
    private static Connection reader;
    private static Connection writer;

    @BeforeAll
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    static void loseThreeCopiesInTurn() throws SQLException, InterruptedException {
        cluster = TestCluster.start(5, "512m");
        cluster.execute(
                0,
                "CREATE TABLE dropped PARTITION BY HASH (x) PARTITIONS 200 AS SELECT x FROM generate_series(1, 4000) g (x)",
                "CREATE TABLE loaded (x BIGINT) PARTITION BY HASH (x) PARTITIONS 200");
        while (!cluster.query(0, "SELECT to_move + under_replicated FROM system.storage")
                .contains("0")) {
            Thread.sleep(100);
        }
        reader = begin("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM loaded");
        writer = begin();
        storeRowsOnTheLastThreeNodes();
        cluster.execute(1, "DROP TABLE dropped");
        // No table has a segment now, so there is no repair to wait for.
        for (int node : new int[] {2, 3}) {
            cluster.kill(node);
            cluster.wipe(node);
            cluster.restart(node);
        }
        cluster.kill(4);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void anOldSnapshotCanStillBeRead() {
        assertThat(outcome(reader, "SELECT sum(x) FROM dropped")).isEqualTo("done");
    }

    @Test
    void anOpenBlockCanStillBeCommitted() {
        assertThat(outcome(writer, "COMMIT")).isEqualTo("done");
    }

    /** On a busy machine, a write may use a stand-in for one of them. */
    private static void storeRowsOnTheLastThreeNodes() throws SQLException {
        Set<String> earlier = filesOfTheLastThreeNodes();
        try (Statement statement = writer.createStatement()) {
            for (int tries = 0; earlier.containsAll(filesOfTheLastThreeNodes()); tries++) {
                assertThat(tries).isLessThan(100);
                statement.execute("INSERT INTO loaded SELECT x FROM generate_series(1, 4000) g (x); SAVEPOINT stored");
            }
        }
    }

    private static Set<String> filesOfTheLastThreeNodes() {
        Set<String> shared = new HashSet<>(files(2));
        shared.retainAll(files(3));
        shared.retainAll(files(4));
        shared.removeAll(files(0));
        shared.removeAll(files(1));
        return shared;
    }

    private static Set<String> files(int node) {
        Path folder = cluster.local().dataDirectory(node).resolve(Path.of("storage", "segments"));
        return Set.copyOf(List.of(folder.toFile().list()));
    }

    private static Connection begin(String... statements) throws SQLException {
        Connection connection = cluster.connect(0);
        try (Statement statement = connection.createStatement()) {
            statement.execute("BEGIN");
            for (String sql : statements) {
                statement.execute(sql);
            }
            statement.execute("SET tideline.partition_deadline = '3s'");
        }
        return connection;
    }

    private static String outcome(Connection connection, String sql) {
        try (connection;
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
            return "done";
        } catch (SQLException error) {
            return error.getSQLState() + ": " + error.getMessage();
        }
    }
}
