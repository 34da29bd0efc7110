package dev.tideline.plan;

import static dev.tideline.columns.Type.BIGINT;
import static dev.tideline.columns.Type.BOOLEAN;
import static dev.tideline.columns.Type.BYTEA;
import static dev.tideline.columns.Type.DATE;
import static dev.tideline.columns.Type.DOUBLE;
import static dev.tideline.columns.Type.GEOGRAPHY;
import static dev.tideline.columns.Type.GEOMETRY;
import static dev.tideline.columns.Type.INTEGER;
import static dev.tideline.columns.Type.INTERVAL;
import static dev.tideline.columns.Type.JSON;
import static dev.tideline.columns.Type.JSONB;
import static dev.tideline.columns.Type.TEXT;
import static dev.tideline.columns.Type.TEXT_ARRAY;
import static dev.tideline.columns.Type.TIME;
import static dev.tideline.columns.Type.TIMESTAMP;
import static dev.tideline.plan.function.Arguments.truth;
import static dev.tideline.plan.function.Declaration.evaluatedBy;
import static dev.tideline.plan.function.Declaration.onBytes;
import static dev.tideline.plan.function.Declaration.onDouble;
import static dev.tideline.plan.function.Declaration.partial;
import static dev.tideline.plan.function.Declaration.plain;
import static dev.tideline.plan.function.Declaration.seeingNulls;
import static dev.tideline.plan.function.SqlSignature.generic;
import static dev.tideline.plan.function.SqlSignature.sql;
import static dev.tideline.plan.function.TypeRule.Generic.ANY;
import static dev.tideline.plan.function.TypeRule.Generic.ARRAY;
import static dev.tideline.plan.function.TypeRule.Generic.ELEMENT;
import static dev.tideline.plan.function.TypeRule.the;

import dev.tideline.algebra.state.DistinctSketch;
import dev.tideline.algebra.state.Histogram;
import dev.tideline.algebra.state.StoredSketches;
import dev.tideline.columns.ByteBuilder;
import dev.tideline.columns.Geometries;
import dev.tideline.columns.HexShapes;
import dev.tideline.columns.Interval;
import dev.tideline.columns.JsonCursor;
import dev.tideline.columns.JsonKind;
import dev.tideline.columns.OrderedKey;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.PackedRecord;
import dev.tideline.columns.PlaceLimit;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Zeros;
import dev.tideline.columns.table.TextLimits;
import dev.tideline.columns.table.TimeDigits;
import dev.tideline.plan.function.ArrayFunctions;
import dev.tideline.plan.function.ByteFunctions;
import dev.tideline.plan.function.CatalogFunctions;
import dev.tideline.plan.function.ClockFunctions;
import dev.tideline.plan.function.Declaration;
import dev.tideline.plan.function.EditDistance;
import dev.tideline.plan.function.FailureRule;
import dev.tideline.plan.function.Implementation.ErrorKernel;
import dev.tideline.plan.function.Implementation.IntervalKernel;
import dev.tideline.plan.function.Implementation.Kernel;
import dev.tideline.plan.function.Implementation.PowerKernel;
import dev.tideline.plan.function.Implementation.RoundingKernel;
import dev.tideline.plan.function.Implementation.TimeKernel;
import dev.tideline.plan.function.Implementation.ZoneKernel;
import dev.tideline.plan.function.JsonBuilding;
import dev.tideline.plan.function.JsonEditing;
import dev.tideline.plan.function.JsonFunctions;
import dev.tideline.plan.function.MathFunctions;
import dev.tideline.plan.function.NullRule;
import dev.tideline.plan.function.OrderRule;
import dev.tideline.plan.function.QuotingFunctions;
import dev.tideline.plan.function.Stability;
import dev.tideline.plan.function.TextBytes;
import dev.tideline.plan.function.TextFunctions;
import dev.tideline.plan.jsonpath.JsonPaths;
import dev.tideline.plan.place.EarthFunctions;
import dev.tideline.plan.place.Geohash;
import dev.tideline.plan.place.PlaneFunctions;
import dev.tideline.plan.place.ShapeText;
import java.util.stream.Stream;

/**
 * The scalar functions, with PostgreSQL's meanings, by the names under which plans carry them. All arithmetic is checked.
 * Each constant is the whole of a declaration. The longer bodies are in their families' files, and the kernels in {@code operators}.
 */
public enum Function {
    /** Any number of arguments. Each is evaluated only for rows that the earlier ones left undecided. */
    AND(evaluatedBy(Kernel.AND).neverFails().givesNull(NullRule.ONLY_IF_ANY_IS)),
    OR(evaluatedBy(Kernel.OR).neverFails().givesNull(NullRule.ONLY_IF_ANY_IS)),
    NOT(evaluatedBy(Kernel.TRUTH_TEST).neverFails()),
    IS_NULL(evaluatedBy(Kernel.TRUTH_TEST).neverFails().givesNull(NullRule.NEVER)),
    IS_NOT_NULL(evaluatedBy(Kernel.TRUTH_TEST).neverFails().givesNull(NullRule.NEVER)),
    IS_TRUE(evaluatedBy(Kernel.TRUTH_TEST).neverFails().givesNull(NullRule.NEVER)),

    /** Comparisons take two arguments of exactly the same type. */
    EQUAL(evaluatedBy(Kernel.COMPARISON).neverFails()),
    NOT_EQUAL(evaluatedBy(Kernel.COMPARISON).neverFails()),
    LESS(evaluatedBy(Kernel.COMPARISON).neverFails()),
    LESS_OR_EQUAL(evaluatedBy(Kernel.COMPARISON).neverFails()),
    GREATER(evaluatedBy(Kernel.COMPARISON).neverFails()),
    GREATER_OR_EQUAL(evaluatedBy(Kernel.COMPARISON).neverFails()),
    NOT_DISTINCT(evaluatedBy(Kernel.COMPARISON).neverFails().givesNull(NullRule.NEVER)),
    /** A value, then the literals to look for, all of one type. */
    IN(evaluatedBy(Kernel.IN).neverFails().givesNull(NullRule.ONLY_IF_ANY_IS)),

    /**
     * Integer and double operands have the result's type. A decimal result takes integers and decimals
     * of any scale. A quotient of those is a NUMERIC, and is rounded. Dates count in days and timestamps in microseconds.
     */
    ADD(evaluatedBy(Kernel.ARITHMETIC).ordersAs(OrderRule.SUM)),
    SUBTRACT(evaluatedBy(Kernel.ARITHMETIC).ordersAs(OrderRule.DIFFERENCE)),
    MULTIPLY(evaluatedBy(Kernel.ARITHMETIC).ordersAs(OrderRule.PRODUCT)),
    DIVIDE(evaluatedBy(Kernel.ARITHMETIC).ordersAs(OrderRule.QUOTIENT_UNLESS_NUMERIC)),
    MODULO(evaluatedBy(Kernel.ARITHMETIC)),
    NEGATE(evaluatedBy(RoundingKernel.NEGATE).ordersAs(OrderRule.NEGATION)),
    /** A DIVIDE that gives a NUMERIC, rounded at a place that the dividend's own digits have no say in. So it keeps order. */
    ORDERLY_DIVIDE(evaluatedBy(Kernel.ARITHMETIC).ordersAs(OrderRule.QUOTIENT)),

