package dev.tideline.server.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsExchange;
import dev.tideline.catalog.state.User.Role;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.Logins;
import dev.tideline.server.access.Protection;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Optional;

/**
 * Gives HTTP the SQL port's logins, by Basic authentication. A browser sends requests on behalf of any page that it
 * shows, with the passwords that it remembers, so what comes from another origin is refused first.
 */
final class Guard {
    private static final String BASIC = "Basic ";

    /** No user can have this name. A browser that has signed out goes on sending it, in place of the name that it had. */
    private static final String NOBODY = "public";

    private static final String SIGNED_OUT = "You are signed out.";

    private final Logins logins;
    private final String ownHost;

    Guard(Logins logins, String ownHost) {
        this.logins = logins;
        this.ownHost = ownHost;
    }

    /** The caller's account, or else it has answered with a refusal. */
    Optional<Account> admit(HttpExchange exchange, Role role) throws IOException {
        try {
            if (isForeign(exchange)) {
                throw new SqlException(SqlState.NO_PRIVILEGE, "Requests from other origins are refused.");
            }
            if (SignIns.ofPage(exchange).isPresent() && !hasPassword(exchange)) {
                HttpPort.reply(exchange, HttpURLConnection.HTTP_GONE, SIGNED_OUT);
                return Optional.empty();
            }
            Account account = logIn(exchange);
            if (hasPassword(exchange) && !isStillSignedIn(exchange, account)) {
                return Optional.empty();
            }
            account.require(role);
            return Optional.of(account);
        } catch (SqlException refusal) {
            int status = switch (refusal.state()) {
                case INVALID_PASSWORD -> challenge(exchange);
                case NO_PRIVILEGE, INVALID_AUTHORIZATION -> HttpURLConnection.HTTP_FORBIDDEN;
                default -> HttpURLConnection.HTTP_UNAVAILABLE;
            };
            HttpPort.reply(exchange, status, refusal.getMessage());
            return Optional.empty();
        }
    }

    /** A browser that remembers no password loses its cookie, or the next one that its user gives would be refused. */
    private static int challenge(HttpExchange exchange) {
        boolean dropsPassword = !SignIns.isOfPage(exchange) || !hasPassword(exchange);
        if (dropsPassword && exchange.getRequestURI().getPath().startsWith("/console/")) {
            SignIns.forget(exchange);
        }
        // The page has a form of its own, which the browser's prompt would cover.
        if (!SignIns.isOfPage(exchange)) {
            askForPassword(exchange);
        }
        return HttpURLConnection.HTTP_UNAUTHORIZED;
    }

    /** Otherwise it has answered. An open page is not asked for a password, since it must first give up what it shows. */
    private boolean isStillSignedIn(HttpExchange exchange, Account account) throws IOException {
        var now = new SignIns.SignIn(Long.toString(account.id()), logins.signOuts(account));
        SignIns.SignIn page = SignIns.ofPage(exchange).orElse(now);
        boolean hasEnded = SignIns.ofBrowser(exchange).orElse(now).endedBefore(now);
        if (!page.user().equals(now.user())) {
            HttpPort.reply(exchange, HttpURLConnection.HTTP_CONFLICT, "Another user has signed in. Reload the page.");
        } else if (page.endedBefore(now) || (hasEnded && SignIns.isOfPage(exchange))) {
            HttpPort.reply(exchange, HttpURLConnection.HTTP_GONE, SIGNED_OUT);
        } else if (hasEnded) {
            // A browser drops a remembered password that is refused, and asks its user.
            SignIns.forget(exchange);
            askForPassword(exchange);
            HttpPort.reply(exchange, HttpURLConnection.HTTP_UNAUTHORIZED, SIGNED_OUT);
        } else {
            SignIns.remember(exchange, now);
            return true;
        }
        return false;
    }

    private static boolean hasPassword(HttpExchange exchange) {
        String[] given = nameAndPassword(exchange.getRequestHeaders().getFirst("Authorization"));
        return given.length == 2 && !given[0].equals(NOBODY);
    }

