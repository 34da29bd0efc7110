package dev.tideline.server.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Tells psql's own queries from any that only resemble them, by a hash of their whole text without their arguments. */
final class PsqlFingerprints {
    static final String LITERAL = "(E?'(?:[^']++|'')*+')";

    /** A pattern for names, an object id, or a list of kinds of relation, after the words that psql puts before it. */
    private static final Pattern ARGUMENT = Pattern.compile(
            "(OPERATOR\\(pg_catalog\\.~\\) |(?:\\.oid|relid|inhparent) = ?|(?:viewdef|publishable|ancestors)\\(|VALUES \\() ?"
                    + LITERAL + "|(relkind IN \\()(?:'\\w',)++");

    private static final Set<String> RECORDED = read();

    private PsqlFingerprints() {}

    static boolean isFromPsql(String query) {
        return RECORDED.contains(of(query));
    }

    static String of(String query) {
        String form = ARGUMENT.matcher(query)
                .replaceAll("$1$3?")
                .strip()
                .replaceFirst(";$", "")
                .strip();
        return UUID.nameUUIDFromBytes(form.getBytes(UTF_8)).toString();
    }

    private static Set<String> read() {
        try (InputStream in = requireNonNull(PsqlFingerprints.class.getResourceAsStream("psql-fingerprints.txt"))) {
            return new String(in.readAllBytes(), UTF_8).lines().collect(Collectors.toUnmodifiableSet());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
