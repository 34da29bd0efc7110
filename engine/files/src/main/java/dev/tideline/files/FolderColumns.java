package dev.tideline.files;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** The values that Hive, Spark and DuckDB keep in the names of a file's folders, as in {@code day=2026-01-01/}. */
public final class FolderColumns {
    public static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

    /** What Java puts in the place of bytes that it cannot decode. */
    private static final char REPLACEMENT = '\uFFFD';

    /** DuckDB's spelling. In a text column it might be the word, so there it is taken as written. */
    public static final String DUCKDB_NULL = "NULL";

    private FolderColumns() {}

    /** Each name with its value, both unescaped. Of two folders with one name, the inner counts. */
    public static Map<String, String> of(Path file) {
        Map<String, String> values = new LinkedHashMap<>();
        for (Path folder : file.toAbsolutePath().normalize().getParent()) {
            String[] parts = folder.toString().split("=", 2);
            if (parts.length == 2 && !parts[0].isEmpty()) {
                String value = unescape(parts[1]);
                if (value.indexOf(REPLACEMENT) >= 0 && !spellsReplacement(folder, parts[1])) {
                    throw new SqlException(
                            SqlState.INVALID_ENCODING, "%s: the folder name %s is not UTF-8".formatted(file, folder));
                }
                values.put(unescape(parts[0]), value);
            }
        }
        return values;
    }

    /** A vector of one row. */
    public static Vector value(Object file, Column column, String text, ValueOptions options) {
        VectorBuilder value = new VectorBuilder(column.type());
        try {
            if (!text.equals(HIVE_NULL)
                    && (!text.equals(DUCKDB_NULL) || column.type().equals(Type.TEXT))) {
                new TextValues(column, options).add(text, value);
            } else if (column.nullable()) {
                value.addNull();
            } else {
                throw SqlException.nullNotAllowed();
            }
            return value.build();
        } catch (SqlException e) {
            throw new SqlException(
                    e.state(), "%s, the folder for column %s: %s".formatted(file, column.name(), e.getMessage()));
        }
    }

    /** Whether the name itself has that character, each time that the value does. */
    private static boolean spellsReplacement(Path folder, String written) {
        String others = written.replaceAll("(?i)%EF%BF%BD|" + REPLACEMENT, "?");
        try {
            return unescape(others).indexOf(REPLACEMENT) < 0 && folder.equals(Path.of(folder.toString()));
        } catch (InvalidPathException _) {
            return false;
        }
    }

    /** Unlike in a web form, a plus is a plus, and so is a percent sign that begins no escape. */
    private static String unescape(String text) {
        return URLDecoder.decode(
                text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8);
    }
}
