package dev.tideline.server.access;

import dev.tideline.transport.tls.Credentials;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How the operator asked for a node to be protected. Secrets are never on a command line, where other users of the
 * machine could read them: they are in files, or else in the environment.
 *
 * @param insecure lets the node listen off loopback with no secret or certificate
 */
public record Protection(
        Optional<Path> secretFile, Optional<Path> passwordFile, Optional<Certificates> certificates, boolean insecure) {
    public static final String SECRET_VARIABLE = "TIDELINE_SECRET";
    public static final String PASSWORD_VARIABLE = "TIDELINE_PASSWORD";
    public static final Protection NONE = new Protection(Optional.empty(), Optional.empty(), Optional.empty(), false);

    private static final String SEPARATOR = File.pathSeparator;

    /** The operator's own PEM files. */
    public record Certificates(Path certificate, Path key, Path authority) {}

    /**
     * What came of it.
     *
     * @param credentials present on a secured node
     * @param password of the built-in user
     */
    public record Keys(Optional<Credentials> credentials, Optional<Verifier> password) {}

    /** Reads the secrets, and refuses a node that would be open to the network by accident. */
    public Keys load(String host, Map<String, String> environment) throws IOException {
        Optional<String> secret = read(secretFile, environment.get(SECRET_VARIABLE));
        Optional<Verifier> password =
                read(passwordFile, environment.get(PASSWORD_VARIABLE)).map(Verifier::of);
        if (secret.isEmpty() && certificates.isEmpty()) {
            if (!isLoopback(host) && !insecure) {
                throw new IllegalArgumentException("This node would listen on " + host + " with no protection."
                        + " Give it --secret-file, or --certificate, --key and --authority; or say --insecure."
                        + " See docs/operate/security.md.");
            }
            return new Keys(Optional.empty(), password);
        }
        if (insecure || secret.isPresent() && certificates.isPresent()) {
            throw new IllegalArgumentException("Choose one of a secret, certificates and --insecure.");
        }
        if (password.isEmpty()) {
            throw new IllegalArgumentException(
                    "A secured node needs a password for user tideline. Give it --password-file, or set "
                            + PASSWORD_VARIABLE + ".");
        }
        Credentials credentials = certificates.orElse(null) instanceof Certificates files
                ? Credentials.fromFiles(files.certificate(), files.key(), files.authority())
                : Credentials.fromSecret(secret.orElseThrow(), host);
        return new Keys(Optional.of(credentials), password);
    }

    /** By its spelling alone. What a name server says of {@code 127.example.com} could change. */
    public static boolean isLoopback(String host) {
        try {
            return host.equalsIgnoreCase("localhost")
                    || InetAddress.ofLiteral(host).isLoopbackAddress();
        } catch (IllegalArgumentException notAnAddress) {
            return false;
        }
    }

    /** As one argument of the node's process. */
    public String encode() {
        List<Optional<Path>> paths = List.of(
                secretFile,
                passwordFile,
                certificates.map(Certificates::certificate),
                certificates.map(Certificates::key),
                certificates.map(Certificates::authority));
        StringBuilder text = new StringBuilder();
        paths.forEach(path -> text.append(
                        path.map(file -> file.toAbsolutePath().toString()).orElse(""))
                .append(SEPARATOR));
        return text.append(insecure).toString();
    }

    public static Protection decode(String text) {
        String[] parts = text.split(SEPARATOR);
        List<Optional<Path>> paths = Arrays.stream(parts, 0, parts.length - 1)
                .map(part -> part.isEmpty() ? Optional.<Path>empty() : Optional.of(Path.of(part)))
                .toList();
        return new Protection(
                paths.get(0),
                paths.get(1),
                paths.get(2)
                        .map(first -> new Certificates(
                                first, paths.get(3).orElseThrow(), paths.get(4).orElseThrow())),
                Boolean.parseBoolean(parts[parts.length - 1]));
    }

    private static Optional<String> read(Optional<Path> file, String variable) throws IOException {
        if (file.isEmpty()) {
            return Optional.ofNullable(variable).filter(text -> !text.isEmpty());
        }
        String text = Files.readString(file.get()).strip();
        if (text.isEmpty()) {
            throw new IllegalArgumentException(file.get() + " is empty.");
        }
        return Optional.of(text);
    }
}
