package dev.tideline.columns;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type. Each subclass says all that differs by type: its names in PostgreSQL's catalog, its text and binary forms,
 * which stored values are sound, and what is compared in a value's place. Precision and scale are zero except for decimals.
 * A NUMERIC has only a scale, the least that it is printed with.
 */
public abstract sealed class Type
        permits BooleanType,
                IntegerType,
                DecimalType,
                NumericType,
                FloatType,
                TextType,
                DateType,
                TimestampType,
                IntervalType,
                TimeOfDayType,
                UuidType,
                ByteaType,
                JsonType,
                PlaceType,
                ArrayType,
                RecordType,
                OidType,
                NamedOidType,
                OidVectorType,
                PaddedTextType,
                EnumType,
                CodeType {
    public enum Kind {
        BOOLEAN,
        SMALLINT,
        INTEGER,
        BIGINT,
        DECIMAL,
        DOUBLE,
        TEXT,
        DATE,
        TIMESTAMP,
        REAL,
        INTERVAL,
        /** A decimal whose scale varies by value, as that of a quotient does. See {@link Numerics}. */
        @Since(3)
        NUMERIC,
        /** A moment, as microseconds since 1970 in UTC. A {@link Zone} gives its local time. */
        @Since(5)
        TIMESTAMPTZ,
        @Since(6)
        TIME,
        @Since(6)
        UUID,
        @Since(6)
        BYTEA,
        @Since(6)
        JSON,
        @Since(6)
        JSONB,
        /** Of one dimension, which starts at one. */
        @Since(6)
        ARRAY,
        /** A row without names, which no table can hold. */
        @Since(6)
        RECORD,
        /** This and the rest are the types of PostgreSQL's catalog. */
        @Since(7)
        OID,
        @Since(7)
        REGCLASS,
        @Since(7)
        REGTYPE,
        @Since(7)
        REGPROC,
        @Since(7)
        REGNAMESPACE,
        @Since(7)
        REGROLE,
        @Since(7)
        CHAR,
        @Since(7)
        INT2VECTOR,
        @Since(7)
        OIDVECTOR,
        @Since(7)
        PLACED_ELEMENT,
        /** These two are PostGIS's: a place on a plane, and one on the earth. */
        @Since(13)
        GEOMETRY,
        @Since(13)
        GEOGRAPHY,
        /** CHAR(n). */
        @Since(14)
        BPCHAR,
        @Since(14)
        ENUM
    }

    /** How values are held in a {@link Vector}, and boxed outside one. Segments store the position: add at the end. */
    public enum Layout {
        /** {@link Long}: booleans as 0 and 1, dates as days and timestamps as microseconds since 1970, decimals unscaled. */
        LONG,
        /** {@link Double}. A REAL is a double that a float can hold. */
        DOUBLE,
        /** {@link java.math.BigInteger}: the unscaled value of a decimal too wide for a long, a packed {@link Interval}, or a UUID. */
        WIDE,
        /** {@link String}: a text, or any other value that is packed into UTF-8 with no zero byte. */
        TEXT
    }

    public static final int MAX_LONG_PRECISION = 18;
    public static final int MAX_PRECISION = 38;
    public static final int MAX_STRUCT_DEPTH = 16;

    public static final Type BOOLEAN = new BooleanType();
    public static final Type SMALLINT =
            new IntegerType(Kind.SMALLINT, new PostgresType(21, 1005, "int2", "smallint", 2, 'N'));
    public static final Type INTEGER =
            new IntegerType(Kind.INTEGER, new PostgresType(23, 1007, "int4", "integer", 4, 'N'));
    public static final Type BIGINT =
            new IntegerType(Kind.BIGINT, new PostgresType(20, 1016, "int8", "bigint", 8, 'N'));
    public static final Type REAL = new FloatType(Kind.REAL, new PostgresType(700, 1021, "float4", "real", 4, 'N'));
    public static final Type DOUBLE =
            new FloatType(Kind.DOUBLE, new PostgresType(701, 1022, "float8", "double precision", 8, 'N'));
    public static final Type TEXT = new TextType(false);
    /** It equals TEXT, and clients get it as one. Only a comparison with a CHAR tells the two apart. */
    public static final Type VARCHAR = new TextType(true);

    public static final Type DATE = new DateType();
    public static final Type TIMESTAMP = new TimestampType(
            Kind.TIMESTAMP, new PostgresType(1114, 1115, "timestamp", "timestamp without time zone", 8, 'D'));
    public static final Type TIMESTAMPTZ = new TimestampType(
            Kind.TIMESTAMPTZ, new PostgresType(1184, 1185, "timestamptz", "timestamp with time zone", 8, 'D'));
    public static final Type INTERVAL = new IntervalType();
    public static final Type TIME = new TimeOfDayType();
    public static final Type UUID = new UuidType();
    public static final Type BYTEA = new ByteaType();
    public static final Type JSON = new JsonType(Kind.JSON, new PostgresType(114, 199, "json", "json", -1, 'U'));
    public static final Type JSONB = new JsonType(Kind.JSONB, new PostgresType(3802, 3807, "jsonb", "jsonb", -1, 'U'));
    public static final Type GEOMETRY = new PlaceType(Kind.GEOMETRY, 16300);
    public static final Type GEOGRAPHY = new PlaceType(Kind.GEOGRAPHY, 16302);
    public static final Type RECORD = new RecordType(Kind.RECORD);
    public static final Type TEXT_ARRAY = arrayOf(TEXT);
    public static final Type OID = new OidType();
    public static final Type REGCLASS = new NamedOidType(Kind.REGCLASS, 2205, 2210);
    public static final Type REGTYPE = new NamedOidType(Kind.REGTYPE, 2206, 2211);
    public static final Type REGPROC = new NamedOidType(Kind.REGPROC, 24, 1008);
    public static final Type REGNAMESPACE = new NamedOidType(Kind.REGNAMESPACE, 4089, 4090);
    public static final Type REGROLE = new NamedOidType(Kind.REGROLE, 4096, 4097);
    public static final Type CHAR = new CodeType();
    public static final Type INT2VECTOR = new OidVectorType(Kind.INT2VECTOR, 22, 1006, SMALLINT);
    public static final Type OIDVECTOR = new OidVectorType(Kind.OIDVECTOR, 30, 1013, OID);
    /** The record {@code (x, n)} of a number in an array and its place, which {@code _pg_expandarray} gives. */
    public static final Type PLACED_ELEMENT = new RecordType(Kind.PLACED_ELEMENT);

    private final Kind kind;
    private final int precision;
    private final int scale;
    private final Layout layout;
    private final PostgresType postgres;

    Type(Kind kind, Layout layout, PostgresType postgres) {
        this(kind, 0, 0, layout, postgres);
    }

    Type(Kind kind, int precision, int scale, Layout layout, PostgresType postgres) {
        this.kind = kind;
        this.precision = precision;
        this.scale = scale;
        this.layout = layout;
        this.postgres = postgres;
    }

    /** Any type but an array or an enum. */
    public static Type of(Kind kind, int precision, int scale) {
        return switch (kind) {
            case BOOLEAN -> BOOLEAN;
            case SMALLINT -> SMALLINT;
            case INTEGER -> INTEGER;
            case BIGINT -> BIGINT;
            case DECIMAL -> decimal(precision, scale);
            case NUMERIC -> numeric(scale);
            case REAL -> REAL;
            case DOUBLE -> DOUBLE;
            case TEXT -> TEXT;
            case DATE -> DATE;
            case TIMESTAMP -> TIMESTAMP;
            case TIMESTAMPTZ -> TIMESTAMPTZ;
            case INTERVAL -> INTERVAL;
            case TIME -> TIME;
            case UUID -> UUID;
            case BYTEA -> BYTEA;
            case JSON -> JSON;
            case JSONB -> JSONB;
            case GEOMETRY -> GEOMETRY;
            case GEOGRAPHY -> GEOGRAPHY;
            case RECORD -> RECORD;
            case OID -> OID;
            case REGCLASS -> REGCLASS;
            case REGTYPE -> REGTYPE;
            case REGPROC -> REGPROC;
            case REGNAMESPACE -> REGNAMESPACE;
            case REGROLE -> REGROLE;
            case CHAR -> CHAR;
            case INT2VECTOR -> INT2VECTOR;
            case OIDVECTOR -> OIDVECTOR;
            case PLACED_ELEMENT -> PLACED_ELEMENT;
            case BPCHAR -> new PaddedTextType(precision);
            case ENUM -> throw new IllegalArgumentException("An enum needs its labels");
            case ARRAY -> throw new IllegalArgumentException("An array needs the type of its elements");
        };
    }

    public static Type decimal(int precision, int scale) {
        return new DecimalType(precision, scale);
    }

    public static Type numeric(int leastScale) {
        return new NumericType(Math.min(leastScale, Numerics.MOST_ROUNDED_SCALE));
    }

    /** A JSONB that declares its fields. Only {@code (value).field} looks at them: it equals any other JSONB. */
    public static Type struct(List<Column> fields) {
        return new JsonType(Kind.JSONB, JSONB.postgres(), fields);
    }

    public static Type arrayOf(Type element) {
        if (element.isArray()) {
            throw ArrayText.manyDimensions();
        }
        return new ArrayType(element);
    }

    /** One type for each of PostgreSQL's that we have, arrays included, but for those that clients send as any text. */
    public static List<Type> all() {
        return Arrays.stream(Kind.values())
                .filter(kind -> kind != Kind.DECIMAL && kind != Kind.ARRAY && kind != Kind.PLACED_ELEMENT)
                .filter(kind -> kind != Kind.BPCHAR && kind != Kind.ENUM)
                .map(kind -> of(kind, 0, 0))
                .flatMap(type -> Stream.of(type, arrayOf(type)))
                .toList();
    }

    /** Adds the value that some UTF-8 bytes spell, or fails as PostgreSQL does. The zone is for a moment that names none. */
    public abstract void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone);

    /** PostgreSQL's text for a boxed value. */
    public abstract String format(Object value, Zone zone);

    /** The boxed value of PostgreSQL's binary form, which is all that remains of the buffer. */
    abstract Object decode(ByteBuffer in);

    /** Writes the length of a value's binary form, and then the form. */
    public abstract void writeBinary(Vector values, int row, BinarySink out);

    /** The first of so many rows whose bits are no value of this type, or else their number. A loader sends bits. */
    public abstract int firstUnsound(Vector values, int rows);

    public abstract OrderedKey key();

    /** The boxed value of PostgreSQL's binary form. */
    public final Object readBinary(byte[] bytes, int from, int length) {
        if (postgres.bytes() > 0 && length != postgres.bytes()) {
            throw badBinary();
        }
        return decode(ByteBuffer.wrap(bytes, from, length).slice());
    }

    /** Whether values can be compared, hashed, sorted and bounded as they are held. */
    public final boolean isItsOwnKey() {
        return key() instanceof OrderedKey.Itself;
    }

    /** Whether a vector holds the very bytes of each value's text. */
    public boolean isHeldAsItsText() {
        return false;
    }

    /** How clients learn a decimal's precision and scale. */
    public int modifier() {
        return -1;
    }

    public final Kind kind() {
        return kind;
    }

    public final int precision() {
        return precision;
    }

    public final int scale() {
        return scale;
    }

    public final Layout layout() {
        return layout;
    }

    public final PostgresType postgres() {
        return postgres;
    }

    /** What a definition calls it, so that a dump makes it again. */
    public PostgresType declaredAs() {
        return postgres;
    }

    public boolean isVarchar() {
        return false;
    }

    /** Whether just one of the two is a VARCHAR, or an array of them. */
    public final boolean isMarkedUnlike(Type other) {
        return element().isVarchar() != other.element().isVarchar();
    }

    public final boolean isArray() {
        return kind == Kind.ARRAY;
    }

    /** The type of an array's elements. Any other type gives itself. */
    public Type element() {
        return this;
    }

    /** Whether it is an OID, or one that prints as its object's name. */
    public final boolean isObjectId() {
        return kind == Kind.OID || this instanceof NamedOidType;
    }

    /** The array that holds the same elements as an INT2VECTOR or an OIDVECTOR. Any other type gives itself. */
    public Type asArray() {
        return this;
    }

    /** Whether it is REGCLASS, or one of its kin. */
    public final boolean isNamedOid() {
        return isObjectId() && kind != Kind.OID;
    }

    /** Empty unless it is an enum. */
    public Optional<EnumLabels> enumLabels() {
        return Optional.empty();
    }

    /** Empty unless it is a {@link #struct}. */
    public List<Column> fields() {
        return List.of();
    }

    /** Whether it equals the other, and declares the same fields too. */
    public boolean isDeclaredAs(Type other) {
        return equals(other)
                && fields().equals(other.fields())
                && IntStream.range(0, fields().size())
                        .allMatch(at -> fields().get(at)
                                .type()
                                .isDeclaredAs(other.fields().get(at).type()));
    }

    public boolean isJson() {
        return kind == Kind.JSON || kind == Kind.JSONB;
    }

    public boolean isPlace() {
        return kind == Kind.GEOMETRY || kind == Kind.GEOGRAPHY;
    }

    public boolean isInteger() {
        return kind == Kind.SMALLINT || kind == Kind.INTEGER || kind == Kind.BIGINT;
    }

    /** Whether it is a date or a timestamp of either kind. */
    public boolean isTime() {
        return kind == Kind.DATE || kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ;
    }

    public boolean isNumeric() {
        return kind == Kind.NUMERIC;
    }

    /** Whether it is a decimal of either kind. */
    public boolean isDecimal() {
        return kind == Kind.DECIMAL || kind == Kind.NUMERIC;
    }

    public boolean isNumber() {
        return isInteger() || isDecimal() || kind == Kind.DOUBLE;
    }

    /** The most digits that an integer or a decimal can have before its point. */
    public int wholeDigits() {
        return switch (kind) {
            case SMALLINT -> 5;
            case INTEGER -> 10;
            case BIGINT -> 19;
            case NUMERIC -> Numerics.MOST_WHOLE_DIGITS;
            default -> precision - scale;
        };
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Type type && kind == type.kind && precision == type.precision && scale == type.scale;
    }

    @Override
    public int hashCode() {
        return (kind.ordinal() * 31 + precision) * 31 + scale;
    }

    @Override
    public String toString() {
        return kind.name();
    }

    public final SqlException noEquality() {
        return new SqlException(
                SqlState.UNDEFINED_FUNCTION, "could not identify an equality operator for type " + postgres.longName());
    }

    final SqlException badBinary() {
        return new SqlException(
                SqlState.PROTOCOL_VIOLATION, "incorrect binary data format for type " + postgres.longName());
    }
}
