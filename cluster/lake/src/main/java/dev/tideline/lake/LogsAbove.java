package dev.tideline.lake;

import dev.tideline.columns.SqlException;
import dev.tideline.files.FolderLayout;
import dev.tideline.objects.ObjectChangedException;
import dev.tideline.objects.StoredObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds out whether the files at a path are part of a Delta, Hudi or Iceberg table. */
record LogsAbove(LakeFiles lake, String path) {
    /** Even if the files are as they were, since a log can delete rows without touching one. */
    void requireNone(List<StoredObject> files) throws IOException {
        Optional<Path> root = lake.store().address().path();
        if (root.isPresent() ? isOnDisk(root.get(), files) : isInBucket()) {
            throw SqlException.notSupported(
                    "Only the log of the table that holds %s knows which of these files and rows are current. Reading them as plain Parquet"
                            .formatted(lake.url(path)));
        }
    }

    /** Looks above the location's root too, though only at names. */
    private boolean isOnDisk(Path root, List<StoredObject> files) throws IOException {
        Set<Path> folders = new HashSet<>();
        addFoldersAbove(root.resolve(path), folders);
        for (StoredObject file : files) {
            try {
                addFoldersAbove(root.resolve(file.key()), folders);
            } catch (NoSuchFileException _) {
                throw new ObjectChangedException(lake.url(file.key()));
            }
        }
        for (Path folder : folders) {
            if (FolderLayout.tableLog(folder).isPresent()) {
                return true;
            }
        }
        return false;
    }

    /** A link may lead into a table, or be part of one. */
    private static void addFoldersAbove(Path entry, Set<Path> folders) throws IOException {
        if (Files.isSymbolicLink(entry)) {
            addFoldersAbove(entry.toRealPath(), folders);
        }
        Path parent = entry.getParent();
        if (parent != null && folders.add(parent)) {
            addFoldersAbove(parent, folders);
        }
    }

    private boolean isInBucket() {
        List<String> places = new ArrayList<>();
        for (int end = path.length(); end > 0; ) {
            end = path.lastIndexOf('/', end - 1);
            String above = path.substring(0, end + 1);
            FolderLayout.LOG_FOLDERS.forEach(log -> places.add(above + log));
        }
        return StoreCalls.forEach(places, this::isLog).anyMatch(Boolean::booleanValue);
    }

    private boolean isLog(String folder) throws IOException {
        if (FolderLayout.TABLE_LOGS.contains(folder.substring(folder.lastIndexOf('/') + 1))) {
            return !lake.store().list(folder).isEmpty();
        }
        return FolderLayout.isIcebergLog(lake.store().listDirectly(folder).stream()
                .map(file -> file.key().substring(folder.length() + 1))
                .toList());
    }
}
