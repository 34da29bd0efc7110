package dev.tideline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code up --nodes 1}. */
@Timeout(300)
class OneProcessTest {
    private static final String FILL = """
            CREATE TABLE t PARTITION BY HASH (x) PARTITIONS 8 AS SELECT x, x % 7 AS k FROM generate_series(1, 300000) g (x);
            CREATE VIEW v AS SELECT count(*), sum(x), sum(k) AS keys FROM t;
            DELETE FROM t WHERE k = 3;
            UPDATE t SET k = 9 WHERE x < 100""";
    private static final String COPIES =
            "SELECT DISTINCT count(*) FROM system.replicas GROUP BY table_name, partition_id, segment";

    @Test
    void itSaysThatItKeepsOneCopyAndLosesNothingInACrash() throws Exception {
        try (TestCluster one = TestCluster.create(1, "768m")) {
            Finished up = tideline("up", one);
            assertThat(up.output()).contains("Up.", "one copy");
            one.execute(0, FILL);
            for (int row = 0; row < 200; row++) {
                one.execute(0, "INSERT INTO t VALUES (%d, 1)".formatted(-row));
            }
            List<String> before = one.query(0, "TABLE v");

            one.kill(0);
            assertThat(tideline("up", one).output()).contains("Up.", "one copy");
            assertThat(one.query(0, "TABLE v")).isEqualTo(before);
            awaitUpkeep(one);
            assertThat(tideline("restart", one).exitCode()).isZero();
            assertThat(one.query(0, "TABLE v")).isEqualTo(before);
            assertThat(one.query(0, COPIES)).containsExactly("1");
            Finished status = tideline("status", one);
            assertThat(status.output()).contains("one copy", "HEALTHY");
            assertThat(status.exitCode()).isZero();
            TestCluster.assertFails("55000", () -> one.execute(0, "ALTER NODE 0 DRAIN"));
        }
    }

    @Test
    void retentionGoesByItsOnlyClock() throws Exception {
        try (TestCluster one = TestCluster.start(1, "768m")) {
            one.execute(
                    0,
                    "CREATE TABLE days (day DATE)",
                    "INSERT INTO days VALUES ('2020-01-01'), ('9999-01-01')",
                    "ALTER TABLE days SET (retention = '90 days', retention_column = day)");
            for (int second = 0; second < 60 && one.query(0, "TABLE days").size() > 1; second++) {
                Thread.sleep(1000);
            }
            assertThat(one.query(0, "TABLE days")).containsExactly("9999-01-01");
        }
    }

    @Test
    void aLostFileOrLogIsReportedAndNeverPassesForAnEmptyOne() throws Exception {
        try (TestCluster one = TestCluster.start(1, "768m")) {
            one.execute(0, FILL);
            awaitUpkeep(one);
            one.kill(0);
            try (Stream<Path> files = Files.walk(one.local().dataDirectory(0))) {
                for (Path file : files.filter(path -> path.toString().endsWith(".segment"))
                        .toList()) {
                    Files.delete(file);
                }
            }
            one.restart();
            TestCluster.assertFails("58000", () -> one.execute(0, "SET tideline.partition_deadline = '1s'", "TABLE v"));
            assertThat(tideline("status", one).output()).contains("DEGRADED", "lost their only copy");

            one.kill(0);
            Files.move(
                    one.local().dataDirectory(0).resolve("catalog/raft"),
                    one.directory().resolve("log"));
            assertThat(tideline("up", one).output()).contains("waiting", "only copy of its catalog");
            one.kill(0);
            one.wipe(0);
            assertThat(tideline("up", one).output()).contains("waiting", "has held a cluster");
        }
    }

    /** Renames stand for the mounts. */
    @Test
    void itWritesNothingBeneathADiskThatIsMountedLate(@TempDir Path root) throws Exception {
        Path mount = root.resolve("mount");
        try (TestCluster one = TestCluster.create(1, "768m")) {
            assertThat(tideline("up", one, "--data", mount.toString()).output()).contains("Up.");
            one.execute(0, FILL);
            List<String> before = one.query(0, "TABLE v");
            one.kill(0);
            Files.move(mount, root.resolve("disk"));
            Files.createDirectory(mount);

            one.restart();
            one.execute(
                    0,
                    "CREATE TABLE meanwhile PARTITION BY HASH (x) PARTITIONS 8 AS SELECT generate_series(1, 300000) AS x");
            assertThat(mount).isEmptyDirectory();

            Files.move(root.resolve("disk/node-0"), mount.resolve("node-0"));
            while (!one.query(0, "SELECT 1 FROM system.disks WHERE state <> 'ok' OR segments = 0")
                    .isEmpty()) {
                Thread.sleep(200);
            }
            assertThat(one.query(0, "TABLE v")).isEqualTo(before);
            assertThat(one.query(0, "SELECT count(DISTINCT x) FROM meanwhile")).containsExactly("300000");
        }
    }

    @Test
    void aLostFileOfTheAuditTrailCanBeGivenUpAndTheTrailSaysSo(@TempDir Path vault) throws Exception {
        try (TestCluster one = TestCluster.start(1, "768m")) {
            one.execute(
                    0,
                    "CREATE LOCATION vault '%s' FOR BACKUPS".formatted(vault),
                    "ALTER SYSTEM SET keep_audit = '400 days'");
            while (one.query(0, "SELECT 1 FROM system.audit WHERE kind = 'login'")
                    .isEmpty()) {
                Thread.sleep(200);
            }
            one.execute(0, "ALTER SYSTEM SET keep_audit = '0 seconds'");
            one.kill(0);
            try (Stream<Path> files = Files.walk(one.local().dataDirectory(0))) {
                for (Path file : files.filter(path -> path.toString().endsWith(".segment"))
                        .toList()) {
                    Files.delete(file);
                }
            }
            one.restart();
            long lost = one.query(0, "SALVAGE TABLE system.audit").stream()
                    .mapToLong(row -> Long.parseLong(row.substring(row.lastIndexOf('|') + 1)))
                    .sum();
            assertThat(lost).isPositive();

            one.execute(0, "SALVAGE TABLE system.audit ACCEPT LOSS", "BACKUP TO vault");

            assertThat(
                            one.query(
                                    0,
                                    "SELECT sum(row_count) FROM system.audit WHERE kind = 'lost' AND kept_until > now() + interval '399 days'"))
                    .containsExactly(Long.toString(lost));
        }
    }

