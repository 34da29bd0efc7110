package dev.tideline.server;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.tideline.transport.tls.Identity;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/** The HTTP port. {@code /health} says that the process runs, and {@code /ready} that it answers SQL. */
final class HealthEndpoint {
    private HealthEndpoint() {}

    static void start(InetSocketAddress address, Optional<Identity> identity, BooleanSupplier ready)
            throws IOException {
        HttpServer server = identity.isPresent() ? HttpsServer.create(address, 0) : HttpServer.create(address, 0);
        identity.ifPresent(own -> ((HttpsServer) server).setHttpsConfigurator(new HttpsConfigurator(own.context())));
        server.createContext("/", exchange -> {
            switch (exchange.getRequestURI().getPath()) {
                case "/", "/health" -> reply(exchange, HttpURLConnection.HTTP_OK, "alive");
                case "/ready" -> {
                    boolean isReady = ready.getAsBoolean();
                    int status = isReady ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE;
                    reply(exchange, status, isReady ? "ready" : "starting");
                }
                default -> reply(exchange, HttpURLConnection.HTTP_NOT_FOUND, "try /health or /ready");
            }
        });
        // A client that stalls in the middle of its request must not hold up the others.
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    private static void reply(HttpExchange exchange, int status, String text) throws IOException {
        try (exchange) {
            byte[] body = (text + "\n").getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "text/plain");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
