package dev.tideline.acceptance.sql;

import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.SqlState;
import dev.tideline.server.Node;
import dev.tideline.server.NodeOptions;
import dev.tideline.server.access.Protection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Five nodes in this JVM, where a debugger reaches them. A node cannot be stopped, so they last until the JVM ends. */
public final class InProcessCluster {
    private static final long CACHE_BYTES = 16 << 20;
    private static final long QUERY_BYTES = 256 << 20;

    /** It starts no process, and only holds the ports. */
    private final TestCluster ports = TestCluster.create(5, "768m");

    public InProcessCluster() throws Exception {
        // Not a folder that is deleted on exit, since a node that loses its folder halts the JVM.
        Path folder = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "in-process");
        List<Future<?>> starts = new ArrayList<>();
        for (int node : ports.local().nodes()) {
            var start = new FutureTask<>(() -> Node.start(options(folder, node), _ -> {}));
            Thread.ofPlatform().daemon().start(start);
            starts.add(start);
        }
        while (starts.stream().noneMatch(Future::isDone) && !tryToFound()) {
            Thread.sleep(100);
        }
        for (Future<?> start : starts) {
            start.get();
        }
    }

    public Connection connect() throws SQLException {
        return ports.connect(0);
    }

    String url() {
        return ports.url(0);
    }

    private boolean tryToFound() {
        try {
            StreamingClient.foundCluster(ports.url(0));
            return true;
        } catch (SQLException e) {
            // An earlier try may have succeeded after all. Any other error means that a node is still starting.
            return SqlState.WRONG_STATE.code().equals(e.getSQLState());
        }
    }

    private NodeOptions options(Path folder, int node) {
        List<String> seeds = ports.local().nodes().stream()
                .map(seed -> "127.0.0.1:" + ports.local().sqlPort(seed))
                .toList();
        return new NodeOptions(
                folder.resolve("node-" + node),
                "127.0.0.1",
                ports.local().sqlPort(node),
                seeds,
                CACHE_BYTES,
                QUERY_BYTES,
                Protection.NONE,
                /* trustDisk= */ false,
                /* joinOnly= */ false,
                /* rack= */ "",
                List.of());
    }
}
