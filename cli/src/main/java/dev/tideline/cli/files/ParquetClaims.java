package dev.tideline.cli.files;

import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The reader allocates whatever a page's header asks for. So before it starts, each header is held against the file. */
final class ParquetClaims {
    /** No codec does better: zstd can spend four bytes on a block of 128 KB. */
    private static final long BEST_COMPRESSION = 1 << 15;

    /** Far above what writers make. Runs of equal values take no room, so the bytes cannot bound this. */
    private static final int MOST_VALUES_IN_A_PAGE = 1 << 24;

    private ParquetClaims() {}

    static void check(InputFile file, FileMetaData footer) throws IOException {
        for (RowGroup group : footer.rowGroups()) {
            for (ColumnChunk chunk : group.columns()) {
                ColumnMetaData column = chunk.metaData();
                require(
                        column != null && column.numValues() == group.numRows(),
                        "a column has the wrong number of rows");
                long start = chunk.chunkStartOffset();
                long length = column.totalCompressedSize();
                require(start >= 0 && length >= 0 && length <= file.length() - start, "a column lies outside the file");
                if (group.numRows() > 0) {
                    checkPages(file, start, start + length, column);
                }
            }
        }
    }

    private static void checkPages(InputFile file, long start, long end, ColumnMetaData column) throws IOException {
        long valuesLeft = column.numValues();
        for (long at = start; valuesLeft > 0; ) {
            require(at < end, "a column ends too soon");
            // The file is mapped, so this reads only the header.
            ByteBuffer rest = file.readRange(at, (int) Math.min(end - at, Integer.MAX_VALUE));
            ThriftCompactReader in = new ThriftCompactReader(rest);
            PageHeader page = PageHeaderReader.read(in);
            at += in.getBytesRead() + (long) page.compressedPageSize();
            require(page.compressedPageSize() >= 0 && at <= end, "a page lies outside its column");
            require(
                    page.uncompressedPageSize() <= BEST_COMPRESSION * page.compressedPageSize(),
                    "a page claims more bytes than it could hold");
            if (page.dictionaryPageHeader() != null) {
                require(
                        page.dictionaryPageHeader().numValues() <= page.uncompressedPageSize(),
                        "a dictionary claims more values than it could hold");
            }
            int values = Math.max(
                    page.dataPageHeader() == null ? 0 : page.dataPageHeader().numValues(),
                    page.dataPageHeaderV2() == null
                            ? 0
                            : page.dataPageHeaderV2().numValues());
            require(values <= Math.min(valuesLeft, MOST_VALUES_IN_A_PAGE), "a page claims too many values");
            valuesLeft -= values;
        }
    }

    private static void require(boolean condition, String otherwise) throws IOException {
        if (!condition) {
            throw new IOException(otherwise);
        }
    }
}
