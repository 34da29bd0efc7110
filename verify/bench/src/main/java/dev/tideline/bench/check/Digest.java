package dev.tideline.bench.check;

import dev.tideline.bench.workload.Template;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A result boiled down to two numbers, so that thousands can be checked after the clock has stopped. */
public final class Digest {
    private static final Pattern LONG_FRACTION = Pattern.compile("-?\\d+\\.\\d{7,}");

    private final boolean ordered;
    private final boolean rounded;
    private final boolean keepsRows;
    private final List<String[]> kept = new ArrayList<>();
    private long rows;
    private long hash;

    /** The order of the rows counts only if the query ends by asking for one. */
    public Digest(String sql) {
        String upper = sql.toUpperCase(Locale.ROOT);
        this.ordered = upper.lastIndexOf("ORDER BY") > upper.lastIndexOf(')');
        this.rounded = sql.startsWith(Template.ROUNDED);
        this.keepsRows = sql.startsWith(Template.ROW_BY_ROW);
    }

    /** For a result whose values were not read. */
    public static Digest ofCount(long rows) {
        Digest digest = new Digest("");
        digest.rows = rows;
        return digest;
    }

    /** The reverse of {@link #toString}. */
    public static Digest parse(String text) {
        String[] parts = text.split(":");
        Digest digest = ofCount(Long.parseLong(parts[0]));
        digest.hash = Long.parseUnsignedLong(parts[1], 16);
        return digest;
    }

    /** Takes PostgreSQL's text forms. */
    public void add(@Nullable String... values) {
        if (keepsRows) {
            kept.add(values.clone());
        }
        long row = ordered ? rows : 0;
        for (String given : values) {
            String value =
                    rounded && given != null && LONG_FRACTION.matcher(given).matches()
                            ? new BigDecimal(given)
                                    .round(new MathContext(12))
                                    .stripTrailingZeros()
                                    .toPlainString()
                            : given;
            for (int i = 0; value != null && i < value.length(); i++) {
                row = (row ^ value.charAt(i)) * 0x100000001B3L;
            }
            row = (row ^ row >>> 29 ^ (value == null ? 1 : 2)) * 0xBF58476D1CE4E5B9L;
        }
        hash += row ^ row >>> 32;
        rows++;
    }

    public long rows() {
        return rows;
    }

    /** The rows themselves, if the query is to be compared row by row. */
    List<String[]> kept() {
        return kept;
    }

    public boolean matches(Digest other) {
        return rows == other.rows && hash == other.hash;
    }

    @Override
    public String toString() {
        return "%d:%016x".formatted(rows, hash);
    }
}
