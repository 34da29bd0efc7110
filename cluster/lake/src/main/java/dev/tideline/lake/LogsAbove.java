package dev.tideline.lake;

import dev.tideline.columns.SqlException;
import dev.tideline.files.FolderLayout;
import dev.tideline.files.FoldersAbove;
import dev.tideline.objects.ObjectChangedException;
import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.StoreAddress;
import dev.tideline.objects.StoredObject;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds out whether the files at a path are part of a Delta, Hudi or Iceberg table. Looks above the location's root too, but only at names, and shows none. */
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

    private boolean isOnDisk(Path root, List<StoredObject> files) throws IOException {
        FoldersAbove above = new FoldersAbove();
        List<Path> folders = new ArrayList<>(above.newFor(root.resolve(path)));
        for (StoredObject file : files) {
            try {
                folders.addAll(above.newFor(root.resolve(file.key())));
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

    private boolean isInBucket() {
        StoreAddress address = lake.store().address().wholeBucket();
        ObjectStore bucket = ObjectStore.open(address).within(lake.deadline());
        String key = address.keyOf(lake.url(path)).orElseThrow();
        List<String> places = new ArrayList<>();
        for (int end = key.length(); end > 0; ) {
            end = key.lastIndexOf('/', end - 1);
            String above = key.substring(0, end + 1);
            FolderLayout.LOG_FOLDERS.forEach(log -> places.add(above + log));
        }
        return StoreCalls.forEach(places, place -> isLog(bucket, place)).anyMatch(Boolean::booleanValue);
    }

    private boolean isLog(ObjectStore bucket, String folder) throws IOException {
        try {
            if (FolderLayout.TABLE_LOGS.contains(folder.substring(folder.lastIndexOf('/') + 1))) {
                return !bucket.list(folder).isEmpty();
            }
            return FolderLayout.isIcebergLog(bucket.listDirectly(folder).stream()
                    .map(file -> file.key().substring(folder.length() + 1))
                    .toList());
        } catch (AccessDeniedException e) {
            if (lake.store().address().keyOf(bucket.address().urlOf(folder)).isPresent()) {
                throw e;
            }
            // Keys are often good for their location alone.
            return false;
        }
    }
}
