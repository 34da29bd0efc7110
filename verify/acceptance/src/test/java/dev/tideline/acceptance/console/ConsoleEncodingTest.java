package dev.tideline.acceptance.console;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.acceptance.SharedCluster;
import dev.tideline.server.system.Ports;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.Charset;
import org.junit.jupiter.api.Test;

class ConsoleEncodingTest extends SharedCluster {
    @Test
    void sqlThatIsNotUtf8IsRefused() throws Exception {
        CLUSTER.execute(0, "CREATE TABLE posted (name TEXT)");
        assertThat(post("INSERT INTO posted VALUES ('café')", ISO_8859_1)).contains("must be UTF-8");
        post("INSERT INTO posted VALUES ('café')", UTF_8);
        assertThat(CLUSTER.query(1, "SELECT name FROM posted")).containsExactly("café");
    }

    private static String post(String sql, Charset encoding) throws IOException, InterruptedException {
        URI address = URI.create(
                "http://127.0.0.1:%d/console/sql".formatted(CLUSTER.local().sqlPort(0) + Ports.HTTP_OFFSET));
        HttpRequest request = HttpRequest.newBuilder(address)
                .POST(BodyPublishers.ofString(sql, encoding))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, BodyHandlers.ofString()).body();
        }
    }
}
