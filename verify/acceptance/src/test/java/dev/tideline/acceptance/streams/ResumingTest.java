package dev.tideline.acceptance.streams;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Subscriptions lose their node, and go on elsewhere after the rows that they missed have been dealt, merged and purged. */
class ResumingTest {
    private static final String ROWS = "SELECT n FROM scans WHERE n % 2 = 0";
    private static final String KEYS = "SELECT n / 150 FROM scans WHERE n % 2 = 0 GROUP BY 1 HAVING count(*) >= 75";

    @Test
    void noRowIsRepeatedOrMissed() throws Exception {
        try (TestCluster cluster = TestCluster.start(5)) {
            cluster.execute(0, "CREATE TABLE scans (n int) PARTITION BY HASH (n) PARTITIONS 24");
            List<Follower> followers = List.of(
                    new Follower(ROWS, false),
                    new Follower(ROWS, true),
                    new Follower(KEYS, false),
                    new Follower(KEYS, true));
            List<Subscriber> open = new ArrayList<>();
            for (Follower follower : followers) {
                open.add(follower.open(cluster.connect(1)));
            }
            insert(cluster, 0, 10);
            for (int each = 0; each < followers.size(); each++) {
                followers.get(each).catchUp(open.get(each), cluster);
            }
            cluster.kill(1, 4);
            insert(cluster, 10, 31);
            settle(cluster);
            resume(followers, cluster, 2);
            insert(cluster, 31, 35);
            cluster.execute(0, "DELETE FROM scans WHERE n % 2 = 1");
            insert(cluster, 35, 40);
            settle(cluster);
            cluster.restart(1);
            resume(followers, cluster, 1);
        }
    }

    private static void resume(List<Follower> followers, TestCluster cluster, int node) throws Exception {
        for (Follower follower : followers) {
            try (Subscriber subscriber = follower.open(cluster.connect(node))) {
                follower.catchUp(subscriber, cluster);
            }
        }
    }

    private static void insert(TestCluster cluster, int from, int to) throws SQLException {
        for (int commit = from; commit < to; commit++) {
            cluster.execute(
                    0,
                    "INSERT INTO scans SELECT * FROM generate_series(%d, %d)"
                            .formatted(100 * commit, 100 * commit + 99));
        }
    }

    private static void settle(TestCluster cluster) throws Exception {
        String busy = "SELECT to_compact FROM system.storage WHERE to_compact > 0";
        for (int tries = 0; tries < 400 && !cluster.query(0, busy).isEmpty(); tries++) {
            Thread.sleep(250);
        }
        assertThat(cluster.query(0, busy)).isEmpty();
    }

    private static final class Follower {
        private final String query;
        private final boolean onlyInserts;
        private final List<String> rows = new ArrayList<>();
        private final List<String> commits = new ArrayList<>();

        Follower(String query, boolean onlyInserts) {
            this.query = query;
            this.onlyInserts = onlyInserts;
        }

        Subscriber open(Connection connection) throws SQLException {
            String origin = !onlyInserts ? "" : commits.isEmpty() ? " FROM NOW" : " FROM COMMIT " + commits.getFirst();
            return new Subscriber(
                    connection,
                    query + origin + " WITH (PROGRESS"
                            + (commits.isEmpty() ? ")" : ", AFTER " + commits.getLast() + ")"));
        }

        void catchUp(Subscriber subscriber, TestCluster cluster) throws Exception {
            List<String> answer = cluster.query(0, query);
            assertThat(answer).hasSizeGreaterThan(rows.size());
            for (boolean isAtCommit = false; !isAtCommit || rows.size() < answer.size(); ) {
                String line = subscriber.take(1).getFirst();
                isAtCommit = line.endsWith("|");
                (isAtCommit ? commits : rows).add(line.replace("|", ""));
            }
            assertThat(rows).containsExactlyInAnyOrderElementsOf(answer);
        }
    }
}
