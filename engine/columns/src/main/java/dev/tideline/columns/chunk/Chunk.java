package dev.tideline.columns.chunk;

import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;

/** A run of one column's rows, still packed. It is what gets cached. Immutable. */
public sealed interface Chunk permits OrderedChunk, PartialTextChunk, PlainTextChunk, WideChunk {
    int MAX_ROWS = 65536;

    /** Rows are packed, and skipped, in blocks of this many. */
    int BLOCK_ROWS = 1024;

    /** The values of the slice's rows. */
    Vector read(Slice slice);

    /** Roughly the memory that it takes. */
    long bytes();

    /** Until they are compiled, the 512-bit loops are far slower than plain ones. This spares the first query that wait. */
    static void warmUp() {
        if (PackedLongs.SIMD) {
            SimdPacking.warmUp();
        } else if (PackedLongs.AVX2) {
            Avx2Packing.warmUp();
        }
    }

    /** Encodes from one to {@link #MAX_ROWS} values in segment format 1. {@link ChunkFormat} has format 2. */
    static byte[] encode(Vector values) {
        WireWriter out = new WireWriter();
        NullMask.write(out, values.nulls(), values.size());
        switch (values) {
            case LongVector longs -> LongChunk.write(out, longs);
            case DoubleVector doubles -> DoubleChunk.write(out, doubles);
            case WideVector wide -> WideChunk.write(out, wide);
            case TextVector text -> {
                UsedTexts used = new UsedTexts(text);
                boolean plain = used.hardlyRepeat();
                out.writeBoolean(plain);
                if (plain) {
                    PlainTextChunk.write(out, text);
                } else {
                    DictionaryChunk.write(out, text, used.coded());
                }
            }
        }
        return out.toBytes();
    }

    static Chunk of(Vector values) {
        return decode(encode(values), values.layout(), values.size());
    }

    static Chunk decode(byte[] bytes, Type.Layout layout, int rows) {
        WireReader in = new WireReader(bytes);
        NullMask nulls = NullMask.read(in, rows);
        return switch (layout) {
            case LONG -> new LongChunk(nulls, in.readUnsigned(), new PackedLongs(in, rows));
            case DOUBLE -> new DoubleChunk(nulls, in.readUnsigned(), new PackedLongs(in, rows), OddDoubles.NONE);
            case WIDE -> new WideChunk(nulls, new PackedLongs(in, rows), new PackedLongs(in, rows));
            case TEXT ->
                in.readBoolean()
                        ? PlainTextChunk.read(in, nulls, rows)
                        : new DictionaryChunk(nulls, in.readDictionary(), new PackedLongs(in, rows));
        };
    }
}
