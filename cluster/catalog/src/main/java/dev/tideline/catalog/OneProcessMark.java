package dev.tideline.catalog;

import dev.tideline.catalog.state.Redundancy;
import dev.tideline.columns.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Tells a single process's catalog from a cluster's, before any of it is read. Its log names one voter, which would elect
 * itself in any cluster. The mark is an empty file's name, so no byte can flip, and it lies beside the log, so it is copied with it.
 */
final class OneProcessMark {
    private static final String NAME = "of-one-process";
    private static final String ADVICE = " Nothing was changed. To move the data, use backup and restore.";

    private OneProcessMark() {}

    /** Refuses a folder of the other kind, and marks a new one. */
    static void check(CatalogSettings settings) throws IOException {
        Path folder = settings.directory();
        boolean isMarked = Files.exists(folder.resolve(NAME));
        if (isMarked == (settings.redundancy() == Redundancy.ONE_PROCESS)) {
            return;
        }
        if (isMarked) {
            throw new IllegalStateException(
                    folder + " is a single process's, which keeps one copy. It cannot be part of a cluster." + ADVICE);
        }
        String[] names = folder.toFile().list();
        if (settings.holdsData() || settings.hasServed() || (names != null && names.length > 0)) {
            throw new IllegalStateException(
                    folder + " is not a single process's. A cluster's node never runs alone." + ADVICE);
        }
        DurableFiles.mark(DurableFiles.createFolders(folder).resolve(NAME));
    }
}
