package dev.tideline.cli;

import dev.tideline.columns.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Tells whether {@code up} may found a cluster in a folder. A new folder gets a mark, which its first start moves into the
 * first five nodes' folders, where it stays until the cluster serves. So an interrupted start can be finished, but only on
 * the disks that would know if it had founded anything.
 *
 * @param founders the first five nodes' folders
 */
record LocalFounding(Path directory, List<Path> founders) {
    private static final String MARK = "awaits-init";

    void markAsNew() {
        try {
            DurableFiles.mark(directory.resolve(MARK));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void beforeStart() {
        if (!Files.exists(directory.resolve(MARK))) {
            return;
        }
        try {
            for (Path founder : founders) {
                DurableFiles.mark(DurableFiles.createFolders(founder).resolve(MARK));
            }
            DurableFiles.delete(directory.resolve(MARK));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Any three of the five include one that holds a founding, if there was one. */
    boolean isDue() {
        return founders.stream()
                        .filter(founder -> Files.exists(founder.resolve(MARK)))
                        .count()
                > founders.size() / 2;
    }

    void markAsFounded() {
        try {
            for (Path founder : founders) {
                DurableFiles.delete(founder.resolve(MARK));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
