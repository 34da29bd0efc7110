package dev.tideline.files.parquet;

import static dev.tideline.files.parquet.ParquetFile.require;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;
import org.jspecify.annotations.Nullable;

/** Pages for the library's decoders, which allocate by whatever counts they find inside. Each is first held against its page. */
final class CheckedPages implements PageReader {
    /** Writers put at most a few thousand values in a block of deltas, which takes some bytes however alike they are. */
    private static final long MOST_VALUES_PER_BYTE = 1024;

    /** So many cost little, whatever stands behind them. */
    private static final long FEW = 1 << 16;

    private static final String FALSE_COUNT = "a page claims more than it could hold";

    private final ChunkPages pages;
    private final ColumnDescriptor column;

    /** An old writer let a page's first text share a prefix with the last of the page before. */
    private long lastTextLength;

    CheckedPages(ChunkPages pages, ColumnDescriptor column) {
        this.pages = pages;
        this.column = column;
    }

    @Override
    public @Nullable DictionaryPage readDictionaryPage() {
        return pages.readDictionaryPage();
    }

    @Override
    public long getTotalValueCount() {
        return pages.getTotalValueCount();
    }

    @Override
    public @Nullable DataPage readPage() {
        DataPage page = pages.readPage();
        try {
            if (page instanceof DataPageV1 first) {
                ByteBufferInputStream in = first.getBytes().toInputStream();
                skipLevels(in, first.getRlEncoding(), column.getMaxRepetitionLevel(), first.getValueCount());
                skipLevels(in, first.getDlEncoding(), column.getMaxDefinitionLevel(), first.getValueCount());
                checkValues(in, first.getValueEncoding(), first.getValueCount());
            } else if (page instanceof DataPageV2 second) {
                int count = second.getValueCount();
                checkRuns(
                        second.getRepetitionLevels().toInputStream(),
                        BytesUtils.getWidthFromMaxInt(column.getMaxRepetitionLevel()),
                        count);
                checkRuns(
                        second.getDefinitionLevels().toInputStream(),
                        BytesUtils.getWidthFromMaxInt(column.getMaxDefinitionLevel()),
                        count);
                checkValues(second.getData().toInputStream(), second.getDataEncoding(), count);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
        return page;
    }

    @SuppressWarnings("deprecation") // Old files have such levels.
    private static void skipLevels(ByteBufferInputStream in, Encoding encoding, int highest, int count)
            throws IOException {
        int width = BytesUtils.getWidthFromMaxInt(highest);
        if (encoding == Encoding.BIT_PACKED) {
            in.skipFully(Math.min(in.available(), Math.ceilDiv((long) count * width, Byte.SIZE)));
        } else {
            require(encoding == Encoding.RLE, "a page's levels have an encoding of values");
            if (width > 0) {
                checkRuns(withLength(in), width, count);
            }
        }
    }

    private void checkValues(ByteBufferInputStream in, Encoding encoding, int count) throws IOException {
        if (in.available() == 0) {
            return;
        }
        if (encoding.usesDictionary()) {
            checkRuns(in, in.read(), count);
        } else if (encoding == Encoding.RLE) {
            checkRuns(withLength(in), 1, count);
        } else if (encoding == Encoding.DELTA_BINARY_PACKED || encoding == Encoding.DELTA_LENGTH_BYTE_ARRAY) {
            var _ = countDeltas(in, count);
        } else if (encoding == Encoding.DELTA_BYTE_ARRAY) {
            checkPrefixes(in, count);
        }
    }

    private static ByteBufferInputStream withLength(ByteBufferInputStream in) throws IOException {
        int length = BytesUtils.readIntLittleEndian(in);
        require(length >= 0 && length <= in.available(), FALSE_COUNT);
        return in.sliceStream(length);
    }

    /** The last run may be cut short. */
    private static void checkRuns(ByteBufferInputStream in, int width, int count) throws IOException {
        for (long left = count; left > 0 && in.available() > 0; ) {
            int header = BytesUtils.readUnsignedVarInt(in);
            long length = Integer.toUnsignedLong(header) >>> 1;
            boolean isPacked = (header & 1) == 1;
            require(!isPacked || length * Math.max(1, width) <= in.available() + FEW, FALSE_COUNT);
            in.skipFully(Math.min(in.available(), isPacked ? length * width : Math.ceilDiv(width, Byte.SIZE)));
            left -= isPacked ? length * Byte.SIZE : length;
        }
    }

    /** Reads the header of some deltas, and stays before it. */
    private static int countDeltas(ByteBufferInputStream in, int most) throws IOException {
        in.mark(in.available());
        int block = BytesUtils.readUnsignedVarInt(in);
        int parts = BytesUtils.readUnsignedVarInt(in);
        int count = BytesUtils.readUnsignedVarInt(in);
        require(parts > 0 && parts <= block && block <= FEW, FALSE_COUNT);
        require(count >= 0 && count <= Math.min(most, FEW + MOST_VALUES_PER_BYTE * in.available()), FALSE_COUNT);
        in.reset();
        return count;
    }

    private void checkPrefixes(ByteBufferInputStream in, int most) throws IOException {
        int count = countDeltas(in, most);
        var prefixes = new DeltaBinaryPackingValuesReader();
        prefixes.initFromPage(count, in);
        var suffixes = new DeltaBinaryPackingValuesReader();
        suffixes.initFromPage(countDeltas(in, most), in);
        for (int text = 0; text < count; text++) {
            long prefix = prefixes.readInteger();
            require(prefix <= lastTextLength, FALSE_COUNT);
            lastTextLength = prefix + suffixes.readInteger();
        }
    }
}
