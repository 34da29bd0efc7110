package dev.tideline.operators.scan;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Plan;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A segment of awkward values, with columns of every encoding and any width. Column 0 numbers the rows. */
final class RandomTable {
    static final List<Type> TYPES =
            List.of(Type.BIGINT, Type.BIGINT, Type.INTEGER, Type.BOOLEAN, Type.DOUBLE, Type.TEXT, Type.decimal(38, 2));
    private static final double[] ODD_DOUBLES = {
        0.0, -0.0, Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, Double.MIN_VALUE, -Double.MAX_VALUE
    };
    private static final String[] ODD_STRINGS = {"", "a", "ab", "b", "é", "\uFFFD", "\uD83D\uDE00", "z"};

    final Batch rows;
    final SegmentReader segment;
    private final Random random;
    private final List<Supplier<Object>> sources = new ArrayList<>();

    RandomTable(Random random, int size) {
        this.random = random;
        List<Vector> columns = new ArrayList<>();
        for (Type type : TYPES) {
            Supplier<Object> source = source(type);
            sources.add(source);
            columns.add(Vector.of(
                    type,
                    columns.isEmpty()
                            ? IntStream.range(0, size)
                                    .mapToObj(row -> (long) row)
                                    .toList()
                            : values(source, size)));
        }
        rows = new Batch(size, columns);
        EncodedSegment encoded = SegmentWriter.encode(TYPES, List.of(rows));
        segment = SegmentReader.of(encoded.bytes(), encoded.checksum());
    }

    static Plan.Scan scan(List<Type> types, List<Integer> ordinals) {
        List<Column> columns =
                types.stream().map(type -> new Column("c", type, true)).toList();
        return new Plan.Scan(new Table(1, "t", columns, List.of(), 1), ordinals);
    }

    /** A value that is in the column, or near those that are, or of any size; now and then null. */
    Object constant(int column) {
        return switch (random.nextInt(4)) {
            case 0 -> sources.get(column).get();
            case 1 -> source(TYPES.get(column)).get();
            default -> rows.column(column).get(random.nextInt(rows.size()));
        };
    }

    private List<Object> values(Supplier<Object> source, int size) {
        List<Object> values = new ArrayList<>();
        IntStream.range(0, size).forEach(_ -> values.add(source.get()));
        if (random.nextInt(4) == 0) {
            values.sort(Values::compare);
        }
        double nullShare = new double[] {0, 0, 0.001, 0.3, 1}[random.nextInt(5)];
        int firstNull = random.nextBoolean() ? 0 : random.nextInt(size);
        for (int row = firstNull; row < size; row++) {
            if (random.nextDouble() < nullShare) {
                values.set(row, null);
            }
        }
        return values;
    }

    private Supplier<Object> source(Type type) {
        int shift = random.nextInt(Long.SIZE);
        int style = random.nextInt(3);
        long base = random.nextLong();
        return () -> switch (type.kind()) {
            case BOOLEAN -> (Object) (long) random.nextInt(2);
            case INTEGER -> (Object) (long) (random.nextInt() >> shift / 2);
            case BIGINT ->
                (Object)
                        switch (style) {
                            case 0 -> base + (random.nextLong() >>> shift);
                            case 1 -> (random.nextLong() >> Math.max(shift, 21)) * 1_000_000;
                            default -> (base < 0 ? Long.MIN_VALUE : 0) ^ random.nextLong() >> shift;
                        };
            case DOUBLE ->
                (Object)
                        switch (style) {
                            case 0 -> Math.rint(random.nextGaussian() * shift) / 100;
                            case 1 -> random.nextGaussian();
                            default -> ODD_DOUBLES[random.nextInt(ODD_DOUBLES.length)];
                        };
            case TEXT ->
                ODD_STRINGS[random.nextInt(ODD_STRINGS.length)] + (style == 0 ? "" : random.nextLong() >>> shift);
            default -> new BigInteger(2 * shift, random).multiply(BigInteger.valueOf(random.nextInt(3) - 1));
        };
    }
}
