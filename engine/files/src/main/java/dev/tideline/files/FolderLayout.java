package dev.tideline.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What the names mean in folders such as Hive and Spark write. */
public final class FolderLayout {
    public static final String SPARK_LOG = "_spark_metadata";

    /** Beside one of these, some files may hold deleted rows, or rows that another file has too. Spark's is last, as it covers least. */
    public static final List<String> TABLE_LOGS = List.of("_delta_log", ".hoodie", SPARK_LOG);

    /** Those, and the folder in which Iceberg keeps its versions. */
    public static final List<String> LOG_FOLDERS =
            Stream.concat(TABLE_LOGS.stream(), Stream.of("metadata")).toList();

    /** A version has a number or a UUID for a name, but no date, and a manifest is Avro. */
    private static final Pattern ICEBERG_NAME = Pattern.compile(
            "((?!\\d{4}-\\d\\d)v?\\d+|.*\\p{XDigit}{8}(-\\p{XDigit}{4}){3})([-.].*)?\\.metadata\\.json(\\.gz)?|.*\\.avro");

    /** All that Iceberg keeps beside its versions, and the checksums of those files. */
    private static final Pattern ICEBERG_ENDING = Pattern.compile("\\.(avro|crc|stats|puffin)$");

    private static final int FIRST_NAMES = 1000;
    private static final int MOST_NAMES = 10_000;

    /** The names directly in a folder. */
    public interface Names {
        /** Fewer only if there are no more. */
        List<String> first(int count) throws IOException;
    }

    private FolderLayout() {}

    /** The log of the Delta, Hudi, Iceberg or streamed Spark table whose root is this folder. Reads only names. */
    public static Optional<Path> tableLog(Path folder) throws IOException {
        Path iceberg = folder.resolve("metadata");
        if (Files.isDirectory(iceberg) && Files.isReadable(iceberg) && isIcebergLog(count -> namesIn(iceberg, count))) {
            return Optional.of(iceberg);
        }
        return TABLE_LOGS.stream().map(folder::resolve).filter(Files::exists).findFirst();
    }

    private static List<String> namesIn(Path folder, int count) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.limit(count)
                    .map(entry -> entry.getFileName().toString())
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Whether a folder named {@code metadata} is Iceberg's. One with too many of its kinds of file to tell counts as that. */
    public static boolean isIcebergLog(Names folder) throws IOException {
        List<String> names = folder.first(FIRST_NAMES);
        if (names.size() == FIRST_NAMES
                && !showIceberg(names)
                && names.stream().anyMatch(ICEBERG_ENDING.asPredicate())) {
            names = folder.first(MOST_NAMES);
        }
        return names.size() == MOST_NAMES || showIceberg(names);
    }

    private static boolean showIceberg(List<String> names) {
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
        return name.startsWith(".") || (name.startsWith("_") && !isPartition(name));
    }

    public static boolean isPartition(String name) {
        return name.contains("=");
    }
}
