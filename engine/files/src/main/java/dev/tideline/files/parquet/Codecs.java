package dev.tideline.files.parquet;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.lz4.Lz4HadoopStreams;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;
import org.xerial.snappy.Snappy;

/** Hands a page to the library for its codec. */
final class Codecs {
    /** Neither LZ4 nor Snappy does better. A page that claims more gets its memory only as its bytes turn up. */
    private static final long BEST_BLOCK_COMPRESSION = 256;

    private Codecs() {}

    static byte[] decompress(CompressionCodec codec, byte[] packed, int size) throws IOException {
        if (size == 0) {
            return new byte[0];
        }
        InputStream in = new ByteArrayInputStream(packed);
        byte[] page = switch (codec) {
            case UNCOMPRESSED -> packed;
            case SNAPPY -> snappy(packed, size);
            case LZ4_RAW -> lz4Block(packed, size);
            case LZ4 ->
                hasHadoopFrames(packed)
                        ? stream(new Lz4HadoopStreams().createInputStream(in), packed, size)
                        : lz4Block(packed, size);
            case GZIP -> stream(new GZIPInputStream(in, 1 << 16), packed, size);
            case ZSTD -> stream(new ZstdInputStreamNoFinalizer(in), packed, size);
            case BROTLI -> stream(new BrotliInputStream(in), packed, size);
            case LZO -> throw new UnsupportedOperationException("the codec LZO is not supported");
        };
        requireStatedSize(page.length == size);
        return page;
    }

    /**
     * Under the name LZ4, Spark writes frames that start with their length, and fastparquet a bare block. A block must
     * start with literals, whose count is in the high bits of its first byte. A length under 256 MB has zeros there.
     */
    private static boolean hasHadoopFrames(byte[] packed) {
        return (packed[0] & 0xF0) == 0;
    }

    private static byte[] snappy(byte[] packed, int size) throws IOException {
        requireStatedSize(size <= BEST_BLOCK_COMPRESSION * packed.length && Snappy.uncompressedLength(packed) == size);
        return Snappy.uncompress(packed);
    }

    private static byte[] lz4Block(byte[] packed, int size) throws IOException {
        requireStatedSize(size <= BEST_BLOCK_COMPRESSION * packed.length);
        byte[] page = new byte[size];
        requireStatedSize(new Lz4Decompressor().decompress(packed, 0, packed.length, page, 0, size) == size);
        return page;
    }

    private static byte[] stream(InputStream in, byte[] packed, int size) throws IOException {
        try (in) {
            byte[] page;
            if (size <= BEST_BLOCK_COMPRESSION * packed.length) {
                page = new byte[size];
                requireStatedSize(in.readNBytes(page, 0, size) == size);
            } else {
                page = in.readNBytes(size);
            }
            requireStatedSize(in.read() < 0);
            return page;
        }
    }

    private static void requireStatedSize(boolean condition) throws IOException {
        ParquetFile.require(condition, "a page does not have the size that it states");
    }
}
