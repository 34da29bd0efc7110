package dev.tideline.acceptance;

import static dev.tideline.acceptance.Finished.tideline;
import static dev.tideline.acceptance.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** When {@code up} founds a cluster, and what it leaves to {@code init}. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InitTest {
    private static final List<Integer> SEEDS = List.of(0, 1, 2, 3, 4);

    /** The only node that remembers the cluster is stopped. */
    @Test
    void seedsWhoseDisksAreAwayFoundNothing() throws Exception {
        try (TestCluster cluster = TestCluster.start(5, "512m")) {
            cluster.restart(cluster.local().addNode());
            cluster.execute(0, "CREATE TABLE t AS SELECT 1 AS k");
            cluster.kill(0, 1, 2, 3, 4, 5);
            for (int seed : SEEDS) {
                Files.move(cluster.local().dataDirectory(seed), away(cluster, seed));
            }

            Finished up = tideline("up", "--dir", cluster.directory().toString(), "--only", "0,1,2,3,4");
            assertThat(up.output()).contains("has held a cluster", "./tideline init --url");
            for (int seed : SEEDS) {
                assertThat(assertFails("57P03", () -> cluster.query(seed, "SELECT 1")))
                        .contains("./tideline init --url");
                assertThat(cluster.local().log(seed)).content().contains("./tideline init --url");
            }

            cluster.kill(0, 1, 2, 3, 4);
            for (int seed : SEEDS) {
                cluster.wipe(seed);
                Files.move(away(cluster, seed), cluster.local().dataDirectory(seed));
            }
            cluster.restart(0, 1, 2, 3, 4, 5);
            assertThat(cluster.query(5, "SELECT k FROM t")).containsExactly("1");
        }
    }

    @Test
    void aSecuredClusterIsFoundedOnlyWithItsPassword() throws Exception {
        try (TestCluster cluster = TestCluster.create(5, "512m")) {
            // A first start that stops short is finished by the next.
            assertThat(cluster.local().secure().start(List.of(0, 1))).isFalse();
            assertThat(cluster.local().start()).isTrue();
            cluster.kill(0, 1, 2, 3, 4);
            SEEDS.forEach(cluster::wipe);
            assertThat(cluster.local().start()).isFalse();

            String address = "@127.0.0.1:" + cluster.local().sqlPort(2) + "/tideline";
            for (String login : List.of("tideline", "tideline:wrong", "ada:wrong")) {
                Finished refused = tideline("init", "--url", "postgresql://" + login + address);
                assertThat(refused.errors()).startsWith(login.startsWith("ada") ? "ERROR 57P03" : "ERROR 28P01");
                assertThat(refused.exitCode()).isOne();
            }
            assertFails("57P03", () -> cluster.query(2, "SELECT 1"));

            Finished init = tideline("init", "--url", cluster.url(2));
            assertThat(init.output())
                    .isEqualTo("Founded. Connect with: ./tideline sql --url postgresql://tideline" + address + "\n");
            assertThat(init.exitCode()).isZero();
            assertThat(cluster.query(2, "SELECT 1")).containsExactly("1");

            Finished again = tideline("init", "--url", cluster.url(4));
            assertThat(again.errors()).startsWith("ERROR 55000");
            assertThat(again.exitCode()).isOne();
        }
    }

    private static Path away(TestCluster cluster, int node) {
        return cluster.directory().resolve("away-" + node);
    }
}
