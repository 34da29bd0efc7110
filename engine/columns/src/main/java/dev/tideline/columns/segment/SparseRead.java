package dev.tideline.columns.segment;

import dev.tideline.columns.Type;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.chunk.ChunkFormat;
import dev.tideline.columns.chunk.Parts;
import dev.tideline.columns.chunk.RowMask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads a few rows of several chunks of one stripe. A chunk's head says where its blocks are, and its codes which pages of
 * its dictionary are needed. All the chunks take each of those steps together, so a wide row waits for the disk three
 * times, and not three times for each column.
 */
final class SparseRead {
    record Wanted(int column, Type.Layout layout, Extent extent) {}

    /** Unwinds the decoding of a chunk, which is begun again once the bytes that it lacks have been read. */
    private static final class NotYetReadException extends RuntimeException {
        NotYetReadException() {
            super(null, null, false, false);
        }
    }

    private final Content content;

    // In these, offsets count from the start of the file.
    private final List<Parts.Run> lacking = new ArrayList<>();
    private final Map<Parts.Run, byte[]> read = new HashMap<>();

    private SparseRead(Content content) {
        this.content = content;
    }

    /** By column. Each chunk gives only the selected rows rightly. */
    static Map<Integer, Chunk> read(Content content, List<Wanted> chunks, int rows, RowMask selection)
            throws IOException {
        return new SparseRead(content).read(chunks, rows, selection);
    }

    private Map<Integer, Chunk> read(List<Wanted> chunks, int rows, RowMask selection) throws IOException {
        Map<Wanted, Parts> unfinished = readHeads(chunks);
        Map<Integer, Chunk> decoded = new HashMap<>();
        while (!unfinished.isEmpty()) {
            for (Map.Entry<Wanted, Parts> chunk : unfinished.entrySet()) {
                try {
                    decoded.put(
                            chunk.getKey().column(),
                            ChunkFormat.decode(chunk.getValue(), chunk.getKey().layout(), rows, selection));
                } catch (NotYetReadException _) {
                    // Its turn comes again.
                }
            }
            unfinished.keySet().removeIf(chunk -> decoded.containsKey(chunk.column()));
            List<byte[]> bytes = lacking.isEmpty() ? List.of() : content.read(0, lacking);
            for (int run = 0; run < bytes.size(); run++) {
                read.put(lacking.get(run), bytes.get(run));
            }
            lacking.clear();
        }
        return decoded;
    }

    private Map<Wanted, Parts> readHeads(List<Wanted> chunks) throws IOException {
        List<byte[]> heads = content.read(
                0,
                chunks.stream()
                        .map(chunk -> new Parts.Run(
                                chunk.extent().offset(), chunk.extent().headLength()))
                        .toList());
        Map<Wanted, Parts> all = new LinkedHashMap<>();
        for (int index = 0; index < chunks.size(); index++) {
            Extent extent = chunks.get(index).extent();
            all.put(
                    chunks.get(index),
                    Parts.ofHead(extent.verified(heads.get(index)), extent.length(), runs -> bytesOf(extent, runs)));
        }
        return all;
    }

    private List<byte[]> bytesOf(Extent extent, List<Parts.Run> own) {
        List<Parts.Run> runs = own.stream()
                .map(run -> new Parts.Run(extent.offset() + run.offset(), run.length()))
                .toList();
        if (!read.keySet().containsAll(runs)) {
            lacking.addAll(runs);
            throw new NotYetReadException();
        }
        return runs.stream().map(read::get).toList();
    }
}
