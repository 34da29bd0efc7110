package dev.tideline.cli;

import dev.tideline.server.access.Protection;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options of {@code node} that docs/security.md explains. */
final class ProtectionOptions {
    @Option(
            names = "--secret-file",
            paramLabel = "FILE",
            description = "The cluster's secret, the same on every node. The default is TIDELINE_SECRET.")
    private Path secretFile;

    @Option(
            names = "--password-file",
            paramLabel = "FILE",
            description = "The password of user tideline. The default is TIDELINE_PASSWORD.")
    private Path passwordFile;

    @ArgGroup(exclusive = false)
    private OwnCertificates own;

    @Option(names = "--insecure", description = "Listens off loopback with no secret, and encrypts nothing.")
    private boolean insecure;

    private static final class OwnCertificates {
        @Option(names = "--certificate", required = true, paramLabel = "PEM", description = "In place of a secret.")
        private Path certificate;

        @Option(names = "--key", required = true, paramLabel = "PEM", description = "The certificate's key.")
        private Path key;

        @Option(
                names = "--authority",
                required = true,
                paramLabel = "PEM",
                description = "Signs nodes, and only nodes.")
        private Path authority;
    }

    Protection protection() {
        return new Protection(
                Optional.ofNullable(secretFile),
                Optional.ofNullable(passwordFile),
                Optional.ofNullable(own)
                        .map(files -> new Protection.Certificates(files.certificate, files.key, files.authority)),
                insecure);
    }
}