    /** Converts its argument to the call's type. A TIMESTAMPTZ is converted in UTC: other zones have functions of their own. */
    CAST(evaluatedBy(Kernel.CAST).ordersAs(OrderRule.CONVERSION)),
    /**
     * A CAST to a 38-digit decimal of no smaller scale, for a value that is only compared with one of that type. It cannot
     * fail: a value that is too large becomes 10^38 units, with its sign, which lies just beyond all the type's values.
     */
    SATURATING_CAST(evaluatedBy(Kernel.SATURATING_CAST).neverFails().ordersAs(OrderRule.CONVERSION)),
    /** A CAST of a number to a decimal that fails rather than round. The column's name follows, for the error. */
    EXACT_CAST(evaluatedBy(Kernel.EXACT_CAST)),
    /** Conditions and results in pairs, then the ELSE result. Branches not taken cannot fail. */
    CASE(evaluatedBy(Kernel.CHOICE).neverFails().givesNull(NullRule.ONLY_IF_ANY_IS)),
    COALESCE(evaluatedBy(Kernel.CHOICE).neverFails().givesNull(NullRule.ONLY_IF_ALL_ARE)),
    /** These skip NULLs. */
    GREATEST(evaluatedBy(Kernel.GREATEST_OR_LEAST).neverFails().givesNull(NullRule.ONLY_IF_ANY_IS)),
    LEAST(evaluatedBy(Kernel.GREATEST_OR_LEAST).neverFails().givesNull(NullRule.ONLY_IF_ANY_IS)),
    /** A literal unit, then a timestamp. */
    DATE_TRUNC(evaluatedBy(TimeKernel.DATE_TRUNC).ordersAs(OrderRule.ROUNDED_TIME)),
    /** A literal field, then a timestamp. Seconds, milliseconds and the epoch are decimals that count microseconds. */
    EXTRACT(evaluatedBy(TimeKernel.EXTRACT).ordersAs(OrderRule.TIME_FIELD).givesNull(NullRule.STRICT_OR_INFINITE)),
    /** A timestamp, then months. It keeps no order: 30 January at noon, and the 31st at dawn, both become 28 February. */
    ADD_MONTHS(evaluatedBy(TimeKernel.ADD_MONTHS)),
    MAKE_DATE(evaluatedBy(TimeKernel.MAKE_DATE, sql(DATE, "make_date", BIGINT, BIGINT, BIGINT))),
    /** A timestamp, then a literal pattern. */
    TO_CHAR(evaluatedBy(TimeKernel.TO_CHAR)
            .fails(FailureRule.UNLESS_SORTABLE_PATTERN)
            .givesNull(NullRule.STRICT_OR_INFINITE)),

    /** A number, an interval or a moment, then a literal pattern and a zone. */
    OTHER_TO_CHAR(evaluatedBy(TimeKernel.OTHER_TO_CHAR).givesNull(NullRule.ANY_TIME)),
    /** A text, a literal pattern and a zone. Gives a date or a moment. */
    TO_TIMESTAMP(evaluatedBy(TimeKernel.TO_TIMESTAMP)),
    TO_NUMBER(evaluatedBy(TimeKernel.TO_NUMBER)),
    /** Months, days and microseconds, as BIGINTs or as doubles. A fraction passes down to the next part. */
    MAKE_INTERVAL(evaluatedBy(IntervalKernel.MAKE)),
    /** The interval of so many microseconds, with its whole days taken out. */
    ELAPSED(evaluatedBy(IntervalKernel.ELAPSED)),
    /** Two local times, then whether the first is the earlier. In a repeated hour the times themselves do not say. */
    AGE(evaluatedBy(IntervalKernel.AGE)),
    /** A timestamp plus an interval. */
    SHIFT(evaluatedBy(IntervalKernel.SHIFT)),
    INTERVAL_ADD(evaluatedBy(IntervalKernel.ADD)),
    INTERVAL_NEGATE(evaluatedBy(IntervalKernel.NEGATE)),
    /** An interval, then a double. */
    INTERVAL_MULTIPLY(evaluatedBy(IntervalKernel.MULTIPLY)),
    INTERVAL_DIVIDE(evaluatedBy(IntervalKernel.DIVIDE)),
    /** A literal field, then an interval. Gives a BIGINT, which counts microseconds wherever a fraction is possible. */
    INTERVAL_FIELD(evaluatedBy(IntervalKernel.FIELD)),
    /** A seed, then values that identify a row. Gives a double in [0, 1) that depends on nothing else. */
    RANDOM(evaluatedBy(Kernel.RANDOM).with(Stability.VOLATILE).neverFails().givesNull(NullRule.NEVER)),
    /** A literal number of partitions, then the values of a partition key. Gives the partition that they belong to. */
    PARTITION_OF(evaluatedBy(Kernel.PARTITION_OF).givesNull(NullRule.ONLY_IF_ANY_IS)),
    /** A value, then whether it sorts descending and whether NULLs come first. Such texts, joined, sort as the rows do. */
    SORT_KEY(evaluatedBy(Kernel.SORT_KEY).givesNull(NullRule.NEVER)),

    /** A correlated subquery's value, then how many rows it had: an error if more than one. */
    ONLY_VALUE(evaluatedBy(Kernel.ONLY_VALUE).givesNull(NullRule.ONLY_IF_ANY_IS)),
    /** Whether its argument can be worked out for the row without an error. It never fails itself. */
    SUCCEEDS(evaluatedBy(ErrorKernel.SUCCEEDS).neverFails().givesNull(NullRule.ONLY_IF_ANY_IS)),
    /** A value, then the literal that takes its place where it fails. */
    TRY(evaluatedBy(ErrorKernel.TRY).neverFails().givesNull(NullRule.ANY_TIME)),
    /**
     * Its argument, of which the planner then knows nothing. It counts as able to fail, so that neither it nor what reads it is
     * moved before a step that drops rows.
     */
    OPAQUE(evaluatedBy(Kernel.OPAQUE).givesNull(NullRule.ANY_TIME)),
    /** The error that its argument raises, as a text, or NULL. */
    ERROR_OF(evaluatedBy(ErrorKernel.ERROR_OF).neverFails().givesNull(NullRule.ANY_TIME)),
    /** Such a text, which it raises unless it is NULL, and then the value to give. */
    CHECKED(evaluatedBy(ErrorKernel.CHECKED).givesNull(NullRule.ANY_TIME)),

    ABS(evaluatedBy(RoundingKernel.ABS)),
    SIGN(evaluatedBy(RoundingKernel.SIGN).fails(FailureRule.UNLESS_ONE_DOUBLE)),
    /** A number, then perhaps how many digits to keep after the point. */
    ROUND(evaluatedBy(RoundingKernel.ROUND).fails(FailureRule.UNLESS_ONE_DOUBLE).ordersAs(OrderRule.ROUNDED_NUMBER)),
    TRUNC(evaluatedBy(RoundingKernel.TRUNC).fails(FailureRule.UNLESS_ONE_DOUBLE).ordersAs(OrderRule.ROUNDED_NUMBER)),
    FLOOR(evaluatedBy(RoundingKernel.FLOOR).fails(FailureRule.UNLESS_ONE_DOUBLE).ordersAs(OrderRule.ROUNDED_NUMBER)),
    CEIL(evaluatedBy(RoundingKernel.CEIL).fails(FailureRule.UNLESS_ONE_DOUBLE).ordersAs(OrderRule.ROUNDED_NUMBER)),
    BIT_AND(plain(in -> in.integer(0) & in.integer(1)).neverFails()),
    BIT_OR(plain(in -> in.integer(0) | in.integer(1)).neverFails()),
    BIT_XOR(plain(in -> in.integer(0) ^ in.integer(1)).neverFails()),
    SHIFT_LEFT(plain(sql(INTEGER, "<<", INTEGER, INTEGER), in -> MathFunctions.shifted(in, true))
            .also(sql(BIGINT, "<<", BIGINT, INTEGER))
            .also(sql(Type.SMALLINT, "<<", Type.SMALLINT, INTEGER))
            .neverFails()),
    SHIFT_RIGHT(plain(sql(INTEGER, ">>", INTEGER, INTEGER), in -> MathFunctions.shifted(in, false))
            .also(sql(BIGINT, ">>", BIGINT, INTEGER))
            .also(sql(Type.SMALLINT, ">>", Type.SMALLINT, INTEGER))
            .neverFails()),
    GCD(evaluatedBy(Kernel.GCD)),

