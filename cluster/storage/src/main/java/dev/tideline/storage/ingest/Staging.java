package dev.tideline.storage.ingest;

import static dev.tideline.storage.placement.Placement.COPIES;

import dev.tideline.catalog.Catalog;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.storage.cluster.Uploads;
import dev.tideline.storage.placement.Placement;
import dev.tideline.storage.placement.Shards;
import dev.tideline.storage.shipping.Replicas;
import dev.tideline.storage.shipping.ReplicationFile;
import dev.tideline.storage.shipping.Replicator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Gets each segment of one write onto three disks, ready to be committed. */
public final class Staging implements AutoCloseable {
    private final Table table;
    private final Catalog catalog;
    private final Uploads uploads;
    private final Replicator replicator;
    private final Replicas replicas;
    private final LoadMemory memory;
    private final List<ReplicationFile> waiting = new ArrayList<>();
    private final Map<Long, Segment> durable = new LinkedHashMap<>();
    private final Map<Long, ReplicationFile.Targets> targets = new HashMap<>();
    private long waitingBytes;
    private Uploads.Ticket ticket;

    public Staging(
            Table table,
            Catalog catalog,
            Uploads uploads,
            Replicator replicator,
            Replicas replicas,
            LoadMemory memory) {
        this.table = table;
        this.catalog = catalog;
        this.uploads = uploads;
        this.replicator = replicator;
        this.replicas = replicas;
        this.memory = memory;
    }

    /** Begun as late as can be, since a client may take its time over the first rows. */
    public long upload() {
        return ticket().upload();
    }

    /** Takes a segment that follows {@code rowsBefore} rows in its partition, of a table that has {@code tableRows}. */
    public void add(int partition, long rowsBefore, long tableRows, EncodedSegment file) {
        long id = ticket().nextSegmentId();
        Placement placement = Placement.of(table.partitions(), catalog.local().members());
        int shard = Shards.of(
                rowsBefore, file.rows(), Shards.count(rowsBefore + file.rows(), tableRows, placement.nodes()));
        targets.put(id, (count, holders, usable) -> placement.choose(partition, shard, count, holders, usable));
        enqueue(ReplicationFile.of(id, partition, file, COPIES, targets.get(id)));
    }

    /** All the segments, in order, each just seen to be on three nodes. */
    public List<Segment> finish() {
        List<Segment> earlier = List.copyOf(durable.values());
        ship();
        for (Segment segment : Confirmation.of(earlier, replicas)) {
            if (segment.replicas().size() < COPIES) {
                enqueue(new ReplicationFile(segment, fetch(segment), COPIES, targets.get(segment.id())));
            }
        }
        ship();
        return List.copyOf(durable.values());
    }

    @Override
    public void close() {
        dropWaiting();
        if (ticket != null) {
            ticket.close();
        }
    }

    private Uploads.Ticket ticket() {
        if (ticket == null) {
            ticket = uploads.begin();
        }
        return ticket;
    }

    private void enqueue(ReplicationFile cargo) {
        waiting.add(cargo);
        waitingBytes += cargo.bytes().length;
        memory.use(cargo.bytes().length);
        if (waitingBytes >= Replicator.USUAL_BYTES || memory.isTight(waitingBytes)) {
            ship();
        }
    }

    private void ship() {
        for (Segment segment : replicator.ship(upload(), waiting)) {
            if (segment.replicas().size() < COPIES) {
                throw tooFewReplicas(segment);
            }
            durable.put(segment.id(), segment);
        }
        dropWaiting();
    }

    private void dropWaiting() {
        waiting.clear();
        memory.use(-waitingBytes);
        waitingBytes = 0;
    }

    private byte[] fetch(Segment segment) {
        return segment.replicas().stream()
                .map(node ->
                        replicas.fetch(node, segment).exceptionally(_ -> null).join())
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow(() -> tooFewReplicas(segment));
    }

    private SqlException tooFewReplicas(Segment segment) {
        return new SqlException(
                SqlState.UNREACHABLE, """
                Partition %d of %s needs three replicas, but only nodes %s could store it; the others are \
                unreachable or out of disk space. Nothing was saved.""".formatted(segment.partition(), table.name(), segment.replicas()));
    }
}
