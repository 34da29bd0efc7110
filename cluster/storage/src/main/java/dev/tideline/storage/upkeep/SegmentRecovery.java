package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.TransactionStep;
import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.segment.SegmentFormat;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.columns.segment.TileIndex;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.DeletedRows;
import dev.tideline.columns.table.RowSet;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Uploads;
import dev.tideline.storage.disk.FileBytes;
import dev.tideline.storage.ingest.LoadMemory;
import dev.tideline.storage.trail.RowTrail;
import dev.tideline.storage.trail.Trails;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After the catalog has {@linkplain Rollbacks gone back}, it may list segments that have since been rewritten and deleted. This
 * follows their {@link RowTrail}. A segment comes back by itself only with exactly the live rows that the catalog counts.
 * If a delete that was given up has erased some, it stays unreadable until an operator accepts that.
 */
public final class SegmentRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentRecovery.class);
    private static final int LOOK_EVERY_BEATS = 4;
    private static final int MOST_REST_BEATS = 1200;

    /** A segment of which no listed copy can be read, and how many of its live rows are in other files. */
    public record Unreadable(Segment segment, int rowsLeft) {
        public int rowsLost() {
            return segment.liveRows() - rowsLeft;
        }
    }

    /** All that an attempt depends on, but for passing faults. */
    private record Circumstances(Table table, List<Segment> missing, long peerChanges) {}

    private record Attempt(Circumstances circumstances, long restBeats, long againAtBeat) {}

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Uploads uploads;
    private final Trails trails;
    private final SegmentCopier copier;

    /** By table. Only the thread that tends uses it. */
    private final Map<Long, Attempt> attempts = new HashMap<>();

    /** Whether each has a segment that is short of copies. Pages compare by identity, so each is unpacked once. */
    private Map<SegmentPage, Boolean> shortPages = new HashMap<>();

    private long lookAtBeat;

    public SegmentRecovery(Catalog catalog, PeerHealth peers, Uploads uploads, SegmentCopier copier) {
        this.catalog = catalog;
        this.peers = peers;
        this.uploads = uploads;
        this.trails = copier.trails();
        this.copier = copier;
    }

    public void tend() throws IOException {
        if (peers.beats() < lookAtBeat) {
            return;
        }
        lookAtBeat = peers.beats() + LOOK_EVERY_BEATS;
        Map<SegmentPage, Boolean> known = shortPages;
        shortPages = new HashMap<>();
        attempts.keySet().removeIf(table -> catalog.local().table(table).isEmpty());
        for (TableSnapshot content : catalog.local().snapshot().tables().values()) {
            List<Segment> own = scarce(content, page -> isOwnAndShort(page, known))
                    .filter(segment ->
                            catalog.redundancy().mayBeLost(segment.replicas().size())
                                    && workerFor(segment) == catalog.self()
                                    && copier.store()
                                            .goodCopy(segment.id(), segment.checksum())
                                            .isEmpty())
                    .toList();
            if (!own.isEmpty() && isDue(new Circumstances(content.table(), own, peers.changes()))) {
                RowTrail trail = trails.trailOf(content.table(), own);
                for (Segment segment : own) {
                    try {
                        recover(content.table(), segment, trail);
                    } catch (SqlException failure) {
                        LOG.warn("Postponed the recovery of segment {}: {}", segment.id(), failure.getMessage());
                    }
                }
            }
        }
    }

    /**
     * The table's unreadable segments. Any thread may call.
     *
     * @param acceptsLoss each is then replaced with the rows that are left of it
     */
    public List<Unreadable> salvage(TableSnapshot content, boolean acceptsLoss) throws IOException {
        return salvage(content, acceptsLoss, _ -> {});
    }

    /** Likewise, and tells of each loss as soon as it is committed. */
    public List<Unreadable> salvage(TableSnapshot content, boolean acceptsLoss, Consumer<Unreadable> onLoss)
            throws IOException {
        List<Integer> down = catalog.read().members().stream()
                .filter(member -> member.isActive() && !peers.isUp(member.number()))
                .map(Member::number)
                .toList();
        if (acceptsLoss && !down.isEmpty()) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "Nodes %s are down, and may have the rows. Start them, or drain those that are lost for good."
                            .formatted(down));
        }
        long peerChanges = peers.changes();
        List<Segment> scarce = scarce(content, _ -> true).toList();
        RowTrail trail = trails.trailOf(content.table(), scarce);
        List<Unreadable> found = new ArrayList<>();
        for (Segment segment : scarce) {
            Cancellation.check();
            if (trail.holdersOf(segment).isEmpty()) {
                List<RowTrail.Source> left = trail.liveRows(segment);
                found.add(new Unreadable(segment, RowTrail.count(left)));
                if (acceptsLoss) {
                    if (peers.changes() != peerChanges
                            || segment.replicas().stream()
                                    .anyMatch(node -> peers.isActive(node) && !peers.isUp(node))) {
                        throw new SqlException(SqlState.UNREACHABLE, "A node came or went meanwhile. Run it again.");
                    }
                    replace(content.table(), segment, left);
                    if (found.getLast().rowsLost() > 0) {
                        onLoss.accept(found.getLast());
                    }
                }
            }
        }
        return found;
    }

    /** Of two holders that are up, one would have struck its own record off if it lacked the file. */
    private Stream<Segment> scarce(TableSnapshot content, Predicate<SegmentPage> mayHaveAny) {
        return content.pages()
                .filter(mayHaveAny)
                .flatMap(page -> page.segments().stream())
                .filter(segment ->
                        segment.replicas().stream().filter(peers::isUp).count() <= 1);
    }

    private boolean isOwnAndShort(SegmentPage page, Map<SegmentPage, Boolean> known) {
        if (!page.isHeldBy(catalog.self()) && catalog.leader().orElse(-1) != catalog.self()) {
            return false;
        }
        return page.isTogether()
                ? catalog.redundancy().mayBeLost(page.holders().size())
                : shortPages.computeIfAbsent(
                        page,
                        _ -> Objects.requireNonNullElseGet(
                                known.get(page),
                                () -> page.segments().stream()
                                        .anyMatch(segment -> catalog.redundancy()
                                                .mayBeLost(segment.replicas().size()))));
    }

    private int workerFor(Segment segment) {
        return segment.replicas().stream()
                .filter(peers::isUp)
                .findFirst()
                .orElse(catalog.leader().orElse(-1));
    }

    /** A search reads every node's notes, so it is repeated less and less often while nothing changes. */
    private boolean isDue(Circumstances now) {
        Attempt last = attempts.get(now.table().id());
        long rest = LOOK_EVERY_BEATS;
        if (last != null && last.circumstances().equals(now)) {
            if (peers.beats() < last.againAtBeat()) {
                return false;
            }
            rest = Math.min(2 * last.restBeats(), MOST_REST_BEATS);
        }
        attempts.put(now.table().id(), new Attempt(now, rest, peers.beats() + rest));
        return true;
    }

    private void recover(Table table, Segment segment, RowTrail trail) throws IOException {
        List<RowTrail.Source> all = trail.allRows(segment);
        if (RowTrail.count(all) == segment.rows() && !trail.wasNumbered(segment)) {
            if (remake(table, segment, all)) {
                return;
            }
            // The file itself, if it was set aside, needs no such proof. No note says whether it is tiled.
            if (trail.holdersOf(segment).isEmpty()
                    && segment.statistics().getFirst().has(ColumnStatistics.IN_BLOCKS)
                    && table.visibleOrdinals().size() == table.columns().size()) {
                LOG.error(
                        "The rows that were traced for segment {} of {} do not have its checksum",
                        segment.id(),
                        table.name());
                return;
            }
        }
        List<RowTrail.Source> live = trail.liveRows(segment);
        if (RowTrail.count(live) == segment.liveRows()) {
            replace(table, segment, live);
        } else if (!live.isEmpty()) {
            LOG.warn(
                    "Only {} of the {} rows of segment {} are left. See SALVAGE TABLE {}, in docs/operate/restarts.md",
                    RowTrail.count(live),
                    segment.liveRows(),
                    segment.id(),
                    table.name());
        }
    }

    /** Makes the very file, which its checksum proves. */
    private boolean remake(Table table, Segment segment, List<RowTrail.Source> sources) throws IOException {
        var guess = new Remake.Guess(new TileIndex(segment.rows()), false, out -> read(table, sources, out));
        for (Table shape : table.shapes()) {
            try (Remake remake = new Remake(shape, segment, copier.scratch())) {
                Optional<FileBytes> file = remake.from(List.of(
                        guess.without(shape.columns().size(), table.columns().size())));
                if (file.isPresent()) {
                    try (Uploads.Ticket ticket = uploads.begin()) {
                        Segment made = shipped(copier.ship(
                                table, segment, segment.withReplicas(List.of()), file.get(), ticket.upload()));
                        var change = new Command.ReplicaChange(segment.id(), made.replicas(), List.of());
                        catalog.submit(new Command.ChangeReplicas(ticket.upload(), List.of(change)))
                                .orThrow();
                    }
                    LOG.info("Segment {} of {} was made again from its successors", segment.id(), table.name());
                    return true;
                }
            }
        }
        return false;
    }

    private void replace(Table table, Segment segment, List<RowTrail.Source> sources) throws IOException {
        int rows = RowTrail.count(sources);
        try (Uploads.Ticket ticket = uploads.begin();
                ScratchFile chunks = new ScratchFile(copier.scratch())) {
            List<Segment> made = new ArrayList<>();
            if (rows > 0) {
                SegmentWriter writer = new SegmentWriter(
                        table.columns().stream().map(Column::type).toList(),
                        new TileIndex(rows),
                        false,
                        SegmentFormat.of(table),
                        chunks::append);
                read(table, sources, writer::add);
                made.add(shipped(copier.ship(table, segment, writer.finish(), chunks, rows, ticket.nextSegmentId())));
            }
            var whole =
                    new DeletedRows(segment.id(), RowSet.first(segment.rows()).minus(segment.deleted()));
            catalog.submit(
                            rows == segment.liveRows()
                                    ? new Command.MergeSegments(
                                            ticket.upload(),
                                            table.id(),
                                            List.of(new Command.Merge(List.of(segment.id()), made.getFirst())))
                                    : new Command.CommitTransaction(
                                            ticket.upload(),
                                            List.of(new TransactionStep.Delete(
                                                    table.id(),
                                                    List.of(whole),
                                                    made.stream()
                                                            .map(copy -> new TransactionStep.Copy(segment.id(), copy))
                                                            .toList())),
                                            null))
                    .orThrow();
            LOG.info(
                    "Segment {} of {} was replaced with {} of its {} rows",
                    segment.id(),
                    table.name(),
                    rows,
                    segment.liveRows());
        }
    }

    private static Segment shipped(Optional<Segment> segment) {
        return segment.orElseThrow(
                () -> new SqlException(SqlState.UNREACHABLE, "Fewer than three nodes took the rows."));
    }

    /** In order of arrival, with the columns that the table has now. */
    private void read(Table table, List<RowTrail.Source> sources, Consumer<Batch> out) {
        LoadMemory memory = copier.memory();
        for (RowTrail.Source source : sources) {
            try (LoadMemory.Room _ = memory.awaitSegmentRoom(memory.segmentBytes());
                    TileSorter sorter =
                            TileSorter.byArrival(source.rows().count(), memory.segmentBytes() / 2, copier.scratch())) {
                trails.read(source, sorter::add);
                int stretches = sorter.finish().length;
                for (int stretch = 0; stretch < stretches; stretch++) {
                    Batch rows = Arrivals.dropped(
                            Arrivals.sorted(Batches.concatenateWithoutRepeats(sorter.rowsOf(stretch))));
                    out.accept(source.columns().restore(table, rows));
                }
            }
        }
    }
}
