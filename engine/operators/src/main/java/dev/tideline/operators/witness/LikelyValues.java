package dev.tideline.operators.witness;

import dev.tideline.columns.Interval;
import dev.tideline.columns.PackedArray;
import dev.tideline.columns.PackedRecord;
import dev.tideline.columns.Tentative;
import dev.tideline.columns.Type;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import dev.tideline.plan.Expression.Literal;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The values worth trying in a column: a few plain ones, and those at and beside a constant of the query. */
final class LikelyValues {
    private static final LocalDate SOME_DAY = LocalDate.of(2026, 1, 1);
    private static final long SOME_TIME = micros(SOME_DAY);

    private LikelyValues() {}

    /** The easiest to read come first. */
    static List<Object> plain(Type type) {
        Stream<?> values = switch (type.kind()) {
            case BOOLEAN -> Stream.of(1L, 0L);
            case TEXT, BPCHAR -> Stream.of("a", "b", "c");
            case ENUM -> type.enumLabels().orElseThrow().labels().stream().limit(3);
            case TIME -> Stream.of(8L, 12L, 0L).map(hours -> hours * Interval.HOUR);
            case UUID -> Stream.of(1, 2, 3).map(BigInteger::valueOf);
            case BYTEA, JSON, JSONB -> Stream.of("1", "2", "{}").map(text -> ValueText.parse(type, text));
            case GEOMETRY, GEOGRAPHY -> Stream.of("POINT(1 1)", "POINT(2 2)").map(text -> ValueText.parse(type, text));
            case ARRAY ->
                plain(type.element()).stream()
                        .map(value -> PackedArray.just(value).toString());
            case RECORD,
                    OID,
                    REGCLASS,
                    REGTYPE,
                    REGPROC,
                    REGNAMESPACE,
                    REGROLE,
                    CHAR,
                    INT2VECTOR,
                    OIDVECTOR,
                    PLACED_ELEMENT ->
                Stream.of(1L, 2L)
                        .map(field -> PackedRecord.of(List.of(field), List.of(Type.INTEGER), Zone.UTC)
                                .toString());
            case INTERVAL ->
                Stream.of(1, 2, -1).map(days -> Interval.of(0, days, 0).pack());
            case DATE, TIMESTAMP, TIMESTAMPTZ ->
                Stream.of(0, 1, 24, -24, 40 * 24).map(hours -> time(type, SOME_TIME + hours * Interval.HOUR));
            case SMALLINT, INTEGER, BIGINT, DECIMAL, NUMERIC, DOUBLE, REAL ->
                Stream.of(1, 2, 3, 0, -1, 10, -100).flatMap(n -> number(type, BigDecimal.valueOf(n)));
        };
        return values.map(Object.class::cast).distinct().toList();
    }

    static Stream<?> near(Literal constant, Type type) {
        if (constant.value() == null) {
            return Stream.empty();
        }
        return switch (type.kind()) {
            case BOOLEAN,
                    INTERVAL,
                    TIME,
                    UUID,
                    BYTEA,
                    JSON,
                    JSONB,
                    GEOMETRY,
                    GEOGRAPHY,
                    BPCHAR,
                    ENUM,
                    ARRAY,
                    RECORD,
                    OID,
                    REGCLASS,
                    REGTYPE,
                    REGPROC,
                    REGNAMESPACE,
                    REGROLE,
                    CHAR,
                    INT2VECTOR,
                    OIDVECTOR,
                    PLACED_ELEMENT -> constant.type().equals(type) ? Stream.of(constant.value()) : Stream.empty();
            // Without its wildcards, a pattern of LIKE is a text that matches it.
            case TEXT ->
                constant.value() instanceof String text && constant.type().equals(type)
                        ? Stream.of(text, text.replace("%", "").replace('_', 'a'))
                        : Stream.empty();
            case DATE, TIMESTAMP, TIMESTAMPTZ -> instants(constant).map(micros -> time(type, micros));
            case SMALLINT, INTEGER, BIGINT, DECIMAL, NUMERIC, DOUBLE, REAL ->
                asNumber(constant).stream()
                        .flatMap(n -> Stream.of(n, n.add(BigDecimal.ONE), n.subtract(BigDecimal.ONE), n.negate()))
                        .flatMap(n -> number(type, n));
        };
    }

    static Optional<BigDecimal> asNumber(Literal constant) {
        Type type = constant.type();
        boolean isNumber = constant.value() instanceof Double real
                ? Double.isFinite(real)
                : constant.value() != null && type.isNumber();
        return isNumber ? Optional.of(new BigDecimal(ValueText.format(type, constant.value()))) : Optional.empty();
    }

    private static Stream<Long> instants(Literal constant) {
        return switch (constant.type().kind()) {
            case DATE -> around((long) constant.value() * Interval.DAY);
            case TIMESTAMP, TIMESTAMPTZ -> around((long) constant.value());
            case INTERVAL ->
                around(SOME_TIME + Interval.unpack(constant.value()).span());
            case SMALLINT, INTEGER, BIGINT -> withField((long) constant.value());
            default -> Stream.empty();
        };
    }

    /** A number that meets a time is most often its year, or else its hour, day or month. */
    private static Stream<Long> withField(long n) {
        if (n >= 1900 && n <= 2200) {
            return around(micros(SOME_DAY.withYear((int) n)));
        }
        return n < 0 || n > 31
                ? Stream.empty()
                : Stream.of(
                        SOME_TIME + n * Interval.HOUR,
                        micros(SOME_DAY.plusDays(n - 1)),
                        micros(SOME_DAY.plusMonths(n - 1)));
    }

    private static Stream<Long> around(long micros) {
        return Stream.of(micros, micros + Interval.DAY, micros - Interval.DAY)
                .filter(each -> each >= micros(LocalDate.of(1, 1, 1)) && each < micros(LocalDate.of(10_000, 1, 1)));
    }

    private static long micros(LocalDate day) {
        return day.toEpochDay() * Interval.DAY;
    }

    private static long time(Type type, long micros) {
        return type.kind() == Type.Kind.DATE ? Math.floorDiv(micros, Interval.DAY) : micros;
    }

    /** Nothing, if the type cannot hold it. */
    private static Stream<Object> number(Type type, BigDecimal value) {
        BigDecimal rounded = type.layout() == Type.Layout.DOUBLE || type.isNumeric()
                ? value
                : value.setScale(type.scale(), RoundingMode.HALF_UP);
        return Tentative.value(() -> ValueText.parse(type, rounded.toPlainString())).stream();
    }
}
