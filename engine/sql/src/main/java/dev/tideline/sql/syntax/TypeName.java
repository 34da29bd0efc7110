package dev.tideline.sql.syntax;

import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.PlaceLimit;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A type as it was written, with its synonyms resolved.
 *
 * @param modifiers a precision and scale, a length, or a place's shape and SRID
 */
public record TypeName(String name, List<Integer> modifiers, boolean isArray) {
    /** Without its quotes, it is CHARACTER(1). */
    public static final String QUOTED_CHAR = "\"char\"";

    public TypeName(String name, List<Integer> modifiers) {
        this(name, modifiers, false);
    }

    /** Without a decimal's precision and scale. */
    public static TypeName of(Type type) {
        Type element = type.element();
        return new TypeName(
                element.equals(Type.CHAR) ? QUOTED_CHAR : element.postgres().shortName(), List.of(), type.isArray());
    }

    public TypeName element() {
        return new TypeName(name, modifiers);
    }

    /** Whether it is NUMERIC without a precision, which takes its scale from the value. */
    public boolean isOpenDecimal() {
        return name.equals("numeric") && modifiers.isEmpty() && !isArray;
    }

    /** The n of VARCHAR(n), or else zero. */
    public int longest() {
        if (!name.equals("varchar") || modifiers.isEmpty()) {
            return 0;
        }
        if (modifiers.getFirst() < 1) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "length for type varchar must be at least 1");
        }
        return modifiers.getFirst();
    }

    public Type type() {
        if (isArray) {
            if (longest() > 0) {
                throw SqlException.notSupported("An array of VARCHAR with a length (write text[])");
            }
            if (name.equals("char") || (name.equals("bpchar") && !modifiers.isEmpty())) {
                throw SqlException.notSupported("An array of CHAR with a length (write text[])");
            }
            if (!modifiers.isEmpty() && element().type().isPlace()) {
                throw SqlException.notSupported("An array of places with a shape (write " + name + "[])");
            }
            return Type.arrayOf(element().type());
        }
        if (name.equals("numeric")) {
            return decimal();
        }
        if (name.equals("char") || name.equals("bpchar")) {
            return padded();
        }
        if (!modifiers.isEmpty()
                && !List.of("varchar", "geometry", "geography").contains(name)
                && !List.of("timestamp(6)", "timestamptz(6)", "time(6)").contains(toString())) {
            throw SqlException.notSupported("The type " + this);
        }
        Type plain = withoutModifiers();
        if (plain == null) {
            throw unknown();
        }
        return plain;
    }

    public PlaceLimit placeLimit() {
        return (!modifiers.isEmpty() && type().isPlace()) ? PlaceLimit.of(type(), modifiers) : PlaceLimit.NONE;
    }

    /** If not, it can only be an enum's. */
    public boolean isBuiltIn() {
        return List.of("numeric", "char", "bpchar").contains(name)
                || !modifiers.isEmpty()
                || withoutModifiers() != null;
    }

    /** A schema stays before a name only if that then cannot be a built-in one. No two enums have one name, so it says no more. */
    public String withoutSchema() {
        return name.substring(name.lastIndexOf('.') + 1);
    }

    /** For a name that is not built in. */
    public Type enumType(Function<String, Optional<EnumLabels>> enums) {
        Type element = enums.apply(withoutSchema()).orElseThrow(this::unknown).type();
        return isArray ? Type.arrayOf(element) : element;
    }

    private SqlException unknown() {
        return name.contains(".")
                ? new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist")
                : SqlException.notSupported("The type " + this);
    }

    private Type padded() {
        if (modifiers.size() > 1 || (!modifiers.isEmpty() && modifiers.getFirst() < 1)) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "length for type char must be at least 1");
        }
        return Type.of(Type.Kind.BPCHAR, modifiers.isEmpty() ? (name.equals("char") ? 1 : 0) : modifiers.getFirst(), 0);
    }

    private @Nullable Type withoutModifiers() {
        return switch (name) {
            case "bool" -> Type.BOOLEAN;
            case "int2" -> Type.SMALLINT;
            case "int4" -> Type.INTEGER;
            case "int8" -> Type.BIGINT;
            case "float4" -> Type.REAL;
            case "float8" -> Type.DOUBLE;
            case "interval" -> Type.INTERVAL;
            case "text", "varchar", "name", "aclitem", "pg_node_tree" -> Type.TEXT;
            case "oid", "xid" -> Type.OID;
            case "regclass" -> Type.REGCLASS;
            case "regtype" -> Type.REGTYPE;
            case "regproc" -> Type.REGPROC;
            case "regnamespace" -> Type.REGNAMESPACE;
            case "regrole" -> Type.REGROLE;
            case QUOTED_CHAR -> Type.CHAR;
            case "int2vector" -> Type.INT2VECTOR;
            case "oidvector" -> Type.OIDVECTOR;
            case "date" -> Type.DATE;
            case "timestamp" -> Type.TIMESTAMP;
            case "timestamptz" -> Type.TIMESTAMPTZ;
            case "time" -> Type.TIME;
            case "uuid" -> Type.UUID;
            case "bytea" -> Type.BYTEA;
            case "geometry" -> Type.GEOMETRY;
            case "geography" -> Type.GEOGRAPHY;
            case "json" -> Type.JSON;
            case "jsonb" -> Type.JSONB;
            default -> null;
        };
    }

    private Type decimal() {
        if (modifiers.isEmpty()) {
            return Type.numeric(0);
        }
        int precision = modifiers.getFirst();
        int scale = modifiers.size() > 1 ? modifiers.get(1) : 0;
        if (precision < 1 || precision > Type.MAX_PRECISION || scale < 0 || scale > precision) {
            throw SqlException.notSupported("The type " + this);
        }
        return Type.decimal(precision, scale);
    }

    @Override
    public String toString() {
        return modifiers.isEmpty()
                ? name
                : name + modifiers.stream().map(String::valueOf).collect(Collectors.joining(",", "(", ")"));
    }
}
