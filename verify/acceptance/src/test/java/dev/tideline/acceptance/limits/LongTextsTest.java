package dev.tideline.acceptance.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Joins and sorts of notes of which one in a hundred is long, on the smallest nodes. The long ones are 240 MB. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LongTextsTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws SQLException {
        cluster = TestCluster.start(5, "512m");
        cluster.execute(0, """
                CREATE TABLE notes PARTITION BY HASH (id) PARTITIONS 3 AS
                SELECT id, id % 100 AS kind, repeat(md5(id::text), CASE WHEN id % 100 = 0 THEN 1500 ELSE 1 END) AS body
                FROM generate_series(1, 500000) g (id)""");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aFilterMayPickOnlyTheLongOnes() throws SQLException {
        assertThat(cluster.query(1, """
                SELECT sum(length(a.body) + length(b.body)) FROM notes a JOIN notes b ON a.id = b.id + 100
                WHERE a.kind = 0 AND b.kind = 0""")).containsExactly(String.valueOf(4999L * 96_000));
    }

    @Test
    void manyRowsMayMatchOneLongText() throws SQLException {
        assertThat(cluster.query(2, """
                SELECT sum(length(b.body) + a.id * 0) FROM notes a JOIN notes b ON b.id = (a.kind + 1) * 100
                WHERE a.id <= 40000 AND b.id < 20000""")).containsExactly(String.valueOf(40_000L * 48_000));
    }

    /** Without a key, one reducer gets them all, and they are fewer rows than one batch. */
    @Test
    void aJoinMayHaveToSpillNothingButLongTexts() throws SQLException {
        assertThat(cluster.query(3, """
                SELECT count(*) FROM (SELECT id * 100 AS id FROM notes WHERE id <= 20) sought
                JOIN (SELECT repeat(md5(id::text), 2000) AS body FROM generate_series(1, 2000) g (id)) pages
                    ON pages.body LIKE md5(sought.id::text) || '%'""")).containsExactly("20");
    }
}