    /** These take and give doubles, or else take exact numbers and give a decimal. */
    SQRT(evaluatedBy(PowerKernel.SQRT, sql(DOUBLE, "sqrt", DOUBLE))),
    POWER(evaluatedBy(PowerKernel.POWER, sql(DOUBLE, "power", DOUBLE, DOUBLE))),
    EXP(evaluatedBy(PowerKernel.EXP, sql(DOUBLE, "exp", DOUBLE))),
    LN(evaluatedBy(PowerKernel.LN, sql(DOUBLE, "ln", DOUBLE))),
    LOG10(evaluatedBy(PowerKernel.LOG10, sql(DOUBLE, "log10", DOUBLE))),
    /** An exact base, then an exact number. Gives a decimal. */
    LOG(evaluatedBy(PowerKernel.LOG)),

    /** These take and give doubles. */
    CBRT(onDouble("cbrt", StrictMath::cbrt)),
    SIN(onDouble("sin", value -> MathFunctions.defined(StrictMath.sin(value), value))),
    COS(onDouble("cos", value -> MathFunctions.defined(StrictMath.cos(value), value))),
    TAN(onDouble("tan", value -> MathFunctions.defined(StrictMath.tan(value), value))),
    ASIN(onDouble("asin", value -> MathFunctions.defined(StrictMath.asin(value), value))),
    ACOS(onDouble("acos", value -> MathFunctions.defined(StrictMath.acos(value), value))),
    ATAN(onDouble("atan", StrictMath::atan)),
    ATAN2(plain(sql(DOUBLE, "atan2", DOUBLE, DOUBLE), in -> StrictMath.atan2(in.real(0), in.real(1)))),
    SINH(onDouble("sinh", StrictMath::sinh)),
    COSH(onDouble("cosh", StrictMath::cosh)),
    TANH(onDouble("tanh", StrictMath::tanh)),

    /** Two texts; NULL if either is. Positions and lengths in all text functions count code points. */
    CONCAT(onBytes(TextBytes::concat).also(sql(BYTEA, "||", BYTEA, BYTEA)).neverFails()),
    LENGTH(onBytes(
                    sql(INTEGER, "length", TEXT).alias("char_length").alias("character_length"),
                    call -> call.give(call.text(0).characters()))
            .also(sql(INTEGER, "length", BYTEA).alias("octet_length"))
            .neverFails()),
    OCTET_LENGTH(onBytes(
                    sql(INTEGER, "octet_length", TEXT),
                    call -> call.give(call.text(0).byteLength()))
            .neverFails()),
    LOWER(onBytes(sql(TEXT, "lower", TEXT), call -> call.out().appendInCase(call.text(0), false))
            .neverFails()),
    UPPER(onBytes(sql(TEXT, "upper", TEXT), call -> call.out().appendInCase(call.text(0), true))
            .neverFails()),
    INITCAP(plain(sql(TEXT, "initcap", TEXT), in -> TextFunctions.capitalize(in.text(0)))
            .neverFails()),
    REVERSE(plain(
                    sql(TEXT, "reverse", TEXT),
                    in -> new StringBuilder(in.text(0)).reverse().toString())
            .neverFails()),
    SUBSTRING(onBytes(
                    sql(TEXT, "substring", TEXT, BIGINT, BIGINT).alias("substr").withDefaults(Long.MAX_VALUE),
                    TextBytes::substring)
            .also(sql(BYTEA, "substring", BYTEA, BIGINT, BIGINT).alias("substr").withDefaults(Long.MAX_VALUE))
            .fails(FailureRule.IF_LAST_IS_NEGATIVE)),
    LEFT(onBytes(sql(TEXT, "left", TEXT, BIGINT), TextBytes::left).neverFails()),
    /** A text as a VARCHAR(n) holds it. It also takes n, and the column's name for the error. */
    FIT_TIME(plain(in -> TimeDigits.round(in.integer(0), (int) in.integer(1), in.integer(2) != 0))),
    /** Takes a place and the modifier of its type. */
    FIT_PLACE(plain(in -> PlaceLimit.ofModifier((int) in.integer(1)).fit(in.bytes(0)))),
    FIT_VARCHAR(plain(in -> TextLimits.fit(in.text(0), (int) in.integer(1), in.text(2)))),
    RIGHT(onBytes(sql(TEXT, "right", TEXT, BIGINT), TextBytes::right).neverFails()),
    STRPOS(onBytes(sql(INTEGER, "strpos", TEXT, TEXT), TextBytes::position)
            .also(sql(INTEGER, "position", BYTEA, BYTEA))
            .neverFails()),
    LEVENSHTEIN(onBytes(
            sql(INTEGER, "levenshtein", TEXT, TEXT),
            call -> call.give(EditDistance.between(call.text(0), call.text(1))))),
    STARTS_WITH(onBytes(
                    sql(BOOLEAN, "starts_with", TEXT, TEXT),
                    call -> call.give(call.text(0).startsWith(call.text(1)) ? 1 : 0))
            .neverFails()),
    REPLACE(onBytes(sql(TEXT, "replace", TEXT, TEXT, TEXT), TextBytes::replace).neverFails()),
    SPLIT_PART(onBytes(sql(TEXT, "split_part", TEXT, TEXT, BIGINT), TextBytes::part)
            .fails(FailureRule.IF_LAST_IS_ZERO)),
    LTRIM(onBytes(sql(TEXT, "ltrim", TEXT, TEXT).withDefaults(" "), TextBytes::trimStart)
            .neverFails()),
    RTRIM(onBytes(sql(TEXT, "rtrim", TEXT, TEXT).withDefaults(" "), TextBytes::trimEnd)
            .neverFails()),
    LPAD(plain(
            sql(TEXT, "lpad", TEXT, BIGINT, TEXT).withDefaults(" "),
            in -> TextFunctions.padStart(in.text(0), in.integer(1), in.text(2)))),
    RPAD(plain(
            sql(TEXT, "rpad", TEXT, BIGINT, TEXT).withDefaults(" "),
            in -> TextFunctions.padEnd(in.text(0), in.integer(1), in.text(2)))),
    REPEAT(plain(sql(TEXT, "repeat", TEXT, BIGINT), in -> TextFunctions.repeat(in.text(0), in.integer(1)))),
    ASCII(plain(sql(INTEGER, "ascii", TEXT), in -> TextFunctions.firstCodePoint(in.text(0)))
            .neverFails()),
    CHR(plain(sql(TEXT, "chr", BIGINT), in -> TextFunctions.character(in.integer(0)))),
    MD5(plain(sql(TEXT, "md5", TEXT), in -> TextFunctions.md5(in.text(0))).neverFails()),
    TRANSLATE(plain(
                    sql(TEXT, "translate", TEXT, TEXT, TEXT),
                    in -> TextFunctions.translate(in.text(0), in.text(1), in.text(2)))
            .neverFails()),
    /** A text, a pattern and an escape character. */
    LIKE(evaluatedBy(Kernel.LIKE, sql(BOOLEAN, "like", TEXT, TEXT, TEXT).withDefaults("\\"))
            .fails(FailureRule.IF_BADLY_ESCAPED)),
    /** A text, a pattern and flags. */
    REGEXP_LIKE(evaluatedBy(
            Kernel.REGEXP_LIKE, sql(BOOLEAN, "regexp_like", TEXT, TEXT, TEXT).withDefaults(""))),
    /** A text, a pattern, a replacement and flags. */
    REGEXP_REPLACE(evaluatedBy(
            Kernel.REGEXP_REPLACE,
            sql(TEXT, "regexp_replace", TEXT, TEXT, TEXT, TEXT).withDefaults(""))),
    /** A text, a pattern and flags. The first group of the first match, or the match if there is no group, or NULL. */
    REGEXP_EXTRACT(evaluatedBy(Kernel.REGEXP_EXTRACT).givesNull(NullRule.ANY_TIME)),

