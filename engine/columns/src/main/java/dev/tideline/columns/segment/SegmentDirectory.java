package dev.tideline.columns.segment;

import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.Type;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The start of a segment file. It vouches for the columns' pages, those for the heads of the chunks, and those for their
 * blocks, so a reader can trust one block without reading the others. {@link FirstDirectory} has format 1.
 *
 * <pre>
 * file      = directory, a {@link ColumnPage} for each column, the chunks of each stripe of 65,536 rows column by column
 *             with any sections among them, and padding
 * directory = "TIDESEG", version byte, directory's length, padding's length, identity, the length of the chunks and
 *             sections, each page's length and checksum, the sections, and a checksum of all that
 * identity  = rows, column layouts, the rows of each tile, whether the last column numbers the rows in their order of
 *             arrival, and a digest of the values
 * </pre>
 *
 * <p>The segment's checksum is its identity's. So it depends on the rows, and not on how they were packed, compressed or
 * indexed. Columns are in the order of their {@linkplain dev.tideline.columns.table.Table ids}. A later format keeps the
 * first sixteen bytes and the last checksum, so that this build can tell its files from damaged ones.
 *
 * @param firstChunk where the chunks and sections begin
 * @param padding how many zeros the file ends in
 */
record SegmentDirectory(
        boolean inBlocks, Shape shape, Pages pages, List<Section> sections, long firstChunk, long padding) {
    static final long MAGIC = 0x47_45_53_45_44_49_54L;
    static final int PREFIX_BYTES = 2 * Long.BYTES;
    /** Their places here are stored. */
    private static final List<Type.Layout> LAYOUTS =
            List.of(Type.Layout.LONG, Type.Layout.DOUBLE, Type.Layout.WIDE, Type.Layout.TEXT);

    private static final long VERSION = 2;
    private static final int IDENTITY_AT = PREFIX_BYTES + Long.BYTES;

    /** Most directories fit in this with all their pages. */
    private static final int FIRST_READ_BYTES = 8 << 10;

    record Shape(List<Type.Layout> layouts, TileIndex tiles, boolean numbered) {
        void writeColumns(WireWriter out) {
            out.writeUnsigned(tiles.rows());
            out.writeUnsigned(layouts.size());
            layouts.forEach(layout -> out.writeByte(LAYOUTS.indexOf(layout)));
        }

        static List<Type.Layout> readLayouts(WireReader in) {
            Type.Layout[] layouts = new Type.Layout[in.readBelow(in.remaining() + 1)];
            for (int column = 0; column < layouts.length; column++) {
                layouts[column] = LAYOUTS.get(in.readBelow(LAYOUTS.size()));
            }
            return List.of(layouts);
        }

        static boolean canBeNumbered(List<Type.Layout> layouts) {
            return layouts.size() > 1 && layouts.getLast() == Type.Layout.LONG;
        }
    }

    interface Pages {
        ColumnPage read(Content content, int column) throws IOException;
    }

    /** Something about some rows of a column. A reader may ignore any, and must ignore a kind that it does not know. */
    record Section(int kind, int column, int fromRow, int rows, Extent extent) {}

    /** The bytes before the first chunk, and the segment's checksum. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Encoded(byte[] bytes, long checksum) {}

    /** Offsets count from the first chunk. */
    static Encoded encode(Shape shape, long digest, List<ColumnPage> columns, List<Section> sections, long length) {
        WireWriter out = new WireWriter();
        out.writeFixed(VERSION << 56 | MAGIC);
        out.writeFixed(0);
        out.writeFixed(0);
        shape.writeColumns(out);
        shape.tiles().write(out);
        out.writeBoolean(shape.numbered());
        out.writeFixed(digest);
        int identityEnd = out.size();
        out.writeUnsigned(length);
        List<byte[]> pages = columns.stream().map(ColumnPage::encode).toList();
        for (byte[] page : pages) {
            out.writeUnsigned(page.length);
            out.writeFixed(Extent.checksum(page, 0, page.length));
        }
        out.writeUnsigned(sections.size());
        for (Section section : sections) {
            out.writeByte(section.kind());
            out.writeUnsigned(section.column());
            out.writeUnsigned(section.fromRow());
            out.writeUnsigned(section.rows());
            section.extent().write(out, 0);
        }
        out.writeFixed(0);
        int directoryLength = out.size();
        pages.forEach(page -> out.writeBytes(page, 0, page.length));
        byte[] bytes = out.toBytes();
        LittleEndian.putLong(bytes, Long.BYTES, directoryLength);
        seal(bytes);
        return new Encoded(bytes, Extent.checksum(bytes, IDENTITY_AT, identityEnd));
    }

    static byte[] withPadding(byte[] encoded, long padding) {
        byte[] bytes = encoded.clone();
        LittleEndian.putLong(bytes, PREFIX_BYTES, padding);
        seal(bytes);
        return bytes;
    }

    /** Writes the checksum with which a directory ends. */
    static void seal(byte[] file) {
        int at = (int) LittleEndian.getLong(file, Long.BYTES) - Long.BYTES;
        LittleEndian.putLong(file, at, Extent.checksum(file, 0, at));
    }

    static SegmentDirectory read(Content content, long checksum) throws IOException {
        long fileLength = content.length();
        byte[] start = content.read(0, Math.clamp(fileLength, PREFIX_BYTES, FIRST_READ_BYTES));
        long mark = LittleEndian.getLong(start, 0);
        long length = LittleEndian.getLong(start, Long.BYTES);
        if (mark << 8 != MAGIC << 8 || length < PREFIX_BYTES) {
            throw new IOException("it is not a segment");
        }
        byte[] bytes = length <= start.length ? start : content.read(0, length);
        if (mark >>> 56 == FirstDirectory.VERSION) {
            return FirstDirectory.read(bytes, (int) length, checksum, fileLength);
        }
        int end = (int) length - Long.BYTES;
        boolean intact = end >= PREFIX_BYTES && Extent.checksum(bytes, 0, end) == LittleEndian.getLong(bytes, end);
        if (mark >>> 56 != VERSION) {
            String problem =
                    "it is in segment format " + (mark >>> 56) + ", and this build reads only up to " + VERSION;
            throw intact ? new NotReadException(problem) : new IOException(problem);
        }
        if (!intact) {
            throw new IOException("a checksum differs");
        }
        return parse(bytes, end, checksum, fileLength);
    }

    /** The segment's checksum, if this is the start of a file in format 2. */
    static long identity(byte[] file) {
        WireReader in = new WireReader(file, Math.min(IDENTITY_AT, file.length), file.length);
        readIdentity(in);
        return Extent.checksum(file, IDENTITY_AT, in.position());
    }

    int rows() {
        return shape.tiles().rows();
    }

    int columns() {
        return shape.layouts().size();
    }

    /** Roughly the memory that it takes. */
    long bytes() {
        long kept = inBlocks ? Math.min(firstChunk, FIRST_READ_BYTES) : 4 * firstChunk;
        return 320
                + kept
                + 48L * columns()
                + (long) Integer.BYTES * shape.tiles().tiles();
    }

    int stripeRows(int stripe) {
        return Math.min(Chunk.MAX_ROWS, rows() - stripe * Chunk.MAX_ROWS);
    }

    private static SegmentDirectory parse(byte[] bytes, int end, long checksum, long fileLength) throws IOException {
        WireReader in = new WireReader(bytes, PREFIX_BYTES, end);
        long padding = in.readFixed();
        Shape shape = readIdentity(in);
        if (Extent.checksum(bytes, IDENTITY_AT, in.position()) != checksum) {
            throw new IOException("a checksum differs");
        }
        long length = in.readUnsigned();
        List<Extent> pages = new ArrayList<>();
        long at = end + (long) Long.BYTES;
        for (int column = 0; column < shape.layouts().size(); column++) {
            int pageLength = in.readBelow(Integer.MAX_VALUE);
            pages.add(new Extent(at, pageLength, pageLength, in.readFixed()));
            at += pageLength;
        }
        long firstChunk = at;
        int rows = shape.tiles().rows();
        List<Section> sections = new ArrayList<>();
        for (int left = in.readBelow(in.remaining()); left > 0; left--) {
            int kind = in.readByte();
            int column = in.readBelow(pages.size());
            int fromRow = in.readBelow(rows);
            sections.add(
                    new Section(kind, column, fromRow, in.readBelow(rows - fromRow + 1), Extent.read(in, firstChunk)));
        }
        if (in.remaining() > 0) {
            throw new NotReadException("its directory has more in it than this build knows");
        }
        if (length < 0 || padding < 0 || fileLength < firstChunk || fileLength - firstChunk - length != padding) {
            throw new IOException("it has the wrong length");
        }
        byte[] known = Arrays.copyOf(bytes, (int) Math.min(bytes.length, firstChunk));
        Pages reader = (content, column) -> {
            Extent page = pages.get(column);
            byte[] encoded = page.end() <= known.length
                    ? page.verified(Arrays.copyOfRange(known, (int) page.offset(), (int) page.end()))
                    : page.read(content);
            return ColumnPage.decode(encoded, shape.layouts().get(column), rows, firstChunk);
        };
        return new SegmentDirectory(true, shape, reader, List.copyOf(sections), firstChunk, padding);
    }

    private static Shape readIdentity(WireReader in) {
        int rows = in.readBelow(Integer.MAX_VALUE);
        List<Type.Layout> layouts = Shape.readLayouts(in);
        TileIndex tiles = TileIndex.read(in, rows);
        boolean numbered = in.readBelow(Shape.canBeNumbered(layouts) ? 2 : 1) == 1;
        in.skip(Long.BYTES);
        return new Shape(layouts, tiles, numbered);
    }
}
