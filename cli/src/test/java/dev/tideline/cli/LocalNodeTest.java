package dev.tideline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalNodeTest {
    /** A node does that once or twice as it is launched. If it were missed just then, nothing would ever stop it. */
    @Test
    void aProcessIsFoundWhileItChangesFromOneProgramToTheNext(@TempDir Path cluster) {
        LocalNode node = new LocalNode(cluster, 0, 0);
        String again = "[ $2 -lt 100000 ] && exec /bin/sh -c \"$1\" \"$0\" \"$1\" $(($2 + 1))";
        ProcessHandle process =
                node.launch(List.of("/bin/sh", "-c", again, NodeResources.marker(node.dataDirectory()), again, "0"));
        try {
            Instant end = Instant.now().plus(Duration.ofSeconds(1));
            while (Instant.now().isBefore(end)) {
                assertThat(node.process()).contains(process);
            }
        } finally {
            process.destroyForcibly();
        }
    }
}
