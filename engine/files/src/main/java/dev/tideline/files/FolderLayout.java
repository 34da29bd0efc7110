package dev.tideline.files;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What the names mean in folders such as Hive and Spark write. */
public final class FolderLayout {
    /** Beside one of these, some files may hold deleted rows, or rows that another file has too. */
    public static final Set<String> TABLE_LOGS = Set.of("_delta_log", ".hoodie", "_spark_metadata");

    /** Those, and the folder in which Iceberg keeps its versions. */
    public static final List<String> LOG_FOLDERS =
            Stream.concat(TABLE_LOGS.stream(), Stream.of("metadata")).toList();

    private FolderLayout() {}

    public static boolean isTableLog(String name) {
        return TABLE_LOGS.contains(name) || isIcebergVersion(name);
    }

    public static boolean isIcebergVersion(String name) {
        return name.endsWith(".metadata.json") || name.endsWith(".metadata.json.gz");
    }

    /** Such as {@code _SUCCESS}, {@code _temporary} and {@code .part-0.crc}. A column's name may begin with an underscore. */
    public static boolean isBookkeeping(String name) {
        return name.startsWith(".") || (name.startsWith("_") && !name.contains("="));
    }
}
