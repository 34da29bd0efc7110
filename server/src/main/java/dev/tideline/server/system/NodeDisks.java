package dev.tideline.server.system;

import static dev.tideline.columns.Type.BIGINT;
import static dev.tideline.columns.Type.INTEGER;
import static dev.tideline.columns.Type.TEXT;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.wire.Codec;
import dev.tideline.storage.Storage;
import dev.tideline.storage.disk.DiskReport;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Asks every node how its disks are doing, for {@code system.disks}. */
public final class NodeDisks {
    private static final Channel CHANNEL = Channel.bulk(92);
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Codec<Listing> CODEC = Codec.of(Listing.class);

    record Listing(List<DiskReport> disks) {}

    private record Row(int node, DiskReport disk) {}

    private final Catalog catalog;
    private final Calls calls;

    public NodeDisks(Catalog catalog, Transport transport, Storage storage) {
        this.catalog = catalog;
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, _) -> CompletableFuture.supplyAsync(
                        () -> CODEC.encode(new Listing(storage.disks())), Thread::startVirtualThread));
    }

    static SystemTable<?> table() {
        return new SystemTable<Row>(
                        "system.disks", (system, _) -> system.disks().everywhere())
                .column("node", INTEGER, Row::node)
                .column("disk", INTEGER, row -> row.disk().disk())
                .column("path", TEXT, row -> row.disk().path())
                .column("state", TEXT, row -> row.disk().state().name().toLowerCase(Locale.ROOT))
                .column(
                        "problem",
                        TEXT,
                        row -> row.disk().problem().isEmpty()
                                ? null
                                : row.disk().problem())
                .column("segments", BIGINT, row -> row.disk().segments())
                .column("damaged", BIGINT, row -> row.disk().damaged())
                .column("bytes", BIGINT, row -> row.disk().bytes())
                .column("free_bytes", BIGINT, row -> row.disk().freeBytes())
                .column("total_bytes", BIGINT, row -> row.disk().totalBytes())
                .column("past_under_replicated", BIGINT, row -> row.disk().scarcePast())
                .evenWithoutCatalog();
    }

    /** A node that does not answer is left out. */
    private Stream<Row> everywhere() {
        List<CompletableFuture<Stream<Row>>> answers = catalog.local().members().stream()
                .map(Member::number)
                .filter(node -> node == catalog.self() || catalog.isWithinReach(node))
                .map(node -> calls.call(node, new byte[0], PATIENCE)
                        .thenApply(reply -> CODEC.decode(reply).disks().stream().map(disk -> new Row(node, disk)))
                        .exceptionally(_ -> Stream.empty()))
                .toList();
        return answers.stream().flatMap(CompletableFuture::join);
    }
}
