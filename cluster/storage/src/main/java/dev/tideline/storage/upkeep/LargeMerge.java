package dev.tideline.storage.upkeep;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.segment.SegmentFormat;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.columns.table.OlderRows;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.disk.FileBytes;
import dev.tideline.storage.ingest.LoadMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Makes one tiled segment of several, on the local disk, in an amount of memory that does not depend on their size. It
 * numbers the rows as they arrived, so that {@link Salvage} can make the parts again.
 */
final class LargeMerge implements AutoCloseable {
    /** Called between small steps of the work. It may rest. */
    interface Pause {
        void take() throws InterruptedException;
    }

    /** The new file, which can be read until the merge is closed. */
    record Merged(SegmentWriter.Head head, long length, FileBytes bytes) {}

    private final Table table;
    private final List<SegmentReader> parts;
    private final int rows;
    private final int tiles;
    private final boolean keyed;
    private final LoadMemory memory;
    private final Path scratch;
    private final Pause pause;
    private ScratchFile chunks;

    LargeMerge(Table table, List<SegmentReader> parts, int tiles, LoadMemory memory, Path scratch, Pause pause) {
        this.table = table;
        this.parts = parts;
        this.rows = parts.stream().mapToInt(SegmentReader::rows).sum();
        this.tiles = tiles;
        this.keyed = !table.partitionKey().isEmpty();
        this.memory = memory;
        this.scratch = scratch;
        this.pause = pause;
    }

    Merged run() throws IOException, InterruptedException {
        try (LoadMemory.Room _ = memory.awaitSegmentRoom(memory.segmentBytes())) {
            Optional<SegmentWriter.Head> tiled = keyed ? writeTiles() : Optional.empty();
            SegmentWriter.Head head = tiled.isPresent() ? tiled.get() : writeInArrivalOrder();
            return new Merged(
                    head, (long) head.directory().length + chunks.size(), join(head.directory(), chunks.bytes()));
        }
    }

    @Override
    public void close() throws IOException {
        if (chunks != null) {
            chunks.close();
        }
    }

    /** Empty if a stripe would not fit in memory, as when one key has all the long texts and tiling brings them together. */
    private Optional<SegmentWriter.Head> writeTiles() throws IOException, InterruptedException {
        // Dealing a load copies it.
        try (TileSorter sorter = TileSorter.byKey(table.partitionKey(), tiles, memory.segmentBytes() / 2, scratch)) {
            readParts(sorter::add);
            SegmentWriter writer = newWriter(new TileIndex(sorter.finish()));
            for (Batch run : sorter.sorted()) {
                pause.take();
                writer.add(run);
                if (writer.heldBytes() > memory.segmentBytes()) {
                    return Optional.empty();
                }
            }
            return Optional.of(writer.finish());
        }
    }

    /** The parts' tiles are undone. Once this file had been tiled in its turn, nothing could tell that it had kept their order. */
    private SegmentWriter.Head writeInArrivalOrder() throws IOException, InterruptedException {
        SegmentWriter writer = newWriter(new TileIndex(rows));
        Consumer<Batch> out = numbered -> writer.add(keyed ? numbered : Arrivals.dropped(numbered));
        if (parts.stream().noneMatch(SegmentReader::isNumbered)) {
            readParts(out);
            return writer.finish();
        }
        try (TileSorter sorter = TileSorter.byArrival(rows, memory.segmentBytes() / 2, scratch)) {
            readParts(sorter::add);
            int stretches = sorter.finish().length;
            for (int stretch = 0; stretch < stretches; stretch++) {
                pause.take();
                out.accept(Arrivals.sorted(Batches.concatenateWithoutRepeats(sorter.rowsOf(stretch))));
            }
        }
        return writer.finish();
    }

    private void readParts(Consumer<Batch> out) throws InterruptedException {
        long rowsBefore = 0;
        for (SegmentReader part : parts) {
            for (int stripe = 0; stripe < part.stripes(); stripe++) {
                pause.take();
                for (Batch batch : part.readNumbered(stripe)) {
                    Batch whole = OlderRows.complete(table, batch, part.columns());
                    out.accept(Arrivals.shifted(whole, rowsBefore));
                }
            }
            rowsBefore += part.rows();
        }
    }

    private SegmentWriter newWriter(TileIndex index) throws IOException {
        close();
        chunks = new ScratchFile(scratch);
        return new SegmentWriter(
                table.columns().stream().map(Column::type).toList(),
                index,
                keyed,
                SegmentFormat.of(table),
                chunks::append);
    }

    /** The directory comes first in the file, but is known last. Joining them as they are read saves copying the chunks. */
    static FileBytes join(byte[] directory, FileBytes chunks) {
        return (offset, length) -> {
            if (offset >= directory.length) {
                return chunks.read(offset - directory.length, length);
            }
            byte[] bytes = Arrays.copyOfRange(directory, offset, offset + length);
            int own = Math.min(length, directory.length - offset);
            System.arraycopy(chunks.read(0, length - own), 0, bytes, own, length - own);
            return bytes;
        };
    }
}
