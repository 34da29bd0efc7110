package dev.tideline.columns.segment;

import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.Type;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link SegmentDirectory} of segment format 1. The segment's checksum is the directory's, which holds each chunk's.
 *
 * <pre>
 * file      = directory, then the chunks of each stripe of 65,536 rows, column by column
 * directory = "TIDESEG", version byte, directory's length, rows, column layouts, each chunk's length and checksum,
 *             and if there are several tiles, "T" and the rows of each; and "A" if the last column numbers the rows
 * </pre>
 */
final class FirstDirectory {
    static final long VERSION = 1;
    private static final int NO_SECTION = -1;
    private static final int TILES_SECTION = 'T';
    private static final int ARRIVALS_SECTION = 'A';

    private FirstDirectory() {}

    static SegmentDirectory.Encoded encode(SegmentDirectory.Shape shape, List<ColumnPage> columns) {
        WireWriter out = new WireWriter();
        out.writeFixed(VERSION << 56 | SegmentDirectory.MAGIC);
        out.writeFixed(0);
        shape.writeColumns(out);
        for (int stripe = 0; stripe < Math.ceilDiv(shape.tiles().rows(), Chunk.MAX_ROWS); stripe++) {
            for (ColumnPage column : columns) {
                out.writeUnsigned(column.chunks().get(stripe).length());
                out.writeFixed(column.chunks().get(stripe).checksum());
            }
        }
        if (shape.tiles().tiles() > 1) {
            out.writeByte(TILES_SECTION);
            shape.tiles().write(out);
        }
        if (shape.numbered()) {
            out.writeByte(ARRIVALS_SECTION);
        }
        byte[] bytes = out.toBytes();
        LittleEndian.putLong(bytes, Long.BYTES, bytes.length);
        return new SegmentDirectory.Encoded(bytes, Extent.checksum(bytes, 0, bytes.length));
    }

    static SegmentDirectory read(byte[] bytes, int length, long checksum, long fileLength) throws IOException {
        if (Extent.checksum(bytes, 0, length) != checksum) {
            throw new IOException("a checksum differs");
        }
        WireReader in = new WireReader(bytes, SegmentDirectory.PREFIX_BYTES, length);
        int rows = in.readBelow(Integer.MAX_VALUE);
        List<Type.Layout> layouts = SegmentDirectory.Shape.readLayouts(in);
        List<List<Extent>> columns =
                layouts.stream().<List<Extent>>map(_ -> new ArrayList<>()).toList();
        long offset = length;
        for (int stripe = 0; stripe < Math.ceilDiv(rows, Chunk.MAX_ROWS); stripe++) {
            for (List<Extent> chunks : columns) {
                int size = in.readBelow(Integer.MAX_VALUE);
                chunks.add(new Extent(offset, size, size, in.readFixed()));
                offset += size;
            }
        }
        int section = nextSection(in);
        TileIndex tiles = section == TILES_SECTION ? TileIndex.read(in, rows) : new TileIndex(rows);
        section = section == TILES_SECTION ? nextSection(in) : section;
        boolean numbered = section == ARRIVALS_SECTION && SegmentDirectory.Shape.canBeNumbered(layouts);
        if (in.remaining() > 0 || (section != NO_SECTION && !numbered)) {
            throw new NotReadException("its directory has more in it than this build knows");
        }
        if (offset != fileLength) {
            throw new IOException("it has the wrong length");
        }
        SegmentDirectory.Pages pages = (_, column) -> new ColumnPage(columns.get(column), List.of());
        return new SegmentDirectory(
                false, new SegmentDirectory.Shape(layouts, tiles, numbered), pages, List.of(), length, 0);
    }

    private static int nextSection(WireReader in) {
        return in.remaining() > 0 ? in.readByte() : NO_SECTION;
    }
}
