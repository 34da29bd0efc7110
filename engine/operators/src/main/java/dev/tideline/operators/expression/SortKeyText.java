package dev.tideline.operators.expression;

import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expressions;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/** Spells a value so that plain order on the texts is the wanted order on the values. No such text starts another. */
final class SortKeyText extends Evaluator {
    private final Evaluator operand;
    private final boolean descending;
    private final boolean nullsFirst;

    SortKeyText(Call call, Evaluator operand) {
        this.operand = operand;
        this.descending = Expressions.isTrue(call.arguments().get(1));
        this.nullsFirst = Expressions.isTrue(call.arguments().get(2));
    }

    @Override
    Vector evaluate(ActiveRows input) {
        Vector values = operand.evaluate(input);
        VectorBuilder keys = new VectorBuilder(Type.TEXT);
        long bytes = 0;
        for (int row = 0; row < input.size(); row++) {
            String key = values.isNull(row) ? (nullsFirst ? "0" : "2") : "1" + spell(values.get(row));
            bytes += key.length();
            BatchTooLargeException.check(bytes, input.size());
            keys.add(key);
        }
        return keys.build();
    }

    private String spell(Object value) {
        byte[] bytes = switch (value) {
            // Text never holds a zero, so one can end it.
            case String text -> (text + '\0').getBytes(StandardCharsets.UTF_8);
            case Double number -> {
                long bits = Values.canonicalBits(number);
                yield signed(bits ^ bits >> 63 >>> 1, 0, Long.BYTES);
            }
            case BigInteger wide -> signed(wide.shiftRight(Long.SIZE).longValue(), wide.longValue(), 2 * Long.BYTES);
            default -> signed((long) value, 0, Long.BYTES);
        };
        for (int at = 0; descending && at < bytes.length; at++) {
            bytes[at] ^= -1;
        }
        return HexFormat.of().formatHex(bytes);
    }

    private static byte[] signed(long high, long low, int length) {
        return Arrays.copyOf(
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(high ^ Long.MIN_VALUE)
                        .putLong(low)
                        .array(),
                length);
    }
}
