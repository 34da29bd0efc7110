package dev.tideline.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.User.Role;
import dev.tideline.server.access.Logins;
import dev.tideline.server.access.Protection;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HttpPortTest {
    @Test
    void aPageThatFailsIsNotAnsweredWithSuccess() throws IOException {
        var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var logins = new Logins(new Protection.Keys(Optional.empty(), Optional.empty()));
        HttpPort http = new HttpPort(anyPort, "localhost", Optional.empty(), logins, () -> true);
        http.serve("/broken", Role.READER, (_, _) -> {
            throw new IllegalStateException("on purpose");
        });

        var request = (HttpURLConnection) URI.create("http://127.0.0.1:" + http.port() + "/broken")
                .toURL()
                .openConnection();
        request.setReadTimeout(60_000);
        assertThat(request.getResponseCode()).isEqualTo(HttpURLConnection.HTTP_INTERNAL_ERROR);
    }
}