    /**
     * A TIMESTAMPTZ, then the name of a zone. Gives what its clocks showed. Clocks are put back, so neither this nor any
     * other function of a zone keeps order.
     */
    TO_LOCAL(evaluatedBy(ZoneKernel.TO_LOCAL)),
    /** A TIMESTAMP, then the name of the zone whose clocks showed it. Gives the moment. */
    TO_MOMENT(evaluatedBy(ZoneKernel.TO_MOMENT)),
    /** The same, for a value that is only compared. It cannot fail: one that is too late becomes the last moment. */
    SATURATING_TO_MOMENT(evaluatedBy(ZoneKernel.SATURATING_TO_MOMENT)),
    /** A TIMESTAMPTZ, an interval and a zone. Months and days are added on the zone's clocks, and the rest as time that passes. */
    SHIFT_IN_ZONE(evaluatedBy(ZoneKernel.SHIFT)),
    /** A TIMESTAMPTZ, a literal number of microseconds and a zone. Takes off what the local time has beyond a multiple of those. */
    TRUNCATE_IN_ZONE(evaluatedBy(ZoneKernel.TRUNCATE)),
    /** A TIMESTAMPTZ, or an array of them, or a text; then a zone. Converts it to the other. */
    CAST_IN_ZONE(evaluatedBy(ZoneKernel.CAST)),

    /** What is compared and sorted in the place of a value that is not its own key. */
    KEY_OF(plain(in -> ((OrderedKey.Derived) in.type(0).key()).function().apply(in.value(0)))
            .neverFails()),
    /** A CHAR of no length as a text. A cast would take its last spaces off. */
    WITH_SPACES(plain(in -> in.value(0)).neverFails()),
    /** 1 for the greatest or -1 for the least, then CHARs of no length. It skips NULLs. */
    PADDED_EXTREME(seeingNulls(TextFunctions::paddedExtreme).neverFails()),
    UNSIGNED_ZEROS(plain(in -> Zeros.unsigned(in.value(0), in.type(0))).neverFails()),
    /** Fields, then a zone. */
    ROW(seeingNulls(
                    generic(the(Type.RECORD), "row", ANY).variadic().inZone(),
                    in -> PackedRecord.of(in.values(in.size() - 1), in.types(), in.zone()))
            .neverFails()
            .givesNull(NullRule.NEVER)),

    FORMAT(seeingNulls(generic(the(TEXT), "format", the(TEXT), ANY).variadic().inZone(), QuotingFunctions::format)),
    QUOTE_IDENT(plain(sql(TEXT, "quote_ident", TEXT), in -> QuotingFunctions.name(in.text(0)))
            .neverFails()),
    QUOTE_LITERAL(plain(in -> QuotingFunctions.literal(in.text(0))).neverFails()),

    MAKE_TIME(plain(
            sql(TIME, "make_time", BIGINT, BIGINT, DOUBLE),
            in -> ClockFunctions.make(in.integer(0), in.integer(1), in.real(2)))),
    TIME_OF_TIMESTAMP(plain(in -> Math.floorMod(in.integer(0), Interval.DAY))
            .neverFails()
            .givesNull(NullRule.STRICT_OR_INFINITE)),
    TIME_OF_INTERVAL(plain(in -> ClockFunctions.shift(0, in.value(0), 1)).neverFails()),
    INTERVAL_OF_TIME(plain(in -> new Interval(0, 0, in.integer(0)).pack()).neverFails()),
    TIME_DIFFERENCE(plain(
                    sql(INTERVAL, "-", TIME, TIME), in -> new Interval(0, 0, in.integer(0) - in.integer(1)).pack())
            .neverFails()),
    TIME_PLUS(plain(sql(TIME, "+", TIME, INTERVAL), in -> ClockFunctions.shift(in.integer(0), in.value(1), 1))
            .also(sql(TIME, "+", INTERVAL, TIME).swapped())
            .neverFails()),
    TIME_MINUS(plain(sql(TIME, "-", TIME, INTERVAL), in -> ClockFunctions.shift(in.integer(0), in.value(1), -1))
            .neverFails()),
    DATE_AT_TIME(plain(sql(TIMESTAMP, "+", DATE, TIME), in -> ClockFunctions.onDate(in.integer(0), in.integer(1)))
            .also(sql(TIMESTAMP, "+", TIME, DATE).swapped())),

    ENCODE(plain(sql(TEXT, "encode", BYTEA, TEXT), in -> ByteFunctions.encode(in.text(0), in.text(1)))),
    DECODE(plain(sql(BYTEA, "decode", TEXT, TEXT), in -> ByteFunctions.decode(in.bytes(0), in.text(1)))),
    CONVERT_TO(plain(sql(BYTEA, "convert_to", TEXT, TEXT), in -> ByteFunctions.ofText(in.text(0), in.text(1)))),
    CONVERT_FROM(plain(sql(TEXT, "convert_from", BYTEA, TEXT), in -> ByteFunctions.toText(in.text(0), in.text(1)))),
    GET_BYTE(plain(sql(INTEGER, "get_byte", BYTEA, BIGINT), in -> ByteFunctions.byteAt(in.text(0), in.integer(1)))),
    MD5_OF_BYTES(plain(
                    sql(TEXT, "md5", BYTEA), in -> ByteFunctions.encode(ByteFunctions.hash("MD5", in.text(0)), "hex"))
            .neverFails()),
    SHA256(plain(sql(BYTEA, "sha256", BYTEA), in -> ByteFunctions.hash("SHA-256", in.text(0)))
            .neverFails()),
    HLL_SKETCH_ESTIMATE(plain(sql(BIGINT, "hll_sketch_estimate", BYTEA), in -> DistinctSketch.estimate(in.bytes(0)))),
    /** Its argument, which must be a sketch. */
    CHECKED_SKETCH(plain(sql(BYTEA, "hll_sketch", BYTEA), in -> StoredSketches.checked(in.bytes(0)))),
    SHA512(plain(sql(BYTEA, "sha512", BYTEA), in -> ByteFunctions.hash("SHA-512", in.text(0)))
            .neverFails()),

