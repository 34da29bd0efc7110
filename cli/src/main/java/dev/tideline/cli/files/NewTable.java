package dev.tideline.cli.files;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.files.FolderColumns;
import dev.tideline.files.ValueOptions;
import dev.tideline.server.copy.RecordReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The columns of a table for some files. Parquet says its types. CSV and JSON are read whole to find theirs. */
public final class NewTable {
    private final ReadOptions options;
    /** By name, without its case and punctuation. */
    private final Map<String, String> names = new LinkedHashMap<>();

    private final Map<String, TypeGuess> guesses = new HashMap<>();

    private NewTable(ReadOptions options) {
        this.options = options;
    }

    public static List<Column> columns(List<Path> files, ReadOptions options) throws IOException {
        NewTable table = new NewTable(options);
        for (Path file : files) {
            DataFiles.open(file, options, (format, content) -> {
                switch (format) {
                    case PARQUET -> ParquetSurvey.show(file, table::guess);
                    case JSON ->
                        JsonFiles.keys(
                                file,
                                content,
                                (name, value) -> table.guess(name).seeJson(value));
                    default -> table.readCsv(file, content);
                }
            });
            FolderColumns.of(file).forEach((name, value) -> table.guess(name).seeFolder(value));
        }
        List<String> all = List.copyOf(table.names.values());
        FileColumns choice = new FileColumns(files.getFirst(), "", List.of(), options, _ -> {});
        List<Column> columns = all.stream()
                .filter(name -> choice.isWanted(name, all)
                        && !FileColumns.PANDAS_INDEX.matcher(name).matches())
                .map(name -> new Column(forSql(name), table.guess(name).type(), true))
                .toList();
        if (columns.isEmpty()) {
            throw new SqlException(SqlState.BAD_COPY_FORMAT, "The files have no columns to make a table of.");
        }
        return columns;
    }

    private TypeGuess guess(String name) {
        return guesses.computeIfAbsent(name, _ -> {
            String first = names.computeIfAbsent(FileColumns.plain(name), _ -> name);
            return guesses.getOrDefault(first, new TypeGuess(options.values()));
        });
    }

    /** In lower case with underscores, so that it needs no quotes. Loading still takes it for the same name. */
    private static String forSql(String name) {
        String simple = name.strip()
                .toLowerCase(Locale.ROOT)
                .replaceAll("[\\s\\p{P}&&[^%_]]+", "_")
                .replaceAll("(?<=[^_])_$", "");
        return FileColumns.plain(simple).equals(FileColumns.plain(name)) ? simple : name;
    }

    private void readCsv(Path file, DataFiles.Content content) throws IOException {
        if (Boolean.FALSE.equals(options.header)) {
            throw new SqlException(SqlState.BAD_COPY_FORMAT, "--create needs a header to name the columns.");
        }
        char delimiter = options.delimiter != null ? options.delimiter : commonestDelimiter(file, content);
        try (InputStream in = content.open()) {
            CsvRecords records = new CsvRecords(file, in, options, delimiter, RecordReader.Dialect.FILE);
            RecordReader record = records.current();
            List<TypeGuess> columns = new ArrayList<>();
            while (columns.isEmpty() && records.next()) {
                for (int field = 0; field < record.fields() && record.end(record.fields() - 1) > 0; field++) {
                    TypeGuess name = new TypeGuess(ValueOptions.PLAIN);
                    name.seeField(record.text(field));
                    if (!name.type().equals(Type.TEXT) && options.header == null) {
                        throw records.malformed(
                                "\"%s\" looks like data, and --create needs a header. If it is one, give --header."
                                        .formatted(record.text(field)));
                    }
                    columns.add(guess(record.text(field)));
                }
            }
            while (records.next()) {
                for (int field = 0; field < Math.min(record.fields(), columns.size()); field++) {
                    if (!record.isNullText(field) && !record.text(field).isBlank()) {
                        columns.get(field).seeField(record.text(field).strip());
                    }
                }
            }
        }
    }

    private char commonestDelimiter(Path file, DataFiles.Content content) throws IOException {
        char best = ',';
        int mostFields = 0;
        for (int index = 0; index < CsvStart.USUAL_DELIMITERS.length(); index++) {
            try (InputStream in = content.open()) {
                CsvRecords records = new CsvRecords(
                        file, in, options, CsvStart.USUAL_DELIMITERS.charAt(index), RecordReader.Dialect.FILE);
                if (records.next() && records.current().fields() > mostFields) {
                    best = CsvStart.USUAL_DELIMITERS.charAt(index);
                    mostFields = records.current().fields();
                }
            } catch (SqlException _) {
                // The wrong delimiter makes sound quotes look bad. With the right one, the error comes again later.
            }
        }
        return best;
    }
}
