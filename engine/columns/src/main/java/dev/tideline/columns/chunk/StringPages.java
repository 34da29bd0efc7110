package dev.tideline.columns.chunk;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A list of strings, compressed a page at a time. These are a chunk's last parts.
 *
 * <pre>
 * description = the number of strings, and the logarithm of how many a page has
 * part        = the least and greatest length, the {@linkplain NumberPacking lengths}, and the length of a zstd frame,
 *               which follows and may be padded; or 0, and the strings as they are
 * </pre>
 */
record StringPages(int count, int shift) {
    /** Smaller pages would compress worse, and larger ones would make one row cost more to read. */
    private static final int USUAL_PAGE_BYTES = 64 << 10;

    private static final int MOST_SHIFT = Integer.numberOfTrailingZeros(Chunk.BLOCK_ROWS);

    /** A small file can then not ask for a great deal of memory. */
    private static final int MOST_RATIO = 256;

    private static final int LEAST_COMPRESSED_BYTES = 256;

    /** @param entries which of the source's strings to write, in their order */
    static void write(PartsWriter out, Dictionary source, int[] entries, int count, int level) {
        long bytes = 0;
        for (int index = 0; index < count; index++) {
            bytes += source.length(entries[index]);
        }
        long fitting = Math.max(1, (long) USUAL_PAGE_BYTES * count / Math.max(1, bytes));
        StringPages pages = new StringPages(count, Math.min(MOST_SHIFT, 63 - Long.numberOfLeadingZeros(fitting)));
        out.description().writeUnsigned(count);
        out.description().writeByte(pages.shift);
        NumberPacking packing = new NumberPacking();
        try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
            zstd.setLevel(level).setContentSize(false);
            for (int page = 0; page < pages.pages(); page++) {
                int from = page << pages.shift;
                int size = pages.size(page);
                out.add(page(source.gather(Arrays.copyOfRange(entries, from, from + size), size), packing, zstd));
            }
        }
    }

    static StringPages described(WireReader description) {
        return new StringPages(description.readBelow(Chunk.MAX_ROWS + 1), description.readBelow(MOST_SHIFT + 1));
    }

    int pages() {
        return Math.ceilDiv(count, 1 << shift);
    }

    /** The strings of these pages, one after another. */
    Dictionary read(Parts parts, BitSet wanted) throws IOException {
        int firstPart = parts.count() - pages();
        if (firstPart < 0) {
            throw new MalformedException("A page of strings is missing");
        }
        int[] pages = wanted.stream().toArray();
        BitSet wantedParts = new BitSet();
        Arrays.stream(pages).forEach(page -> wantedParts.set(firstPart + page));
        parts.fetch(wantedParts);

        int[] offsets = new int[Arrays.stream(pages).map(this::size).sum() + 1];
        WireReader[] readers = new WireReader[pages.length];
        NumberPacking packing = new NumberPacking();
        for (int index = 0; index < pages.length; index++) {
            readers[index] = parts.part(firstPart + pages[index]);
            readLengths(readers[index], packing, offsets, index << shift, size(pages[index]));
        }
        byte[] bytes = new byte[offsets[offsets.length - 1]];
        try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
            for (int index = 0; index < pages.length; index++) {
                int from = offsets[index << shift];
                int length = offsets[(index << shift) + size(pages[index])] - from;
                WireReader in = readers[index];
                int frame = in.readBelow(in.remaining());
                if (frame == 0) {
                    in.readBytes(bytes, from, length);
                } else if (frame > in.remaining()
                        || zstd.decompressByteArray(
                                        bytes,
                                        from,
                                        length,
                                        parts.array(firstPart + pages[index]),
                                        in.position(),
                                        frame)
                                != length) {
                    throw new MalformedException("A page of strings has the wrong length");
                }
            }
        } catch (ZstdException failure) {
            if (failure.getErrorCode() == Zstd.errMemoryAllocation()) {
                throw new OutOfMemoryError("No memory to decompress text");
            }
            throw new MalformedException("A page of strings cannot be decompressed: " + failure.getMessage());
        }
        return new Dictionary(bytes, offsets, offsets.length - 1);
    }

    private int size(int page) {
        return Math.min(1 << shift, count - (page << shift));
    }

    private static void readLengths(WireReader in, NumberPacking packing, int[] offsets, int first, int size) {
        long most = Math.min(offsets[first] + (long) MOST_RATIO * in.remaining(), Integer.MAX_VALUE - 16);
        long[] lengths = packing.read(in, size, in.readUnsigned(), in.readUnsigned());
        long end = offsets[first];
        for (int index = 0; index < size; index++) {
            if (lengths[index] < 0 || lengths[index] > most - end) {
                throw new MalformedException("A string has an impossible length");
            }
            end += lengths[index];
            offsets[first + index + 1] = (int) end;
        }
    }

    private static byte[] page(Dictionary strings, NumberPacking packing, ZstdCompressCtx zstd) {
        long[] lengths = new long[strings.size()];
        long least = Long.MAX_VALUE;
        long greatest = 0;
        for (int index = 0; index < lengths.length; index++) {
            lengths[index] = strings.length(index);
            least = Math.min(least, lengths[index]);
            greatest = Math.max(greatest, lengths[index]);
        }
        WireWriter out = new WireWriter();
        out.writeUnsigned(least);
        out.writeUnsigned(greatest);
        packing.write(out, lengths, 0, lengths.length, least, greatest);

        int length = strings.offsets()[strings.size()];
        byte[] stored = strings.bytes();
        int frame = 0;
        if (length >= LEAST_COMPRESSED_BYTES) {
            byte[] compressed = Headroom.copyOf(new byte[0], Math.toIntExact(Zstd.compressBound(length)));
            int size = zstd.compressByteArray(compressed, 0, compressed.length, stored, 0, length);
            if (size < length - length / 16) {
                stored = compressed;
                frame = size;
            }
        }
        out.writeUnsigned(frame);
        int used = frame == 0 ? length : frame;
        byte[] page = Headroom.copyOf(out.toBytes(), out.size() + Math.max(used, Math.ceilDiv(length, MOST_RATIO)));
        System.arraycopy(stored, 0, page, out.size(), used);
        return page;
    }
}
