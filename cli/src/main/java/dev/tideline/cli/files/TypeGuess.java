package dev.tideline.cli.files;

import dev.tideline.columns.JsonCursor;
import dev.tideline.columns.JsonKind;
import dev.tideline.columns.JsonStrings;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.text.ValueText;
import dev.tideline.sql.typing.Types;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The narrowest type that holds, as they are written, all the values of a column that it has been shown. */
final class TypeGuess {
    /** No zero comes first, since that would be lost from a code such as 007. */
    private static final Pattern INTEGER = Pattern.compile("0|-?[1-9]\\d{0,17}");

    private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d{0,14})(\\.\\d{1,20})?([eE][+-]?\\d{1,2})?");
    private static final Pattern TIME = Pattern.compile(
            "\\d{4}-\\d\\d-\\d\\d(?<clock>[ T]\\d\\d:\\d\\d(:\\d\\d(\\.\\d{1,6})?)?(?<zone>Z|[+-]\\d\\d(:?\\d\\d)?)?)?");
    private static final int DOUBLE_DIGITS = 15;
    private static final int MOST_PRINTED_DIGITS = 17;

    private @Nullable Type type;
    private boolean hasLongInteger;
    private boolean hasEmptyArray;

    /** A column of nothing but NULLs is a text. */
    Type type() {
        if (type == null) {
            return hasEmptyArray ? Type.TEXT_ARRAY : Type.TEXT;
        }
        if (hasEmptyArray && !type.isArray()) {
            return Type.JSONB;
        }
        return hasLongInteger && type.element().equals(Type.DOUBLE) ? (type.isArray() ? Type.JSONB : Type.TEXT) : type;
    }

    void see(Type own) {
        Type known = type == null ? own : type;
        boolean isNested = Stream.of(known, own).anyMatch(either -> either.isArray() || either.isJson());
        type = Types.common(known, own).orElse(isNested ? Type.JSONB : Type.TEXT);
    }

    void seeField(String text) {
        if (!Type.TEXT.equals(type)) {
            see(
                    text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")
                            ? Type.BOOLEAN
                            : ofNumber(text).orElseGet(() -> ofString(text)));
        }
    }

    void seeJson(Utf8Span json) {
        if (JsonKind.of(json) == JsonKind.ARRAY) {
            List<Utf8Span> elements = JsonCursor.values(json)
                    .filter(element -> JsonKind.of(element) != JsonKind.NULL)
                    .toList();
            hasEmptyArray |= elements.isEmpty();
            elements.stream().map(this::ofJson).forEach(own -> see(own.isJson() ? own : Type.arrayOf(own)));
        } else if (JsonKind.of(json) != JsonKind.NULL) {
            see(ofJson(json));
        }
    }

    private Type ofJson(Utf8Span json) {
        return switch (JsonKind.of(json)) {
            case BOOLEAN -> Type.BOOLEAN;
            case NUMBER -> ofNumber(json.toString()).orElse(Type.TEXT);
            case STRING -> ofString(JsonStrings.unquoted(json).toString());
            case NULL, ARRAY, OBJECT -> Type.JSONB;
        };
    }

    private Optional<Type> ofNumber(String text) {
        if (INTEGER.matcher(text).matches()) {
            hasLongInteger |= text.length() > DOUBLE_DIGITS;
            return Optional.of(Type.BIGINT);
        }
        return NUMBER.matcher(text).matches()
                        && new BigDecimal(text).stripTrailingZeros().precision() <= MOST_PRINTED_DIGITS
                ? Optional.of(Type.DOUBLE)
                : Optional.empty();
    }

    private static Type ofString(String text) {
        Matcher time = TIME.matcher(text);
        if (!time.matches()) {
            return Type.TEXT;
        }
        Type type = time.group("zone") != null
                ? Type.TIMESTAMPTZ
                : time.group("clock") != null ? Type.TIMESTAMP : Type.DATE;
        return Tentative.value(() -> ValueText.parse(type, text)).isPresent() ? type : Type.TEXT;
    }
}
