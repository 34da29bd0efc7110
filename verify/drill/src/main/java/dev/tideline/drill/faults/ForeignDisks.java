package dev.tideline.drill.faults;

import dev.tideline.cli.LocalCluster;
import dev.tideline.cli.client.StreamingClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** The folders of an earlier cluster at the same addresses, whose later terms would win its voters any election. */
public record ForeignDisks(LocalCluster cluster) {
    private static final Duration REFUSAL_LIMIT = Duration.ofMinutes(2);

    /** Call before the cluster first starts. The override is what moves the terms on. */
    public void runEarlierCluster() throws IOException, SQLException {
        cluster.start(cluster.nodes(), true);
        try (StreamingClient client = new StreamingClient(cluster.url(0))) {
            client.run("CREATE TABLE earlier (k BIGINT) PARTITION BY HASH (k) PARTITIONS 64");
            client.run("INSERT INTO earlier SELECT * FROM generate_series(1, 1000)");
        }
        cluster.kill(cluster.nodes());
        for (int node : cluster.nodes()) {
            Files.move(cluster.dataDirectory(node), kept(node));
        }
        cluster.forgetFounding();
    }

    /** The nodes that were in the earlier cluster's first five, and so have its log. */
    static boolean hasLog(int node) {
        return node < LocalCluster.VOTERS;
    }

    /**
     * All nodes restart. One has its earlier folder without the segments, and must catch up by itself. The other has all
     * of it, and must refuse to serve. Its folder is then emptied, as its operator is told to.
     */
    void restartWith(int withoutSegments, int withSegments) throws IOException, InterruptedException {
        cluster.kill(cluster.inService());
        for (int node : List.of(withoutSegments, withSegments)) {
            Disks.wipe(cluster.dataDirectory(node));
            Disks.copy(kept(node), cluster.dataDirectory(node));
        }
        Disks.wipe(cluster.dataDirectory(withoutSegments).resolve("storage"));
        try {
            cluster.start(cluster.inService());
        } catch (IllegalStateException oneStopped) {
            // If it was another, the healing shows that.
        }
        long deadline = System.nanoTime() + REFUSAL_LIMIT.toNanos();
        while (cluster.process(withSegments).isPresent()) {
            if (System.nanoTime() - deadline > 0) {
                throw new IllegalStateException("Node " + withSegments + " runs on another catalog's segments.");
            }
            Thread.sleep(100);
        }
        cluster.kill(List.of(withSegments));
        Disks.wipe(cluster.dataDirectory(withSegments));
    }

    private Path kept(int node) {
        Path folder = cluster.dataDirectory(node);
        return folder.resolveSibling("earlier-" + folder.getFileName());
    }
}
