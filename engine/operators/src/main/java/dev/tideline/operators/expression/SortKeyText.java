package dev.tideline.operators.expression;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.TextWriter;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expressions;

/** Spells a value so that plain order on the texts is the wanted order on the values. No such text starts another. */
final class SortKeyText extends Evaluator {
    private final Evaluator operand;
    private final boolean descending;
    private final boolean nullsFirst;
    private final byte[] digits = new byte[2 * Long.BYTES];

    SortKeyText(Call call, Evaluator operand) {
        this.operand = operand;
        this.descending = Expressions.isTrue(call.arguments().get(1));
        this.nullsFirst = Expressions.isTrue(call.arguments().get(2));
    }

    @Override
    Vector evaluate(ActiveRows input) {
        Vector values = operand.evaluate(input);
        TextWriter keys = new TextWriter(input.size(), (1 + 2 * Long.BYTES) * input.size());
        for (int row = 0; row < input.size(); row++) {
            keys.appendCodePoint(values.isNull(row) ? (nullsFirst ? '0' : '2') : '1');
            if (!values.isNull(row)) {
                spell(values, row, keys);
            }
            keys.endRow();
            BatchTooLargeException.check(keys.byteLength(), input.size());
        }
        return TextVector.oneForEachRow(keys.build(), null);
    }

    private void spell(Vector values, int row, TextWriter out) {
        switch (values) {
            case TextVector _ -> {
                Utf8Span text = Utf8Span.of(values, row);
                for (int at = text.from(); at < text.to(); at++) {
                    spell(text.bytes()[at], 1, out);
                }
                // Text never holds a zero, so one can end it.
                spell(0, 1, out);
            }
            case DoubleVector doubles -> {
                long bits = Values.canonicalBits(doubles.values()[row]);
                spell(bits ^ (bits >> 63 >>> 1) ^ Long.MIN_VALUE, Long.BYTES, out);
            }
            case WideVector wides -> {
                spell(wides.high()[row] ^ Long.MIN_VALUE, Long.BYTES, out);
                spell(wides.low()[row], Long.BYTES, out);
            }
            case LongVector longs -> spell(longs.values()[row] ^ Long.MIN_VALUE, Long.BYTES, out);
        }
    }

    /** The word's lowest bytes, in hexadecimal. */
    private void spell(long word, int bytes, TextWriter out) {
        long ordered = descending ? ~word : word;
        for (int digit = 2 * bytes - 1; digit >= 0; digit--, ordered >>>= 4) {
            digits[digit] = (byte) "0123456789abcdef".charAt((int) ordered & 15);
        }
        out.append(digits, 0, 2 * bytes);
    }
}
