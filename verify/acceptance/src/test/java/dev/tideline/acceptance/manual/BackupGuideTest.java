package dev.tideline.acceptance.manual;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.stores.S3Server;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/operate/backup.md as they are written. */
class BackupGuideTest {
    @TempDir
    Path folder;

    @Test
    void everyCommandWorks() throws Exception {
        String script = Pattern.compile("(?s)```sh\n(.*?)```")
                .matcher(Files.readString(Path.of("../../docs/operate/backup.md")))
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
        try (S3Server s3 = new S3Server(Files.createDirectory(folder.resolve("s3")));
                TestCluster old = TestCluster.start(5, "512m");
                TestCluster fresh = TestCluster.start(5, "512m")) {
            old.execute(0, "CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) AS s(n)");

            Finished run = Finished.run(
                    "",
                    "env",
                    "-C",
                    "../..",
                    "URL=" + old.url(1),
                    "NEW_URL=" + fresh.url(2),
                    "FOLDER=" + Files.createDirectory(folder.resolve("vault")),
                    "BUCKET=" + S3Server.BUCKET,
                    "ENDPOINT=" + s3.endpoint(),
                    "ACCESS_KEY=" + S3Server.ACCESS_KEY,
                    "SECRET_KEY=" + S3Server.SECRET_KEY,
                    "bash",
                    "-euc",
                    script);

            assertThat(run.exitCode()).as(run.toString()).isZero();
            assertThat(run.output() + run.errors()).contains("as_of", "grants are as of", "backups_expired");
            assertThat(fresh.query(0, "SELECT sum(n) FROM t")).containsExactly("500500");
        }
    }
}
