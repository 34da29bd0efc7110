package dev.tideline.server.console;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import dev.tideline.catalog.state.User.Role;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Utf8;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.FairShares;
import dev.tideline.server.http.HttpPort;
import dev.tideline.server.session.Database;
import dev.tideline.server.wire.ConnectionMemory;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The web console: a few files from the jar, and the addresses that their scripts call. */
public final class Console {
    static final ObjectMapper JSON = new ObjectMapper();

    /** Nothing inline and nothing from elsewhere. With trusted types, the browser refuses to make markup of any text. */
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    private static final Pattern FILE = Pattern.compile("/console/([a-z]+\\.(css|js|svg))");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");
    private static final int MOST_SQL_BYTES = 256 << 10;

    private Console() {}

    public static void serve(HttpPort port, Database database, Overview overview) {
        port.serveToAll("/console", Console::sendFile);
        var shares = new FairShares(Runtime.getRuntime().maxMemory() / 2, 0.5);
        port.serve("/console/sql", Role.READER, (exchange, account) -> run(exchange, account, database, shares));
        port.serve("/console/file", Role.READER, (exchange, account) -> sendShownRows(exchange, account, shares));
        port.serve(
                "/console/self.json",
                Role.READER,
                (exchange, account) -> send(
                        exchange,
                        "application/json",
                        JSON.writeValueAsBytes(Map.of(
                                "node",
                                overview.self(),
                                "user",
                                account.name(),
                                "hasPassword",
                                exchange.getRequestHeaders().containsKey("Authorization")))));
        serveJson(port, "relations", overview::relations);
        serveJson(port, "nodes", _ -> overview.nodes());
        serveJson(port, "tables", overview::tables);
        serveJson(port, "sources", overview::sources);
        serveJson(port, "queries", overview::queries);
    }

    private static void sendFile(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        Matcher file = FILE.matcher(path);
        String name = path.matches("/console/?") ? "index.html" : file.matches() ? file.group(1) : null;
        try (InputStream content = name == null ? null : Console.class.getResourceAsStream(name)) {
            if (content == null) {
                HttpPort.reply(exchange, HttpURLConnection.HTTP_NOT_FOUND, "try /console");
            } else {
                send(exchange, TYPES.get(name.substring(name.indexOf('.') + 1)), content.readAllBytes());
            }
        }
    }

    private static void run(HttpExchange exchange, Account account, Database database, FairShares shares)
            throws IOException {
        byte[] sql = exchange.getRequestBody().readNBytes(MOST_SQL_BYTES + 1);
        if (!exchange.getRequestMethod().equals("POST")) {
            HttpPort.reply(exchange, HttpURLConnection.HTTP_BAD_METHOD, "POST the SQL.");
        } else if (sql.length > MOST_SQL_BYTES) {
            HttpPort.reply(
                    exchange, HttpURLConnection.HTTP_ENTITY_TOO_LARGE, "The console takes 256 KB of SQL at most.");
        } else if (!isText(sql)) {
            HttpPort.reply(exchange, HttpURLConnection.HTTP_BAD_REQUEST, "The SQL must be UTF-8, with no zero byte.");
        } else {
            Browser browser;
            try {
                browser = new Browser(
                        exchange.getResponseBody(),
                        Optional.ofNullable(exchange.getRequestHeaders().getFirst("Tideline-Ticket")));
            } catch (SqlException | IllegalArgumentException _) {
                HttpPort.reply(exchange, HttpURLConnection.HTTP_BAD_REQUEST, "That is no ticket.");
                return;
            }
            begin(exchange, "application/x-ndjson", 0);
            String query = exchange.getRequestURI().getQuery();
            Script.Mode mode = switch (query) {
                case "explain" -> Script.Mode.EXPLAIN;
                case "analyze" -> Script.Mode.ANALYZE;
                case "check" -> Script.Mode.CHECK;
                case null, default -> Script.Mode.RUN;
            };
            new Script(browser, mode, Download.Format.named(query), shares)
                    .run(new String(sql, StandardCharsets.UTF_8), database, account);
        }
    }

    /** A browser reads no reply until it has sent all, so the rows are held meanwhile. */
    private static void sendShownRows(HttpExchange exchange, Account account, FairShares shares) throws IOException {
        Optional<Download.Format> format =
                Download.Format.named(exchange.getRequestURI().getQuery());
        String length = String.valueOf(exchange.getRequestHeaders().getFirst("Content-Length"));
        if (format.isEmpty() || !length.matches("\\d{1,9}") || Integer.parseInt(length) > ShownRows.MOST_BYTES) {
            HttpPort.reply(
                    exchange, HttpURLConnection.HTTP_BAD_REQUEST, "Name a format, and POST up to 64 MB of rows.");
            return;
        }
        int bytes = Integer.parseInt(length);
        try (ConnectionMemory memory = new ConnectionMemory(shares, account.id())) {
            memory.charge(exchange, 3L * bytes);
            byte[] rows = exchange.getRequestBody().readNBytes(bytes);
            begin(exchange, "application/x-ndjson", 0);
            Browser browser = new Browser(exchange.getResponseBody(), Optional.empty());
            try {
                ShownRows.send(rows, format.get(), browser);
            } catch (SqlException failure) {
                browser.fail(failure, -1);
            }
        } catch (SqlException tooLarge) {
            HttpPort.reply(exchange, HttpURLConnection.HTTP_UNAVAILABLE, tooLarge.getMessage());
        }
    }

    private static boolean isText(byte[] bytes) {
        try {
            Utf8.check(bytes, 0, bytes.length);
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    private static void serveJson(HttpPort port, String name, Function<Account, Object> value) {
        port.serve("/console/" + name + ".json", Role.READER, (exchange, account) -> {
            try {
                send(exchange, "application/json", JSON.writeValueAsBytes(value.apply(account)));
            } catch (SqlException failure) {
                HttpPort.reply(exchange, HttpURLConnection.HTTP_UNAVAILABLE, failure.getMessage());
            }
        });
    }

    private static void send(HttpExchange exchange, String type, byte[] body) throws IOException {
        begin(exchange, type, body.length);
        exchange.getResponseBody().write(body);
    }

    /** A length of 0 means that it is not known. */
    private static void begin(HttpExchange exchange, String type, int length) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", type + "; charset=utf-8");
        exchange.getResponseHeaders().set("Content-Security-Policy", POLICY);
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, length);
    }
}