    /** The damage is among the latest writes, which only the log knows of, or among those that the bookmark has seen. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void aDamagedLogWaitsForTheOperator(int millisBeforeTheCrash) throws Exception {
        try (TestCluster one = TestCluster.start(1, "768m")) {
            one.execute(0, "CREATE TABLE t (x INTEGER)");
            one.execute(0, Collections.nCopies(30, "INSERT INTO t VALUES (1)").toArray(String[]::new));
            Thread.sleep(millisBeforeTheCrash);
            one.kill(0);
            try (Stream<Path> files = Files.walk(one.local().dataDirectory(0))) {
                Path log = files.filter(path -> path.toString().contains("log_inprogress"))
                        .findAny()
                        .orElseThrow();
                byte[] bytes = Files.readAllBytes(log);
                int end = IntStream.range(0, bytes.length)
                        .filter(at -> bytes[at] != 0)
                        .max()
                        .orElseThrow();
                bytes[end - 1500] ^= 1;
                Files.write(log, bytes);
            }

            for (int start = 0; start < 2; start++) {
                assertThat(tideline("up", one).output()).contains("waiting", "has lost saved writes");
                one.kill(0);
            }
            assertThat(tideline("up", one, "--trust-disk").output()).contains("Up.");
            assertThat(one.query(0, "SELECT count(*) BETWEEN 1 AND 29 FROM t")).containsExactly("t");
            one.execute(0, "INSERT INTO t VALUES (2)");
            one.kill(0);
            one.restart();
            assertThat(one.query(0, "SELECT max(x) FROM t")).containsExactly("2");
        }
    }

    @Test
    void itNeverTurnsIntoAClusterNorAClusterIntoItButBackupsPassBetweenThem(@TempDir Path vaults) throws Exception {
        try (TestCluster one = TestCluster.start(1, "768m");
                TestCluster five = TestCluster.start(5, "512m");
                TestCluster again = TestCluster.start(1, "768m")) {
            one.execute(0, FILL);
            List<String> rows = one.query(0, "TABLE v");
            backUpAndRestore(one, five, vaults.resolve("first"));
            assertThat(five.query(3, "TABLE v")).isEqualTo(rows);
            assertThat(five.query(3, COPIES)).containsExactly("3");
            backUpAndRestore(five, again, vaults.resolve("second"));
            assertThat(again.query(0, "TABLE v")).isEqualTo(rows);
            assertThat(again.query(0, COPIES)).containsExactly("1");

            assertThat(tideline("up", one, "--nodes", "5").errors()).contains("cannot become a cluster");
            assertThat(tideline("up", five, "--nodes", "1").errors()).contains("cannot become a single process");
            one.kill(0);
            five.kill(0);
            swapNodeFolders(one, five);
            assertThatThrownBy(one::restart).hasMessageContaining("stopped");
            assertThat(one.logs()).contains("A cluster's node never runs alone");
            assertThatThrownBy(five::restart).hasMessageContaining("stopped");
            assertThat(five.logs()).contains("cannot be part of a cluster");

            swapNodeFolders(one, five);
            one.restart();
            five.restart();
            assertThat(one.query(0, "TABLE v")).isEqualTo(rows).isEqualTo(five.query(0, "TABLE v"));
        }
    }

    /** Without the marks of their addresses, which would be the same if both had used the default port. */
    private static void swapNodeFolders(TestCluster one, TestCluster other) throws IOException {
        Path first = one.local().dataDirectory(0);
        Path second = other.local().dataDirectory(0);
        Path aside = Files.move(first, first.resolveSibling("aside"));
        Files.move(second, first);
        Files.move(aside, second);
        for (Path folder : List.of(first, second)) {
            try (var marks = Files.newDirectoryStream(folder, "of-node-*")) {
                for (Path mark : marks) {
                    Files.delete(mark);
                }
            }
        }
    }

    private static void backUpAndRestore(TestCluster from, TestCluster to, Path vault)
            throws IOException, SQLException {
        String name = String.valueOf(Files.createDirectory(vault).getFileName());
        String location = "CREATE LOCATION %s '%s' FOR BACKUPS".formatted(name, vault);
        from.execute(0, location);
        to.execute(0, location);
        Finished backup = Finished.tideline("backup", "--url", from.url(0), name, "--verify");
        assertThat(backup.exitCode()).as(backup.errors()).isZero();
        Finished restore = Finished.tideline("restore", "--url", to.url(0), name);
        assertThat(restore.exitCode()).as(restore.errors()).isZero();
    }

    private static void awaitUpkeep(TestCluster cluster) throws SQLException, InterruptedException {
        while (!cluster.query(0, "SELECT 1 FROM system.storage WHERE to_compact + to_move + under_replicated > 0")
                .isEmpty()) {
            Thread.sleep(200);
        }
    }

    private static Finished tideline(String command, TestCluster cluster, String... more) {
        return Finished.tideline(
                Stream.concat(Stream.of(command, "--dir", cluster.directory().toString()), Stream.of(more))
                        .toArray(String[]::new));
    }
}
