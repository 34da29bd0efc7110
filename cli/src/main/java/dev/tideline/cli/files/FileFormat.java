package dev.tideline.cli.files;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** What a file holds, by its first bytes. */
enum FileFormat {
    PARQUET,
    GZIP,
    JSON,
    /** Text whose zero bytes show that it is not UTF-8. */
    WIDE_TEXT,
    /** Text that starts with UTF-8's byte order mark. */
    MARKED_UTF8,
    TEXT;

    private static final int START_BYTES = 512;

    /** Text can begin with the letters of a format's mark too, but has no control characters after them. */
    private static final String BINARY = ".*[\\x00-\\x08\\x0E-\\x19]";

    private static final String UNPACK = "Unpack it first. Only gzip is unpacked while loading.";
    private static final String CONVERT = "Only Parquet, CSV and JSON can be loaded.";

    private record Refused(String start, String name, String advice) {}

    private static final List<Refused> REFUSED = List.of(
            new Refused("PK\\x03\\x04", "a zip archive or a workbook", "Unpack it, or save its sheet as CSV."),
            new Refused("\\xD0\\xCF\\x11\\xE0", "an Excel workbook", "Save its sheet as CSV."),
            new Refused("BZh[1-9]1AY&SY", "compressed with bzip2", UNPACK),
            new Refused("\\xFD7zXZ", "compressed with xz", UNPACK),
            new Refused("\\x28\\xB5\\x2F\\xFD", "compressed with zstd", UNPACK),
            new Refused("\\x04\\x22\\x4D\\x18", "compressed with lz4", UNPACK),
            new Refused("7z\\xBC\\xAF", "a 7z archive", UNPACK),
            new Refused(".{257}ustar[\\x00 ]" + BINARY, "a tar archive", "Unpack it first."),
            new Refused("PARE" + BINARY, "encrypted Parquet", "Write it again without encryption."),
            new Refused("ORC" + BINARY, "ORC", CONVERT),
            new Refused("Obj\\x01", "Avro", CONVERT),
            new Refused("ARROW1\\x00", "an Arrow file", CONVERT),
            new Refused("SQLite format 3\\x00", "a SQLite database", CONVERT),
            new Refused("%PDF-", "a PDF", CONVERT),
            new Refused("(\\xEF\\xBB\\xBF)?\\s*<(?i:\\?xml|!doctype|html)", "XML or HTML", CONVERT));

    /** Reads the first bytes of the content, and refuses a format that cannot be loaded. */
    static FileFormat of(Path file, InputStream content) throws IOException {
        String start = new String(content.readNBytes(START_BYTES), StandardCharsets.ISO_8859_1);
        if (begins(start, "PAR1" + BINARY)) {
            return PARQUET;
        }
        if (begins(start, "\\x1F\\x8B")) {
            return GZIP;
        }
        for (Refused format : REFUSED) {
            if (begins(start, format.start())) {
                throw new SqlException(
                        SqlState.NOT_SUPPORTED, "%s is %s. %s".formatted(file, format.name(), format.advice()));
            }
        }
        // A line of JSON is a sound line of CSV too, so it would be saved with its braces and keys.
        if (begins(start, "(\\xEF\\xBB\\xBF)?[\\s\\[]*\\{\\s*\"[^\"]*\"\\s*:")) {
            return JSON;
        }
        if (begins(start, "\\xEF\\xBB\\xBF")) {
            return MARKED_UTF8;
        }
        return begins(start, "\\xFF\\xFE|\\xFE\\xFF|.?\\x00.\\x00") ? WIDE_TEXT : TEXT;
    }

    private static boolean begins(String start, String pattern) {
        return Pattern.compile(pattern, Pattern.DOTALL).matcher(start).lookingAt();
    }
}
