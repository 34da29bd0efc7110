package dev.tideline.storage.backup;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.PortableCatalog;
import dev.tideline.catalog.state.Rights;
import dev.tideline.catalog.state.Screening;
import dev.tideline.catalog.state.UnnamedStars;
import dev.tideline.catalog.state.Upload;
import dev.tideline.catalog.state.Vouching;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.backup.FileTransfer.Item;
import dev.tideline.storage.backup.FileTransfer.Result;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Uploads;
import dev.tideline.storage.placement.Placement;
import dev.tideline.storage.placement.Shards;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One restore. It is a write like any other: each segment gets an id under an upload, and three homes in this cluster. */
final class RestoreRun {
    private static final int MOST_PASSES = 8;

    interface Transfer {
        Map<Long, Result> run(List<Item> items, Function<Item, List<Integer>> nodes)
                throws IOException, InterruptedException;
    }

    private final Catalog catalog;
    private final PeerHealth peers;
    private final CatalogState backup;
    private final long upload;
    private final Rights rights;

    /** By the id that the segment has in the backup. */
    private final Map<Long, Item> items = new HashMap<>();

    /** By new id. */
    private final Map<Long, Result> results = new HashMap<>();

    RestoreRun(Catalog catalog, PeerHealth peers, BackupCatalog content, Uploads.Ticket ticket, Rights rights) {
        this.catalog = catalog;
        this.peers = peers;
        this.backup = content.state();
        this.upload = ticket.upload();
        this.rights = rights;
        for (TableSnapshot table : PortableCatalog.tables(backup)) {
            int partitions = table.table().partitions();
            int nodes = Placement.of(partitions, catalog.local().members()).nodes();
            for (int partition : IntStream.concat(IntStream.range(0, partitions), IntStream.of(Segment.FRESH))
                    .toArray()) {
                List<Segment> segments = table.segments(partition);
                int shards =
                        Shards.count(segments.stream().mapToLong(Segment::rows).sum(), table.rows(), nodes);
                long rowsBefore = 0;
                for (Segment segment : segments) {
                    int shard = segment.isFresh() ? items.size() : Shards.of(rowsBefore, segment.rows(), shards);
                    items.put(
                            segment.id(),
                            Item.of(content.keyOf(segment), ticket.nextSegmentId(), segment, partitions, shard));
                    rowsBefore += segment.rows();
                }
            }
        }
    }

    /** A node that restarts meanwhile may have lost its copies, so those files are restored once more. */
    void run(Transfer transfer) throws IOException, InterruptedException {
        CatalogState seen = catalog.read();
        requireAcceptable(seen);
        List<Item> wanted = List.copyOf(items.values());
        for (int pass = 1; ; pass++) {
            long vouchedAt = seen.version();
            results.putAll(transfer.run(wanted, this::homes));
            Outcome outcome = catalog.submit(command(vouchedAt));
            seen = catalog.local();
            Upload open = seen.uploads().get(upload);
            Set<Integer> doubted = open != null ? Vouching.withdrawnSince(open, vouchedAt) : Set.of();
            if (!(outcome instanceof Outcome.Refused) || doubted.isEmpty() || pass == MOST_PASSES) {
                outcome.orThrow();
                return;
            }
            wanted = items.values().stream()
                    .filter(item -> holders(item).stream().anyMatch(doubted::contains))
                    .toList();
        }
    }

    /** So that a cluster which is not new, or has too little memory, says so before any file is copied. */
    private void requireAcceptable(CatalogState state) {
        Command trial = command(state.version());
        state.apply(trial, state.clockMillis()).outcome().orThrow();
        Screening.entries(trial, state);
    }

    private List<Integer> homes(Item item) {
        return Placement.of(item.partitions(), catalog.local().members())
                .choose(item.segment().partition(), item.shard(), catalog.copies(), List.of(), peers::isUp);
    }

    private List<Integer> holders(Item item) {
        return results.get(item.segment().id()) instanceof FileTransfer.Done done ? done.holders() : homes(item);
    }

    private Command command(long vouchedAt) {
        List<byte[]> image = PortableCatalog.encode(UnnamedStars.marked(backup), table -> table.withEach(this::placed));
        return new Command.OnBehalf(rights, new Command.Restore(upload, vouchedAt, image, true));
    }

    private Segment placed(Segment old) {
        Item item = Objects.requireNonNull(items.get(old.id()));
        return new Segment(
                item.segment().id(),
                old.checksum(),
                old.partition(),
                old.rows(),
                old.bytes(),
                old.statistics(),
                holders(item),
                old.mask());
    }
}
