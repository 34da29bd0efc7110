package dev.tideline.stores;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.objects.PatientHttp;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** A real Iceberg REST catalog, for tables that are in an {@link S3Server} when it starts. */
public final class IcebergCatalogServer implements AutoCloseable {
    private final ServerProcess server;

    public IcebergCatalogServer(S3Server store) throws IOException {
        server = ServerProcess.start(
                "dev.tideline.stores.IcebergCatalogMain", store.bucket().toString());
    }

    public String url() {
        return "http://127.0.0.1:" + server.port();
    }

    /** Makes this the current version of the table db.NAME. */
    public void register(String name, String metadataUrl) throws IOException {
        String namespace = url() + "/v1/namespaces/db/";
        PatientHttp.send(
                name,
                0,
                PatientHttp.NO_DEADLINE,
                () -> HttpRequest.newBuilder(URI.create(namespace + "tables/" + name))
                        .DELETE());
        String body = "{\"name\": \"%s\", \"metadata-location\": \"%s\"}".formatted(name, metadataUrl);
        HttpResponse<byte[]> response = PatientHttp.send(
                name,
                0,
                PatientHttp.NO_DEADLINE,
                () -> HttpRequest.newBuilder(URI.create(namespace + "register"))
                        .POST(HttpRequest.BodyPublishers.ofString(body)));
        if (response.statusCode() != 200) {
            throw new IOException(new String(response.body(), UTF_8));
        }
    }

    @Override
    public void close() {
        server.close();
    }
}
