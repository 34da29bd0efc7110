package dev.tideline.files;

import dev.tideline.columns.JsonCursor;
import dev.tideline.columns.JsonKind;
import dev.tideline.columns.JsonStrings;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The type of one column of some files, for {@code load --create} and foreign tables alike. It is the narrowest that
 * shows every value as the files have it. If there is none, the user must say. See journal/decisions/files/one-inference-of-types.md.
 */
public final class TypeInference {
    private final String name;
    private final WrittenValues written;

    /** The types that Parquet files declare, each with one such file. */
    private final Map<Type, Object> declared = new LinkedHashMap<>();

    private final List<Predicate<Type>> exactColumns = new ArrayList<>();
    private final Set<String> folderValues = new HashSet<>();
    private @Nullable Type typeOfNulls;
    private Type struct = Type.JSONB;
    private boolean isInFiles;
    private boolean hasEmptyArray;

    public TypeInference(String name, ValueOptions options) {
        this.name = name;
        this.written = new WrittenValues(options);
    }

    /** Whether a field is no number, time or truth value. */
    public static boolean isText(String field) {
        WrittenValues one = new WrittenValues(ValueOptions.PLAIN);
        one.seeField(field);
        return Type.TEXT.equals(one.type());
    }

    /** A Parquet column without values, whose type counts only if nothing else does. */
    public void seeNulls(Type own) {
        isInFiles = true;
        typeOfNulls = typeOfNulls == null ? own : typeOfNulls;
    }

    /** A Parquet column. Of exact numbers beside floating ones, {@code fits} says whether such a type shows them all. */
    public void seeColumn(Object file, Type own, Predicate<Type> fits) {
        isInFiles = true;
        declared.putIfAbsent(own, file);
        struct = Structs.merged(struct, own);
        if (CommonTypes.isExact(own.element())) {
            exactColumns.add(fits);
        }
    }

    /** A field of CSV that is not NULL. */
    public void seeField(String text) {
        isInFiles = true;
        written.seeField(text);
    }

    public void seeJson(Utf8Span json) {
        isInFiles = true;
        if (JsonKind.of(json) == JsonKind.ARRAY) {
            List<Utf8Span> elements = JsonCursor.values(json)
                    .filter(element -> JsonKind.of(element) != JsonKind.NULL)
                    .toList();
            hasEmptyArray |= elements.isEmpty();
            elements.stream().map(this::ofJson).forEach(own -> written.see(own.isJson() ? own : Type.arrayOf(own)));
        } else if (JsonKind.of(json) != JsonKind.NULL) {
            written.see(ofJson(json));
        }
    }

    /** Folders' names count only for a column that no file has. */
    public void seeFolder(String text) {
        if (!text.equals(FolderColumns.HIVE_NULL) && !text.equals(FolderColumns.DUCKDB_NULL)) {
            folderValues.add(text);
        }
    }

    /** Fails if the column has two readings, with this advice on how to name its type. */
    public Type type(String advice) {
        if (!isInFiles) {
            return FolderColumns.typeOf(folderValues);
        }
        Type common = common(advice);
        if (common == null) {
            return hasEmptyArray ? Type.TEXT_ARRAY : typeOfNulls == null ? Type.TEXT : typeOfNulls;
        }
        if (hasEmptyArray && !common.isArray()) {
            return Type.JSONB;
        }
        if (common.equals(Type.JSONB)) {
            // What CSV or JSON has beside a struct may have other fields.
            common = written.type() == null ? struct : Type.JSONB;
        }
        String doubt = written.doubt(common.element());
        if (doubt != null) {
            throw unclear("has " + doubt, advice);
        }
        if (!CommonTypes.isFloating(common.element())) {
            return common;
        }
        Type element = Stream.of(common.element(), Type.DOUBLE)
                .distinct()
                .filter(floating -> floating.equals(Type.DOUBLE) || written.fitsReal())
                .filter(floating -> exactColumns.stream().allMatch(fits -> fits.test(floating)))
                .findFirst()
                .orElseThrow(() -> unclear("has floating numbers, and exact ones that a double may change", advice));
        return common.isArray() ? Type.arrayOf(element) : element;
    }

    private @Nullable Type common(String advice) {
        Type stored = null;
        for (Type own : declared.keySet()) {
            stored = stored == null ? own : CommonTypes.of(stored, own).orElseThrow(() -> differing("", advice));
        }
        Type own = written.type();
        if (stored == null || own == null) {
            return stored == null ? own : stored;
        }
        // Whatever is written is a text too.
        Optional<Type> both = stored.equals(Type.TEXT) ? Optional.of(stored) : CommonTypes.of(stored, own);
        return both.orElseThrow(() -> differing(", and " + own + " in CSV or JSON", advice));
    }

    private Type ofJson(Utf8Span json) {
        return switch (JsonKind.of(json)) {
            case BOOLEAN -> Type.BOOLEAN;
            case NUMBER -> written.ofNumber(json.toString());
            case STRING -> WrittenValues.ofString(JsonStrings.unquoted(json).toString());
            case NULL, ARRAY, OBJECT -> Type.JSONB;
        };
    }

    private SqlException differing(String others, String advice) {
        return new SqlException(
                SqlState.TYPE_MISMATCH,
                "the files differ in the type of column \"%s\": %s%s. %s".formatted(name, declared, others, advice));
    }

    private SqlException unclear(String why, String advice) {
        return new SqlException(SqlState.TYPE_MISMATCH, "column \"%s\" %s. %s".formatted(name, why, advice));
    }
}
