package dev.tideline.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Over 100,000 queries from every family of sqllogictest, through all five nodes, four of which have shrunken thresholds. {@code -Dfuzz.firstSeed} picks others. */
@Tag("long")
class SqlLogicTest {
    private static final int NODES = 5;

    private record Family(String name, int scripts, int queriesEach) {}

    /** The scripts with 10,000 rows are left out: they insert them one at a time. */
    private static final List<Family> FAMILIES = Stream.of(
                    Stream.of(
                            new Family("evidence", 12, 1000),
                            new Family("select", 5, 700),
                            new Family("index/view/10{1,2}/", 3, 1200),
                            new Family("index/delete/10{0,2}/", 3, 150)),
                    Stream.of("between", "commute", "in", "orderby", "orderby_nosort", "random")
                            .map(name -> new Family("index/" + name + "/10{0,3}/", 3, 1200)),
                    Stream.of("aggregates", "expr", "groupby", "select")
                            .map(name -> new Family("random/" + name, 8, 2500)))
            .flatMap(families -> families)
            .toList();

    @Test
    void nearlyAllPassAndNoneIsWrong() throws Exception {
        try (Postgres postgres = new Postgres();
                TestCluster cluster = TestCluster.startShrunken("768m")) {
            List<Twins> clients = new ArrayList<>();
            for (int node = 0; node < NODES; node++) {
                clients.add(new Twins(postgres.connect(), cluster.connect(node)));
            }
            LogicScripts scripts = new LogicScripts(clients, Long.getLong("fuzz.firstSeed", 0));
            for (Family family : FAMILIES) {
                scripts.run(family.name(), family.scripts(), family.queriesEach());
                System.out.printf(
                        "After %s: %s same, %d failed, %d wrong%n",
                        family.name(), scripts.same, scripts.failures(), scripts.wrong.size());
            }
            System.out.println("Failed: " + scripts.failed);
            assertThat(scripts.wrong).isEmpty();
            assertThat(scripts.same).hasValueGreaterThanOrEqualTo(100_000);
            assertThat(scripts.failures()).isLessThanOrEqualTo(scripts.same.get() / 100);
        }
    }
}
