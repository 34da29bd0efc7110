package dev.tideline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.SharedCluster;
import dev.tideline.acceptance.transactions.WireSession;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class UnsentResultTest extends SharedCluster {
    @Test
    void anErrorAmongReturnedRowsSaysWhetherTheyAreSaved() throws IOException {
        try (WireSession session = new WireSession(CLUSTER.url(0))) {
            session.query("CREATE TABLE unsent (k INTEGER)");
            assertThat(insertReturningABinaryRecord(session)).contains("40003");
            session.query("BEGIN");
            assertThat(insertReturningABinaryRecord(session)).contains("0A000");
            session.query("ROLLBACK");
            assertThat(session.query("INSERT INTO unsent VALUES (10); COMMIT; SELECT 1 / 0"))
                    .contains("22012");
            assertThat(session.query("SELECT sum(k) FROM unsent")).startsWith("(11)");
        }
    }

    /** A record has no binary form, which shows only when one is sent. */
    private static String insertReturningABinaryRecord(WireSession session) throws IOException {
        session.post('P', "\0INSERT INTO unsent VALUES (1) RETURNING ROW(k, k)\0\0\0");
        session.post('B', "\0\0\0\0\0\0\0\1\0\1");
        return session.fetchOne("");
    }
}
