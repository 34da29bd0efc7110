package dev.tideline.storage;

import static dev.tideline.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Upload;
import dev.tideline.columns.table.Table;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node falls silent with an upload open, whose files hold committed rows. They must still be erased. */
class SilentUploadsTest {
    private static final Outcome LOST = new Outcome.Unknown("its node is silent");

    private StorageCluster cluster;
    private Table table;

    @BeforeEach
    void start(@TempDir Path directory) {
        // At the usual beat, so that commits make a stream on a busy machine too.
        cluster = new StorageCluster(directory, 5, StorageOptions.forHeap(512 << 20));
        cluster.eraseWithinThirtySeconds();
        table = cluster.create("t", 1);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aLease() {
        cluster.catalog.interceptor =
                (node, command) -> node == 4 && command instanceof Command.AbortUpload ? LOST : null;
        await("a commit has used a lease", () -> {
            for (int commit = 0; commit < 10; commit++) {
                cluster.insert(4, table, 0, 1);
            }
            return cluster.content("t").segments().stream()
                    .anyMatch(segment -> !cluster.catalog.state().hasEnded(Upload.of(segment.id())));
        });
        assertErasedWithout(4);
    }

    @Test
    void aMerge() {
        AtomicInteger merger = new AtomicInteger(-1);
        cluster.catalog.interceptor = (node, command) -> {
            if (command instanceof Command.MergeSegments) {
                merger.compareAndSet(-1, node);
            }
            return node == merger.get()
                            && (command instanceof Command.MergeSegments || command instanceof Command.AbortUpload)
                    ? LOST
                    : null;
        };
        cluster.insert(0, table, 0, 100);
        cluster.insert(0, table, 100, 200);
        await("a merge is ready", () -> merger.get() >= 0);
        assertErasedWithout(merger.get());
    }

    private void assertErasedWithout(int silent) {
        try (WriteSet block = cluster.node(silent).begin()) {
            long ofTheBlock = block.openUpload();
            cluster.catalog.up.remove(silent);
            cluster.catalog.apply(new Command.DropTable("t")).orThrow();

            cluster.awaitSwept();
            assertThat(cluster.catalog.state().hasEnded(ofTheBlock)).isFalse();
        }
    }
}
