package dev.tideline.acceptance.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Open blocks, interleaved with DDL, grants and upkeep over equal rows, and judged by a {@link Model}. For other stories:
 * {@code -DfirstSeed=N -Dseeds=M}.
 */
class InterleavedBlocksTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);
    private static final long SEEDS = Long.getLong("seeds", 140);

    /** A story mostly waits for upkeep. */
    private static final int STORIES_AT_ONCE = 20;

    @Test
    @Timeout(1800)
    void aBlockCommitsJustWhatItDidOrIsRefusedForAReason() throws SQLException, InterruptedException {
        List<String> failures = new ArrayList<>();
        long commits = 0;
        try (TestCluster cluster = TestCluster.start(5);
                ExecutorService threads = Executors.newFixedThreadPool(STORIES_AT_ONCE)) {
            cluster.execute(0, "CREATE USER clerk PASSWORD 'clerk' IN ROLE reader", "CREATE GROUP keepers");
            List<Future<Integer>> stories = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                    .mapToObj(seed -> threads.submit(() -> Interleaving.run(cluster, seed)))
                    .toList();
            for (Future<Integer> story : stories) {
                try {
                    commits += story.get();
                } catch (ExecutionException failure) {
                    failures.add(failure.getCause() + "\n");
                }
            }
        }
        assertThat(String.join("", failures)).isEmpty();
        assertThat(commits).as("blocks that committed").isGreaterThanOrEqualTo(SEEDS);
    }
}
