package dev.tideline.cli.files;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.text.ValueText;
import dev.tideline.files.FolderColumns;
import dev.tideline.server.copy.ColumnMapping;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where each of a table's columns comes from in one file: its content, the names of its folders, or nowhere. */
final class FileColumns {
    /** Symbols are kept, since "charge €" and "charge $" are different things. So is the percent sign. */
    private static final Pattern SPACE_OR_PUNCTUATION = Pattern.compile("[\\s\\p{Z}\\p{P}\\p{Cf}`&&[^%]]");

    /** What pandas calls the row labels that it adds: in Parquet, in CSV, and in CSV that it has read and written again. */
    static final Pattern PANDAS_INDEX = Pattern.compile("__index_level_\\d+__|__null_dask_index__||Unnamed: 0");

    private final Path file;
    private final String table;
    private final List<Column> columns;
    private final ReadOptions options;
    private final Consumer<String> warnings;
    private final Map<String, List<Column>> byPlainName;
    private final Map<Column, String> inFolders = new HashMap<>();

    /**
     * How to read a file.
     *
     * @param mapping leaves out the columns that the file's folders give
     * @param fields for each given column, its position in the file
     * @param out adds the folders' columns to a batch, and passes it on
     */
    record Reading(ColumnMapping mapping, List<Integer> fields, Consumer<Batch> out) {}

    FileColumns(Path file, String table, List<Column> columns, ReadOptions options, Consumer<String> warnings) {
        this.file = file;
        this.table = table;
        this.columns = columns;
        this.options = options;
        this.warnings = warnings;
        this.byPlainName = columns.stream().collect(Collectors.groupingBy(column -> plain(column.name())));
        FolderColumns.of(file)
                .forEach((name, value) -> find(name)
                        .ifPresentOrElse(
                                column -> inFolders.put(column, value),
                                () -> warnings.accept(
                                        "The table has no column \"%s\", so the folder name %1$s=... is ignored"
                                                .formatted(name))));
    }

    /** The table's column of that name: exactly, or else the only one that differs just in case, spaces and punctuation. */
    Optional<Column> find(String name) {
        List<Column> alike = byPlainName.getOrDefault(plain(name), List.of());
        return alike.size() == 1
                ? Optional.of(alike.getFirst())
                : alike.stream().filter(column -> column.name().equals(name)).findFirst();
    }

    /** Whether a header may have this name. */
    boolean isKnown(String name) {
        return find(name).isPresent()
                || options.skipColumns.stream()
                        .anyMatch(skipped -> plain(skipped).equals(plain(name)));
    }

    /** Whether a column has just this name, to the letter. */
    boolean isExact(String name) {
        return columns.stream().anyMatch(column -> column.name().equals(name));
    }

    /** The columns of a file without names. It has all the table's, or all but those of its folders. */
    List<Column> inOrder(int fields) {
        return columns.stream()
                .filter(column -> fields >= columns.size()
                        || inFolders.size() == columns.size()
                        || !inFolders.containsKey(column))
                .toList();
    }

    Reading byPosition(int fields, Consumer<Batch> out) {
        if (!options.skipColumns.isEmpty() || !options.onlyColumns.isEmpty()) {
            throw new SqlException(
                    SqlState.BAD_COPY_FORMAT,
                    file
                            + " has no header, which %s needs."
                                    .formatted(options.onlyColumns.isEmpty() ? "--skip-columns" : "--columns"));
        }
        List<Column> given = inOrder(fields);
        return reading(given, IntStream.range(0, given.size()).boxed().toList(), out);
    }

