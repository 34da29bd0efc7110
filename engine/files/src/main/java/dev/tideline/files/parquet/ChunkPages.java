package dev.tideline.files.parquet;

import static dev.tideline.files.parquet.ParquetFile.require;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** The pages of one column chunk, read one at a time. Sizes are held against the file before anything is allocated. */
final class ChunkPages implements PageReader {
    private final ColumnMetaData chunk;
    private final InputStream in;
    private long valuesLeft;

    /** A header whose page has not been read yet. */
    private @Nullable PageHeader pending;

    ChunkPages(ByteRanges file, ColumnMetaData chunk) throws IOException {
        long start = ParquetFile.start(chunk);
        long length = chunk.getTotal_compressed_size();
        require(start >= 0 && length >= 0 && length <= file.size() - start, "a column lies outside the file");
        this.chunk = chunk;
        this.in = file.open(start, start + length);
        this.valuesLeft = chunk.getNum_values();
    }

    @Override
    public long getTotalValueCount() {
        return chunk.getNum_values();
    }

    @Override
    public @Nullable DictionaryPage readDictionaryPage() {
        try {
            PageHeader header = nextHeader();
            if (header.getType() != PageType.DICTIONARY_PAGE) {
                pending = header;
                return null;
            }
            DictionaryPageHeader dictionary = requireNonNull(header.getDictionary_page_header());
            int size = header.getUncompressed_page_size();
            require(dictionary.getNum_values() <= size, "a dictionary claims more values than it could hold");
            return new DictionaryPage(
                    unpack(body(header), size), dictionary.getNum_values(), named(dictionary.getEncoding()));
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    @Override
    public @Nullable DataPage readPage() {
        try {
            while (valuesLeft > 0) {
                PageHeader header = nextHeader();
                byte[] body = body(header);
                require(
                        header.getType() != PageType.DICTIONARY_PAGE,
                        "a dictionary comes after its column's first page");
                if (header.getType() != PageType.INDEX_PAGE) {
                    DataPage page =
                            header.getType() == PageType.DATA_PAGE ? version1(header, body) : version2(header, body);
                    int values = page.getValueCount();
                    require(values >= 0 && values <= valuesLeft, "a page claims too many values");
                    valuesLeft -= values;
                    if (values > 0) {
                        return page;
                    }
                }
            }
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    private DataPage version1(PageHeader header, byte[] body) throws IOException {
        DataPageHeader page = requireNonNull(header.getData_page_header());
        return new DataPageV1(
                unpack(body, header.getUncompressed_page_size()),
                page.getNum_values(),
                header.getUncompressed_page_size(),
                null,
                named(page.getRepetition_level_encoding()),
                named(page.getDefinition_level_encoding()),
                named(page.getEncoding()));
    }

    private DataPage version2(PageHeader header, byte[] body) throws IOException {
        DataPageHeaderV2 page = requireNonNull(header.getData_page_header_v2());
        int repetitions = page.getRepetition_levels_byte_length();
        int definitions = page.getDefinition_levels_byte_length();
        require(
                repetitions >= 0 && definitions >= 0 && definitions <= body.length - repetitions,
                "a page's levels lie outside it");
        byte[] values = Arrays.copyOfRange(body, repetitions + definitions, body.length);
        return DataPageV2.uncompressed(
                page.getNum_rows(),
                page.getNum_nulls(),
                page.getNum_values(),
                BytesInput.from(body, 0, repetitions),
                BytesInput.from(body, repetitions, definitions),
                named(page.getEncoding()),
                page.isIs_compressed()
                        ? unpack(values, header.getUncompressed_page_size() - repetitions - definitions)
                        : BytesInput.from(values),
                null);
    }

    private PageHeader nextHeader() throws IOException {
        PageHeader header = pending == null ? Util.readPageHeader(in) : pending;
        pending = null;
        return header;
    }

    private byte[] body(PageHeader header) throws IOException {
        int size = header.getCompressed_page_size();
        require(size >= 0 && size <= in.available(), "a page lies outside its column");
        byte[] body = new byte[size];
        require(in.readNBytes(body, 0, size) == size, "it ends too soon");
        if (header.isSetCrc()) {
            CRC32 checksum = new CRC32();
            checksum.update(body);
            require((int) checksum.getValue() == header.getCrc(), "a page does not match its checksum");
        }
        return body;
    }

    private BytesInput unpack(byte[] packed, int size) throws IOException {
        return BytesInput.from(Codecs.decompress(requireNonNull(chunk.getCodec()), packed, size));
    }

    private static Encoding named(org.apache.parquet.format.@Nullable Encoding encoding) {
        return Encoding.valueOf(requireNonNull(encoding).name());
    }
}
