package dev.tideline.operators.expression;

import static java.math.BigDecimal.ONE;
import static java.math.BigDecimal.TEN;
import static java.math.BigDecimal.TWO;
import static java.math.BigDecimal.ZERO;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.plan.Expression.Call;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/**
 * Powers, roots and logarithms of decimals. Each is worked out to far more digits than a decimal has, and rounded once,
 * where PostgreSQL rounds it: after about 16 significant digits, or at the operands' scale if that is more.
 */
final class DecimalPowers {
    private static final MathContext WORKING = new MathContext(54);

    /** Less than the working digits, so that the error in the last of those cannot decide an exact tie. */
    private static final MathContext TRUSTED = new MathContext(46);

    private static final int SIGNIFICANT_DIGITS = 16;
    private static final BigDecimal LN_10 = ln(TEN);

    private DecimalPowers() {}

    static Evaluator of(Call call, List<Evaluator> arguments) {
        Type type = call.type();
        return new RowByRow(type, arguments, values -> {
            BigDecimal first =
                    Exact.number(values[0], call.arguments().getFirst().type());
            BigDecimal last = Exact.number(
                    values[values.length - 1], call.arguments().getLast().type());
            Result result = switch (call.function()) {
                case SQRT -> root(first);
                case POWER -> power(first, last, type);
                case LN -> logarithm(first);
                case LOG10 -> logarithm(TEN, first);
                default -> logarithm(first, last);
            };
            int scale = Math.min(type.scale(), Math.max(result.scale(), Math.max(first.scale(), last.scale())));
            return Exact.box(result.value().round(TRUSTED).setScale(scale, RoundingMode.HALF_UP), type);
        });
    }

    private record Result(BigDecimal value, int scale) {}

    private static Result root(BigDecimal number) {
        require(number.signum() >= 0, SqlState.INVALID_POWER, "cannot take square root of a negative number");
        // PostgreSQL judges the size in groups of four digits.
        int groups = Math.floorDiv(magnitude(number), 4) + 1;
        return new Result(number.sqrt(WORKING), SIGNIFICANT_DIGITS + 1 - 2 * groups);
    }

    private static Result power(BigDecimal base, BigDecimal exponent, Type type) {
        boolean whole = exponent.stripTrailingZeros().scale() <= 0;
        require(
                base.signum() != 0 || exponent.signum() >= 0,
                SqlState.INVALID_POWER,
                "zero raised to a negative power is undefined");
        require(
                base.signum() >= 0 || whole,
                SqlState.INVALID_POWER,
                "a negative number raised to a non-integer power yields a complex result");
        if (base.signum() == 0) {
            return new Result(exponent.signum() == 0 ? ONE : ZERO, 0);
        }
        double digits = exponent.doubleValue() * roughLn(base.abs()) / Math.log(10);
        if (digits > type.wholeDigits() + 1) {
            throw new SqlException(
                    SqlState.OVERFLOW, "A power is out of range for " + type + ". Cast its base to DOUBLE PRECISION.");
        }
        if (digits < -type.scale() - 2) {
            return new Result(ZERO, 0);
        }
        if (whole && Math.abs(exponent.doubleValue()) < 1e9) {
            // PostgreSQL 15 stops at 16 after the point, however small the power is. Later versions do not.
            return new Result(
                    base.pow(exponent.intValue(), WORKING), SIGNIFICANT_DIGITS - (digits < -4 ? (int) digits : 0));
        }
        BigDecimal size = exp(ln(base.abs()).multiply(exponent, WORKING));
        boolean negative = base.signum() < 0 && exponent.toBigInteger().testBit(0);
        return new Result(negative ? size.negate() : size, SIGNIFICANT_DIGITS - (int) digits);
    }

    private static Result logarithm(BigDecimal number) {
        return new Result(ln(number), SIGNIFICANT_DIGITS - magnitudeOfLn(number));
    }

    private static Result logarithm(BigDecimal base, BigDecimal number) {
        BigDecimal divisor = base.equals(TEN) ? LN_10 : ln(base);
        BigDecimal dividend = ln(number);
        if (divisor.signum() == 0) {
            throw Exact.divisionByZero();
        }
        return new Result(
                dividend.divide(divisor, WORKING), SIGNIFICANT_DIGITS - magnitudeOfLn(number) + magnitudeOfLn(base));
    }

    private static int magnitudeOfLn(BigDecimal number) {
        BigDecimal excess = number.subtract(ONE);
        return excess.abs().compareTo(ONE.movePointLeft(1)) <= 0
                ? magnitude(excess)
                : (int) StrictMath.log10(Math.abs(roughLn(number)));
    }

    /** The power of ten of the first digit. */
    private static int magnitude(BigDecimal number) {
        return number.signum() == 0 ? 0 : number.precision() - number.scale() - 1;
    }

    /** Keeps its digits also for a number that a double could not tell from one. */
    private static double roughLn(BigDecimal number) {
        double excess = number.subtract(ONE).doubleValue();
        return Math.abs(excess) < 0.5 ? StrictMath.log1p(excess) : StrictMath.log(number.doubleValue());
    }

    /** What the estimate misses is the logarithm of a ratio r near one: 2 (z + z^3 / 3 + ...), for z = (r - 1) / (r + 1). */
    private static BigDecimal ln(BigDecimal number) {
        require(number.signum() > 0, SqlState.INVALID_LOGARITHM, "cannot take logarithm of zero or a negative number");
        double rough = roughLn(number);
        BigDecimal estimate = Math.abs(rough) < 1e-9 ? ZERO : BigDecimal.valueOf(rough);
        BigDecimal reached = exp(estimate);
        BigDecimal z = number.subtract(reached).divide(number.add(reached), WORKING);
        BigDecimal series = z.add(z.pow(3, WORKING).divide(BigDecimal.valueOf(3), WORKING))
                .add(z.pow(5, WORKING).divide(BigDecimal.valueOf(5), WORKING));
        return estimate.add(series.multiply(TWO), WORKING);
    }

    /** Halves the argument until Taylor's series is short, and squares the sum as often. */
    private static BigDecimal exp(BigDecimal argument) {
        int halvings = Math.max(0, Math.getExponent(argument.doubleValue()) + 6);
        BigDecimal small = argument.divide(TWO.pow(halvings), WORKING);
        BigDecimal sum = ONE;
        BigDecimal term = small;
        for (int index = 2; term.signum() != 0 && magnitude(term) > -WORKING.getPrecision(); index++) {
            sum = sum.add(term, WORKING);
            term = term.multiply(small).divide(BigDecimal.valueOf(index), WORKING);
        }
        return sum.pow(1 << halvings, WORKING);
    }

    private static void require(boolean allowed, SqlState state, String message) {
        if (!allowed) {
            throw new SqlException(state, message);
        }
    }
}