    /** Places, with PostGIS's names. Where a quoted literal suits both types, the one for GEOMETRY must come first. */
    ST_POINT(plain(
                    sql(GEOMETRY, "st_point", DOUBLE, DOUBLE, BIGINT).withDefaults(0L),
                    in -> HexShapes.point(
                            in.real(0), in.real(1), in.size() > 2 ? Geometries.checkedSrid(in.integer(2)) : 0))
            .also(sql(GEOMETRY, "st_makepoint", DOUBLE, DOUBLE))),
    ST_MAKE_ENVELOPE(plain(
            sql(GEOMETRY, "st_makeenvelope", DOUBLE, DOUBLE, DOUBLE, DOUBLE, BIGINT)
                    .withDefaults(0L),
            in -> PlaneFunctions.box(in.real(0), in.real(1), in.real(2), in.real(3), in.integer(4)))),
    ST_MAKE_LINE(plain(
            sql(GEOMETRY, "st_makeline", GEOMETRY, GEOMETRY), in -> PlaneFunctions.line(in.place(0), in.place(1)))),
    ST_SET_SRID(plain(
            sql(GEOMETRY, "st_setsrid", GEOMETRY, BIGINT),
            in -> HexShapes.withSrid(in.bytes(0), Geometries.checkedSrid(in.integer(1))))),
    TO_GEOMETRY(plain(sql(GEOMETRY, "geometry", GEOGRAPHY), in -> in.bytes(0)).neverFails()),
    TO_GEOGRAPHY(plain(sql(GEOGRAPHY, "geography", GEOMETRY), in -> EarthFunctions.geography(in.bytes(0)))),
    ST_FROM_TEXT(plain(
                    sql(GEOMETRY, "st_geomfromtext", TEXT)
                            .alias("st_geomfromewkt")
                            .alias("st_geometryfromtext"),
                    in -> PlaneFunctions.stored(Geometries.fromText(in.bytes(0)), in.size() > 1 ? in.integer(1) : null))
            .also(sql(GEOMETRY, "st_geomfromtext", TEXT, BIGINT))),
    ST_GEOGRAPHY_FROM_TEXT(plain(
            sql(GEOGRAPHY, "st_geogfromtext", TEXT).alias("st_geographyfromtext"),
            in -> HexShapes.write(Geometries.onEarth(Geometries.fromText(in.bytes(0)))))),
    ST_FROM_GEOJSON(plain(
                    sql(GEOMETRY, "st_geomfromgeojson", TEXT),
                    in -> HexShapes.write(Geometries.fromGeoJson(in.bytes(0), Geometries.WGS84)))
            .also(sql(GEOMETRY, "st_geomfromgeojson", JSON))
            .also(sql(GEOMETRY, "st_geomfromgeojson", JSONB))),
    ST_FROM_BINARY(plain(
                    sql(GEOMETRY, "st_geomfromwkb", BYTEA).alias("st_geomfromewkb"),
                    in -> PlaneFunctions.stored(
                            HexShapes.read(Utf8Span.of(ByteFunctions.encode(in.text(0), "hex"))),
                            in.size() > 1 ? in.integer(1) : null))
            .also(sql(GEOMETRY, "st_geomfromwkb", BYTEA, BIGINT))),
    ST_AS_BINARY(plain(sql(BYTEA, "st_asbinary", GEOMETRY), in -> PlaneFunctions.binary(in.bytes(0)))
            .alsoForGeography()
            .neverFails()),
    ST_AS_TEXT(plain(
                    sql(TEXT, "st_astext", GEOMETRY, BIGINT).withDefaults(ShapeText.USUAL_DECIMALS),
                    in -> ShapeText.wellKnown(in.shape(0), in.integer(1)))
            .alsoForGeography()
            .neverFails()),
    ST_AS_EWKT(plain(sql(TEXT, "st_asewkt", GEOMETRY), in -> ShapeText.withSrid(in.shape(0)))
            .alsoForGeography()
            .neverFails()),
    ST_AS_GEOJSON(plain(
                    sql(TEXT, "st_asgeojson", GEOMETRY, BIGINT).withDefaults(9L),
                    in -> ShapeText.geoJson(in.shape(0), in.integer(1), false))
            .alsoForGeography()
            .neverFails()),
    ST_GEOHASH(partial(
                    sql(TEXT, "st_geohash", GEOMETRY, BIGINT).withDefaults(0L),
                    in -> Geohash.of(in.shape(0), in.integer(1)))
            .alsoForGeography()),
    ST_POINT_FROM_GEOHASH(plain(
            sql(GEOMETRY, "st_pointfromgeohash", TEXT, BIGINT).withDefaults(-1L),
            in -> Geohash.middleOf(in.text(0), in.integer(1)))),
    ST_FROM_GEOHASH(plain(
            sql(GEOMETRY, "st_geomfromgeohash", TEXT, BIGINT).withDefaults(-1L),
            in -> Geohash.boxOf(in.text(0), in.integer(1)))),
    ST_SRID(plain(sql(INTEGER, "st_srid", GEOMETRY), in -> (long) in.shape(0).getSRID())
            .alsoForGeography()
            .neverFails()),
    ST_GEOMETRY_TYPE(plain(
                    sql(TEXT, "st_geometrytype", GEOMETRY),
                    in -> "ST_" + in.shape(0).getGeometryType())
            .neverFails()),
    ST_POINTS(
            plain(sql(INTEGER, "st_npoints", GEOMETRY), in -> (long) in.shape(0).getNumPoints())
                    .neverFails()),
    ST_IS_EMPTY(
            plain(sql(BOOLEAN, "st_isempty", GEOMETRY), in -> truth(in.shape(0).isEmpty()))
                    .neverFails()),
    ST_IS_VALID(
            plain(sql(BOOLEAN, "st_isvalid", GEOMETRY), in -> truth(in.shape(0).isValid()))
                    .neverFails()),
    ST_X(partial(sql(DOUBLE, "st_x", GEOMETRY), in -> PlaneFunctions.coordinate(in.place(0), true))),
    ST_Y(partial(sql(DOUBLE, "st_y", GEOMETRY), in -> PlaneFunctions.coordinate(in.place(0), false))),
    ST_X_MIN(partial(sql(DOUBLE, "st_xmin", GEOMETRY), in -> PlaneFunctions.edge(in.place(0), true, true))
            .neverFails()),
    ST_X_MAX(partial(sql(DOUBLE, "st_xmax", GEOMETRY), in -> PlaneFunctions.edge(in.place(0), true, false))
            .neverFails()),
    ST_Y_MIN(partial(sql(DOUBLE, "st_ymin", GEOMETRY), in -> PlaneFunctions.edge(in.place(0), false, true))
            .neverFails()),
    ST_Y_MAX(partial(sql(DOUBLE, "st_ymax", GEOMETRY), in -> PlaneFunctions.edge(in.place(0), false, false))
            .neverFails()),
    ST_CENTROID(plain(sql(GEOMETRY, "st_centroid", GEOMETRY), in -> PlaneFunctions.centroid(in.place(0)))),
    ST_AREA(plain(sql(DOUBLE, "st_area", GEOMETRY), in -> in.shape(0).getArea()).neverFails()),
    ST_LENGTH(plain(sql(DOUBLE, "st_length", GEOMETRY), in -> PlaneFunctions.length(in.place(0)))
            .neverFails()),
    ST_DISTANCE(partial(
            sql(DOUBLE, "st_distance", GEOMETRY, GEOMETRY), in -> PlaneFunctions.distance(in.place(0), in.place(1)))),
    ST_WITHIN_DISTANCE(plain(
            sql(BOOLEAN, "st_dwithin", GEOMETRY, GEOMETRY, DOUBLE),
            in -> truth(PlaneFunctions.isWithin(in.place(0), in.place(1), in.real(2))))),
    ST_INTERSECTS(plain(
            sql(BOOLEAN, "st_intersects", GEOMETRY, GEOMETRY),
            in -> truth(PlaneFunctions.intersects(in.place(0), in.place(1))))),
    ST_CONTAINS(plain(
                    sql(BOOLEAN, "st_contains", GEOMETRY, GEOMETRY),
                    in -> truth(PlaneFunctions.holds(in.place(0), in.place(1), false)))
            .also(sql(BOOLEAN, "st_within", GEOMETRY, GEOMETRY).swapped())),
    ST_COVERS(plain(
                    sql(BOOLEAN, "st_covers", GEOMETRY, GEOMETRY),
                    in -> truth(PlaneFunctions.holds(in.place(0), in.place(1), true)))
            .also(sql(BOOLEAN, "st_coveredby", GEOMETRY, GEOMETRY).swapped())),
    /** Without a third argument, it measures on the sphere. */
    EARTH_DISTANCE(partial(
                    sql(DOUBLE, "st_distance", GEOGRAPHY, GEOGRAPHY, BOOLEAN).withDefaults(1L),
                    in -> EarthFunctions.distance(in.place(0), in.place(1), in.size() > 2 && in.isTrue(2)))
            .also(sql(DOUBLE, "st_distancesphere", GEOMETRY, GEOMETRY))),
    EARTH_WITHIN_DISTANCE(plain(
            sql(BOOLEAN, "st_dwithin", GEOGRAPHY, GEOGRAPHY, DOUBLE, BOOLEAN).withDefaults(1L),
            in -> truth(EarthFunctions.isWithin(in.place(0), in.place(1), in.real(2), in.isTrue(3))))),
    EARTH_INTERSECTS(plain(
            sql(BOOLEAN, "st_intersects", GEOGRAPHY, GEOGRAPHY),
            in -> truth(EarthFunctions.isWithin(in.place(0), in.place(1), EarthFunctions.TOUCHING, false)))),
    EARTH_COVERS(plain(
                    sql(BOOLEAN, "st_covers", GEOGRAPHY, GEOGRAPHY),
                    in -> truth(EarthFunctions.covers(in.place(0), in.place(1))))
            .also(sql(BOOLEAN, "st_coveredby", GEOGRAPHY, GEOGRAPHY).swapped())),
    EARTH_AREA(plain(sql(DOUBLE, "st_area", GEOGRAPHY), in -> EarthFunctions.area(in.place(0)))
            .neverFails()),
    EARTH_LENGTH(plain(sql(DOUBLE, "st_length", GEOGRAPHY), in -> EarthFunctions.length(in.place(0)))
            .neverFails()),

