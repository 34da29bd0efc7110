package dev.tideline.columns.segment;

import dev.tideline.columns.LittleEndian;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.chunk.Parts;
import dev.tideline.columns.chunk.PartsWriter;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.columns.wire.WireReader;
import dev.tideline.columns.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;

/** A segment whose checksums are right for whatever it holds. Otherwise no mutation would get past them. */
public record Forgery(byte[] bytes, long checksum) {
    /** Vouches for as much of the file as it says is its directory. */
    public static Forgery ofFile(byte[] input) {
        byte[] file = input.clone();
        long claimed = file.length < SegmentDirectory.PREFIX_BYTES ? 0 : LittleEndian.getLong(file, Long.BYTES);
        int length = Math.clamp(claimed, 0, file.length);
        if (length != claimed || length < SegmentDirectory.PREFIX_BYTES || file[7] == FirstDirectory.VERSION) {
            return new Forgery(file, Extent.checksum(file, 0, length));
        }
        SegmentDirectory.seal(file);
        try {
            return new Forgery(file, SegmentDirectory.identity(file));
        } catch (MalformedException _) {
            return new Forgery(file, 0);
        }
    }

    /** A chunk's or an index's description and parts, each after its length, and without checksums. */
    public static byte[] unsealed(PartsWriter.Written written) {
        Parts parts = Parts.whole(written.bytes(), written.headLength());
        WireWriter out = new WireWriter();
        for (int part = -1; part < parts.count(); part++) {
            WireReader in = part < 0 ? parts.description() : parts.part(part);
            out.writeSizedBytes(in.readBytes(in.remaining()));
        }
        return out.toBytes();
    }

    public static byte[] unsealedIndex(Vector values) {
        BlockIndex index = new BlockIndex(values.size());
        index.add(values, RowHash.of(List.of(values), values.size()));
        return unsealed(index.finish());
    }

    /** A file in format 2 with these {@link #unsealed} bytes as its only chunk, and as that chunk's index too. */
    public static Forgery ofParts(Type type, int rows, byte[] unsealed) {
        PartsWriter out = new PartsWriter();
        WireReader in = new WireReader(unsealed);
        try {
            byte[] description = in.readSizedBytes();
            out.description().writeBytes(description, 0, description.length);
            while (in.remaining() > 0) {
                out.add(in.readSizedBytes());
            }
        } catch (MalformedException _) {
            // The parts so far will do.
        }
        PartsWriter.Written parts = out.finish();
        int length = parts.bytes().length;
        SegmentDirectory.Encoded directory = SegmentDirectory.encode(
                shape(type, rows),
                0,
                List.of(new ColumnPage(
                        List.of(Extent.of(0, parts)), List.of(new ColumnStatistics(null, null, rows, 0, 0)))),
                List.of(new SegmentDirectory.Section(BlockIndex.KIND, 0, 0, rows, Extent.of(length, parts))),
                2L * length);
        return joined(directory, parts.bytes(), parts.bytes());
    }

    /** In format 1. */
    public static Forgery ofChunk(Type type, int rows, byte[] chunk) {
        Extent extent = Extent.of(0, new PartsWriter.Written(chunk, chunk.length));
        return joined(
                FirstDirectory.encode(shape(type, rows), List.of(new ColumnPage(List.of(extent), List.of()))), chunk);
    }

    private static SegmentDirectory.Shape shape(Type type, int rows) {
        return new SegmentDirectory.Shape(List.of(type.layout()), new TileIndex(rows), false);
    }

    private static Forgery joined(SegmentDirectory.Encoded directory, byte[]... rest) {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.writeBytes(directory.bytes());
        Arrays.stream(rest).forEach(file::writeBytes);
        return new Forgery(file.toByteArray(), directory.checksum());
    }
}
