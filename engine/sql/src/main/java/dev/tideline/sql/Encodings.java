package dev.tideline.sql;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Map;

/** Finds an encoding by PostgreSQL's name for it, or by its standard name. */
public final class Encodings {
    /** Like PostgreSQL's, this table has seven characters more than Java's Big5. */
    public static final String BIG5 = "x-Big5-Solaris";

    /** The names that Java lacks, or gives to another encoding. */
    private static final Map<String, String> POSTGRES_NAMES = Map.of(
            "UNICODE", "UTF-8",
            "LATIN7", "ISO-8859-13",
            "KOI8R", "KOI8-R",
            "KOI8U", "KOI8-U",
            "SJIS", "windows-31j",
            "SHIFT_JIS", "windows-31j",
            "UHC", "x-windows-949",
            "WIN866", "IBM866",
            "WIN874", "x-windows-874");

    private Encodings() {}

    public static Charset named(String name) {
        String upper = name.toUpperCase(Locale.ROOT);
        String standard = upper.replaceFirst("^WIN-?(?=125\\d$)", "windows-").replace("ISO_8859_", "ISO-8859-");
        try {
            return Charset.forName(
                    upper.matches("BIG5|WIN(DOWS)?-?950") ? BIG5 : POSTGRES_NAMES.getOrDefault(upper, standard));
        } catch (IllegalArgumentException e) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "\"" + name + "\" is not a known encoding", e);
        }
    }
}
