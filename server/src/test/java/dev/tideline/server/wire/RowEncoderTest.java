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
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

    @Property
    void decimalsThatFitALongAgreeWithTheJdbcDriver(@ForAll long digits, @ForAll @IntRange(max = 18) int scale) {
        long unscaled = digits / 10 / (scale % 2 == 0 ? 1 : 10_000) * (scale % 2 == 0 ? 1 : 10_000);
        assertThat(ByteConverter.numeric(
                        encode(Type.decimal(18, scale), List.of(unscaled), true).getFirst()))
                .isEqualTo(BigDecimal.valueOf(unscaled, scale));
        assertThat(ByteConverter.numeric(encode(Type.decimal(38, scale), List.of(BigInteger.valueOf(digits)), true)
                        .getFirst()))
                .isEqualTo(BigDecimal.valueOf(digits, scale));
    }

    @Example
    void daysAndTimesFromBeforeTheFirstYearToBeyondTheLastAreRight() {
        List<Long> days = LongStream.iterate(-720_000, day -> day < 2_940_000, day -> day + 97)
                .boxed()
                .toList();
        assertSameText(Type.DATE, days);
        assertSameText(Type.DATE, List.of(-719_163L, -719_162L, 2_932_896L, 2_932_897L));
        List<Long> times =
                days.stream().map(day -> day * 86_400_000_000L + day * 7919).toList();
        assertSameText(Type.TIMESTAMP, times);
        assertSameText(Type.TIMESTAMPTZ, times);
    }

    @Property(tries = 40)
    void rowsOfMixedColumnsHaveEachValueInItsPlace(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Type> kinds =
                List.of(Type.BIGINT, Type.TEXT, Type.DOUBLE, Type.TIMESTAMP, Type.numeric(2), Type.decimal(12, 3));
        List<Type> types = Stream.generate(() -> kinds.get(random.nextInt(kinds.size())))
                .limit(random.nextInt(4) == 0 ? 1100 : random.nextInt(9))
                .toList();
        boolean[] binary = new boolean[types.size()];
        IntStream.range(0, binary.length).forEach(column -> binary[column] = random.nextInt(3) == 0);
        Batch batch = Batch.ofRows(
                types,
                Stream.generate(() -> types.stream()
                                .map(type -> anyValue(type, random))
                                .toList())
                        .limit(random.nextInt(1, 9000 / (1 + types.size())))
                        .toList());
        ByteArrayOutputStream actual = new ByteArrayOutputStream();
        MessageWriter out = new MessageWriter(actual);
        List<Column> columns =
                types.stream().map(type -> new Column("v", type, true)).toList();
        new RowEncoder(out, columns, new FormatCodes(binary), Zone.UTC).write(batch);
        out.flush();

        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        MessageWriter plain = new MessageWriter(expected);
        for (int row = 0; row < batch.size(); row++) {
            plain.begin('D').int16(types.size());
            for (int column = 0; column < types.size(); column++) {
                byte[] text = ValueText.utf8(types.get(column), batch.column(column), row);
                if (text == null) {
                    plain.int32(-1);
                } else if (binary[column]) {
                    types.get(column).writeBinary(batch.column(column), row, plain);
                } else {
                    plain.value(text, 0, text.length);
                }
            }
            plain.end();
        }
        plain.flush();
        assertThat(Arrays.mismatch(actual.toByteArray(), expected.toByteArray()))
                .isEqualTo(-1);
    }

    private static Object anyValue(Type type, SplittableRandom random) {
        long number = random.nextLong() >> random.nextInt(64);
        if (random.nextInt(7) == 0) {
            return null;
        }
        return switch (type.kind()) {
            case BIGINT -> number;
            case TEXT -> "é".repeat(random.nextInt(random.nextInt(300) == 0 ? 100_000 : 30));
            case DOUBLE -> number / 1000.0;
            case TIMESTAMP, DECIMAL -> number % 1_000_000_000_000L;
            default -> Numerics.pack(BigDecimal.valueOf(number, 2));
        };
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
