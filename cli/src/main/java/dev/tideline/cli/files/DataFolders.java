package dev.tideline.cli.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the data files in folders such as Hive and Spark write. */
public final class DataFolders {
    /** Beside one of these, some files may hold deleted rows, or rows that another file has too. */
    private static final Set<String> TABLE_LOGS = Set.of("_delta_log", ".hoodie", "_spark_metadata");

    private DataFolders() {}

    /** Replaces each folder with the files beneath it, in order of their names. */
    public static List<Path> expand(List<Path> paths) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path path : paths) {
            int before = files.size();
            collect(path, files);
            if (files.size() == before) {
                throw new IllegalArgumentException(path + " holds no data files.");
            }
        }
        return files;
    }

    private static void collect(Path path, List<Path> files) throws IOException {
        if (Files.isRegularFile(path)) {
            files.add(path);
            return;
        }
        if (!Files.isDirectory(path)) {
            throw new IllegalArgumentException(path + " is not a file or a folder.");
        }
        List<Path> entries;
        try (Stream<Path> listing = Files.list(path)) {
            entries = listing.sorted().toList();
        }
        for (Path entry : entries) {
            String name = entry.getFileName().toString();
            if (TABLE_LOGS.contains(name)) {
                throw new IllegalArgumentException(
                        "Only %s knows which files in %s are current. Name those files instead.".formatted(name, path));
            }
            if (!isBookkeeping(name)) {
                collect(entry, files);
            }
        }
    }

    /** Such as {@code _SUCCESS}, {@code _temporary} and {@code .part-0.crc}. A column's name may begin with an underscore. */
    private static boolean isBookkeeping(String name) {
        return name.startsWith(".") || name.startsWith("_") && !name.contains("=");
    }
}
