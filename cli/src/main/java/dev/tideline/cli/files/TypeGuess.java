package dev.tideline.cli.files;

import dev.tideline.columns.JsonCursor;
import dev.tideline.columns.JsonKind;
import dev.tideline.columns.JsonStrings;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.text.ValueText;
import dev.tideline.files.DatePattern;
import dev.tideline.files.FloatDigits;
import dev.tideline.files.FolderColumns;
import dev.tideline.files.ValueOptions;
import dev.tideline.sql.typing.Types;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The narrowest type that holds, as they are written, all the values of a column that it has been shown. */
final class TypeGuess {
    /** No zero comes first, since that would be lost from a code such as 007. */
    private static final Pattern INTEGER = Pattern.compile("0|-?[1-9]\\d{0,17}");

    private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d{0,14})(\\.\\d{1,20})?([eE][+-]?\\d{1,2})?");
    private static final Pattern WITH_DECIMAL_COMMA = Pattern.compile("-?[\\d.,]+([eE][+-]?\\d+)?");
    private static final Pattern IN_THOUSANDS = Pattern.compile("-?\\d{1,3}(\\.\\d{3})++,\\d+");

    /** An hour of one digit takes no offset, since 9:30-10:30 is a span. */
    private static final Pattern TIME = Pattern.compile(
            "\\d{4}-\\d\\d-\\d\\d(?<clock>([ T]\\d| (?=[\\d:.]+$))\\d:\\d\\d(:\\d\\d(\\.\\d{1,6})?)?(?<zone>Z|[+-]\\d\\d(:?\\d\\d)?)?)?");

    private static final int REAL_DIGITS = 7;
    private static final int DOUBLE_DIGITS = 15;
    private static final int MOST_PRINTED_DIGITS = 17;

    private final ValueOptions options;

    /** For each Parquet column of exact numbers, what reads it to tell whether a floating type keeps them all. */
    private final List<Predicate<Type>> exactColumns = new ArrayList<>();

    private final DecimalGuess decimal = new DecimalGuess();

    /** Whether a text has digits that its double would not show, as 0.10000000000000001 has. They may be exact. */
    private boolean hasLongNumber;

    private boolean hasFloatingColumn;
    private @Nullable Type type;
    private Type typeOfNulls = Type.TEXT;
    private int longestInteger;
    private boolean hasEmptyArray;

    /** Whether a field such as 20260131 was both. The column's other values decide which it is. */
    private boolean hasDateOrInteger;

    TypeGuess(ValueOptions options) {
        this.options = options;
    }

    Type type() {
        if (hasDateOrInteger) {
            see(type != null && (isExact(type) || isFloating(type)) ? Type.BIGINT : Type.DATE);
        }
        if (type == null) {
            return hasEmptyArray ? Type.TEXT_ARRAY : typeOfNulls;
        }
        if (hasEmptyArray && !type.isArray()) {
            return Type.JSONB;
        }
        return keepingEveryDigit(type.element())
                .map(type.isArray() ? Type::arrayOf : element -> element)
                .orElse(type.isArray() ? Type.JSONB : Type.TEXT);
    }

    private Optional<Type> keepingEveryDigit(Type common) {
        if (common.isNumeric()) {
            // No column can be declared so. A value that is too large for this is refused as it is read.
            return Optional.of(decimal.withLargestScale());
        }
        if (!isFloating(common)) {
            return Optional.of(common);
        }
        if (hasLongNumber && decimal.holdsAll() && !hasFloatingColumn) {
            return Optional.of(decimal.withSpareDecimals());
        }
        return Stream.of(common, Type.DOUBLE)
                .distinct()
                .filter(this::keepsExactNumbers)
                .findFirst();
    }

    private boolean keepsExactNumbers(Type floating) {
        return longestInteger <= (floating.equals(Type.REAL) ? REAL_DIGITS : DOUBLE_DIGITS)
                && exactColumns.stream().allMatch(fits -> fits.test(floating));
    }

    void seeNulls(Type own) {
        typeOfNulls = own;
    }

    /** {@code fits} is asked only of exact numbers, and only if others are floating. */
    void seeColumn(Type own, Predicate<Type> fits) {
        if (isExact(own)) {
            exactColumns.add(fits);
            decimal.see(own.element().wholeDigits(), own.element().scale());
        }
        hasFloatingColumn |= isFloating(own.element());
        see(own);
    }

    void seeFolder(String text) {
        if (!text.equals(FolderColumns.HIVE_NULL) && !text.equals(FolderColumns.DUCKDB_NULL)) {
            see(options.decimalComma() && text.contains(".") ? ofString(text) : ofPlain(text));
        }
    }

    private static boolean isExact(Type own) {
        return own.element().isInteger()
                || own.element().isDecimal()
                || own.element().isNumeric();
    }

    private static boolean isFloating(Type own) {
        return own.equals(Type.DOUBLE) || own.equals(Type.REAL);
    }

    private void see(Type own) {
        Type known = type == null ? own : type;
        boolean isNested = Stream.of(known, own).anyMatch(either -> either.isArray() || either.isJson());
        type = Types.common(known, own).orElse(isNested ? Type.JSONB : Type.TEXT);
    }

    void seeField(String text) {
        if (Type.TEXT.equals(type)) {
            return;
        }
        Type own = ofField(text);
        if (own.equals(Type.DATE) && ofNumber(text).isPresent()) {
            hasDateOrInteger = true;
        } else {
            see(own);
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

    /** Under --decimal-comma, a point may be part of a code. Under --date-format, a date in another form is a text. */
    private Type ofField(String text) {
        if (options.decimalComma() && WITH_DECIMAL_COMMA.matcher(text).matches()) {
            return text.contains(".") && !IN_THOUSANDS.matcher(text).matches()
                    ? ofPattern(text)
                    : ofPlain(text.replace(".", "").replace(',', '.'));
        }
        Type time = ofPattern(text);
        return time.equals(Type.TEXT) && (options.datePattern() == null || !text.matches("\\d{4}-.*"))
                ? ofPlain(text)
                : time;
    }

    private Type ofPlain(String text) {
        return text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")
                ? Type.BOOLEAN
                : ofNumber(text).orElseGet(() -> ofString(text));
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
            longestInteger = Math.max(longestInteger, text.length());
            decimal.see(text.startsWith("-") ? text.length() - 1 : text.length(), 0);
            return Optional.of(Type.BIGINT);
        }
        if (!NUMBER.matcher(text).matches()) {
            return Optional.empty();
        }
        BigDecimal number = new BigDecimal(text);
        int digits = number.stripTrailingZeros().precision();
        if (digits > DOUBLE_DIGITS && !FloatDigits.showsAsItself(number)) {
            if (digits > MOST_PRINTED_DIGITS || !FloatDigits.isPrintedAtLength(text)) {
                return Optional.empty();
            }
            hasLongNumber = true;
        }
        decimal.see(number.precision() - number.scale(), number.scale());
        return Optional.of(Type.DOUBLE);
    }

    private Type ofPattern(String text) {
        DatePattern pattern = options.datePattern();
        return pattern == null
                ? Type.TEXT
                : Tentative.value(() -> pattern.toIso(text))
                        .map(TypeGuess::ofString)
                        .orElse(Type.TEXT);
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
