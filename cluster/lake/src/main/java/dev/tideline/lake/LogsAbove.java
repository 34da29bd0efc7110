package dev.tideline.lake;

import dev.tideline.columns.SqlException;
import dev.tideline.files.FolderLayout;
import dev.tideline.files.FoldersAbove;
import dev.tideline.objects.ObjectChangedException;
import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.RequestRefusedException;
import dev.tideline.objects.StoreAddress;
import dev.tideline.objects.StoredObject;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds out whether the files at a path are part of a Delta, Hudi or Iceberg table. Looks above the location's root too, but only at names. */
record LogsAbove(LakeFiles lake, String path) {
    /** Even if the files are as they were, since a log can delete rows without touching one. */
    void requireNone(List<StoredObject> files) throws IOException {
        Optional<Path> root = lake.store().address().path();
        Optional<String> log = root.isPresent() ? onDisk(root.get(), files) : inBucket(files);
        if (log.isPresent()) {
            throw SqlException.notSupported(
                    "Only the log in %s knows which files and rows of %s are current. Reading them as plain Parquet"
                            .formatted(log.get(), lake.url(path)));
        }
    }

    /** A Spark stream writes only beside its log and into partitions. Other tables may use any subfolder. */
    private static boolean mayCover(String log, boolean leadsStraightToData) {
        return leadsStraightToData || !log.equals(FolderLayout.SPARK_LOG);
    }

    private Optional<String> onDisk(Path root, List<StoredObject> files) throws IOException {
        FoldersAbove above = new FoldersAbove();
        List<Path> folders = new ArrayList<>();
        for (String key : Stream.concat(Stream.of(path), files.stream().map(StoredObject::key))
                .toList()) {
            try {
                folders.addAll(above.newFor(root.resolve(key)));
            } catch (NoSuchFileException _) {
                throw new ObjectChangedException(lake.url(key));
            }
        }
        for (Path folder : folders) {
            Optional<Path> log = FolderLayout.tableLog(folder)
                    .filter(found -> mayCover(String.valueOf(found.getFileName()), above.leadsStraightToData(folder)));
            if (log.isPresent()) {
                return log.map(Path::toString);
            }
        }
        return Optional.empty();
    }

    private Optional<String> inBucket(List<StoredObject> files) {
        StoreAddress address = lake.store().address().wholeBucket();
        ObjectStore bucket = ObjectStore.open(address).within(lake.deadline());
        String key = address.keyOf(lake.url(path)).orElseThrow();
        List<String> places = new ArrayList<>();
        boolean isOneFile = files.stream().anyMatch(file -> file.key().equals(path));
        for (int end = key.length(); end > 0; ) {
            int start = key.lastIndexOf('/', end - 1) + 1;
            boolean isData = (isOneFile && end == key.length()) || FolderLayout.isPartition(key.substring(start, end));
            FolderLayout.LOG_FOLDERS.stream()
                    .filter(log -> mayCover(log, isData))
                    .forEach(log -> places.add(key.substring(0, start) + log));
            end = start - 1;
        }
        return StoreCalls.forEach(places, place -> isLog(bucket, place) ? Optional.of(place) : Optional.<String>empty())
                .flatMap(Optional::stream)
                .findFirst()
                .map(address::urlOf);
    }

    private boolean isLog(ObjectStore bucket, String folder) throws IOException {
        try {
            if (FolderLayout.TABLE_LOGS.contains(folder.substring(folder.lastIndexOf('/') + 1))) {
                return !bucket.firstNames(folder, 1).isEmpty();
            }
            return FolderLayout.isIcebergLog(count -> bucket.firstNames(folder, count));
        } catch (AccessDeniedException | RequestRefusedException e) {
            if (lake.store().address().keyOf(bucket.address().urlOf(folder)).isPresent()) {
                throw e;
            }
            // Keys are often good for their location alone.
            return false;
        }
    }
}
