package dev.tideline.acceptance.limits;

import static dev.tideline.acceptance.limits.Tables.list;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Many large steps side by side, on the smallest nodes with six cores each. Every one is a job, and all start at once.
 * The query must be answered, and so must {@link Bystanders}.
 */
class ManyJobsTest {
    private static final int THOUSANDS = 3000;
    private static final int ROWS = THOUSANDS * 1000;

    /** Each gives the number of rows in {@code numbers}. The {@code #} stands for a number that makes branches differ. */
    private static final List<String> STEPS = List.of(
            "SELECT count(s) FROM (SELECT %s AS s FROM numbers GROUP BY x + #) g"
                    .formatted(list(7, " + ", n -> "max((x + " + n + ") % 1000)")),
            "SELECT count(DISTINCT md5((x + #)::text)) FROM numbers",
            "SELECT count(a.x + b.x) FROM numbers a JOIN numbers b ON a.x + # = b.x * 1 + #",
            "SELECT count(a.x + b.x) FROM numbers a JOIN numbers b ON a.x / 20 + # = b.x + # WHERE b.x < 150000",
            "SELECT count(r) FROM (SELECT rank() OVER (PARTITION BY x / 7 ORDER BY x + #) AS r FROM numbers) w",
            "SELECT max(r) FROM (SELECT row_number() OVER (ORDER BY # - x) AS r FROM numbers) w",
            "SELECT count(*) FROM (SELECT x + # FROM numbers INTERSECT ALL SELECT # + x FROM numbers) i");

    @Test
    void tenLargeGroupingsSideBySideAreAnswered() throws Exception {
        run(List.of(IntStream.range(0, 10).map(_ -> 0).boxed().toList()));
    }

    /** Try others with {@code -DfirstSeed=N -Dseeds=N}. */
    @Test
    @Tag("long")
    void soAreRandomMixturesOfSteps() throws Exception {
        int firstSeed = Integer.getInteger("firstSeed", 0);
        run(IntStream.range(firstSeed, firstSeed + Integer.getInteger("seeds", 5))
                .mapToObj(Random::new)
                .map(random -> random.ints(random.nextInt(8, 25), 0, STEPS.size())
                        .boxed()
                        .toList())
                .toList());
    }

    private static void run(List<List<Integer>> queries) throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m", 6)) {
            Tables.createNumbers(cluster, THOUSANDS);
            try (Bystanders bystanders = new Bystanders(cluster)) {
                for (List<Integer> steps : queries) {
                    String sql = list(
                            steps.size(),
                            " UNION ALL ",
                            n -> STEPS.get(steps.get(n)).replace("#", "" + (n + 1)));
                    assertThat(cluster.query(steps.size() % 5, sql))
                            .as("steps %s", steps)
                            .hasSameSizeAs(steps)
                            .containsOnly("" + ROWS);
                }
                assertThat(bystanders.takeComplaints()).isEmpty();
            }
            Freed.await(cluster);
            assertThat(cluster.local().nodes())
                    .allMatch(node -> cluster.local().process(node).isPresent());
        }
    }
}
