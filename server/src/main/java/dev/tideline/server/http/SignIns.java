package dev.tideline.server.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsExchange;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells a password that a browser has remembered since before its user signed out. The catalog counts each user's
 * sign-outs. A cookie has the count at which the browser signed in, and an open page sends the count at which it
 * was opened. Neither lets anyone in. See journal/decisions/clients/the-console-shows-what-it-does.md.
 */
final class SignIns {
    private static final String PAGE_HEADER = "Tideline-Sign-In";
    private static final Pattern FORM = Pattern.compile("(-?\\d{1,19})\\.(\\d{1,18})");
    private static final Pattern PORT = Pattern.compile(":(\\d+)$");

    /** @param user an id, in digits */
    record SignIn(String user, long signOuts) {
        boolean endedBefore(SignIn now) {
            return user.equals(now.user) && signOuts < now.signOuts;
        }

        @Override
        public String toString() {
            return user + "." + signOuts;
        }
    }

    private SignIns() {}

    /** The console's page sends the header with its first request too, though with no sign-in yet. */
    static boolean isOfPage(HttpExchange exchange) {
        return exchange.getRequestHeaders().containsKey(PAGE_HEADER);
    }

    static Optional<SignIn> ofPage(HttpExchange exchange) {
        return Optional.ofNullable(exchange.getRequestHeaders().getFirst(PAGE_HEADER))
                .flatMap(SignIns::parse);
    }

    static Optional<SignIn> ofBrowser(HttpExchange exchange) {
        String start = cookieName(exchange) + "=";
        return exchange.getRequestHeaders().getOrDefault("Cookie", List.of()).stream()
                .flatMap(Pattern.compile(";\\s*")::splitAsStream)
                .filter(cookie -> cookie.startsWith(start))
                .findFirst()
                .flatMap(cookie -> parse(cookie.substring(start.length())));
    }

    static void remember(HttpExchange exchange, SignIn signIn) {
        setCookie(exchange, signIn.toString());
        exchange.getResponseHeaders().set(PAGE_HEADER, signIn.toString());
    }

    /** Only if the browser remembers no password, or this reply makes it drop it. */
    static void forget(HttpExchange exchange) {
        setCookie(exchange, "; Max-Age=0");
    }

    private static void setCookie(HttpExchange exchange, String value) {
        String secure = exchange instanceof HttpsExchange ? "; Secure" : "";
        exchange.getResponseHeaders()
                .set("Set-Cookie", cookieName(exchange) + "=" + value + "; Path=/; HttpOnly; SameSite=Lax" + secure);
    }

    /** A browser keeps passwords for each port, but shares cookies among them. */
    private static String cookieName(HttpExchange exchange) {
        Matcher port = PORT.matcher(String.valueOf(exchange.getRequestHeaders().getFirst("Host")));
        return "tideline-sign-in" + (port.find() ? "-" + port.group(1) : "");
    }

    private static Optional<SignIn> parse(String text) {
        Matcher parts = FORM.matcher(text);
        return parts.matches()
                ? Optional.of(new SignIn(parts.group(1), Long.parseLong(parts.group(2))))
                : Optional.empty();
    }
}
