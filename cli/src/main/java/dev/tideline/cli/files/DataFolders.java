package dev.tideline.cli.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds the data files in folders such as Hive and Spark write. */
public final class DataFolders {
    /** Beside one of these, some files may hold deleted rows, or rows that another file has too. */
    private static final Set<String> TABLE_LOGS = Set.of("_delta_log", ".hoodie", "_spark_metadata");

    /** Links to one file give other rows if their folders give other values. */
    private record Identity(Path file, Map<String, String> folderValues) {}

    private DataFolders() {}

    /** Replaces each folder with the files beneath it, in order of their names.
     *
     * @param repeated told of a file that is left out because it has been named before
     */
    public static List<Path> expand(List<Path> paths, Consumer<Path> repeated) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path path : paths) {
            int before = files.size();
            if (Files.isDirectory(path)) {
                refuseInsideTable(path);
            }
            collect(path, files);
            if (files.size() == before) {
                throw new IllegalArgumentException(path + " holds no data files.");
            }
        }
        Map<Identity, Path> distinct = new LinkedHashMap<>();
        for (Path file : files) {
            if (distinct.putIfAbsent(new Identity(file.toRealPath(), FolderColumns.of(file)), file) != null) {
                repeated.accept(file);
            }
        }
        return List.copyOf(distinct.values());
    }

    /** A table's log also governs the folders of its partitions. */
    private static void refuseInsideTable(Path folder) throws IOException {
        for (Path above = folder.toRealPath().getParent(); above != null; above = above.getParent()) {
            for (String log : TABLE_LOGS) {
                if (Files.exists(above.resolve(log))) {
                    throw onlyLogKnows(above.resolve(log).toString(), folder);
                }
            }
        }
    }

    private static IllegalArgumentException onlyLogKnows(String log, Path folder) {
        return new IllegalArgumentException(
                "Only %s knows which files in %s are current. Name those files instead.".formatted(log, folder));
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
                throw onlyLogKnows(name, path);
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