    /** Converts between integers and the kinds of OID, or from a vector to an array. It converts arrays by element. */
    OID_CAST(plain(CatalogFunctions::convert)),
    /** An OID or an array of them, then a literal list of names by OID. Gives the call's kind of named OID. */
    NAME_OID(evaluatedBy(Kernel.NAME_OID).neverFails()),
    /** A key, then a literal array of keys and their values in turn. */
    LOOK_UP(evaluatedBy(Kernel.LOOK_UP).neverFails().givesNull(NullRule.ANY_TIME)),
    /** The result of the aggregate HISTOGRAM, then a fraction. */
    HISTOGRAM_PERCENTILE(
            plain(in -> Histogram.percentile(in.bytes(0), in.real(1))).givesNull(NullRule.ANY_TIME)),
    /** Fails with a SQLSTATE and a message. */
    RAISE(plain(in -> {
        throw CatalogFunctions.error(in);
    })),
    PARSE_IDENT(
            plain(sql(TEXT_ARRAY, "parse_ident", TEXT), in -> PackedArray.of(CatalogFunctions.nameParts(in.text(0))))),
    SIZE_PRETTY(plain(sql(TEXT, "pg_size_pretty", DOUBLE), in -> CatalogFunctions.prettySize((long) in.real(0)))
            .neverFails()),