    void signOutEverywhere(HttpExchange exchange, Account account) throws IOException {
        if (!exchange.getRequestMethod().equals("POST")) {
            HttpPort.reply(exchange, HttpURLConnection.HTTP_BAD_METHOD, "Use the console's button to sign out.");
            return;
        }
        try {
            logins.signOut(account);
            HttpPort.reply(exchange, HttpURLConnection.HTTP_OK, "signed out");
        } catch (SqlException failure) {
            HttpPort.reply(exchange, HttpURLConnection.HTTP_UNAVAILABLE, failure.getMessage());
        }
    }

    /**
     * Has the browser remember the password that the page has given it. It lets nobody in, so it checks none. A browser sends
     * such a password only once it is asked for one.
     *
     * @param isNobodys whether it is the useless one that takes the place of a user's
     */
    void remember(HttpExchange exchange, boolean isNobodys) throws IOException {
        String[] given = nameAndPassword(exchange.getRequestHeaders().getFirst("Authorization"));
        if (isForeign(exchange)) {
            HttpPort.reply(exchange, HttpURLConnection.HTTP_FORBIDDEN, "Requests from other origins are refused.");
        } else if (given.length == 2 && given[0].equals(NOBODY) == isNobodys) {
            SignIns.forget(exchange);
            HttpPort.reply(exchange, HttpURLConnection.HTTP_OK, "remembered");
        } else {
            askForPassword(exchange);
            HttpPort.reply(exchange, HttpURLConnection.HTTP_UNAUTHORIZED, "Use the console to sign in or out.");
        }
    }

    private static void askForPassword(HttpExchange exchange) {
        exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"Tideline\", charset=\"UTF-8\"");
    }

    private boolean isForeign(HttpExchange exchange) {
        Headers headers = exchange.getRequestHeaders();
        boolean encrypted = exchange instanceof HttpsExchange;
        String authority = String.valueOf(headers.getFirst("Host"));
        String origin = headers.getFirst("Origin");
        String site = headers.getFirst("Sec-Fetch-Site");
        // By rebinding its name to our address, a page seems to be of our origin. Under TLS the certificate stops that.
        String host = authority.replaceFirst(":\\d+$", "");
        boolean rebound = !encrypted && !Protection.isLoopback(host) && !host.equalsIgnoreCase(ownHost);
        return rebound
                || origin != null && !origin.equalsIgnoreCase((encrypted ? "https://" : "http://") + authority)
                || site != null && !site.equals("same-origin") && !site.equals("none");
    }

    private Account logIn(HttpExchange exchange) {
        InetAddress from = exchange.getRemoteAddress().getAddress();
        String[] given = nameAndPassword(exchange.getRequestHeaders().getFirst("Authorization"));
        boolean isNamed = given.length == 2 && !given[0].equals(NOBODY);
        if (!isNamed && !logins.needsNoPassword(given.length == 2 ? given[0] : Account.BUILT_IN.name(), from)) {
            // A browser always tries this first.
            throw new SqlException(SqlState.INVALID_PASSWORD, "Log in with a user's name and password.");
        }
        return logins.recorded(isNamed ? given[0] : Account.BUILT_IN.name(), from, "HTTP", () -> logIn(given, from));
    }

    private Account logIn(String[] given, InetAddress from) {
        if (given.length < 2 || logins.needsNoPassword(given[0], from)) {
            return logins.builtIn();
        }
        Logins.Challenge challenge = logins.challenge(given[0], from);
        Optional<Account> account = challenge.asksDirectory()
                ? logins.askDirectory(given[0], given[1], from, "HTTP", true)
                : logins.attempt(
                                given[0],
                                from,
                                "HTTP",
                                () -> challenge.verifier().accepts(given[1]))
                        ? Optional.of(logins.admitted(challenge.account()))
                        : Optional.empty();
        return account.orElseThrow(
                () -> new SqlException(SqlState.INVALID_PASSWORD, "Log in again: that name or password is wrong."));
    }

    private static String[] nameAndPassword(String header) {
        try {
            return header == null || !header.regionMatches(true, 0, BASIC, 0, BASIC.length())
                    ? new String[0]
                    : new String(Base64.getDecoder().decode(header.substring(BASIC.length())), StandardCharsets.UTF_8)
                            .split(":", 2);
        } catch (IllegalArgumentException notBase64) {
            return new String[0];
        }
    }
}
