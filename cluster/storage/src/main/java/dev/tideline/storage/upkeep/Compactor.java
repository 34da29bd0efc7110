package dev.tideline.storage.upkeep;

import static dev.tideline.storage.placement.Placement.COPIES;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.cluster.Uploads;
import dev.tideline.storage.disk.SegmentStore;
import dev.tideline.storage.ingest.LoadMemory;
import dev.tideline.storage.shipping.ReplicationFile;
import dev.tideline.storage.shipping.Replicator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Merges small segments. The result is saved as a write is, on three nodes, and swapped in by one
 * command. Running queries keep reading the old files, which stay until no snapshot needs them.
 */
public final class Compactor {
    private final Catalog catalog;
    private final Uploads uploads;
    private final SegmentStore store;
    private final Replicator replicator;
    private final LoadMemory memory;

    public Compactor(Catalog catalog, Uploads uploads, SegmentStore store, Replicator replicator, LoadMemory memory) {
        this.catalog = catalog;
        this.uploads = uploads;
        this.store = store;
        this.replicator = replicator;
        this.memory = memory;
    }

    /** Returns whether anything changed. */
    boolean merge(Table table, List<Survey.Merge> merges) {
        try (Uploads.Ticket ticket = uploads.begin()) {
            List<Survey.Merge> started = new ArrayList<>();
            List<ReplicationFile> cargo = new ArrayList<>();
            for (Survey.Merge merge : merges) {
                memory.withSegmentRoom(memory.segmentBytes(), () -> encode(table, merge.segments()))
                        .ifPresent(file -> {
                            int partition = merge.segments().getFirst().partition();
                            started.add(merge);
                            cargo.add(ReplicationFile.of(
                                    ticket.nextSegmentId(), partition, file, COPIES, merge.targets()));
                        });
            }
            List<Segment> shipped = replicator.ship(ticket.upload(), cargo);
            List<Command.Merge> swaps = new ArrayList<>();
            for (int i = 0; i < shipped.size(); i++) {
                if (shipped.get(i).replicas().size() >= COPIES) {
                    List<Long> parts =
                            started.get(i).segments().stream().map(Segment::id).toList();
                    swaps.add(new Command.Merge(parts, shipped.get(i)));
                }
            }
            catalog.submit(new Command.MergeSegments(ticket.upload(), table.id(), swaps))
                    .orThrow();
            return !swaps.isEmpty();
        }
    }

    /** Empty if a part turns out to be damaged here, which repair then sees to. */
    private Optional<EncodedSegment> encode(Table table, List<Segment> parts) {
        List<Batch> batches = new ArrayList<>();
        for (Segment part : parts) {
            Optional<byte[]> bytes = store.read(part.id(), part.checksum());
            if (bytes.isEmpty()) {
                return Optional.empty();
            }
            batches.addAll(SegmentReader.of(bytes.get(), part.checksum()).readAll());
        }
        return Optional.of(
                SegmentWriter.encode(table.columns().stream().map(Column::type).toList(), batches));
    }
}
