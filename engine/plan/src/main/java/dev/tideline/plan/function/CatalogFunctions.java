package dev.tideline.plan.function;

import dev.tideline.columns.ByteBuilder;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.ObjectIds;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.text.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What PostgreSQL's catalog needs beyond SQL. */
public final class CatalogFunctions {
    private static final Pattern NAME_PART = Pattern.compile(
            "\\G\\s*(?:\"((?:[^\"]|\"\")++)\"|([A-Za-z_\\P{ASCII}][\\w$\\P{ASCII}]*+))\\s*(?:\\.(?!\\s*$)|$)");
    private static final List<String> UNITS = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
    private static final int MOST_OF_A_UNIT = 10 * 1024;

    private CatalogFunctions() {}

    public static Object convert(Arguments in) {
        Type from = in.type(0).asArray().element();
        Type to = in.result().asArray().element();
        return byElement(in, value -> {
            long number = from.isNamedOid() ? ObjectIds.oidOf(value) : (long) value;
            if (to.isObjectId()) {
                long oid = ObjectIds.of(number < 0 && from.equals(Type.BIGINT) ? Long.MIN_VALUE : number);
                return to.isNamedOid() ? ObjectIds.pack(oid, null) : (Object) oid;
            }
            return ValueText.parse(to, Long.toString(to.equals(Type.INTEGER) ? (int) number : number));
        });
    }

    /** Changes the first argument, or if that is an array, each of its elements. */
    public static Object byElement(Arguments in, UnaryOperator<Object> change) {
        Type type = in.type(0).asArray();
        if (!type.isArray()) {
            return change.apply(in.value(0));
        }
        Vector elements = PackedArray.elements(in.bytes(0), type.element());
        ByteBuilder changed = new ByteBuilder();
        for (int index = 0; index < elements.size(); index++) {
            PackedArray.add(changed, elements.isNull(index) ? null : change.apply(elements.get(index)));
        }
        return changed.span();
    }

    public static SqlException error(Arguments in) {
        return new SqlException(
                Stream.of(SqlState.values())
                        .filter(state -> state.code().equals(in.text(0)))
                        .findFirst()
                        .orElseThrow(),
                in.text(1));
    }

    public static List<String> nameParts(String name) {
        List<String> parts = new ArrayList<>();
        int end = 0;
        for (Matcher part = NAME_PART.matcher(name); part.find(); end = part.end()) {
            Cancellation.check();
            parts.add(
                    part.group(1) == null
                            ? foldAscii(part.group(2))
                            : part.group(1).replace("\"\"", "\""));
        }
        if (parts.isEmpty() || end < name.length()) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "string is not a valid identifier: \"" + name + "\"");
        }
        return parts;
    }

    private static String foldAscii(String word) {
        StringBuilder folded = new StringBuilder();
        word.chars().forEach(letter -> folded.append((char) (letter < 128 ? Character.toLowerCase(letter) : letter)));
        return folded.toString();
    }

    public static String prettySize(long bytes) {
        double size = Math.abs((double) bytes);
        int unit = 0;
        for (; Math.round(size) >= MOST_OF_A_UNIT && unit < UNITS.size() - 1; unit++) {
            size /= 1024;
        }
        return (bytes < 0 ? "-" : "") + Math.round(size) + " " + UNITS.get(unit);
    }
}