    /** Its arguments are the elements, all of one type. */
    ARRAY_OF(seeingNulls(ArrayFunctions::of).neverFails().givesNull(NullRule.NEVER)),
    ARRAY_ELEMENT(evaluatedBy(Kernel.ARRAY_ELEMENT).neverFails().givesNull(NullRule.ANY_TIME)),
    ARRAY_SLICE(plain(in -> ArrayFunctions.slice(in.bytes(0), in.integer(1), in.integer(2)))
            .neverFails()),
    /** A value, an array of its type, and which outcomes of comparing them count. */
    ANY_ELEMENT(seeingNulls(ArrayFunctions::any).neverFails()),
    CARDINALITY(plain(generic(the(INTEGER), "cardinality", ARRAY), in -> (long) PackedArray.count(in.bytes(0)))
            .neverFails()),
    ARRAY_LENGTH(partial(
                    generic(the(INTEGER), "array_length", ARRAY, the(BIGINT)).alias("array_upper"),
                    in -> ArrayFunctions.ifItHas(in.integer(1), in.bytes(0), length -> length))
            .neverFails()),
    ARRAY_LOWER(partial(
                    generic(the(INTEGER), "array_lower", ARRAY, the(BIGINT)),
                    in -> ArrayFunctions.ifItHas(in.integer(1), in.bytes(0), _ -> 1L))
            .neverFails()),
    ARRAY_NDIMS(
            partial(generic(the(INTEGER), "array_ndims", ARRAY), in -> ArrayFunctions.ifItHas(1, in.bytes(0), _ -> 1L))
                    .neverFails()),
    ARRAY_DIMS(partial(
                    generic(the(TEXT), "array_dims", ARRAY),
                    in -> ArrayFunctions.ifItHas(1, in.bytes(0), length -> "[1:" + length + "]"))
            .neverFails()),
    ARRAY_CAT(seeingNulls(generic(ARRAY, "array_cat", ARRAY, ARRAY).alias("||"), ArrayFunctions::join)
            .also(generic(ARRAY, "array_append", ARRAY, ELEMENT).alias("||"))
            .also(generic(ARRAY, "array_prepend", ELEMENT, ARRAY).alias("||"))
            .neverFails()),
    ARRAY_POSITION(seeingNulls(
            generic(the(INTEGER), "array_position", ARRAY, ELEMENT, the(BIGINT)).withDefaults(1L),
            ArrayFunctions::position)),
    ARRAY_POSITIONS(seeingNulls(
            generic(the(Type.arrayOf(INTEGER)), "array_positions", ARRAY, ELEMENT),
            in -> in.isNull(0) ? null : ArrayFunctions.positions(in))),
    ARRAY_REPLACE(seeingNulls(generic(ARRAY, "array_replace", ARRAY, ELEMENT, ELEMENT), ArrayFunctions::replace)
            .also(generic(ARRAY, "array_remove", ARRAY, ELEMENT))),
    ARRAY_CONTAINS(plain(generic(the(BOOLEAN), "@>", ARRAY, ARRAY), ArrayFunctions::contains)
            .also(generic(the(BOOLEAN), "<@", ARRAY, ARRAY).swapped())
            .fails(FailureRule.IF_FIRST_IS_JSON)),
    ARRAY_OVERLAPS(plain(generic(the(BOOLEAN), "&&", ARRAY, ARRAY), ArrayFunctions::overlaps)
            .fails(FailureRule.IF_FIRST_IS_JSON)),
    ARRAY_FILL(seeingNulls(generic(ARRAY, "array_fill", ELEMENT, the(Type.arrayOf(INTEGER))), ArrayFunctions::fill)),
    ARRAY_BUCKET(plain(generic(the(INTEGER), "width_bucket", ELEMENT, ARRAY), ArrayFunctions::bucket)),
    TRIM_ARRAY(plain(
            generic(ARRAY, "trim_array", ARRAY, the(BIGINT)), in -> ArrayFunctions.trim(in.bytes(0), in.integer(1)))),
    ARRAY_TO_STRING(
            seeingNulls(generic(the(TEXT), "array_to_string", ARRAY, the(TEXT)).inZone(), ArrayFunctions::toText)
                    .also(generic(the(TEXT), "array_to_string", ARRAY, the(TEXT), the(TEXT))
                            .inZone())
                    .neverFails()),
    STRING_TO_ARRAY(
            seeingNulls(sql(TEXT_ARRAY, "string_to_array", TEXT, TEXT).alias("string_to_table"), ArrayFunctions::ofText)
                    .also(sql(TEXT_ARRAY, "string_to_array", TEXT, TEXT, TEXT).alias("string_to_table"))
                    .neverFails()),
    /** A text, a pattern and flags. */
    REGEXP_MATCH(evaluatedBy(
                    Kernel.REGEXP_MATCH,
                    sql(TEXT_ARRAY, "regexp_match", TEXT, TEXT, TEXT).withDefaults(""))
            .givesNull(NullRule.ANY_TIME)),
    /** An array cannot hold arrays, so it gives the texts of each match's. */
    REGEXP_MATCHES(evaluatedBy(
            Kernel.REGEXP_MATCHES,
            sql(TEXT_ARRAY, "regexp_matches", TEXT, TEXT, TEXT).withDefaults(""))),
    /** A text, a pattern, a start and flags. */
    REGEXP_COUNT(evaluatedBy(
            Kernel.REGEXP_COUNT,
            sql(INTEGER, "regexp_count", TEXT, TEXT, INTEGER, TEXT).withDefaults(1L, ""))),
    /** A text, a pattern, a start, which match, flags, and which group. */
    REGEXP_SUBSTR(evaluatedBy(
                    Kernel.REGEXP_SUBSTR,
                    sql(TEXT, "regexp_substr", TEXT, TEXT, INTEGER, INTEGER, TEXT, INTEGER)
                            .withDefaults(1L, 1L, "", 0L))
            .givesNull(NullRule.ANY_TIME)),
    REGEXP_SPLIT(evaluatedBy(
            Kernel.REGEXP_SPLIT,
            sql(TEXT_ARRAY, "regexp_split_to_array", TEXT, TEXT, TEXT)
                    .alias("regexp_split_to_table")
                    .withDefaults(""))),
    /** A function that returns rows is declared as one that returns their array, which the binder then unnests. */
    GENERATE_SUBSCRIPTS(plain(
                    generic(the(Type.arrayOf(INTEGER)), "generate_subscripts", ARRAY, the(BIGINT), the(BOOLEAN))
                            .withDefaults(0L),
                    in -> ArrayFunctions.subscripts(in.bytes(0), in.integer(1), in.isTrue(2)))
            .neverFails()),
    /** An array of the start, the stop and the step, which {@link Plan.Unnest} takes in the place of the whole series. */
    SERIES_BOUNDS(plain(in -> ArrayFunctions.seriesBounds(in.integer(0), in.integer(1), in.integer(2)))
            .fails(FailureRule.IF_LAST_IS_ZERO)),
    GENERATE_SERIES(plain(
                    sql(Type.arrayOf(INTEGER), "generate_series", INTEGER, INTEGER, INTEGER)
                            .withDefaults(1L),
                    in -> ArrayFunctions.series(in.integer(0), in.integer(1), in.integer(2)))
            .also(sql(Type.arrayOf(BIGINT), "generate_series", BIGINT, BIGINT, BIGINT)
                    .withDefaults(1L))
            .fails(FailureRule.IF_LAST_IS_ZERO)),

