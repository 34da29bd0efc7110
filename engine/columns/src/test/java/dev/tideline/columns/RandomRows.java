package dev.tideline.columns;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Batches whose columns, between them, reach every encoding and every width. */
public final class RandomRows {
    public static final List<Type> TYPES = List.of(Type.BIGINT, Type.DOUBLE, Type.TEXT, Type.decimal(38, 0));

    private static final long[] ODD_LONGS = {Long.MIN_VALUE, Long.MAX_VALUE, 0, -1, Long.MIN_VALUE / 2};
    private static final double[] ODD_DOUBLES = {
        0.0, -0.0, Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, Double.MIN_VALUE, -Double.MAX_VALUE
    };
    private static final String[] ODD_STRINGS = {"", "a", "é", "\uFFFD", "\uD83D\uDE00", "long ".repeat(20)};

    private RandomRows() {}

    public static Batch batch(Random random, int size) {
        List<Vector> columns = new ArrayList<>();
        for (Type type : TYPES) {
            Supplier<Object> source = source(type, random);
            double nullShare = new double[] {0, 0, 0.01, 0.5, 0.999, 1}[random.nextInt(6)];
            VectorBuilder builder = new VectorBuilder(type);
            for (int row = 0; row < size; row++) {
                builder.add(source.get());
            }
            boolean[] nulls = nullShare == 0 ? null : new boolean[size];
            for (int row = 0; nulls != null && row < size; row++) {
                nulls[row] = random.nextDouble() < nullShare;
            }
            columns.add(masked(builder.build(), nulls));
        }
        return new Batch(size, columns);
    }

    public static List<List<Object>> rows(List<Batch> batches) {
        return batches.stream()
                .flatMap(batch -> IntStream.range(0, batch.size()).mapToObj(batch::row))
                .toList();
    }

    /** Real vectors have junk under their NULLs, so these do too. */
    private static Vector masked(Vector vector, boolean[] nulls) {
        return switch (vector) {
            case LongVector longs -> new LongVector(longs.values(), nulls, longs.size());
            case DoubleVector doubles -> new DoubleVector(doubles.values(), nulls, doubles.size());
            case WideVector wide -> new WideVector(wide.high(), wide.low(), nulls, wide.size());
            case TextVector text -> new TextVector(text.codes(), text.dictionary(), nulls, text.size());
        };
    }

    private static Supplier<Object> source(Type type, Random random) {
        int shift = random.nextInt(Long.SIZE);
        int style = random.nextInt(4);
        long base = random.nextLong();
        double divisor = Math.powExact(10L, random.nextInt(17));
        return switch (type.layout()) {
            case LONG ->
                () -> switch (style) {
                    case 0 -> base + (random.nextLong() >>> shift);
                    case 1 -> (random.nextLong() >> Math.max(shift, 21)) * 1_000_000;
                    case 2 -> ODD_LONGS[random.nextInt(1 + shift % ODD_LONGS.length)];
                    default -> base;
                };
            case DOUBLE ->
                () -> switch (style) {
                    case 0 -> ODD_DOUBLES[random.nextInt(1 + shift % ODD_DOUBLES.length)];
                    case 1 -> Double.longBitsToDouble(random.nextLong());
                    default -> (random.nextLong() >>> Math.max(shift, 12)) / divisor * (random.nextBoolean() ? 1 : -1);
                };
            case TEXT ->
                () -> ODD_STRINGS[random.nextInt(ODD_STRINGS.length - style % 2)]
                        + (style == 0 ? "" : random.nextLong() >>> shift);
            case WIDE -> () -> new BigInteger(2 * shift, random).multiply(BigInteger.valueOf(random.nextInt(3) - 1));
        };
    }
}
