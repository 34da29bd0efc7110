package dev.tideline.server.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.BinaryDecimals;
import dev.tideline.columns.Column;
import dev.tideline.columns.Numerics;
import dev.tideline.columns.Type;
import dev.tideline.columns.WideVector;
import dev.tideline.columns.Zone;
import dev.tideline.columns.text.ValueText;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.BigRange;
import net.jqwik.api.constraints.IntRange;
import org.postgresql.util.ByteConverter;

class RowEncoderTest {
    private static final String NINES = "99999999999999999999999999999999999999";

    @Property
    void theFastPathsAgreeWithValueText(@ForAll List<Long> values, @ForAll @IntRange(max = 18) int scale) {
        assertSameText(Type.BIGINT, values);
        assertSameText(Type.TIMESTAMP, values);
        List<BigInteger> wide = values.stream()
                .map(value -> BigInteger.valueOf(value).shiftLeft(scale % 2))
                .toList();
        assertSameText(Type.decimal(38, 2 * scale), wide);
        assertSameText(
                Type.UUID,
                values.stream().map(value -> WideVector.join(value * 31, value)).toList());
        for (long value : values) {
            BigDecimal number = BigDecimal.valueOf(value, (int) (value % 31));
            Type type = Type.numeric(scale);
            assertThat(new String(
                            encode(type, List.of(Numerics.pack(number)), false).getFirst(), StandardCharsets.UTF_8))
                    .isEqualTo(Numerics.number(Numerics.pack(number), type).toPlainString());
        }
        assertSameText(Type.DATE, values.stream().map(value -> value % 1000).toList());
        assertSameText(Type.BOOLEAN, values.stream().map(value -> value & 1).toList());
        assertSameText(
                Type.decimal(18, scale),
                values.stream().map(value -> value / 10).toList());
        assertSameText(
                Type.DOUBLE,
                values.stream()
                        .map(value -> value % 1_000_000_000_000_000L / Math.pow(10, scale % 9))
                        .toList());
        assertSameText(
                Type.DOUBLE, values.stream().map(Double::longBitsToDouble).toList());
    }

    @Example
    void everyHalfOfEightDigitsAndEverySecondOfTheDayIsRight() {
        assertSameText(
                Type.INTEGER,
                LongStream.range(0, 10_000).map(half -> half * 10_001).boxed().toList());
        assertSameText(
                Type.TIMESTAMP,
                LongStream.range(0, 86_400)
                        .map(second -> second * 1_000_000)
                        .boxed()
                        .toList());
    }

    @Property
    void binaryDecimalsAgreeWithTheJdbcDriver(
            @ForAll @BigRange(min = "-" + NINES, max = NINES) BigInteger unscaled,
            @ForAll @IntRange(max = 38) int scale) {
        BigDecimal value = new BigDecimal(unscaled, scale);
        byte[] ours = encode(Type.decimal(38, scale), List.of(unscaled), true).getFirst();
        assertThat(ByteConverter.numeric(ours)).isEqualTo(value);
        assertThat(BinaryDecimals.read(ByteBuffer.wrap(ByteConverter.numeric(value))))
                .isEqualTo(value);
    }

    private static void assertSameText(Type type, List<?> values) {
        assertThat(encode(type, values, false).stream().map(WireMessage::utf8).toList())
                .isEqualTo(values.stream()
                        .map(value -> ValueText.format(type, value))
                        .toList());
    }

    private static List<byte[]> encode(Type type, List<?> values, boolean binary) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        MessageWriter out = new MessageWriter(bytes);
        new RowEncoder(out, List.of(new Column("v", type, true)), new FormatCodes(new boolean[] {binary}), Zone.UTC)
                .write(Batch.ofRows(List.of(type), values.stream().map(List::of).toList()));
        out.flush();
        WireMessage stream = new WireMessage('D', bytes.toByteArray());
        List<byte[]> encoded = new ArrayList<>();
        while (encoded.size() < values.size()) {
            assertThat(stream.character()).isEqualTo('D');
            WireMessage row = new WireMessage('D', stream.bytes(stream.int32() - Integer.BYTES));
            assertThat(row.int16()).isOne();
            encoded.add(row.value());
        }
        return encoded;
    }
}
