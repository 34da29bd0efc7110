package dev.tideline.acceptance.upkeep;

import static dev.tideline.acceptance.TestCluster.assertFails;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.stores.S3Server;
import dev.tideline.stores.StoreFront;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What expiry must leave alone. */
class BackupExpiryTest {
    @TempDir
    static Path folder;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static S3Server s3;

    @BeforeAll
    static void start() throws Exception {
        cluster = TestCluster.start(5, "512m");
        s3 = new S3Server(Files.createDirectory(folder.resolve("s3")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"flipped", "missing"})
    void theLastSoundBackupStaysUntilThereIsAnother(String name) throws Exception {
        Path file = segments(threeInAFolder(name).resolve("files/00000002")).getFirst();
        byte[] bytes = Files.readAllBytes(file);
        Files.delete(file);
        if (name.equals("flipped")) {
            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes);
        }

        assertThat(assertFails("XX001", () -> expire(name, "KEEP 2"))).contains(file.toString());
        assertFails("XX001", () -> expire(name, "KEEP 1"));
        cluster.execute(0, "VERIFY BACKUP 1 IN " + name);

        Files.deleteIfExists(file);
        cluster.execute(0, "BACKUP TO " + name);
        assertThat(expire(name, "KEEP 2")).isEqualTo(2);
        cluster.execute(0, "VERIFY BACKUP IN " + name);
    }

    @Test
    void anotherClustersBackupsStayWhateverIsLeftOfTheirManifests() throws Exception {
        Path vault = threeInAFolder("theirs");
        for (int number = 1; number <= 3; number++) {
            rewrite(entry(vault, number, "manifest"), "cluster", 7);
            Files.delete(entry(vault, number, "spare"));
            Files.writeString(entry(vault, number, "begun"), "7 1\n");
        }
        assertRefused("theirs");
        for (String kind : List.of("manifest", "begun")) {
            for (int number = 1; number <= 3; number++) {
                Files.writeString(entry(vault, number, kind), "damaged");
            }
            assertRefused("theirs");
        }
        for (int number = 1; number <= 3; number++) {
            Files.delete(entry(vault, number, "manifest"));
        }
        assertRefused("theirs");
    }

    @Test
    void aClustersOwnDamagedManifestsStopNeitherBackupsNorExpiry() throws Exception {
        Path vault = threeInAFolder("ours");
        for (int number = 1; number <= 3; number++) {
            Files.writeString(entry(vault, number, "manifest"), "damaged");
            Files.writeString(entry(vault, number, "spare"), "damaged");
        }
        cluster.execute(0, "BACKUP TO ours", "BACKUP TO ours");

        assertThat(expire("ours", "OLDER THAN '0 days'")).isEqualTo(4);
    }

    @Test
    void aYearIsOneOfTheCalendar() throws Exception {
        Path vault = threeInAFolder("annual");
        rewrite(entry(vault, 1, "manifest"), "taken_at", Instant.now().minus(Duration.ofDays(367)));
        rewrite(entry(vault, 2, "manifest"), "taken_at", Instant.now().minus(Duration.ofDays(364)));

        assertThat(expire("annual", "OLDER THAN '1 year'")).isOne();
    }

    @Test
    void whatAnotherExpiryTakesIsNotCalledDamage() throws Exception {
        threeOnS3("raced");
        var other = before(request -> request.contains("00000001/catalog"), "EXPIRE BACKUPS IN raced KEEP 2");
        assertThat(expire("raced", "KEEP 3")).isZero();
        assertThat(other.resultNow()).hasSize(1);

        other = before(request -> request.contains("00000002/catalog"), "EXPIRE BACKUPS IN raced KEEP 1");
        assertFails("42704", () -> cluster.execute(0, "VERIFY BACKUP 2 IN raced"));
        assertThat(other.resultNow()).hasSize(1);
    }

    @Test
    void theCommandVerifiesTheBackupThatItTook() throws Exception {
        threeOnS3("busy");
        AtomicBoolean isTaken = new AtomicBoolean();
        var other = before(request -> isTaken.getAndSet(request.matches("PUT .*4\\.manifest.*")), "BACKUP TO busy");

        Finished run = Finished.tideline("backup", "--url", cluster.url(0), "busy", "--verify");

        assertThat(other.resultNow().getFirst()).startsWith("5|");
        assertThat(run.output().lines().filter(line -> line.matches("\\W*4 .*")))
                .as(run.toString())
                .hasSize(2);
    }

    /** Runs a statement on another node while the first such request waits. */
    private static FutureTask<List<String>> before(Predicate<String> isAwaited, String sql) {
        FutureTask<List<String>> once = new FutureTask<>(() -> cluster.query(1, sql));
        s3.front().follow((_, request) -> {
            if (isAwaited.test(request)) {
                once.run();
            }
            return StoreFront.Fate.SERVED;
        });
        return once;
    }

    private static void assertRefused(String name) {
        assertFails("55000", () -> expire(name, "KEEP 1"));
        assertFails("55000", () -> cluster.execute(0, "BACKUP TO " + name));
    }

    private static int expire(String name, String clauses) throws SQLException {
        String row =
                cluster.query(0, "EXPIRE BACKUPS IN " + name + " " + clauses).getFirst();
        return Integer.parseInt(row.substring(0, row.indexOf('|')));
    }

    private static Path threeInAFolder(String name) throws IOException, SQLException {
        Path vault = Files.createDirectory(folder.resolve(name));
        takeThree(name, "'" + vault + "' FOR BACKUPS");
        return vault;
    }

    private static void threeOnS3(String name) throws SQLException {
        takeThree(
                name,
                "'s3://%s/%s' FOR BACKUPS OPTIONS (endpoint '%s', region '%s', access_key '%s', secret_key '%s')"
                        .formatted(
                                S3Server.BUCKET,
                                name,
                                s3.endpoint(),
                                S3Server.REGION,
                                S3Server.ACCESS_KEY,
                                S3Server.SECRET_KEY));
    }

    /** Each copies a file, which the later ones share. */
    private static void takeThree(String name, String place) throws SQLException {
        cluster.execute(0, "CREATE LOCATION " + name + " " + place);
        for (int number = 1; number <= 3; number++) {
            cluster.execute(
                    0,
                    "CREATE TABLE %s%d PARTITION BY HASH (n) PARTITIONS 1 AS SELECT n FROM generate_series(1, 100000) AS s(n)"
                            .formatted(name, number),
                    "BACKUP TO " + name);
        }
    }

    private static Path entry(Path vault, int number, String kind) {
        return vault.resolve("backups/0000000" + number + "." + kind);
    }

    private static void rewrite(Path manifest, String field, Object value) throws IOException {
        String lines =
                Files.readString(manifest).replaceFirst(".*\n", "").replaceFirst(field + "=.*", field + "=" + value);
        CRC32C checksum = new CRC32C();
        checksum.update(lines.getBytes(UTF_8));
        Files.writeString(manifest, "crc32c=" + checksum.getValue() + "\n" + lines);
    }

    private static List<Path> segments(Path files) throws IOException {
        try (Stream<Path> all = Files.list(files)) {
            return all.filter(file -> file.toString().endsWith(".segment")).toList();
        }
    }
}
