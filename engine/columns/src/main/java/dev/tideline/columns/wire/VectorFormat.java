package dev.tideline.columns.wire;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.DictionaryBuilder;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import java.util.ArrayList;
import java.util.List;

/** Batches on the wire: whole arrays at a time, and of a dictionary only the entries in use. */
final class VectorFormat {
    private static final Type.Layout[] LAYOUTS = Type.Layout.values();
    private static final int ROWS_PER_PADDING_BYTE = 64;

    /** Forms that only a {@link PageDealer} writes, in place of a layout. The first three take no bytes for a row. */
    static final int ZEROS = 0x40;

    static final int ONES = ZEROS + 1;
    static final int NULL_TEXTS = ZEROS + 2;

    /** A string for each row. Since a page never changes, they are read where they lie. */
    static final int TEXTS_IN_PLACE = ZEROS + 3;

    /** The same, after a hash for each. */
    static final int HASHED_TEXTS = ZEROS + 4;

    private VectorFormat() {}

    static void writeBatch(WireWriter out, Batch batch) {
        writeHeader(out, batch.size(), batch.columns().size());
        for (Vector column : batch.columns()) {
            write(out, column, batch.size());
        }
    }

    static Batch readBatch(WireReader in) {
        int size = in.readBelow(Integer.MAX_VALUE);
        int width = in.readCount();
        in.skip(padding(size, width));
        List<Vector> columns = new ArrayList<>();
        for (int left = width; left > 0; left--) {
            columns.add(read(in, size));
        }
        return new Batch(size, columns);
    }

    static void write(WireWriter out, Vector vector) {
        out.writeUnsigned(vector.size());
        write(out, vector, vector.size());
    }

    static Vector read(WireReader in) {
        return read(in, in.readCount());
    }

    /** What the {@link Codec} of batches writes before the first column. */
    static byte[] headerOfBatch(int size, int columns) {
        WireWriter out = new WireWriter();
        // The batch is not null.
        out.writeBoolean(true);
        writeHeader(out, size, columns);
        return out.toBytes();
    }

    private static void writeHeader(WireWriter out, int size, int columns) {
        out.writeUnsigned(size);
        out.writeUnsigned(columns);
        for (int left = padding(size, columns); left > 0; left--) {
            out.writeByte(0);
        }
    }

    /** Rows without columns take some room too, or a few bytes could claim billions, and steps allocate for each row. */
    private static int padding(int size, int columns) {
        return columns == 0 ? size / ROWS_PER_PADDING_BYTE : 0;
    }

    static void write(WireWriter out, Vector vector, int size) {
        out.writeBoolean(vector.nulls() != null);
        if (vector.nulls() != null) {
            out.writeBits(vector.nulls(), size);
        }
        out.writeByte(formOf(vector));
        switch (vector) {
            case LongVector longs -> out.writeLongs(longs.values(), size);
            case DoubleVector doubles -> out.writeDoubles(doubles.values(), size);
            case WideVector wide -> {
                out.writeLongs(wide.high(), size);
                out.writeLongs(wide.low(), size);
            }
            case TextVector text -> writeText(out, text, size);
        }
    }

    static int formOf(Vector vector) {
        return vector.layout().ordinal();
    }

    private static Vector read(WireReader in, int size) {
        boolean[] nulls = in.readBoolean() ? in.readBits(size) : null;
        int form = in.readBelow(HASHED_TEXTS + 1);
        if (form == HASHED_TEXTS) {
            long[] hashes = in.readLongs(size);
            return TextVector.oneForEachRow(in.readStringsInPlace(size).withHashes(hashes), nulls);
        }
        if (form == TEXTS_IN_PLACE) {
            return TextVector.oneForEachRow(in.readStringsInPlace(size), nulls);
        }
        if (form >= ZEROS && size <= Batch.USUAL_ROWS && nulls == null) {
            return form == NULL_TEXTS ? TextVector.allNull(size) : LongVector.repeated(form - ZEROS, size);
        }
        if (form >= LAYOUTS.length) {
            throw new MalformedException("A column has no known form");
        }
        return switch (LAYOUTS[form]) {
            case LONG -> new LongVector(in.readLongs(size), nulls, size);
            case DOUBLE -> new DoubleVector(in.readDoubles(size), nulls, size);
            case WIDE -> new WideVector(in.readLongs(size), in.readLongs(size), nulls, size);
            case TEXT -> readText(in, nulls, size);
        };
    }

    private static void writeText(WireWriter out, TextVector text, int size) {
        if (size > 0 && Dictionary.areConsecutive(text.codes(), size)) {
            out.writeDictionary(text.dictionary(), text.codes()[0], size);
            out.writeBoolean(true);
            return;
        }
        DictionaryBuilder builder = DictionaryBuilder.allowingRepeats();
        int[] codes = new int[text.size()];
        builder.addAll(text, codes, 0);
        out.writeDictionary(builder.build());
        out.writeBoolean(false);
        out.writeInts(codes, size);
    }

    private static TextVector readText(WireReader in, boolean[] nulls, int size) {
        Dictionary dictionary = in.readDictionary();
        if (in.readBoolean()) {
            if (dictionary.size() != size) {
                throw new MalformedException("There is not one string for each row");
            }
            return TextVector.oneForEachRow(dictionary, nulls);
        }
        int[] codes = in.readInts(size);
        for (int code : codes) {
            if (code < 0 || code >= dictionary.size()) {
                throw new MalformedException("A code is not in its dictionary");
            }
        }
        return new TextVector(codes, dictionary, nulls, size);
    }
}
