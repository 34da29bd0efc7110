package dev.tideline.columns.segment;

import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.Type;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.io.IOException;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * The start of a segment file. The segment's checksum is the directory's, and the directory holds each
 * chunk's, so a reader can trust one chunk without reading the others.
 *
 * <pre>
 * file      = directory, then the chunks of each stripe of 65,536 rows, column by column
 * directory = "TIDESEG", version byte, directory's length, rows, column layouts, each chunk's length and checksum,
 *             and if there are several tiles, "T" and the rows of each; and "A" if the last column is not the table's,
 *             but numbers the rows from 0 in their order of arrival
 * </pre>
 *
 * <p>Columns are in the order of their {@linkplain dev.tideline.columns.table.Table ids}. A later format keeps the first
 * sixteen bytes and the checksum's meaning, so that this build can tell its files from damaged ones.
 *
 * @param offsets where each chunk starts, and then where the file ends
 */
record Directory(
        int rows, List<Type.Layout> layouts, long[] offsets, long[] checksums, TileIndex tiles, boolean numbered) {
    record Entry(int length, long checksum) {}

    private static final int NO_SECTION = -1;
    private static final int TILES_SECTION = 'T';
    private static final int ARRIVALS_SECTION = 'A';
    private static final long MAGIC = 0x47_45_53_45_44_49_54L;
    private static final long VERSION = 1;
    private static final int PREFIX_BYTES = 2 * Long.BYTES;

    static byte[] encode(List<Type> types, List<Entry> chunks, TileIndex tiles, boolean numbered) {
        WireWriter out = new WireWriter();
        out.writeFixed(VERSION << 56 | MAGIC);
        out.writeFixed(0);
        out.writeUnsigned(tiles.rows());
        out.writeUnsigned(types.size());
        types.forEach(type -> out.writeByte(type.layout().ordinal()));
        for (Entry chunk : chunks) {
            out.writeUnsigned(chunk.length());
            out.writeFixed(chunk.checksum());
        }
        if (tiles.tiles() > 1) {
            out.writeByte(TILES_SECTION);
            tiles.write(out);
        }
        if (numbered) {
            out.writeByte(ARRIVALS_SECTION);
        }
        byte[] bytes = out.toBytes();
        LittleEndian.putLong(bytes, Long.BYTES, bytes.length);
        return bytes;
    }

    static Directory read(Content content, long checksum) throws IOException {
        byte[] prefix = content.read(0, PREFIX_BYTES);
        long mark = LittleEndian.getLong(prefix, 0);
        if (mark << 8 != MAGIC << 8) {
            throw new IOException("it is not a segment");
        }
        byte[] bytes = content.read(0, LittleEndian.getLong(prefix, Long.BYTES));
        if (mark >>> 56 != VERSION) {
            String problem = "it is in segment format " + (mark >>> 56) + ", and this build reads only " + VERSION;
            throw checksum(bytes) == checksum ? new NotReadException(problem) : new IOException(problem);
        }
        WireReader in = new WireReader(verified(bytes, checksum));
        in.readBytes(PREFIX_BYTES);
        int rows = in.readBelow(Integer.MAX_VALUE);
        Type.Layout[] layouts = new Type.Layout[in.readBelow(in.remaining() + 1)];
        for (int column = 0; column < layouts.length; column++) {
            layouts[column] = Type.Layout.values()[in.readBelow(Type.Layout.values().length)];
        }
        long chunks = (long) Math.ceilDiv(rows, Chunk.MAX_ROWS) * layouts.length;
        if (chunks > in.remaining()) {
            throw new IOException("its directory is too short");
        }
        long[] checksums = new long[(int) chunks];
        long[] offsets = new long[checksums.length + 1];
        offsets[0] = bytes.length;
        for (int chunk = 0; chunk < checksums.length; chunk++) {
            offsets[chunk + 1] = offsets[chunk] + in.readUnsigned();
            checksums[chunk] = in.readFixed();
        }
        int section = nextSection(in);
        TileIndex tiles = section == TILES_SECTION ? TileIndex.read(in, rows) : new TileIndex(rows);
        section = section == TILES_SECTION ? nextSection(in) : section;
        boolean numbered =
                section == ARRIVALS_SECTION && layouts.length > 1 && layouts[layouts.length - 1] == Type.Layout.LONG;
        if (in.remaining() > 0 || section != NO_SECTION && !numbered) {
            throw new NotReadException("its directory has more in it than this build knows");
        }
        if (offsets[checksums.length] != content.length()) {
            throw new IOException("it has the wrong length");
        }
        return new Directory(rows, List.of(layouts), offsets, checksums, tiles, numbered);
    }

    private static int nextSection(WireReader in) {
        return in.remaining() > 0 ? in.readByte() & 0xFF : NO_SECTION;
    }

    /** Two CRCs with different polynomials: 64 bits, both computed by the processor. */
    static long checksum(byte[] bytes) {
        CRC32C upper = new CRC32C();
        CRC32 lower = new CRC32();
        upper.update(bytes);
        lower.update(bytes);
        return upper.getValue() << 32 | lower.getValue();
    }

    int chunks() {
        return checksums.length;
    }

    int stripeRows(int stripe) {
        return Math.min(Chunk.MAX_ROWS, rows - stripe * Chunk.MAX_ROWS);
    }

    long storedBytes(int chunk) {
        return offsets[chunk + 1] - offsets[chunk];
    }

    byte[] readBytes(Content content, int chunk) throws IOException {
        return verified(content.read(offsets[chunk], storedBytes(chunk)), checksums[chunk]);
    }

    Chunk readChunk(Content content, int chunk) throws IOException {
        return Chunk.decode(
                readBytes(content, chunk), layouts.get(chunk % layouts.size()), stripeRows(chunk / layouts.size()));
    }

    private static byte[] verified(byte[] bytes, long checksum) throws IOException {
        if (checksum(bytes) != checksum) {
            throw new IOException("a checksum differs");
        }
        return bytes;
    }
}
