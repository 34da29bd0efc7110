package dev.tideline.columns;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** Joins, cuts, measures and fills batches. */
public final class Batches {
    private static final int MOST_BYTES_AHEAD = 8 << 20;

    /** A smaller dictionary is not worth a look at which of its entries are used. */
    private static final int LEAST_UNEVEN_BYTES = 64 << 10;

    /** Less than this is what any array of texts begins with. */
    private static final int LEAST_SPARE_BYTES = 4 << 10;

    private Batches() {}

    /** The rows of one or more batches with the same columns, in order. */
    public static Batch concatenate(List<Batch> batches) {
        return concatenate(batches, DictionaryBuilder::allowingRepeats);
    }

    /** Holds each text once in the columns that have few, so that their rows can be scattered without touching any text. */
    public static Batch concatenateFindingFew(List<Batch> batches) {
        return concatenate(batches, DictionaryBuilder::findingFew);
    }

    /** Slower, but holds each text once, however many of the batches use it. */
    public static Batch concatenateWithoutRepeats(List<Batch> batches) {
        return concatenate(batches, DictionaryBuilder::new);
    }

    private static Batch concatenate(List<Batch> batches, Supplier<DictionaryBuilder> dictionaries) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        int size = 0;
        for (Batch batch : batches) {
            size = Math.addExact(size, batch.size());
        }
        List<Vector> columns = new ArrayList<>();
        for (int column = 0; column < batches.getFirst().columns().size(); column++) {
            Cancellation.checkBeforeAllocating();
            columns.add(concatenate(column(batches, column), size, dictionaries));
        }
        return new Batch(size, columns);
    }

    /** One column of each batch. */
    public static List<Vector> column(List<Batch> batches, int column) {
        List<Vector> parts = new ArrayList<>(batches.size());
        for (Batch batch : batches) {
            parts.add(batch.column(column));
        }
        return parts;
    }

    public static Batch slice(Batch batch, int from, int count) {
        if (from == 0 && count == batch.size()) {
            return batch;
        }
        Cancellation.checkBeforeAllocating();
        List<Vector> columns = new ArrayList<>(batch.columns().size());
        for (Vector column : batch.columns()) {
            columns.add(slice(column, from, count));
        }
        return new Batch(count, columns);
    }

    /** The same rows in arrays of their own, for keeping when the originals may be reused. Dictionaries are shared. */
    public static Batch copy(Batch batch) {
        return new Batch(
                batch.size(),
                batch.columns().stream()
                        .map(column -> slice(column, 0, batch.size()))
                        .toList());
    }

    /**
     * The same rows, without dictionaries that they hardly use. A few rows that are kept for long would otherwise keep
     * alive far more than {@link #bytes} charges for.
     */
    public static Batch trimmed(Batch batch) {
        return new Batch(
                batch.size(), batch.columns().stream().map(Batches::trimmed).toList());
    }

    public static Vector trimmed(Vector column) {
        if (!(column instanceof TextVector text) || text.dictionary().size() <= 2L * text.size()) {
            return column;
        }
        DictionaryBuilder used = DictionaryBuilder.allowingRepeats();
        int[] codes = new int[text.size()];
        used.addAll(text, codes, 0);
        return new TextVector(codes, used.build(), text.nulls(), text.size());
    }

    public static Vector slice(Vector vector, int from, int count) {
        int to = from + count;
        boolean[] nulls = vector.nulls() == null ? null : Arrays.copyOfRange(vector.nulls(), from, to);
        return switch (vector) {
            case LongVector longs -> new LongVector(Arrays.copyOfRange(longs.values(), from, to), nulls, count);
            case DoubleVector doubles -> new DoubleVector(Arrays.copyOfRange(doubles.values(), from, to), nulls, count);
            case WideVector wide ->
                new WideVector(
                        Arrays.copyOfRange(wide.high(), from, to),
                        Arrays.copyOfRange(wide.low(), from, to),
                        nulls,
                        count);
            case TextVector text ->
                new TextVector(Arrays.copyOfRange(text.codes(), from, to), text.dictionary(), nulls, count);
        };
    }

    /** The first so many values, in the same arrays. */
    public static Vector first(Vector vector, int count) {
        return switch (vector) {
            case LongVector longs -> new LongVector(longs.values(), longs.nulls(), count);
            case DoubleVector doubles -> new DoubleVector(doubles.values(), doubles.nulls(), count);
            case WideVector wide -> new WideVector(wide.high(), wide.low(), wide.nulls(), count);
            case TextVector text -> new TextVector(text.codes(), text.dictionary(), text.nulls(), count);
        };
    }

    /** Roughly the memory that the rows need. A dictionary larger than the batch counts in part, as it is shared. */
    public static long bytes(Batch batch) {
        return 64L * (1 + batch.columns().size()) + rowBytes(batch);
    }

    /** What it costs to keep this very batch. Texts that were worked out lie in an array that may be twice as long as they. */
    public static long heldBytes(Batch batch) {
        long bytes = bytes(batch);
        for (Vector column : batch.columns()) {
            if (column instanceof TextVector text && text.dictionary().spareBytes() >= LEAST_SPARE_BYTES) {
                Dictionary texts = text.dictionary();
                bytes += texts.spareBytes() * Math.min(text.size(), texts.size()) / Math.max(1, texts.size());
            }
        }
        return bytes;
    }

    /** Like {@link #bytes}, without what the batch would need even if it were empty. */
    public static long rowBytes(Batch batch) {
        long bytes = 0;
        for (Vector column : batch.columns()) {
            bytes += bytes(column);
        }
        return bytes;
    }

    /** Like {@link #rowBytes}, but a text counts in every row that has it. Go by this before {@link Batch#row} is called for many rows. */
    public static long writtenOutBytes(Batch batch) {
        long bytes = 0;
        for (Vector column : batch.columns()) {
            bytes += column instanceof TextVector text
                    ? (long) text.size() * Integer.BYTES + text.writtenOutBytes()
                    : bytes(column);
        }
        return bytes;
    }

    public static long writtenOutBytes(List<Batch> batches) {
        return batches.stream().mapToLong(Batches::writtenOutBytes).sum();
    }

    /** The part of {@link #rowBytes} that its columns of text take. */
    public static long textBytes(Batch batch) {
        long bytes = 0;
        for (Vector column : batch.columns()) {
            bytes += column instanceof TextVector ? bytes(column) : 0;
        }
        return bytes;
    }

    public static long bytes(Vector column) {
        long size = column.size();
        return (column.nulls() == null ? 0 : size)
                + switch (column) {
                    case LongVector _, DoubleVector _ -> size * Long.BYTES;
                    case WideVector _ -> size * 2 * Long.BYTES;
                    case TextVector text -> size * Integer.BYTES + share(text);
                };
    }

    public static Vector nulls(Type type, int count) {
        return constant(type, null, count);
    }

    /** A value, boxed as {@link Type.Layout} describes or null, in every row. */
    public static Vector constant(Type type, Object value, int count) {
        VectorBuilder one = new VectorBuilder(type);
        one.add(value);
        return one.build().gather(new int[count], count);
    }

    /** Its rows' part of the dictionary. A filter or a sort may have picked just those whose texts are far above the average. */
    private static long share(TextVector text) {
        Dictionary dictionary = text.dictionary();
        long whole = dictionary.usedBytes();
        if (text.size() >= dictionary.size()) {
            return whole;
        }
        long average = whole * text.size() / dictionary.size();
        return whole < LEAST_UNEVEN_BYTES || text.fitsWrittenOut(2 * average)
                ? average
                : Math.max(average, bytesWithoutRepeats(text));
    }

    private static long bytesWithoutRepeats(TextVector text) {
        BitSet used = new BitSet();
        Arrays.stream(text.codes(), 0, text.size()).forEach(used::set);
        return used.stream().mapToLong(text.dictionary()::length).sum();
    }

    private static Vector concatenate(List<Vector> parts, int size, Supplier<DictionaryBuilder> dictionaries) {
        boolean[] nulls = null;
        for (Vector part : parts) {
            if (part.nulls() != null) {
                nulls = copy(parts, Vector::nulls, new boolean[size]);
                break;
            }
        }
        return switch (parts.getFirst()) {
            case LongVector _ ->
                new LongVector(copy(parts, part -> ((LongVector) part).values(), new long[size]), nulls, size);
            case DoubleVector _ ->
                new DoubleVector(copy(parts, part -> ((DoubleVector) part).values(), new double[size]), nulls, size);
            case WideVector _ ->
                new WideVector(
                        copy(parts, part -> ((WideVector) part).high(), new long[size]),
                        copy(parts, part -> ((WideVector) part).low(), new long[size]),
                        nulls,
                        size);
            case TextVector _ -> concatenateText(parts, nulls, size, dictionaries);
        };
    }

    private static TextVector concatenateText(
            List<Vector> parts, boolean[] nulls, int size, Supplier<DictionaryBuilder> dictionaries) {
        Dictionary first = ((TextVector) parts.getFirst()).dictionary();
        int[] codes = new int[size];
        if (parts.stream().allMatch(part -> ((TextVector) part).dictionary() == first)) {
            return new TextVector(copy(parts, part -> ((TextVector) part).codes(), codes), first, nulls, size);
        }
        DictionaryBuilder merged = dictionaries.get();
        long entries = 0;
        long length = 0;
        for (Vector part : parts) {
            Dictionary its = ((TextVector) part).dictionary();
            entries += Math.min(part.size(), its.size());
            length += share((TextVector) part);
        }
        merged.makeRoom((int) entries, (int) Math.min(length, MOST_BYTES_AHEAD));
        if (length > MOST_BYTES_AHEAD) {
            merged.expect(mostTextBytes(parts));
        }
        int at = 0;
        for (Vector part : parts) {
            merged.addAll((TextVector) part, codes, at);
            at += part.size();
        }
        return new TextVector(codes, merged.build(), nulls, size);
    }

    /** About the most that the parts' texts take together. It is never more than their dictionaries take now. */
    private static long mostTextBytes(List<Vector> parts) {
        Map<Dictionary, Long> used = new IdentityHashMap<>();
        for (Vector part : parts) {
            TextVector text = (TextVector) part;
            long bytes = text.writtenOutBytes();
            // A stretch of a dictionary may be copied with some entries that no row uses.
            used.merge(text.dictionary(), bytes + bytes / 4, Long::sum);
        }
        return used.entrySet().stream()
                .mapToLong(each -> Math.min(each.getKey().usedBytes(), each.getValue()))
                .sum();
    }

    private static <A> A copy(List<Vector> parts, Function<Vector, A> array, A target) {
        int at = 0;
        for (Vector part : parts) {
            A source = array.apply(part);
            if (source != null) {
                System.arraycopy(source, 0, target, at, part.size());
            }
            at += part.size();
        }
        return target;
    }
}
