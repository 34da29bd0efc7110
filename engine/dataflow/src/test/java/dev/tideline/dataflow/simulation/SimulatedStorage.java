package dev.tideline.dataflow.simulation;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentSink;
import dev.tideline.columns.table.RowChecksum;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.host.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Stands in for the replicas of written segments. Files stay for good, so a test can tell winners from losers. */
public final class SimulatedStorage {

    private final SimulatedCluster cluster;
    private final List<SegmentReader> files = new ArrayList<>();
    private double failureRate;
    private long leastNanos;
    private long mostNanos = 5 * MILLISECOND;

    SimulatedStorage(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Some stores report failure though their files are there, and each may take up to so long. */
    public void misbehave(double failureRate, long mostNanos) {
        this.failureRate = failureRate;
        this.mostNanos = mostNanos;
    }

    /** As when replicas are paused: nothing is known until they time out. */
    public void takeAtLeast(long nanos) {
        leastNanos = nanos;
    }

    public int fileCount() {
        return files.size();
    }

    /** Also checks that every row is in the partition of its key. */
    public List<List<Object>> rowsOf(Table table, List<Segment> segments) {
        List<List<Object>> rows = new ArrayList<>();
        for (Segment segment : segments) {
            assertThat(segment.partition()).isBetween(0, table.partitions() - 1);
            for (Batch batch : files.get((int) segment.id()).readAll()) {
                if (!table.partitionKey().isEmpty()) {
                    assertThat(table.partitionsOf(batch)).containsOnly(segment.partition());
                }
                IntStream.range(0, batch.size()).forEach(row -> rows.add(batch.row(row)));
            }
        }
        return rows;
    }

    /** All that a query has written, having checked its checksum. */
    public List<List<Object>> rowsOf(Table table, Client writer) {
        List<List<Object>> rows = rowsOf(table, writer.written());
        List<Type> types = table.columns().stream().map(Column::type).toList();
        assertThat(writer.writtenChecksum()).isEqualTo(RowChecksum.of(table, Batch.ofRows(types, rows)));
        return rows;
    }

    CompletableFuture<List<Segment>> store(Host node, boolean isCutOff, List<SegmentSink.NewSegment> made) {
        List<Segment> segments = new ArrayList<>();
        for (SegmentSink.NewSegment each : made) {
            EncodedSegment file = each.file();
            segments.add(new Segment(
                    files.size(),
                    file.checksum(),
                    each.partition(),
                    file.rows(),
                    file.bytes().length,
                    file.statistics(),
                    List.of(node.self())));
            files.add(SegmentReader.of(file.bytes(), file.checksum()));
        }
        boolean fails = isCutOff || cluster.random.nextDouble() < failureRate;
        CompletableFuture<List<Segment>> stored = new CompletableFuture<>();
        node.controlAfter(leastNanos + cluster.random.nextLong(mostNanos), () -> {
            if (fails) {
                stored.completeExceptionally(new SqlException(SqlState.UNREACHABLE, "Too few replicas"));
            } else {
                stored.complete(segments);
            }
        });
        return stored;
    }
}
