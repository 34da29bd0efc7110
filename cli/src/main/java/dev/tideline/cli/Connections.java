package dev.tideline.cli;

import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Properties;

/** JDBC connections from Tideline's URLs. A password comes from the URL or from TIDELINE_PASSWORD. */
public final class Connections {
    public static final int DEFAULT_PORT = 5439;
    static final String DEFAULT_URL = "postgresql://tideline@127.0.0.1:" + DEFAULT_PORT + "/tideline";

    private Connections() {}

    /** Opens {@code postgresql://tideline@HOST:PORT/tideline}. Its query part may hold the driver's options. */
    public static Connection open(String url) throws SQLException {
        URI uri = parse(url);
        Properties properties = new Properties();
        properties.setProperty("user", user(uri));
        properties.setProperty("password", password(uri));
        properties.setProperty("sslmode", "disable");
        String options = uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery();
        return DriverManager.getConnection(
                "jdbc:postgresql://" + uri.getHost() + ":" + port(uri) + "/tideline" + options, properties);
    }

    static URI parse(String url) {
        URI uri = URI.create(url);
        if (uri.getHost() == null || uri.getScheme() == null || !uri.getScheme().startsWith("postgres")) {
            throw new IllegalArgumentException("Write the URL like " + DEFAULT_URL + ".");
        }
        return uri;
    }

    static int port(URI uri) {
        return uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort();
    }

    static String user(URI uri) {
        return uri.getUserInfo() == null ? "tideline" : uri.getUserInfo().split(":", 2)[0];
    }

    static String password(URI uri) {
        String userInfo = uri.getUserInfo();
        return userInfo != null && userInfo.contains(":")
                ? userInfo.split(":", 2)[1]
                : System.getenv().getOrDefault("TIDELINE_PASSWORD", "");
    }
}
