package dev.tideline.acceptance.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.cli.client.RoamingClient;
import dev.tideline.cli.proxy.LocalProxy;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** A session that moves logs in again, with the same password and the same trust. */
class ResumingUnderTlsTest extends SecuredCluster {
    private static final String PASSWORD = "a-long-password";
    private static final int ROWS = 500_000;

    @Test
    void aReadGoesOnWhenItsNodeFreezesInTheMiddleOfARecord() throws SQLException {
        run(CLUSTER.url(0), "CREATE USER roamer PASSWORD '" + PASSWORD + "'; GRANT reader TO roamer");
        List<String> rows = new ArrayList<>();
        try (RoamingClient client = new RoamingClient(List.of(url(1, "roamer", PASSWORD) + verified()))) {
            client.run("SELECT i, md5(i::text) FROM generate_series(1, " + ROWS + ") g (i)", row -> {
                if (rows.isEmpty()) {
                    CLUSTER.pause(1);
                }
                rows.add(row[0]);
            });
        } finally {
            CLUSTER.resume(1);
        }
        assertThat(rows.stream().distinct().count()).isEqualTo(ROWS).isEqualTo(rows.size());
    }

    @Test
    void theProxyLendsNobodyThePasswordInItsUrl() throws IOException, SQLException {
        run(CLUSTER.url(0), "CREATE USER proxied PASSWORD '" + PASSWORD + "'; GRANT reader TO proxied");
        try (LocalProxy proxy = new LocalProxy(List.of(url(0, "proxied", PASSWORD) + verified()), 0)) {
            Thread.ofPlatform().daemon().start(new FutureTask<>(() -> {
                proxy.serve();
                return null;
            }));
            String address = "@127.0.0.1:" + proxy.port() + "/tideline";
            assertThat(psql("postgresql://proxied:" + PASSWORD + address, "SELECT current_user")
                            .lines())
                    .containsExactly("proxied");
            assertThat(psql("postgresql://proxied" + address, "SELECT 1").errors())
                    .contains("password");
        }
    }

    private static String verified() {
        return "?sslrootcert=" + authority();
    }
}
