package dev.tideline.stores;

import dev.tideline.objects.StoreAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A real S3 server, which checks signatures. Its one bucket is a folder. Requests reach it through a {@link StoreFront}. */
public final class S3Server implements AutoCloseable {
    public static final String BUCKET = "freight";
    public static final String REGION = "us-east-1";
    public static final String ACCESS_KEY = "TESTACCESSKEY4711";
    public static final String SECRET_KEY = "test-secret-key-0815";

    private final Path bucket;
    private final ServerProcess server;
    private final StoreFront front;

    public S3Server(Path folder) throws IOException {
        bucket = Files.createDirectories(folder.resolve(BUCKET));
        server = ServerProcess.start("dev.tideline.stores.S3ServerMain", folder.toString());
        front = new StoreFront(server.port());
    }

    public String endpoint() {
        return "http://127.0.0.1:" + front.port();
    }

    public StoreAddress address(String folder) {
        return new StoreAddress("s3://" + BUCKET + "/" + folder, endpoint(), REGION, ACCESS_KEY, SECRET_KEY);
    }

    /** Where the bucket's objects lie as files. */
    public Path bucket() {
        return bucket;
    }

    public StoreFront front() {
        return front;
    }

    @Override
    public void close() throws IOException {
        front.close();
        server.close();
    }
}
