package dev.tideline.server.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.tideline.catalog.state.User.Role;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.FairShares;
import dev.tideline.server.access.Logins;
import dev.tideline.transport.tls.Credentials;
import dev.tideline.transport.tls.Identity;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.eclipse.jetty.http.spi.JettyHttpServer;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.ContextHandlerCollection;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The HTTP port, under TLS on a secured node. {@code /health} says that the process runs, and {@code /ready} that it
 * answers SQL. Those two, and the console's fixed files, are open to all. Whatever has data is behind the {@link Guard}.
 */
public final class HttpPort {
    private static final Logger LOG = LoggerFactory.getLogger(HttpPort.class);
    private static final int MOST_ANONYMOUS = 500;
    private static final int MOST_REQUESTS = 500;
    private static final int MOST_HEADER_BYTES = 32 << 10;
    private static final Duration IDLE_LIMIT = Duration.ofSeconds(30);

    public interface Page {
        void serve(HttpExchange exchange, Account account) throws IOException;
    }

    /** The longest path comes first among those that begin alike. */
    private final Map<String, HttpHandler> routes = new ConcurrentSkipListMap<>(Comparator.reverseOrder());

    private final int port;
    private final Guard guard;
    private final HttpConnections connections = new HttpConnections(MOST_ANONYMOUS);
    private final FairShares requests = new FairShares(MOST_REQUESTS, 0.5);
    private volatile Supplier<String> remark = () -> "";

    public HttpPort(
            InetSocketAddress address, String host, Optional<Identity> identity, Logins logins, BooleanSupplier ready)
            throws IOException {
        // An idle socket takes no thread. A request does, so there are more threads than both limits allow requests.
        QueuedThreadPool threads = new QueuedThreadPool(4 * (MOST_ANONYMOUS + MOST_REQUESTS), 2);
        threads.setName("http");
        threads.setDaemon(true);
        Server jetty = new Server(threads);
        ServerConnector connector = connector(jetty, address, identity);
        jetty.addConnector(connector);
        port = connector.getLocalPort();
        jetty.setHandler(new ContextHandlerCollection());
        HttpServer server = new JettyHttpServer(jetty, false);
        server.bind(address, 0);
        server.createContext("/", this::answer);
        guard = new Guard(logins, host);
        routes.put("/", exchange -> answerProbe(exchange, ready));
        routes.put("/console/sign-in", exchange -> guard.remember(exchange, false));
        routes.put("/console/sign-out", exchange -> guard.remember(exchange, true));
        serve("/console/sign-out-everywhere", Role.READER, guard::signOutEverywhere);
        serve(
                "/whoami",
                Role.READER,
                (exchange, account) -> reply(exchange, HttpURLConnection.HTTP_OK, account.name()));
        server.start();
    }

    int port() {
        return port;
    }

    /** Adds to the text of {@code /ready}. */
    public void explainReadiness(Supplier<String> remark) {
        this.remark = remark;
    }

    /** Serves all paths that begin so, to those who have logged in and hold the role. */
    public void serve(String path, Role role, Page page) {
        routes.put(path, exchange -> {
            if (guard.admit(exchange, role).orElse(null) instanceof Account account) {
                serve(exchange, account, page);
            }
        });
    }

    /** For files that are the same on every cluster. Any page may link to them. */
    public void serveToAll(String path, HttpHandler files) {
        routes.put(path, files);
    }

    public static void reply(HttpExchange exchange, int status, String text) throws IOException {
        byte[] body = (text + "\n").getBytes(StandardCharsets.UTF_8);
        exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }

    private void serve(HttpExchange exchange, Account account, Page page) throws IOException {
        if (!requests.tryTake(account.id(), 1)) {
            reply(exchange, HttpURLConnection.HTTP_UNAVAILABLE, "Too many of your requests are running.");
            return;
        }
        Runnable unprotect = connections.protect(exchange);
        try {
            page.serve(exchange, account);
        } finally {
            unprotect.run();
            requests.giveBack(account.id(), 1);
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
            exchange.getResponseHeaders().set("X-Frame-Options", "DENY");
            exchange.getResponseHeaders().set("Cache-Control", "no-store");
            try {
                route(String.valueOf(exchange.getRequestURI().getPath())).handle(exchange);
            } catch (IOException | RuntimeException | Error failure) {
                if (exchange.getResponseCode() > 0) {
                    throw failure;
                }
                // An exchange that is closed with no status would be sent as a success.
                LOG.warn("An HTTP request failed: {}", failure.toString());
                reply(exchange, HttpURLConnection.HTTP_INTERNAL_ERROR, "Internal error.");
            }
        }
    }

    private HttpHandler route(String path) {
        return routes.get(
                routes.keySet().stream().filter(path::startsWith).findFirst().orElse("/"));
    }

    private void answerProbe(HttpExchange exchange, BooleanSupplier ready) throws IOException {
        switch (exchange.getRequestURI().getPath()) {
            case "/health" -> reply(exchange, HttpURLConnection.HTTP_OK, "alive");
            case "/" -> {
                boolean isBrowser = String.valueOf(exchange.getRequestHeaders().getFirst("Accept"))
                        .contains("text/html");
                exchange.getResponseHeaders().set("Location", "/console");
                reply(exchange, isBrowser ? HttpURLConnection.HTTP_SEE_OTHER : HttpURLConnection.HTTP_OK, "alive");
            }
            case "/ready" -> {
                boolean isReady = ready.getAsBoolean();
                int status = isReady ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE;
                reply(exchange, status, (isReady ? "ready" : "not ready") + remark.get());
            }
            default -> reply(exchange, HttpURLConnection.HTTP_NOT_FOUND, "try /console, /health or /ready");
        }
    }

    private ServerConnector connector(Server jetty, InetSocketAddress address, Optional<Identity> identity)
            throws IOException {
        HttpConfiguration http = new HttpConfiguration();
        http.setSendServerVersion(false);
        http.setRequestHeaderSize(MOST_HEADER_BYTES);
        // Clients check the name on the certificate. A probe may well use an address that is not on it.
        http.addCustomizer(new SecureRequestCustomizer(false));
        ConnectionFactory[] layers = AbstractConnectionFactory.getFactories(
                identity.map(HttpPort::tls).orElse(null), new HttpConnectionFactory(http));
        ((AbstractConnectionFactory) layers[0]).addEventListener(connections);
        ServerConnector connector = new ServerConnector(jetty, 1, 1, layers);
        connector.setHost(address.getAddress().getHostAddress());
        connector.setPort(address.getPort());
        connector.setAcceptQueueSize(MOST_ANONYMOUS);
        connector.setIdleTimeout(IDLE_LIMIT.toMillis());
        connector.open();
        return connector;
    }

    private static SslContextFactory.Server tls(Identity identity) {
        SslContextFactory.Server tls = new SslContextFactory.Server();
        tls.setSslContext(identity.context());
        tls.setIncludeProtocols(Credentials.PROTOCOL);
        return tls;
    }
}
