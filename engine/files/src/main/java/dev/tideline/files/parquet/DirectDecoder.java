package dev.tideline.files.parquet;

import static java.util.Objects.requireNonNull;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.files.parquet.ParquetFile.Field;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** Decodes whole runs of a page at once, for the usual columns: flat, plain or with a dictionary, and stored as we hold them. */
final class DirectDecoder implements ColumnDecoder {
    private static final Set<String> ENCODINGS =
            Set.of("PLAIN", "PLAIN_DICTIONARY", "RLE_DICTIONARY", "RLE", "BIT_PACKED");
    private static final Dictionary ONLY_EMPTY = new Dictionary(new byte[0], new int[2], 1);

    private final ChunkPages pages;
    private final Type type;
    private final boolean isOptional;
    private final boolean isNarrow;
    private final @Nullable Vector dictionary;
    private int leftInPage;
    private @Nullable RunsAndBits levels;
    private @Nullable RunsAndBits codes;
    private ByteBuffer plain = ByteBuffer.allocate(0);
    private int[] scratch = {};

    DirectDecoder(ChunkPages pages, Field field, Type type) throws IOException {
        this.pages = pages;
        this.type = type;
        this.isOptional = field.definition() > 0;
        this.isNarrow = field.schema().getType() == org.apache.parquet.format.Type.INT32;
        DictionaryPage page = pages.readDictionaryPage();
        this.dictionary = page == null ? null : plain(buffer(page.getBytes()), page.getDictionarySize());
    }

    static boolean suits(ParquetFile file, RowGroup group, Field field, Type target) throws IOException {
        return ParquetTypes.isStoredAsHeld(file, field, target)
                && requireNonNull(ParquetFile.chunk(group, field).getEncodings()).stream()
                        .allMatch(encoding -> ENCODINGS.contains(String.valueOf(encoding)));
    }

    @Override
    public Vector next(int rows) throws IOException {
        scratch = scratch.length < rows ? new int[rows] : scratch;
        List<Vector> runs = new ArrayList<>();
        boolean[] nulls = null;
        for (int row = 0, count; row < rows; row += count) {
            if (leftInPage == 0) {
                nextPage();
            }
            count = Math.min(leftInPage, rows - row);
            leftInPage -= count;
            int present = count;
            if (levels != null && !levels.skipRun(1, count)) {
                levels.read(scratch, 0, count);
                nulls = nulls == null ? new boolean[rows] : nulls;
                for (int index = 0; index < count; index++) {
                    nulls[row + index] = scratch[index] == 0;
                    present -= scratch[index] == 0 ? 1 : 0;
                }
            }
            if (present > 0) {
                runs.add(codes == null ? plain(plain, present) : coded(codes, present));
            }
        }
        return spread(runs, nulls, rows);
    }

    /** Lays the values end to end, and then moves each to its row. */
    private Vector spread(List<Vector> runs, boolean @Nullable [] nulls, int rows) {
        if (runs.isEmpty()) {
            return type.equals(Type.TEXT)
                    ? new TextVector(new int[rows], ONLY_EMPTY, nulls, rows)
                    : Batches.nulls(type, rows);
        }
        Vector values = runs.size() == 1 ? runs.getFirst() : joined(runs);
        if (nulls == null || values.size() == rows) {
            return values;
        }
        for (int row = 0, next = 0; row < rows; row++) {
            scratch[row] = Math.min(next, values.size() - 1);
            next += nulls[row] ? 0 : 1;
        }
        return switch (values.gather(scratch, rows)) {
            case LongVector longs -> new LongVector(longs.values(), nulls, rows);
            case DoubleVector doubles -> new DoubleVector(doubles.values(), nulls, rows);
            case WideVector wide -> new WideVector(wide.high(), wide.low(), nulls, rows);
            case TextVector text -> new TextVector(text.codes(), text.dictionary(), nulls, rows);
        };
    }

    private static Vector joined(List<Vector> runs) {
        return Batches.concatenate(runs.stream()
                        .map(run -> new Batch(run.size(), List.of(run)))
                        .toList())
                .column(0);
    }

