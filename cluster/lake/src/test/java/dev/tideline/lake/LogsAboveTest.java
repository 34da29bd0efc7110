package dev.tideline.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tideline.catalog.state.FileLocation;
import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.StoreAddress;
import dev.tideline.objects.StoredObject;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search for a log in a bucket, which is a mock that only lists. */
class LogsAboveTest {
    private final AtomicInteger laterPages = new AtomicInteger();
    private volatile List<String> keys = List.of();
    private volatile int statusAtRoot = 200;
    private HttpServer server;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 64, "/", this::list);
        server.start();
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"metadata/scan-%d.json", "metadata/scan-%d.metadata.json"})
    void aLargeUnrelatedFolderCostsOnePage(String name) {
        keys = many(name, 30_000).toList();
        search("/lake", "t");

        assertThat(laterPages).hasValue(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2500, 30_000})
    void manifestsHideNoVersion(int count) {
        keys = Stream.concat(many("metadata/a-m%d.avro", count), Stream.of("metadata/v1.metadata.json"))
                .toList();

        assertThatThrownBy(() -> search("/data", "t")).hasMessageContaining("s3://b/metadata");
        assertThat(laterPages).hasValueLessThan(10);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "metadata/x%d.metadata.json",
                "metadata/2026-%02d.metadata.json",
                "metadata/%d.avro",
                "_spark_metadata/%d"
            })
    void unrelatedNamesAreNoLog(String name) {
        keys = many(name, 1500).toList();

        assertThatCode(() -> search("/lake", "day=1")).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"_spark_metadata", "_delta_log", ".hoodie"})
    void aRefusalSaysWhereTheLogIs(String log) {
        keys = many(log + "/%d", 1500).toList();

        assertThatThrownBy(() -> search("/day=1", "")).hasMessageContaining("s3://b/" + log);
        assertThatThrownBy(() -> search("", "a.parquet")).hasMessageContaining("s3://b/" + log);
        assertThat(laterPages).hasValue(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 401, 403, 404})
    void aDenialIsPassedOverOnlyAboveTheLocation(int status) {
        statusAtRoot = status;

        assertThatCode(() -> search("/lake", "t")).doesNotThrowAnyException();
        assertThatThrownBy(() -> search("", "lake/t")).hasMessageContaining("HTTP " + status);
    }

    private static Stream<String> many(String name, int count) {
        return IntStream.range(0, count).mapToObj(name::formatted);
    }

    private void search(String root, String path) {
        var address = new StoreAddress(
                "s3://b" + root, "http://localhost:" + server.getAddress().getPort(), "here", "a", "s");
        LakeFiles lake = new LakeFiles(
                new FileLocation(1, "lake", address, false, Optional.empty()),
                ObjectStore.open(address),
                new ChunkCache(1 << 20),
                Duration.ofMinutes(1));
        StoreCalls.run(() -> new LogsAbove(lake, path).requireNone(List.of(new StoredObject("a.parquet", 1, ""))));
    }

    private static Optional<String> parameter(HttpExchange exchange, String name) {
        Matcher value = Pattern.compile(name + "=([^&]*)")
                .matcher(exchange.getRequestURI().getQuery());
        return value.find() ? Optional.of(value.group(1)) : Optional.empty();
    }

    private void list(HttpExchange exchange) throws IOException {
        String prefix = parameter(exchange, "prefix").orElseThrow();
        int from = Integer.parseInt(parameter(exchange, "continuation-token").orElse("0"));
        laterPages.addAndGet(Integer.signum(from));
        List<String> all = keys.stream().filter(key -> key.startsWith(prefix)).toList();
        int to = Math.min(from + 1000, all.size());
        String contents = all.subList(from, to).stream()
                .map("<Contents><Key>%s</Key><Size>1</Size></Contents>"::formatted)
                .collect(Collectors.joining());
        byte[] body =
                "<ListBucketResult><IsTruncated>%b</IsTruncated><NextContinuationToken>%d</NextContinuationToken>%s</ListBucketResult>"
                        .formatted(to < all.size(), to, contents)
                        .getBytes(UTF_8);
        try (exchange) {
            exchange.sendResponseHeaders(prefix.startsWith("lake/") ? 200 : statusAtRoot, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
