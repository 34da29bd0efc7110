package dev.tideline.cli;

import dev.tideline.columns.DurableFiles;
import dev.tideline.server.access.Protection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** A local cluster is secured if its folder holds a file named {@code secret}, with a {@code password} beside it. */
record LocalSecrets(Path directory) {
    boolean exist() {
        return Files.exists(secretFile());
    }

    Path passwordFile() {
        return directory.resolve("password");
    }

    /** Keeps any that are there. */
    void create() {
        try {
            for (Path file : List.of(passwordFile(), secretFile())) {
                if (!Files.exists(file)) {
                    byte[] random = new byte[32];
                    new SecureRandom().nextBytes(random);
                    DurableFiles.replaceSecret(file, HexFormat.of().formatHex(random));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Optional<String> password() {
        try {
            return exist() ? Optional.of(Files.readString(passwordFile()).strip()) : Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Protection protection() {
        return exist()
                ? new Protection(Optional.of(secretFile()), Optional.of(passwordFile()), Optional.empty(), false)
                : Protection.NONE;
    }

    private Path secretFile() {
        return directory.resolve("secret");
    }
}
