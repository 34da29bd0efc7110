package dev.tideline.operators.samples;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.plan.Plan;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rows full of awkward values, and batches that hold them in awkward ways. */
public final class RandomRows {
    public static final Type WIDE = Type.decimal(38, 2);
    public static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT, Type.DOUBLE, WIDE, Type.BIGINT);

    private static final List<Object> LONGS = List.of(0L, 1L, -1L, Long.MIN_VALUE, Long.MAX_VALUE, 1L << 32, 70_000L);
    private static final List<Object> DOUBLES = List.of(
            0.0,
            -0.0,
            Double.NaN,
            Double.longBitsToDouble(0xFFF8_0000_0000_0001L),
            -1.5,
            Double.NEGATIVE_INFINITY,
            Double.POSITIVE_INFINITY,
            Double.MIN_VALUE);
    private static final List<Object> TEXTS =
            List.of("", "\0", "a", "seven 7", "seven 7\0", "seven 7 and more", "seven 7 and mord", "é", "\uFFFD", "😀");
    private static final List<Object> WIDES = List.of(
            BigInteger.ZERO,
            BigInteger.ONE.negate(),
            BigInteger.ONE.shiftLeft(63),
            BigInteger.ONE.shiftLeft(64),
            BigInteger.ONE.shiftLeft(64).subtract(BigInteger.ONE),
            BigInteger.TEN.pow(37).negate());

    private final Random random;

    public RandomRows(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    public int below(int bound) {
        return random.nextInt(bound);
    }

    public boolean coin() {
        return random.nextBoolean();
    }

    public <T> T oneOf(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    public List<Type> types(int count) {
        return Stream.generate(() -> oneOf(TYPES)).limit(count).toList();
    }

    /** Rows whose columns each take a few edge values, so that many rows are equal. */
    public List<List<Object>> awkward(List<Type> types, int count) {
        List<IntFunction<Object>> columns = new ArrayList<>();
        for (Type type : types) {
            List<Object> edges = edges(type);
            List<Object> values = new ArrayList<>(edges.subList(0, 1 + below(coin() ? 3 : edges.size())));
            if (coin()) {
                values.add(null);
            }
            columns.add(_ -> oneOf(values));
        }
        return rows(columns, count);
    }

    /** Rows whose columns are dense, sparse or drifting, and may meet a NULL or an outlier only late. */
    public List<List<Object>> varied(List<Type> types, int count) {
        List<IntFunction<Object>> columns = new ArrayList<>();
        for (Type type : types) {
            int distinct = oneOf(List.of(3, 200, 20_000));
            long stride = oneOf(List.of(1L, 1L, 1000L, 1L << 33));
            long start = oneOf(List.of(0L, 0L, -50L, Long.MAX_VALUE - 100, 1L << 40));
            int drift = below(3) - 1;
            int calmRows = below(2 * count + 1);
            List<Object> surprises = Arrays.asList(null, coin() ? null : oneOf(edges(type)));
            columns.add(row -> row > calmRows && below(50) == 0
                    ? oneOf(surprises)
                    : box(type, start + stride * (below(distinct) + drift * (row / 4))));
        }
        return rows(columns, count);
    }

    public List<List<Object>> any(List<Type> types, int few, int many) {
        return coin() ? awkward(types, below(few + 1)) : varied(types, below(many + 1));
    }

    /** Cuts rows into batches, some empty, some sharing dictionaries, with rubbish wherever it is allowed. */
    public List<Batch> batches(List<Type> types, List<List<Object>> rows) {
        List<Batch> batches = new ArrayList<>();
        for (int from = 0; from < rows.size(); ) {
            int to = Math.min(rows.size(), from + below(rows.size() + 1));
            Batch segment = Batch.ofRows(types, rows.subList(from, to));
            if (coin()) {
                // Concatenating merges dictionaries, so that equal strings share a code.
                segment = Batches.concatenate(List.of(segment, Batch.ofRows(types, List.of())));
            }
            int largest = 1 + segment.size() / oneOf(List.of(1, 4, 50));
            for (int at = 0; at < segment.size(); ) {
                int count = Math.min(segment.size() - at, below(largest + 1));
                batches.add(withRubbish(segment, at, count));
                at += count;
            }
            from = to;
        }
        return batches;
    }

    public static Plan input(List<Type> types) {
        return new Plan.RemoteSource(
                0, types.stream().map(type -> new Column("c", type, true)).toList());
    }

    /** The one row that stands for all that SQL holds equal to this one. */
    public static List<Object> canonical(List<Object> row) {
        List<Object> canonical = new ArrayList<>(row);
        canonical.replaceAll(value -> value instanceof Double real ? (Object) (real + 0.0) : value);
        return canonical;
    }

    public static Map<List<Object>, Integer> bag(List<List<Object>> rows) {
        Map<List<Object>, Integer> bag = new HashMap<>();
        rows.forEach(row -> bag.merge(row, 1, Integer::sum));
        return bag;
    }

    /** Arrays run on past the size, and the values under NULLs differ. */
    private Batch withRubbish(Batch segment, int from, int count) {
        int[] rows = IntStream.range(0, count + 2)
                .map(i -> i < count ? from + i : below(segment.size()))
                .toArray();
        List<Vector> columns = new ArrayList<>();
        for (Vector column : segment.gather(rows, rows.length).columns()) {
            for (int row = 0; row < count; row++) {
                if (column.isNull(row)) {
                    switch (column) {
                        case LongVector longs -> longs.values()[row] = coin() ? below(2) : random.nextLong();
                        case DoubleVector doubles -> doubles.values()[row] = below(2);
                        case WideVector wide -> wide.low()[row] = below(2);
                        case TextVector text ->
                            text.codes()[row] = below(text.dictionary().size());
                    }
                }
            }
            columns.add(
                    switch (column) {
                        case LongVector longs -> new LongVector(longs.values(), longs.nulls(), count);
                        case DoubleVector doubles -> new DoubleVector(doubles.values(), doubles.nulls(), count);
                        case WideVector wide -> new WideVector(wide.high(), wide.low(), wide.nulls(), count);
                        case TextVector text -> new TextVector(text.codes(), text.dictionary(), text.nulls(), count);
                    });
        }
        return new Batch(count, columns);
    }

    private static List<List<Object>> rows(List<IntFunction<Object>> columns, int count) {
        List<List<Object>> rows = new ArrayList<>();
        for (int row = 0; row < count; row++) {
            List<Object> values = new ArrayList<>();
            for (IntFunction<Object> column : columns) {
                values.add(column.apply(row));
            }
            rows.add(values);
        }
        return rows;
    }

    private static List<Object> edges(Type type) {
        return switch (type.layout()) {
            case LONG -> LONGS;
            case DOUBLE -> DOUBLES;
            case TEXT -> TEXTS;
            case WIDE -> WIDES;
        };
    }

    private static Object box(Type type, long number) {
        return switch (type.layout()) {
            case LONG -> Long.valueOf(number);
            case DOUBLE -> Double.valueOf(number / 8.0);
            case TEXT -> number % 2 == 0 ? Long.toString(number) : "a longer shared prefix " + number;
            case WIDE -> BigInteger.valueOf(number).shiftLeft(number % 2 == 0 ? 0 : 30);
        };
    }
}
