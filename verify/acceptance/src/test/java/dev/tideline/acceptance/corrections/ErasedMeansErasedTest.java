package dev.tideline.acceptance.corrections;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.LiveFolders;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.acceptance.transactions.WireSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Searches every file of a cluster, compressed or not, for values that have been deleted. */
@Timeout(300)
class ErasedMeansErasedTest {
    private static final Duration BOUND = Duration.ofSeconds(30);
    private static final String MARK = "secret-";
    private static final String ZSTD_FRAME = new String(new byte[] {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD}, ISO_8859_1);
    private static final int AWAY = 4;

    @AutoClose
    private final TestCluster cluster = TestCluster.start(5);

    @Test
    void noFileOrQueryKeepsADeletedValuePastTheBound() throws Exception {
        cluster.execute(
                0,
                "CREATE TABLE people (id INTEGER, email TEXT, note TEXT, phone TEXT) PARTITION BY HASH (id) PARTITIONS 5",
                """
                INSERT INTO people SELECT n, CASE WHEN n % 1000 = 7 THEN 'secret-' ELSE 'known-' END || n,
                CASE n WHEN 8 THEN 'secret-note' END, 'secret-phone-' || n FROM generate_series(1, 100000) s(n)""",
                "CREATE INDEX people_email ON people (email)",
                "CREATE TABLE gone AS SELECT 'secret-table' AS t",
                "ALTER SYSTEM SET erase_within = '30 seconds'");
        for (int repeat = 0; repeat < 4; repeat++) {
            cluster.query(1, "SELECT left(email, 8), max(email) FROM people GROUP BY 1");
        }
        TestCluster.assertFails("22P02", () -> cluster.query(1, "SELECT email::int FROM people WHERE id = 7"));
        assertThat(holders()).anyMatch(file -> file.endsWith(".segment")).anyMatch(file -> file.contains("/catalog/"));

        try (WireSession old = new WireSession(cluster.url(2));
                WireSession cursor = new WireSession(cluster.url(3))) {
            old.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM people");
            cursor.query("BEGIN; DECLARE c CURSOR FOR SELECT * FROM people; FETCH 1 FROM c");
            cluster.kill(AWAY);
            long startNanos = System.nanoTime();
            cluster.execute(
                    1,
                    "DELETE FROM people WHERE email LIKE 'secret-%'",
                    "UPDATE people SET note = NULL WHERE note = 'secret-note'",
                    "ALTER TABLE people DROP COLUMN phone",
                    "TRUNCATE gone");
            assertThat(old.query("SELECT count(*) FROM people")).startsWith("(100000)");
            assertThat(cluster.query(
                            0, "SELECT deleted_rows > 0, to_purge > 0 FROM system.erasure WHERE table_name = 'people'"))
                    .containsExactly("t|t");

            Thread.sleep(BOUND.minusNanos(System.nanoTime() - startNanos));
            assertThat(holders()).isNotEmpty().allMatch(file -> file.contains("/node-" + AWAY + "/"));
            assertThat(cluster.query(0, "SELECT text, error FROM system.queries"))
                    .noneMatch(row -> row.contains(MARK));
            assertThat(old.query("SELECT count(*) FROM people")).isEqualTo("error 72000, E");
            assertThat(cursor.query("FETCH ALL FROM c")).endsWith("error 72000, E");
        }

        cluster.restart(AWAY);
        for (long startNanos = System.nanoTime(); !holders().isEmpty(); Thread.sleep(1000)) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("%s", holders())
                    .isLessThan(BOUND);
        }
        assertThat(cluster.query(AWAY, "SELECT count(*), sum(id), count(note) FROM people"))
                .containsExactly("99900|4995099300|0");
        assertThat(cluster.query(AWAY, "SELECT id FROM people WHERE email = 'known-77777'"))
                .containsExactly("77777");
        assertThat(cluster.query(0, "SELECT sum(to_purge) FROM system.erasure")).containsExactly("0");
    }

    @Test
    void theDefaultWithWhichAColumnWasAddedGoesWithIt() throws Exception {
        cluster.execute(
                0,
                "ALTER SYSTEM SET erase_within = '30 seconds'",
                "CREATE TABLE cards AS SELECT n FROM generate_series(1, 100000) s(n)",
                "ALTER TABLE cards ADD pin TEXT DEFAULT 'secret-pin', ADD kind TEXT DEFAULT 'plain'",
                "DELETE FROM cards WHERE n % 2 = 0");
        // The purge leaves notes, which say how the table had been altered.
        while (!cluster.query(0, "SELECT sum(to_purge) FROM system.erasure").equals(List.of("0"))) {
            Thread.sleep(200);
        }
        assertThat(holders()).isNotEmpty();

        cluster.execute(1, "ALTER TABLE cards DROP pin");
        Thread.sleep(BOUND);

        assertThat(holders()).isEmpty();
        assertThat(cluster.query(2, "SELECT kind, count(*) FROM cards GROUP BY 1"))
                .containsExactly("plain|50000");
    }

    @Test
    void oldRowsExpireAndStatusListsWhatIsNeverErased() throws Exception {
        cluster.execute(0, "CREATE TABLE visits (day DATE, at TIMESTAMP, n INTEGER)");
        for (String refused : List.of("'90', retention_column = day", "'-1 day', retention_column = day", "'1 day'")) {
            TestCluster.assertFails(
                    "22023", () -> cluster.execute(0, "ALTER TABLE visits SET (retention = " + refused + ")"));
        }
        TestCluster.assertFails(
                "42804",
                () -> cluster.execute(0, "ALTER TABLE visits SET (retention = '1 day', retention_column = n)"));
        TestCluster.assertFails("22023", () -> cluster.execute(0, "ALTER SYSTEM SET erase_within = '1 second'"));

        // Days either side of the limit are left out, in case midnight passes.
        String insert =
                "INSERT INTO visits SELECT current_date - n, current_date - n, n FROM (VALUES (0), (5), (15), (400)) v(n)";
        cluster.execute(
                0,
                insert,
                "INSERT INTO visits VALUES (NULL, NULL, -1)",
                "ALTER TABLE visits SET (retention = '10 days', retention_column = day)");
        awaitVisits("-1", "0", "5");
        cluster.execute(0, "ALTER TABLE visits RENAME day TO seen", insert);
        awaitVisits("-1", "0", "0", "5", "5");
        assertThat(cluster.query(1, "SELECT * FROM system.retention")).containsExactly("visits|seen|10 days");
        cluster.execute(0, "ALTER TABLE visits RESET (retention)", "TRUNCATE visits", insert);
        Thread.sleep(5000);
        awaitVisits("0", "5", "15", "400");

        Path kept = Files.createDirectories(cluster.directory().resolve("node-2/storage/set-aside"))
                .resolve("kept");
        Files.writeString(kept, "rows");
        assertThat(Finished.tideline("status", "--url", cluster.url(0)).output())
                .contains("node 2, 4 bytes, " + kept);
    }

    private void awaitVisits(String... numbers) throws SQLException, InterruptedException {
        while (!cluster.query(1, "SELECT n FROM visits ORDER BY n").equals(List.of(numbers))) {
            Thread.sleep(200);
        }
    }

    private List<String> holders() throws IOException {
        return LiveFolders.find(
                        cluster.directory(),
                        file -> Files.isRegularFile(file) && holdsASecret(Files.readAllBytes(file)))
                .stream()
                .map(Path::toString)
                .toList();
    }

    private static boolean holdsASecret(byte[] bytes) {
        String text = new String(bytes, ISO_8859_1);
        boolean found = text.contains(MARK);
        for (int at = text.indexOf(ZSTD_FRAME); at >= 0 && !found; at = text.indexOf(ZSTD_FRAME, at + 1)) {
            byte[] plain = new byte[1 << 20];
            int length = (int) Zstd.findFrameCompressedSize(bytes, at, bytes.length - at);
            long size = Zstd.decompressByteArray(plain, 0, plain.length, bytes, at, length);
            found = new String(Arrays.copyOf(plain, (int) size), ISO_8859_1).contains(MARK);
        }
        return found;
    }
}
