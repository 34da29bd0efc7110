package dev.tideline.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.server.access.Protection;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Pattern;

/** JDBC connections from Tideline's URLs. A password comes from the URL or from TIDELINE_PASSWORD. */
public final class Connections {
    public static final int DEFAULT_PORT = 5439;
    public static final String DEFAULT_URL = "postgresql://tideline@127.0.0.1:" + DEFAULT_PORT + "/tideline";
    private static final List<String> SSL_MODES = List.of("disable", "prefer", "require", "verify-ca", "verify-full");
    private static final List<String> OBEYED_KEYS = List.of("user", "password", "options", "sslmode", "sslrootcert");

    /** These change neither an answer nor who gives it. */
    private static final Pattern HARMLESS_KEY =
            Pattern.compile("(fallback_)?application_name|connect_timeout|keepalives\\w*|tcp_user_timeout");

    private static final Pattern LOAD_ID = Pattern.compile("tideline\\.load[-_]id=", Pattern.CASE_INSENSITIVE);

    private Connections() {}

    /** Opens {@code postgresql://tideline@HOST:PORT/tideline}. Its query part may hold the driver's options. */
    public static Connection open(String url) throws SQLException {
        URI uri = parse(url);
        Properties properties = new Properties();
        properties.setProperty("user", user(uri));
        properties.setProperty("password", password(uri));
        // The driver sends this machine's zone. A command must mean the same on every machine.
        properties.setProperty("options", "-c TimeZone=UTC");
        properties.setProperty("sslmode", sslMode(uri));
        properties.setProperty("channelBinding", needsBinding(uri) ? "require" : "prefer");
        properties.setProperty(
                "requireAuth", mayShowPassword(uri) ? "none,scram-sha-256,password" : "none,scram-sha-256");
        String options = uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery();
        return DriverManager.getConnection(
                "jdbc:postgresql://" + uri.getHost() + ":" + port(uri) + "/tideline" + options, properties);
    }

    /** For showing. */
    public static String withoutPassword(String url) {
        return url.replaceFirst("(://[^:/@]*):[^/]*@", "$1@").replaceAll("([?&]password=)[^&]*", "$1...");
    }

    /** The same URL, for the node at host:port. */
    static String at(String url, String address) {
        URI uri = parse(url);
        String user = uri.getRawUserInfo() == null ? "" : uri.getRawUserInfo() + "@";
        String query = uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery();
        return uri.getScheme() + "://" + user + address + uri.getRawPath() + query;
    }

    /** The same URL, for that user, whatever it or the environment says. */
    public static String as(String url, String user, String password) {
        return url + (parse(url).getRawQuery() == null ? "?" : "&") + "user=" + encoded(user) + "&password="
                + encoded(password);
    }

    /** The same URL, with that password in place of any other. */
    static String withPassword(String url, String password) {
        String rest = url.replaceAll("(?<=[?&])password=[^&]*&?", "").replaceFirst("[?&]$", "");
        return rest + (rest.contains("?") ? "&" : "?") + "password=" + encoded(password);
    }

    private static String encoded(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    public static String address(String url) {
        URI uri = parse(url);
        return uri.getHost() + ":" + port(uri);
    }

    /** Unless the URL says otherwise, a password leaves this machine only under TLS. */
    static String sslMode(URI uri) {
        boolean exposed = !password(uri).isEmpty() && !Protection.isLoopback(uri.getHost());
        String usual = option(uri, "sslrootcert").isPresent() ? "verify-full" : exposed ? "require" : "prefer";
        String mode = option(uri, "sslmode").orElse(usual);
        if (!SSL_MODES.contains(mode)) {
            throw new IllegalArgumentException("sslmode must be one of " + SSL_MODES + ".");
        }
        return mode;
    }

    /** A node asks for the password itself only to show it to the directory. So might an impostor, unless its certificate is checked. */
    static boolean mayShowPassword(URI uri) {
        return sslMode(uri).equals("verify-full");
    }

    /** With no certificate to check, the node must prove that it knows the password, on this very connection. */
    static boolean needsBinding(URI uri) {
        return sslMode(uri).equals("require") && !password(uri).isEmpty();
    }

    /** Whether each connection to this URL starts with a load id. */
    public static boolean setsLoadId(String url) {
        return option(parse(url), "options").filter(LOAD_ID.asPredicate()).isPresent();
    }

    /** For our own client, which must not drop what another would obey. */
    public static void checkKeys(String url) {
        for (String key : options(parse(url)).keySet()) {
            if (!OBEYED_KEYS.contains(key) && !HARMLESS_KEY.matcher(key).matches()) {
                throw new IllegalArgumentException("In a URL, \"%s\" is not supported. These are: %s."
                        .formatted(key, String.join(", ", OBEYED_KEYS)));
            }
        }
    }

    static Optional<String> option(URI uri, String name) {
        return Optional.ofNullable(options(uri).get(name));
    }

    /** As psql reads them: the last of a name counts, and a plus sign is no space. */
    private static Map<String, String> options(URI uri) {
        Map<String, String> options = new LinkedHashMap<>();
        for (String pair : Objects.requireNonNullElse(uri.getRawQuery(), "").split("&")) {
            if (!pair.isEmpty()) {
                String[] parts = pair.replace("+", "%2B").split("=", 2);
                options.put(
                        URLDecoder.decode(parts[0], UTF_8), parts.length < 2 ? "" : URLDecoder.decode(parts[1], UTF_8));
            }
        }
        return options;
    }

    public static URI parse(String url) {
        URI uri = URI.create(url);
        if (uri.getHost() == null || uri.getScheme() == null || !uri.getScheme().startsWith("postgres")) {
            throw new IllegalArgumentException("Write the URL like " + DEFAULT_URL + ".");
        }
        return uri;
    }

    public static int port(URI uri) {
        return uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort();
    }

    static String user(URI uri) {
        return option(uri, "user")
                .orElse(
                        uri.getUserInfo() == null
                                ? "tideline"
                                : uri.getUserInfo().split(":", 2)[0]);
    }

    static String password(URI uri) {
        String userInfo = uri.getUserInfo();
        String usual = userInfo != null && userInfo.contains(":")
                ? userInfo.split(":", 2)[1]
                : System.getenv().getOrDefault("TIDELINE_PASSWORD", "");
        return option(uri, "password").orElse(usual);
    }
}