    private Vector coded(RunsAndBits source, int count) throws IOException {
        source.read(scratch, 0, count);
        Vector entries = requireNonNull(dictionary, "a column lacks its dictionary");
        int size = entries.size();
        for (int index = 0; index < count; index++) {
            ParquetFile.require(scratch[index] >= 0 && scratch[index] < size, "an index is outside its dictionary");
        }
        return entries.gather(scratch, count);
    }

    private Vector plain(ByteBuffer in, int count) {
        if (type.equals(Type.TEXT)) {
            return texts(in, count);
        }
        ByteBuffer own = in.slice(in.position(), Math.multiplyExact(count, isNarrow ? Integer.BYTES : Long.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN);
        in.position(in.position() + own.remaining());
        if (type.equals(Type.DOUBLE)) {
            double[] values = new double[count];
            own.asDoubleBuffer().get(values);
            return new DoubleVector(values, null, count);
        }
        long[] values = new long[count];
        if (isNarrow) {
            for (int index = 0; index < count; index++) {
                values[index] = own.getInt(index * Integer.BYTES);
            }
        } else {
            own.asLongBuffer().get(values);
        }
        requireInRange(values);
        return new LongVector(values, null, count);
    }

    private void requireInRange(long[] values) {
        if (type.equals(isNarrow ? Type.INTEGER : Type.BIGINT)) {
            return;
        }
        long least = 0;
        long greatest = 0;
        for (long value : values) {
            least = Math.min(least, value);
            greatest = Math.max(greatest, value);
        }
        ParquetTypes.requireInRange(type, least);
        ParquetTypes.requireInRange(type, greatest);
    }

    private static Vector texts(ByteBuffer in, int count) {
        int[] offsets = new int[count + 1];
        for (int index = 0, at = in.position(); index < count; index++) {
            int length = in.getInt(at);
            at = Objects.checkFromIndexSize(at + Integer.BYTES, length, in.limit()) + length;
            offsets[index + 1] = offsets[index] + length;
        }
        byte[] bytes = new byte[offsets[count]];
        for (int index = 0; index < count; index++) {
            in.get(bytes, offsets[index], in.getInt());
            Utf8.check(bytes, offsets[index], offsets[index + 1]);
        }
        return TextVector.oneForEachRow(new Dictionary(bytes, offsets, count), null);
    }

    private void nextPage() throws IOException {
        DataPage page = requireNonNull(pages.readPage(), "a column has too few rows");
        leftInPage = page.getValueCount();
        Encoding encoding;
        if (page instanceof DataPageV2 second) {
            ByteBuffer definitions = buffer(second.getDefinitionLevels());
            levels = isOptional ? take(definitions, definitions.remaining(), 1) : null;
            plain = buffer(second.getData());
            encoding = second.getDataEncoding();
        } else {
            DataPageV1 first = (DataPageV1) page;
            if (isOptional && first.getDlEncoding() != Encoding.RLE) {
                throw new UnsupportedOperationException(
                        "levels in the encoding " + first.getDlEncoding() + " are not supported");
            }
            plain = buffer(first.getBytes());
            levels = isOptional ? take(plain, plain.getInt(), 1) : null;
            encoding = first.getValueEncoding();
        }
        ParquetFile.require(
                encoding == Encoding.PLAIN || encoding.usesDictionary(), "a page's encoding is not among its column's");
        codes = null;
        if (encoding.usesDictionary() && plain.hasRemaining()) {
            int width = plain.get();
            codes = take(plain, plain.remaining(), width);
        }
    }

    private static RunsAndBits take(ByteBuffer in, int length, int width) throws IOException {
        int from = in.arrayOffset() + in.position();
        in.position(in.position() + length);
        return new RunsAndBits(in.array(), from, from + length, width);
    }

    private static ByteBuffer buffer(BytesInput bytes) throws IOException {
        return bytes.toInputStream().slice(Math.toIntExact(bytes.size())).order(ByteOrder.LITTLE_ENDIAN);
    }
}
