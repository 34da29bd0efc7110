package dev.tideline.server.system;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Reads the files that define the catalog. */
final class CatalogText {
    private CatalogText() {}

    /** The parts that end in a semicolon at the end of a line, without comments. */
    static List<String> entries(String resource) {
        try (InputStream in = Objects.requireNonNull(CatalogText.class.getResourceAsStream(resource))) {
            String text = new String(in.readAllBytes(), StandardCharsets.UTF_8).replaceAll("(?m)^(--|#).*", "");
            return Stream.of(text.split(";\n", -1))
                    .map(String::strip)
                    .filter(entry -> !entry.isEmpty())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
