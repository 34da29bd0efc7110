package dev.tideline.stores;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;

/** Serves Iceberg's own REST catalog, with the namespace db. It can register the tables of the bucket whose folder is its argument. */
final class IcebergCatalogMain {
    private IcebergCatalogMain() {}

    public static void main(String[] arguments) throws Exception {
        Path bucket = Path.of(arguments[0]);
        try (Stream<Path> files = Files.walk(bucket);
                InMemoryFileIO shared = new InMemoryFileIO()) {
            for (Path file : files.filter(path -> path.toString().endsWith(".metadata.json"))
                    .toList()) {
                shared.addFile("s3://" + S3Server.BUCKET + "/" + bucket.relativize(file), Files.readAllBytes(file));
            }
        }
        InMemoryCatalog catalog = new InMemoryCatalog();
        catalog.initialize("test", Map.of());
        catalog.createNamespace(Namespace.of("db"));
        ServletContextHandler context = new ServletContextHandler();
        context.addServlet(new RESTCatalogServlet(new RESTCatalogAdapter(catalog)), "/*");
        Server server = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        server.setHandler(context);
        server.start();
        ServerProcess.serve(server.getURI().getPort());
    }
}
