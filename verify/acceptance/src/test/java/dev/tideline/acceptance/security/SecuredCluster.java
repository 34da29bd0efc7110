package dev.tideline.acceptance.security;

import dev.tideline.acceptance.Finished;
import dev.tideline.acceptance.TestCluster;
import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.StreamingClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;

/** One secured cluster for each test process, killed when that exits. Users and tables need distinct names. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class SecuredCluster {
    static final TestCluster CLUSTER = TestCluster.create(5, "768m");

    static {
        CLUSTER.local().secure().start();
    }

    static String url(int node, String user, String password) {
        return Connections.withoutPassword(CLUSTER.url(node))
                .replace("//tideline@", "//" + user + ":" + password + "@");
    }

    static Path authority() {
        return CLUSTER.local().dataDirectory(4).resolve("authority.pem");
    }

    /** Each row as its values joined by "|". */
    static List<String> run(String url, String sql) throws SQLException {
        try (StreamingClient client = new StreamingClient(url)) {
            List<String> rows = new ArrayList<>();
            client.run(sql, row -> rows.add(String.join("|", row)));
            return rows;
        }
    }

    static Finished psql(String url, String script) {
        return Finished.run(script, "psql", "-XAtw", "-v", "ON_ERROR_STOP=1", url);
    }
}
