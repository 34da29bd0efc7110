package dev.tideline.server;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Ties a node's segments to the catalog that lists them. Any other would not list them, so the node would delete them.
 * The catalog's identity is an empty file's name, so no byte can flip.
 */
record Provenance(Path folder, boolean holdsSegments) {
    private static final String PREFIX = "of-catalog-";

    boolean hasServed() {
        return !marks().isEmpty();
    }

    /** The identity of the catalog that the segments here belong to, or 0. */
    long catalog() {
        return marks().stream()
                .filter(mark -> holdsSegments && mark.matches(PREFIX + "[0-9a-f]{1,16}"))
                .mapToLong(mark -> Long.parseUnsignedLong(mark.substring(PREFIX.length()), 16))
                .findFirst()
                .orElse(0);
    }

    /** Refuses a catalog that the segments here are known not to belong to, and otherwise marks the folder as its, or throws. */
    void check(CatalogState catalog) {
        String own = PREFIX + Long.toHexString(catalog.identity());
        List<String> marks = marks();
        if (marks.contains(own)) {
            return;
        }
        if (holdsSegments && !marks.isEmpty()) {
            throw new IllegalStateException(
                    "%s holds segments of another catalog: it has %s, not %s. No segment was changed; see docs/operate/restarts.md."
                            .formatted(folder, marks.getFirst(), own));
        }
        try {
            for (String mark : marks) {
                Files.delete(folder.resolve(mark));
            }
            DurableFiles.mark(folder.resolve(own));
        } catch (IOException e) {
            throw new UncheckedIOException("Could not note which catalog " + folder + " belongs to", e);
        }
    }

    private List<String> marks() {
        String[] names = folder.toFile().list((_, name) -> name.startsWith(PREFIX));
        return names == null ? List.of() : List.of(names);
    }
}
