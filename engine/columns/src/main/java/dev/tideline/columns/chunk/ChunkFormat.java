package dev.tideline.columns.chunk;

import com.github.luben.zstd.util.Native;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.DoubleVector;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.WideVector;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.io.IOException;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A chunk in segment format 2, as {@link Parts}. It is read into the same forms as format 1 is, so that a cached chunk
 * is never compressed.
 *
 * <pre>
 * longs           = their unit, {@link NumberBlocks}
 * doubles         = their divisor, {@link OddDoubles}, NumberBlocks
 * wide decimals   = NumberBlocks of two series
 * plain text      = 1, NumberBlocks of no series, {@link StringPages} with a string for each row
 * repeating text  = 0, NumberBlocks of the codes, StringPages of the sorted dictionary
 * </pre>
 */
public final class ChunkFormat {
    /** A chunk, and what its strings take once they have been read. */
    public record Encoded(PartsWriter.Written parts, long textBytes) {}

    /** More rows than this need nearly every page of a dictionary. */
    private static final int MOST_ROWS_LOOKED_UP = 256;

    private ChunkFormat() {}

    /** Unpacks zstd's native library into the temporary folder. A node does this as it starts, so that no query meets a failure. */
    public static void loadCompression() {
        Native.load();
    }

    /** Takes from one to {@link Chunk#MAX_ROWS} values, and zstd's level. */
    public static Encoded encode(Vector values, int level) {
        PartsWriter out = new PartsWriter();
        WireWriter description = out.description();
        int rows = values.size();
        long textBytes = 0;
        switch (values) {
            case LongVector longs -> {
                long unit = LongChunk.commonDivisor(longs);
                description.writeUnsigned(unit);
                NumberBlocks.write(out, values.nulls(), rows, LongChunk.inUnits(longs, unit));
            }
            case DoubleVector doubles -> {
                DoubleChunk.Decimals decimals = DoubleChunk.asDecimals(doubles);
                description.writeUnsigned(decimals.divisor());
                OddDoubles.write(description, doubles, decimals.oddRows());
                NumberBlocks.write(out, values.nulls(), rows, decimals.numbers());
            }
            case WideVector wide -> NumberBlocks.write(out, values.nulls(), rows, WideChunk.excess(wide), wide.low());
            case TextVector text -> textBytes = writeText(out, text, level);
        }
        return new Encoded(out.finish(), textBytes);
    }

    /**
     * Reads only the parts that the wanted rows need.
     *
     * @param wanted null for all; otherwise the chunk gives only these rows rightly
     */
    public static Chunk decode(Parts parts, Type.Layout layout, int rows, @Nullable RowMask wanted) throws IOException {
        BitSet blocks = wanted == null ? all(Math.ceilDiv(rows, Chunk.BLOCK_ROWS)) : wanted.occupiedBlocks();
        WireReader description = parts.description();
        return switch (layout) {
            case LONG -> {
                long unit = description.readUnsigned();
                NumberBlocks read = NumberBlocks.read(parts, description, rows, 1, blocks);
                yield new LongChunk(read.nulls(), unit, read.first());
            }
            case DOUBLE -> {
                long divisor = description.readUnsigned();
                OddDoubles odd = OddDoubles.read(description, rows);
                NumberBlocks read = NumberBlocks.read(parts, description, rows, 1, blocks);
                yield new DoubleChunk(read.nulls(), divisor, read.first(), odd);
            }
            case WIDE -> {
                NumberBlocks read = NumberBlocks.read(parts, description, rows, 2, blocks);
                yield new WideChunk(read.nulls(), read.first(), read.series().getLast());
            }
            case TEXT -> {
                boolean plain = description.readBoolean();
                NumberBlocks read = NumberBlocks.read(parts, description, rows, plain ? 0 : 1, blocks);
                StringPages layoutOfStrings = StringPages.described(description);
                if (plain ? layoutOfStrings.count() != rows : !read.first().areBelow(layoutOfStrings.count())) {
                    throw new MalformedException("A row has no string");
                }
                yield readText(parts, read.nulls(), plain ? null : read.first(), layoutOfStrings, wanted);
            }
        };
    }

    private static long writeText(PartsWriter out, TextVector text, int level) {
        UsedTexts used = new UsedTexts(text);
        boolean plain = used.hardlyRepeat();
        out.description().writeBoolean(plain);
        Dictionary strings = text.dictionary();
        int[] entries = text.codes();
        int count = text.size();
        if (plain) {
            NumberBlocks.write(out, text.nulls(), text.size());
        } else {
            UsedTexts.Coded coded = used.coded();
            NumberBlocks.write(out, text.nulls(), text.size(), coded.codes());
            strings = coded.sorted();
            count = strings.size();
            entries = IntStream.range(0, count).toArray();
        }
        StringPages.write(out, strings, entries, count, level);
        long bytes = 0;
        for (int index = 0; index < count; index++) {
            bytes += strings.length(entries[index]);
        }
        return bytes;
    }

    private static Chunk readText(
            Parts parts, NullMask nulls, @Nullable PackedLongs codes, StringPages layout, @Nullable RowMask wanted)
            throws IOException {
        BitSet pages = wanted == null || (codes != null && wanted.count() > MOST_ROWS_LOOKED_UP)
                ? all(layout.pages())
                : pagesOf(wanted, codes, layout.shift());
        Dictionary strings = layout.read(parts, pages);
        if (pages.cardinality() < layout.pages()) {
            return new PartialTextChunk(nulls, codes, layout, pages, strings);
        }
        return codes == null ? new PlainTextChunk(nulls, strings) : new DictionaryChunk(nulls, strings, codes);
    }

    private static BitSet pagesOf(RowMask wanted, @Nullable PackedLongs codes, int shift) {
        BitSet pages = new BitSet();
        for (int row = wanted.next(0); row >= 0; ) {
            int page = (codes == null ? row : (int) codes.get(row)) >>> shift;
            pages.set(page);
            row = wanted.next(codes == null ? (page + 1) << shift : row + 1);
        }
        return pages;
    }

    private static BitSet all(int count) {
        BitSet all = new BitSet();
        all.set(0, count);
        return all;
    }
}
