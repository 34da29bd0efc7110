package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.SharedCluster;
import dev.tideline.acceptance.transactions.WireSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongRecordTest extends SharedCluster {
    @Test
    void aLineOfMoreThan16MegabytesIsLoaded(@TempDir Path folder) throws IOException, SQLException {
        String value = "a".repeat(17 << 20);
        CLUSTER.execute(0, "CREATE TABLE long_lines (n INTEGER, line TEXT)");
        try (WireSession session = new WireSession(CLUSTER.url(0))) {
            assertThat(session.copy("long_lines", "1\t" + value + "\n2\tshort\n3\t" + value + "b\n"))
                    .isEqualTo("COPY 3, I");
        }
        Path file = Files.writeString(folder.resolve("long.csv"), "4,\"" + value + ",c\"\n");
        Finished load = Finished.tideline("load", "--url", CLUSTER.url(1), "long_lines", file.toString());
        assertThat(load.exitCode()).as(load.errors()).isZero();
        assertThat(CLUSTER.query(
                        2,
                        "SELECT length(line) - %d, right(line, 2) FROM long_lines WHERE n <> 2 ORDER BY n"
                                .formatted(value.length())))
                .containsExactly("0|aa", "1|ab", "2|,c");
        CLUSTER.execute(0, "DROP TABLE long_lines");
    }
}
