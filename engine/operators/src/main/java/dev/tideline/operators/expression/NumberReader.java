package dev.tideline.operators.expression;

import dev.tideline.columns.Numerics;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.TextView;
import dev.tideline.columns.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * to_number, as lenient as PostgreSQL's: each place takes one byte, and passes over it if it is no digit. It reads one text at a
 * time, on its evaluator's thread.
 */
final class NumberReader {
    private enum Step {
        DIGIT,
        POINT,
        TEXT,
        GROUP,
        CURRENCY,
        ORDINAL,
        MINUS,
        PLUS,
        SIGN,
        NOTHING
    }

    private final Step[] steps;
    private final int wholePlaces;
    private final int fractionPlaces;
    private final boolean hasPoint;
    private final boolean fills;
    private final boolean hasSign;
    private final boolean hasSignInPlace;
    private final String leadingSigns;

    /** Whether the digits fit in a long, even if the point's place takes one too. */
    private final boolean isShort;

    private final StringBuilder manyDigits = new StringBuilder();
    private long digits;
    private byte[] text = {};
    private int at;
    private int end;
    private int sign;
    private int count;
    private int point;

    /** @param marks those of a {@link NumberPattern}, with an empty one for each character of its text */
    NumberReader(List<String> marks, int wholePlaces, int fractionPlaces) {
        this.steps = marks.stream().map(NumberReader::step).toArray(Step[]::new);
        this.wholePlaces = wholePlaces;
        this.fractionPlaces = fractionPlaces;
        this.hasPoint = List.of(steps).contains(Step.POINT);
        this.fills = !marks.contains("FM");
        this.hasSign = marks.contains("S");
        this.hasSignInPlace = marks.contains("MI") || marks.contains("PL") || marks.contains("SG");
        this.leadingSigns = marks.contains("PR") ? "+-<" : "+-";
        this.isShort = wholePlaces + fractionPlaces < Type.MAX_LONG_PRECISION;
    }

    Evaluator evaluator(Type numeric, List<Evaluator> arguments) {
        if (!isShort) {
            return new TextRows(numeric, arguments, call -> {
                byte[] packed = Numerics.pack(readLong(call.text(0))).getBytes(StandardCharsets.US_ASCII);
                call.out().append(packed, 0, packed.length);
            });
        }
        Type decimal = Type.decimal(Math.max(1, wholePlaces + fractionPlaces), fractionPlaces);
        return CastEvaluators.of(
                decimal, numeric, new TextRows(decimal, arguments, call -> call.give(readShort(call.text(0)))));
    }

    private static Step step(String mark) {
        return switch (mark) {
            case "9", "0" -> Step.DIGIT;
            case ".", "D" -> Step.POINT;
            case "" -> Step.TEXT;
            case ",", "G" -> Step.GROUP;
            case "L" -> Step.CURRENCY;
            case "TH" -> Step.ORDINAL;
            case "MI" -> Step.MINUS;
            case "PL" -> Step.PLUS;
            case "SG" -> Step.SIGN;
            default -> Step.NOTHING;
        };
    }

    /** Unscaled, with all the places of the fraction. */
    private long readShort(TextView given) {
        int scale = read(given);
        if (digits >= Exact.powerOfTen(wholePlaces + scale)) {
            throw overflow();
        }
        return (sign < 0 ? -digits : digits) * Exact.powerOfTen(fractionPlaces - scale);
    }

    private BigDecimal readLong(TextView given) {
        manyDigits.setLength(0);
        int scale = read(given);
        BigDecimal size = new BigDecimal(new BigInteger(manyDigits.toString()), scale);
        if (size.signum() != 0 && size.precision() - size.scale() > wholePlaces) {
            throw overflow();
        }
        return sign < 0 ? size.negate() : size;
    }

    /** Returns how many digits came after the point. */
    private int read(TextView given) {
        text = given.bytes();
        at = given.from();
        end = given.to();
        digits = 0;
        sign = 0;
        count = 0;
        point = -1;
        for (int step = 0; step < steps.length && at < end; step++) {
            if (steps[step] == Step.DIGIT && point < 0 && !hasSign && seesDigit()) {
                takeDigit();
                at++;
            } else {
                take(steps[step]);
            }
        }
        if (count == 0) {
            throw new SqlException(
                    SqlState.INVALID_TEXT, "invalid input syntax for type numeric: no digits fit the pattern");
        }
        return point < 0 ? 0 : count - point;
    }

    private void take(Step step) {
        switch (step) {
            case DIGIT, POINT -> {
                place(step == Step.DIGIT);
                at++;
            }
            case TEXT -> skipCharacter();
            case GROUP -> at += fills && sees(',') ? 1 : 0;
            case CURRENCY -> skipNonData();
            case ORDINAL -> {
                if (!hasPoint) {
                    skipNonData();
                    skipNonData();
                }
            }
            case MINUS -> signInPlace("-");
            case PLUS -> signInPlace("+");
            case SIGN -> signInPlace("+-");
            case NOTHING -> {}
        }
    }

    private void place(boolean isForDigit) {
        at += sees(' ') ? 1 : 0;
        if (sign == 0 && isForDigit && count == 0 && takeSign(leadingSigns)) {
            at++;
        }
        boolean isDigit = seesDigit();
        if (isDigit && point >= 0 && count - point == fractionPlaces) {
            return;
        }
        boolean isPoint = hasPoint && point < 0 && sees('.');
        if (isDigit) {
            takeDigit();
        }
        point = isPoint ? count : point;
        if (sign != 0 || count == 0) {
            return;
        }
        if (hasSign && (isDigit || isPoint)) {
            at++;
            at -= takeSign("+-") ? 0 : 1;
        } else if (!isDigit && !isPoint && hasSignInPlace) {
            takeSign("+-");
        }
    }

    private void takeDigit() {
        if (isShort) {
            digits = 10 * digits + text[at] - '0';
        } else {
            manyDigits.append((char) text[at]);
        }
        count++;
    }

    private void signInPlace(String signs) {
        if (takeSign(signs)) {
            at++;
        } else {
            skipNonData();
        }
    }

    private boolean takeSign(String signs) {
        boolean isThere = seesOneOf(signs);
        sign = !isThere ? sign : sees('+') ? 1 : -1;
        return isThere;
    }

    private void skipNonData() {
        if (at < end && !seesOneOf("0123456789.,+-")) {
            skipCharacter();
        }
    }

    private void skipCharacter() {
        at += Math.max(1, Integer.numberOfLeadingZeros(~(text[at] << 24)));
    }

    private boolean seesDigit() {
        return at < end && text[at] >= '0' && text[at] <= '9';
    }

    private boolean sees(char character) {
        return at < end && text[at] == character;
    }

    private boolean seesOneOf(String characters) {
        return at < end && text[at] > 0 && characters.indexOf(text[at]) >= 0;
    }

    private static SqlException overflow() {
        return new SqlException(SqlState.OVERFLOW, "numeric field overflow");
    }
}
