package dev.tideline.cli.files;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.copy.RecordReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;

/** A CSV file's records after {@code --skip-lines}. Its errors name the file, the line and the option that may help. */
final class CsvRecords {
    private final Path file;
    private final RecordReader reader;
    private final int skipLines;

    CsvRecords(Path file, InputStream in, ReadOptions options, char delimiter, RecordReader.Dialect dialect)
            throws IOException {
        this.file = file;
        this.reader = new RecordReader(in, options.csvFormat(delimiter), dialect);
        this.skipLines = options.skipLines;
    }

    boolean next() throws IOException {
        try {
            reader.skipPastLine(skipLines);
            return reader.next();
        } catch (SqlException e) {
            throw located(e, "");
        }
    }

    RecordReader current() {
        return reader;
    }

    SqlException malformed(String problem) {
        return located(new SqlException(SqlState.BAD_COPY_FORMAT, problem), "");
    }

    /** Places an error in the current record, and in a column unless its name is empty. */
    SqlException located(SqlException error, String column) {
        String advice = "";
        if (error instanceof RecordReader.BadQuotes) {
            advice =
                    ". A quote inside quotes must be doubled. If it is written \\\", as Spark does, give --escape '\\'.";
        } else if (error.state() == SqlState.INVALID_ENCODING) {
            advice = ". Name the file's encoding with --encoding, such as windows-1252 for CSV from Excel.";
        }
        String place = "%s, line %d%s".formatted(file, reader.line(), column.isEmpty() ? "" : ", column " + column);
        return new SqlException(error.state(), place + ": " + error.getMessage() + advice, error);
    }
}