    Reading byName(List<String> names, Consumer<Batch> out) {
        List<Column> given = new ArrayList<>();
        List<Integer> fields = new ArrayList<>();
        List<String> unknown = new ArrayList<>();
        for (int field = 0; field < names.size(); field++) {
            String name = names.get(field);
            if (!isWanted(name, names)) {
                continue;
            }
            if (find(name).isEmpty()) {
                unknown.add(name.strip());
            } else {
                given.add(find(name).orElseThrow());
                fields.add(field);
            }
        }
        for (String wanted : options.onlyColumns) {
            if (names.stream().noneMatch(name -> means(wanted, name, names))
                    && !find(wanted).map(inFolders::containsKey).orElse(false)) {
                throw new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "%s has no column \"%s\", which --columns names.".formatted(file, wanted));
            }
        }
        // While a column is missing, the index may be that column.
        boolean complete = columns.stream().allMatch(column -> given.contains(column) || inFolders.containsKey(column));
        // An index without a name comes first. Any later gap is above data, as under a merged cell.
        boolean hasGap = names.stream().dropWhile(String::isBlank).anyMatch(name -> name.isBlank() && !isKnown(name));
        if (complete && !hasGap && unknown.removeIf(PANDAS_INDEX.asMatchPredicate())) {
            warnings.accept("A column without a name, such as the index that pandas adds, is left out");
        }
        if (!unknown.isEmpty()) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    "%s: column \"%s\" of table \"%s\" does not exist. Correct the name, or give --skip-columns '%s'."
                            .formatted(
                                    file,
                                    unknown.getFirst(),
                                    table,
                                    unknown.stream()
                                            .map(name -> name.replaceAll("[,']|^$", " "))
                                            .collect(Collectors.joining(","))));
        }
        if (given.isEmpty()) {
            throw new SqlException(SqlState.BAD_COPY_FORMAT, file + " has none of the table's columns.");
        }
        return reading(given, fields, out);
    }

    /** Whether the options leave in this one of the file's names. */
    boolean isWanted(String name, List<String> names) {
        return options.skipColumns.stream().noneMatch(skipped -> means(skipped, name, names))
                && (options.onlyColumns.isEmpty()
                        || options.onlyColumns.stream().anyMatch(wanted -> means(wanted, name, names)));
    }

    /** Whether a name in an option means this one of the file's names. {@code _id} never means the table's {@code id}. */
    private boolean means(String skipped, String name, List<String> names) {
        if (names.stream().map(String::strip).anyMatch(skipped.strip()::equals)) {
            return name.strip().equals(skipped.strip());
        }
        return find(name)
                .map(column -> Stream.of(column.name(), name.strip()).anyMatch(skipped.strip()::equalsIgnoreCase))
                .orElseGet(() -> plain(skipped).equals(plain(name)));
    }

    static String plain(String name) {
        String folded = Normalizer.normalize(name, Normalizer.Form.NFC).toUpperCase(Locale.ROOT);
        String letters = SPACE_OR_PUNCTUATION.matcher(folded).replaceAll("");
        return letters.isEmpty() ? folded.strip() : letters;
    }

    private Reading reading(List<Column> given, List<Integer> fields, Consumer<Batch> out) {
        Map<Column, Vector> constants = new HashMap<>();
        for (Column column : columns) {
            String text = inFolders.get(column);
            boolean inFile = given.contains(column);
            if (text != null && !inFile) {
                constants.put(column, FolderColumns.value(file, column, text, options.values()));
            } else if (!inFile && options.defaults.get(column.name()) instanceof String value) {
                constants.put(column, Vector.of(column.type(), List.of(ValueText.parse(column.type(), value))));
            }
            warn(column, inFile, text);
        }
        List<Column> others = columns.stream()
                .filter(column -> !constants.containsKey(column))
                .toList();
        try {
            ColumnMapping mapping = ColumnMapping.of(
                    table, others, given.stream().map(Column::name).toList());
            return new Reading(mapping, fields, batch -> out.accept(with(constants, batch)));
        } catch (SqlException e) {
            throw new SqlException(e.state(), file + ": " + e.getMessage(), e);
        }
    }

    Consumer<String> warnings() {
        return warnings;
    }

    private void warn(Column column, boolean inFile, @Nullable String folderText) {
        if (folderText == null && !inFile) {
            warnings.accept("Column \"%s\" is not given, so it %s"
                    .formatted(
                            column.name(),
                            options.defaults.containsKey(column.name()) ? "has its default" : "is NULL"));
        } else if (folderText != null && inFile) {
            warnings.accept(
                    "Column \"%s\" is read from the file, and not from its folder's name".formatted(column.name()));
        } else if (FolderColumns.DUCKDB_NULL.equals(folderText) && column.type().equals(Type.TEXT)) {
            warnings.accept("The folder name %s=NULL is read as the text 'NULL'".formatted(column.name()));
        }
    }

    private Batch with(Map<Column, Vector> constants, Batch batch) {
        List<Vector> vectors = new ArrayList<>(batch.columns());
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            if (constants.get(column) instanceof Vector value) {
                vectors.add(index, Batches.constant(column.type(), value.get(0), batch.size()));
            }
        }
        return new Batch(batch.size(), vectors);
    }
}
