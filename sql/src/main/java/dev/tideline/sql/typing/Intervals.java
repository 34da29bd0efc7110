package dev.tideline.sql.typing;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Intervals exist only while a query is planned: each use becomes arithmetic on months and microseconds. */
final class Intervals {
    static final long SECOND = 1_000_000;
    static final long DAY = 86_400 * SECOND;

    private static final long MONTH = 30 * DAY;
    private static final Literal ZERO = Literals.bigint(0);
    private static final Pattern PART = Pattern.compile(
            "\\s*([+-]?)(?:(\\d{1,9}):([0-5]?\\d)(?::([0-5]?\\d(?:\\.\\d{1,6})?))?|(\\d{1,18}(?:\\.\\d{1,9})?)\\s*([a-z]+))\\s*");

    private Intervals() {}

    static Term.Interval of(Term term) {
        if (term instanceof Term.Interval interval) {
            return interval;
        }
        if (!(term.value() instanceof Literal literal) || !literal.type().equals(Type.TEXT)) {
            throw SqlException.notSupported("An interval from anything but a literal (try n * INTERVAL '1 day')");
        }
        return literal.value() == null
                ? new Term.Interval(ZERO, new Literal(null, Type.BIGINT))
                : parse((String) literal.value());
    }

    private static Term.Interval parse(String text) {
        BigDecimal months = BigDecimal.ZERO;
        BigDecimal micros = BigDecimal.ZERO;
        Matcher part = PART.matcher(text.toLowerCase(Locale.ROOT));
        try {
            do {
                if (!part.lookingAt()) {
                    throw SqlException.notSupported("The interval form '" + text + "'");
                }
                BigDecimal sign = BigDecimal.valueOf(part.group(1).equals("-") ? -1 : 1);
                if (part.group(2) != null) {
                    long minutes = Long.parseLong(part.group(2)) * 60 + Long.parseLong(part.group(3));
                    BigDecimal seconds = new BigDecimal(Objects.requireNonNullElse(part.group(4), "0"));
                    micros = micros.add(
                            times(seconds.add(BigDecimal.valueOf(minutes * 60)).multiply(sign), SECOND));
                } else {
                    BigDecimal amount = new BigDecimal(part.group(5)).multiply(sign);
                    long unitMonths = monthsIn(Units.canonical(part.group(6)));
                    months = months.add(times(amount, unitMonths));
                    micros = unitMonths > 0 ? micros : micros.add(times(amount, microsIn(part.group(6))));
                }
            } while (part.region(part.end(), part.regionEnd()).regionStart() < part.regionEnd());
            return new Term.Interval(Literals.bigint(months.intValueExact()), Literals.bigint(micros.longValueExact()));
        } catch (ArithmeticException _) {
            throw SqlException.notSupported("An interval as long as '" + text + "', or with a fraction of a month,");
        }
    }

    private static BigDecimal times(BigDecimal amount, long unit) {
        return amount.multiply(BigDecimal.valueOf(unit));
    }

    private static long monthsIn(String unit) {
        return switch (unit) {
            case "month" -> 1;
            case "year" -> 12;
            case "decade" -> 120;
            case "century" -> 1200;
            default -> 0;
        };
    }

    private static long microsIn(String unit) {
        return switch (Units.canonical(unit)) {
            case "microsecond" -> 1;
            case "millisecond" -> 1000;
            case "second" -> SECOND;
            case "minute" -> 60 * SECOND;
            case "hour" -> 3600 * SECOND;
            case "day" -> DAY;
            case "week" -> 7 * DAY;
            default -> throw new SqlException(SqlState.INVALID_DATETIME, "\"" + unit + "\" is no unit of an interval");
        };
    }

    /** Arithmetic in which at least one operand is an interval. */
    static Term apply(Function function, Term left, Term right) {
        boolean commutes = function == Function.ADD || function == Function.MULTIPLY;
        boolean additive = function == Function.ADD || function == Function.SUBTRACT;
        if (additive && right instanceof Term.Interval interval) {
            if (left instanceof Term.Interval first) {
                return new Term.Interval(
                        combine(function, first.months(), interval.months()),
                        combine(function, first.micros(), interval.micros()));
            }
            return Term.of(shift(
                    Coercions.implicit(left, Type.TIMESTAMP)
                            .orElseThrow(() -> Arithmetic.undefined(function, left, right)),
                    (Term.Interval) Arithmetic.sign(function == Function.SUBTRACT, interval)));
        }
        if (!additive && left instanceof Term.Interval interval && function != Function.MODULO) {
            return scale(function, interval, right);
        }
        if (commutes) {
            return apply(function, right, left);
        }
        throw Arithmetic.undefined(function, left, right);
    }

    private static Expression shift(Expression time, Term.Interval interval) {
        Expression shifted = isZero(interval.months())
                ? time
                : new Call(Function.ADD_MONTHS, List.of(time, interval.months()), Type.TIMESTAMP);
        return new Call(Function.ADD, List.of(shifted, interval.micros()), Type.TIMESTAMP);
    }

    private static Term scale(Function function, Term.Interval interval, Term by) {
        Expression factor = Coercions.typed(by, Type.DOUBLE);
        if (function == Function.MULTIPLY && factor.type().isInteger()) {
            return interval.map(part -> combine(function, part, Coercions.cast(factor, Type.BIGINT)));
        }
        if (!isZero(interval.months())) {
            throw SqlException.notSupported("A fraction of an interval of months");
        }
        Term micros = Term.of(Coercions.cast(interval.micros(), Type.DOUBLE));
        return new Term.Interval(
                ZERO,
                Coercions.cast(
                        Arithmetic.apply(function, micros, Term.of(factor)).value(), Type.BIGINT));
    }

    /** Microseconds, with a month as thirty days, which is how PostgreSQL compares intervals. */
    static Expression length(Term.Interval interval) {
        return isZero(interval.months())
                ? interval.micros()
                : combine(
                        Function.ADD,
                        combine(Function.MULTIPLY, interval.months(), Literals.bigint(MONTH)),
                        interval.micros());
    }

    static Term seconds(Term.Interval interval) {
        if (!isZero(interval.months())) {
            throw SqlException.notSupported("The epoch of an interval of months");
        }
        Literal microsecond = Literals.decimal("0.000001");
        return Arithmetic.apply(Function.MULTIPLY, Term.of(interval.micros()), Term.of(microsecond));
    }

    private static Expression combine(Function function, Expression left, Expression right) {
        return new Call(function, List.of(left, right), Type.BIGINT);
    }

    /** Whether a count of months is zero by construction. A NULL factor also reaches the microseconds. */
    private static boolean isZero(Expression months) {
        if (months instanceof Call call) {
            return call.function() == Function.MULTIPLY
                    ? isZero(call.arguments().getFirst())
                    : call.arguments().stream().allMatch(Intervals::isZero);
        }
        return months.equals(ZERO);
    }
}
