package dev.tideline.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What the names mean in folders such as Hive and Spark write. */
public final class FolderLayout {
    /** Beside one of these, some files may hold deleted rows, or rows that another file has too. */
    public static final Set<String> TABLE_LOGS = Set.of("_delta_log", ".hoodie", "_spark_metadata");

    /** Those, and the folder in which Iceberg keeps its versions. */
    public static final List<String> LOG_FOLDERS =
            Stream.concat(TABLE_LOGS.stream(), Stream.of("metadata")).toList();

    /** A version has a number or a UUID for a name, and a manifest is Avro. */
    private static final Pattern ICEBERG_NAME = Pattern.compile(
            "(v?\\d+|.*\\p{XDigit}{8}(-\\p{XDigit}{4}){3})([-.].*)?\\.metadata\\.json(\\.gz)?|.*\\.avro");

    private FolderLayout() {}

    /** The log of the Delta, Hudi, Iceberg or streamed Spark table whose root is this folder. Reads only names. */
    public static Optional<Path> tableLog(Path folder) throws IOException {
        Path iceberg = folder.resolve("metadata");
        if (Files.isDirectory(iceberg) && Files.isReadable(iceberg) && isIcebergLog(namesIn(iceberg))) {
            return Optional.of(iceberg);
        }
        return TABLE_LOGS.stream().map(folder::resolve).filter(Files::exists).findAny();
    }

    private static List<String> namesIn(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.map(entry -> entry.getFileName().toString()).toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Whether a folder named {@code metadata} is Iceberg's, by the names directly in it. */
    public static boolean isIcebergLog(List<String> names) {
        return names.stream().anyMatch(FolderLayout::isIcebergVersion)
                && names.stream().anyMatch(ICEBERG_NAME.asMatchPredicate());
    }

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
