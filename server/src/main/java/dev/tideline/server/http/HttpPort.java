package dev.tideline.server.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import dev.tideline.catalog.state.User.Role;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.Logins;
import dev.tideline.transport.tls.Credentials;
import dev.tideline.transport.tls.Identity;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLParameters;

/**
 * The HTTP port, under TLS on a secured node. {@code /health} says that the process runs, and {@code /ready} that it
 * answers SQL. Those two are open to all. The only way to add a page is behind the {@link Guard}.
 */
public final class HttpPort {
    /** The JDK's server has no limits unless these properties give it some. */
    private static final Map<String, String> LIMITS = Map.of(
            "jdk.httpserver.maxConnections", "500",
            "sun.net.httpserver.maxReqTime", "30",
            "sun.net.httpserver.maxReqHeaderSize", "32768");

    public interface Page {
        void serve(HttpExchange exchange, Account account) throws IOException;
    }

    private final HttpServer server;
    private final Guard guard;

    public HttpPort(
            InetSocketAddress address, String host, Optional<Identity> identity, Logins logins, BooleanSupplier ready)
            throws IOException {
        LIMITS.forEach(System.getProperties()::putIfAbsent);
        server = identity.isPresent() ? secured(address, identity.get()) : HttpServer.create(address, 0);
        guard = new Guard(logins, host);
        route("/", exchange -> answerProbe(exchange, ready));
        serve(
                "/whoami",
                Role.READER,
                (exchange, account) -> reply(exchange, HttpURLConnection.HTTP_OK, account.name()));
        // A client that stalls in the middle of its request must not hold up the others.
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
    }

    /** Serves all paths that begin so, to those who have logged in and hold the role. */
    public void serve(String path, Role role, Page page) {
        route(path, exchange -> {
            if (guard.admit(exchange, role).orElse(null) instanceof Account account) {
                page.serve(exchange, account);
            }
        });
    }

    public static void reply(HttpExchange exchange, int status, String text) throws IOException {
        byte[] body = (text + "\n").getBytes(StandardCharsets.UTF_8);
        exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }

    private void route(String path, HttpHandler handler) {
        server.createContext(path, exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
                exchange.getResponseHeaders().set("X-Frame-Options", "DENY");
                exchange.getResponseHeaders().set("Cache-Control", "no-store");
                handler.handle(exchange);
            }
        });
    }

    private static void answerProbe(HttpExchange exchange, BooleanSupplier ready) throws IOException {
        switch (exchange.getRequestURI().getPath()) {
            case "/", "/health" -> reply(exchange, HttpURLConnection.HTTP_OK, "alive");
            case "/ready" -> {
                boolean isReady = ready.getAsBoolean();
                int status = isReady ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE;
                reply(exchange, status, isReady ? "ready" : "not ready");
            }
            default -> reply(exchange, HttpURLConnection.HTTP_NOT_FOUND, "try /console, /health or /ready");
        }
    }

    private static HttpServer secured(InetSocketAddress address, Identity identity) throws IOException {
        HttpsServer server = HttpsServer.create(address, 0);
        server.setHttpsConfigurator(new HttpsConfigurator(identity.context()) {
            @Override
            public void configure(HttpsParameters connection) {
                SSLParameters parameters = getSSLContext().getDefaultSSLParameters();
                parameters.setProtocols(new String[] {Credentials.PROTOCOL});
                connection.setSSLParameters(parameters);
            }
        });
        return server;
    }
}