    JSON_PART(partial(sql(JSON, "->", JSON, TEXT), JsonFunctions::part)
            .also(sql(JSON, "->", JSON, BIGINT))
            .alsoForJsonb()
            .neverFails()),
    JSON_PART_TEXT(partial(sql(TEXT, "->>", JSON, TEXT), in -> JsonFunctions.asText(JsonFunctions.part(in)))
            .also(sql(TEXT, "->>", JSON, BIGINT))
            .alsoForJsonb()
            .fails(FailureRule.IF_FIRST_IS_JSON)),
    JSON_PATH(partial(sql(JSON, "#>", JSON, TEXT_ARRAY), JsonFunctions::atPath)
            .also(sql(JSON, "json_extract_path", JSON, TEXT, TEXT).variadic())
            .alsoForJsonb()
            .neverFails()),
    JSON_PATH_TEXT(partial(sql(TEXT, "#>>", JSON, TEXT_ARRAY), in -> JsonFunctions.asText(JsonFunctions.atPath(in)))
            .also(sql(TEXT, "json_extract_path_text", JSON, TEXT, TEXT).variadic())
            .alsoForJsonb()
            .fails(FailureRule.IF_FIRST_IS_JSON)),
    JSON_TYPEOF(plain(
                    sql(TEXT, "json_typeof", JSON),
                    in -> JsonKind.of(JsonCursor.trimmed(in.bytes(0))).toString())
            .alsoForJsonb()
            .neverFails()),
    JSON_ARRAY_LENGTH(plain(sql(INTEGER, "json_array_length", JSON), in -> JsonFunctions.length(in.bytes(0)))
            .alsoForJsonb()),
    JSON_ELEMENTS(plain(
                    sql(Type.arrayOf(JSON), "json_array_elements", JSON),
                    in -> JsonFunctions.values(JsonKind.ARRAY, in.bytes(0), value -> value))
            .alsoForJsonb()),
    JSON_ELEMENTS_TEXT(plain(
                    sql(TEXT_ARRAY, "json_array_elements_text", JSON),
                    in -> JsonFunctions.values(JsonKind.ARRAY, in.bytes(0), JsonFunctions::asText))
            .alsoForJsonb()),
    JSON_KEYS(plain(sql(TEXT_ARRAY, "json_object_keys", JSON), in -> JsonFunctions.keys(in.bytes(0)))
            .alsoForJsonb()),
    /** These two give the values. The binder pairs them with the keys. */
    JSON_EACH(plain(
                    sql(Type.arrayOf(JSON), "json_each", JSON),
                    in -> JsonFunctions.values(JsonKind.OBJECT, in.bytes(0), value -> value))
            .alsoForJsonb()),
    JSON_EACH_TEXT(plain(
                    sql(TEXT_ARRAY, "json_each_text", JSON),
                    in -> JsonFunctions.values(JsonKind.OBJECT, in.bytes(0), JsonFunctions::asText))
            .alsoForJsonb()),
    /** A JSONB, and the kind that it must be. Gives its text. */
    JSONB_SCALAR(plain(in -> JsonFunctions.scalar(in.bytes(0), in.text(1)))),
    JSONB_CONTAINS(plain(
                    sql(BOOLEAN, "@>", JSONB, JSONB).alias("jsonb_contains"),
                    in -> truth(JsonFunctions.contains(in.bytes(0), in.bytes(1))))
            .also(sql(BOOLEAN, "<@", JSONB, JSONB).alias("jsonb_contained").swapped())
            .neverFails()),
    JSONB_EXISTS(plain(
                    sql(BOOLEAN, "?", JSONB, TEXT).alias("jsonb_exists"),
                    in -> truth(JsonFunctions.has(in.bytes(0), in.bytes(1))))
            .neverFails()),
    JSONB_EXISTS_ANY(plain(
                    sql(BOOLEAN, "?|", JSONB, TEXT_ARRAY).alias("jsonb_exists_any"),
                    in -> truth(JsonFunctions.count(in, true) > 0))
            .neverFails()),
    JSONB_EXISTS_ALL(plain(
                    sql(BOOLEAN, "?&", JSONB, TEXT_ARRAY).alias("jsonb_exists_all"),
                    in -> truth(JsonFunctions.count(in, false) == 0))
            .neverFails()),
    JSONB_PATH_QUERY(plain(
            sql(Type.arrayOf(JSONB), "jsonb_path_query", JSONB, TEXT, JSONB, BOOLEAN)
                    .withDefaults("{}", 0L),
            JsonPaths::query)),
    JSONB_PATH_QUERY_ARRAY(plain(
            sql(JSONB, "jsonb_path_query_array", JSONB, TEXT, JSONB, BOOLEAN).withDefaults("{}", 0L),
            JsonPaths::queryArray)),
    JSONB_PATH_QUERY_FIRST(partial(
            sql(JSONB, "jsonb_path_query_first", JSONB, TEXT, JSONB, BOOLEAN).withDefaults("{}", 0L),
            JsonPaths::queryFirst)),
    JSONB_PATH_EXISTS(partial(
                    sql(BOOLEAN, "jsonb_path_exists", JSONB, TEXT, JSONB, BOOLEAN)
                            .withDefaults("{}", 0L),
                    JsonPaths::exists)
            .also(sql(BOOLEAN, "@?", JSONB, TEXT))),
    JSONB_PATH_MATCH(partial(
                    sql(BOOLEAN, "jsonb_path_match", JSONB, TEXT, JSONB, BOOLEAN)
                            .withDefaults("{}", 0L),
                    JsonPaths::match)
            .also(sql(BOOLEAN, "@@", JSONB, TEXT))),
    JSONB_CONCAT(plain(
                    sql(JSONB, "||", JSONB, JSONB).alias("jsonb_concat"),
                    in -> JsonEditing.join(in.bytes(0), in.bytes(1)))
            .neverFails()),
    JSONB_DELETE(plain(
            sql(JSONB, "-", JSONB, TEXT).alias("jsonb_delete"),
            in -> JsonEditing.without(in.bytes(0), Stream.of(in.bytes(1))))),
    JSONB_DELETE_ALL(plain(
            sql(JSONB, "-", JSONB, TEXT_ARRAY),
            in -> JsonEditing.without(in.bytes(0), JsonFunctions.texts(in.bytes(1))))),
    JSONB_DELETE_ELEMENT(plain(
            sql(JSONB, "-", JSONB, BIGINT).alias("jsonb_delete"),
            in -> JsonEditing.withoutElement(in.bytes(0), in.integer(1)))),
    JSONB_DELETE_PATH(plain(
            sql(JSONB, "#-", JSONB, TEXT_ARRAY).alias("jsonb_delete_path"),
            in -> JsonEditing.atPath(in.bytes(0), in.bytes(1), JsonEditing.Edit.DELETE, PackedArray.EMPTY))),
    JSONB_SET(plain(
            sql(JSONB, "jsonb_set", JSONB, TEXT_ARRAY, JSONB, BOOLEAN).withDefaults(1L),
            in -> JsonEditing.atPath(
                    in.bytes(0),
                    in.bytes(1),
                    in.isTrue(3) ? JsonEditing.Edit.REPLACE_OR_ADD : JsonEditing.Edit.REPLACE,
                    in.bytes(2)))),
    JSONB_INSERT(plain(
            sql(JSONB, "jsonb_insert", JSONB, TEXT_ARRAY, JSONB, BOOLEAN).withDefaults(0L),
            in -> JsonEditing.atPath(
                    in.bytes(0),
                    in.bytes(1),
                    in.isTrue(3) ? JsonEditing.Edit.INSERT_AFTER : JsonEditing.Edit.INSERT_BEFORE,
                    in.bytes(2)))),
    JSON_STRIP_NULLS(plain(
                    sql(JSON, "json_strip_nulls", JSON),
                    in -> JsonBuilding.finished(JsonEditing.withoutNulls(JsonCursor.trimmed(in.bytes(0))), in))
            .alsoForJsonb()
            .fails(FailureRule.IF_FIRST_IS_JSON)),
    JSONB_PRETTY(plain(
                    sql(TEXT, "jsonb_pretty", JSONB),
                    in -> JsonEditing.pretty(in.bytes(0), 0, new ByteBuilder()).span())
            .neverFails()),
    TO_JSON(plain(generic(the(JSON), "to_json", ANY).inZone(), JsonBuilding::ofValue)
            .alsoForJsonb()
            .also(generic(the(JSON), "array_to_json", ARRAY).inZone())),
    JSON_BUILD_ARRAY(
            seeingNulls(generic(the(JSON), "json_build_array", ANY).variadic().inZone(), JsonBuilding::array)
                    .alsoForJsonb()
                    .givesNull(NullRule.NEVER)),
    JSON_BUILD_OBJECT(seeingNulls(
                    generic(the(JSON), "json_build_object", ANY).variadic().inZone(),
                    in -> JsonBuilding.object(in, " : ", ", "))
            .alsoForJsonb()
            .givesNull(NullRule.NEVER)),
    /** The same without spaces, as a row is written. */
    JSON_OF_ROW(seeingNulls(in -> JsonBuilding.object(in, ":", ",")).givesNull(NullRule.NEVER)),
    JSON_OBJECT(plain(sql(JSON, "json_object", TEXT_ARRAY), JsonBuilding::ofTexts)
            .also(sql(JSON, "json_object", TEXT_ARRAY, TEXT_ARRAY))
            .alsoForJsonb()),
    /** Its argument, which must be an object. */
    JSON_RECORD(plain(in -> JsonFunctions.object(in.bytes(0)))),
    /** Its argument, which must be an array of objects. */
    JSON_RECORDS(plain(in -> JsonFunctions.objects(in.bytes(0)))),
    /** Its argument, which must be an array that holds no arrays. */
    JSON_FLAT_ARRAY(plain(in -> JsonFunctions.flatArray(in.bytes(0)))),
    /** A JSONB in which a member that is named so in any case can be found by exactly that name. */
    JSON_AS_SPELLED(plain(in -> JsonFunctions.asSpelled(in.bytes(0), in.bytes(1)))),
    /** These finish the aggregates. They take an array of JSON, and what goes between its elements. */
    JSON_LIST(plain(JsonBuilding::list)),
    JSON_MERGE(plain(JsonBuilding::merge));

    private final Declaration declaration;

    Function(Declaration declaration) {
        this.declaration = declaration;
    }

    public Declaration declaration() {
        return declaration;
    }
}
