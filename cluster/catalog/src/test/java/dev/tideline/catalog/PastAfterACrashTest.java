package dev.tideline.catalog;

import static dev.tideline.catalog.CatalogCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Limit;
import dev.tideline.catalog.state.SoughtVersion;
import dev.tideline.catalog.state.Users;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power cut takes the end of every voter's record of the past, and their logs make up for it. */
class PastAfterACrashTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void everyVersionIsStillKnown(int nodes, @TempDir Path directory) throws Exception {
        try (var cluster = new CatalogCluster(directory, nodes).startAll()) {
            var keep = new Users.SetLimit(Limit.Kind.KEEP_HISTORY, Optional.empty(), Optional.of(3600));
            long opened = cluster.node(0)
                    .submit(new Command.ChangeUsers(keep))
                    .orThrow()
                    .version();
            Map<Path, byte[]> synced = new HashMap<>();
            for (int node = 0; node < nodes; node++) {
                Path past = cluster.disk(node).resolve("past");
                await(() -> Files.exists(past)
                        && CatalogCluster.files(past)
                                .anyMatch(file -> file.toFile().length() > 0));
                for (Path file : CatalogCluster.files(past).toList()) {
                    synced.put(file, Files.readAllBytes(file));
                }
            }
            List<Long> versions = new ArrayList<>(List.of(opened));
            for (int table = 0; table < 5; table++) {
                versions.add(cluster.node(0)
                        .submit(CatalogCluster.table("t" + table))
                        .orThrow()
                        .version());
            }

            cluster.stopAll();
            for (var file : synced.entrySet()) {
                Files.write(file.getKey(), file.getValue());
            }
            cluster.startAll();

            long latest = cluster.node(0).read().version();
            for (int tables = 1; tables < versions.size(); tables++) {
                var then = cluster.node(0).earlier(SoughtVersion.exactly(versions.get(tables)), latest);
                assertThat(then.orElseThrow().snapshot().tables()).hasSize(tables);
            }
        }
    }
}
