package dev.tideline.plan.function;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.text.ValueText;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code format}, and the functions that quote a name or a value for SQL. */
public final class QuotingFunctions {
    private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_][a-z0-9_]*");
    private static final Pattern CONVERSION = Pattern.compile(
            "%(?:(?<place>\\d{1,9})\\$)?(?<left>-*)(?:(?<width>\\d{1,9})|(?<star>\\*)(?:(?<widthPlace>\\d{1,9})\\$)?)?(?<kind>[sIL])|%%");

    /** The words that PostgreSQL does not take for a name everywhere. */
    public static final Set<String> KEYWORDS = Set.of("""
            all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case \
            cast char character check coalesce collate collation column concurrently constraint create cross \
            current_catalog current_date current_role current_schema current_time current_timestamp current_user dec \
            decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign \
            freeze from full grant greatest group grouping having ilike in initially inner inout int integer intersect \
            interval into is isnull join lateral leading least left like limit localtime localtimestamp national natural \
            nchar none normalize not notnull null nullif numeric offset on only or order out outer overlaps overlay \
            placing position precision primary real references returning right row select session_user setof similar \
            smallint some substring symmetric table tablesample then time timestamp to trailing treat trim true union \
            unique user using values varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement \
            xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable""".split(" "));

    private QuotingFunctions() {}

    public static String name(String name) {
        return PLAIN_NAME.matcher(name).matches() && !KEYWORDS.contains(name) ? name : delimited(name);
    }

    /** The name in double quotes, whether or not it needs them. */
    public static String delimited(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String literal(@Nullable String text) {
        if (text == null) {
            return "NULL";
        }
        return (text.contains("\\") ? "E'" : "'") + text.replace("'", "''").replace("\\", "\\\\") + "'";
    }

    /** The text of an argument of a function that is declared in a zone. */
    public static @Nullable String shown(Arguments in, int index) {
        return in.isNull(index) ? null : in.type(index).format(in.value(index), in.zone());
    }

    /** A pattern, the values, and a zone. */
    public static @Nullable String format(Arguments in) {
        if (in.isNull(0)) {
            return null;
        }
        String pattern = in.text(0);
        StringBuilder out = new StringBuilder();
        int copied = 0;
        int used = 0;
        for (int at = pattern.indexOf('%'); at >= 0; at = pattern.indexOf('%', copied)) {
            if (pattern.startsWith("%s", at)) {
                used = place(null, used, in);
                out.append(pattern, copied, at).append(converted("s", shown(in, used)));
                CallLimits.checkGrowth(out.length() - pattern.length());
                copied = at + 2;
                continue;
            }
            Cancellation.check();
            Matcher conversion = CONVERSION.matcher(pattern);
            if (!conversion.region(at, pattern.length()).lookingAt()) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER,
                        "unrecognized or unterminated format() type specifier. For a single % write %%.");
            }
            out.append(pattern, copied, at);
            copied = conversion.end();
            if (conversion.group("kind") == null) {
                out.append('%');
                continue;
            }
            long width = conversion.group("width") == null ? 0 : Long.parseLong(conversion.group("width"));
            if (conversion.group("star") != null) {
                used = place(conversion.group("widthPlace"), used, in);
                String written = shown(in, used);
                width = written == null ? 0 : (long) ValueText.parse(Type.INTEGER, written);
            }
            used = place(conversion.group("place"), used, in);
            String text = converted(conversion.group("kind"), shown(in, used));
            long missing = Math.max(0, Math.abs(width) - text.codePointCount(0, text.length()));
            CallLimits.checkGrowth(out.length() + missing - pattern.length());
            String padding = " ".repeat((int) missing);
            out.append(width < 0 || !conversion.group("left").isEmpty() ? text + padding : padding + text);
        }
        return out.append(pattern, copied, pattern.length()).toString();
    }

    private static int place(@Nullable String written, int last, Arguments in) {
        int place = written == null ? last + 1 : Integer.parseInt(written);
        if (place < 1 || place > in.size() - 2) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "format() has no argument " + place);
        }
        return place;
    }

    private static String converted(String kind, @Nullable String text) {
        if (kind.equals("I") && text == null) {
            throw new SqlException(SqlState.NULL_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
        }
        return kind.equals("L") ? literal(text) : text == null ? "" : kind.equals("I") ? name(text) : text;
    }

    /** A type as CREATE TABLE takes it, with a struct's fields. */
    public static String declaration(Type type) {
        return type.fields().isEmpty()
                ? type.toString()
                : type.fields().stream()
                        .map(field -> name(field.name()) + " " + declaration(field.type()))
                        .collect(Collectors.joining(", ", "STRUCT(", ")"));
    }
}
