package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import dev.tideline.columns.table.SegmentPage;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.wire.Codec;
import dev.tideline.columns.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.pcollections.TreePMap;

/**
 * A whole {@link History}, for a snapshot file or a node that is far behind. It travels as parts: this record in slices,
 * an empty part, and then the tables' pages and the packs of load ids. Those are the arrays that are in use, so an image takes little memory.
 */
record Image(
        long identity,
        long version,
        long clockMillis,
        List<Member> members,
        List<TableImage> tables,
        Map<String, byte[]> aggregates,
        Views views,
        Users users,
        Map<Long, Upload> uploads,
        LoadIds.Saved loads,
        List<Remembered> outcomes,
        Map<String, History.Unfinished> unfinished,
        Lineage.Saved lineage,
        @Since(5) Optional<SavedLoads.Stored> savedLoads,
        @Since(6) Optional<Registry> registry,
        @Since(9) Optional<Timeline> timeline,
        @Since(13) List<SettledMembers.Settled> settled,
        @Since(14) Optional<Sources> sources,
        @Since(14) Optional<AuditProgress> audited) {
    private static final Codec<Image> CODEC = Codec.stored(Image.class);

    record TableImage(
            Table table,
            long arrivals,
            int pages,
            @Since(11) Optional<RowLosses> losses,
            @Since(13) long removals) {}

    record Remembered(String id, Outcome outcome, long version) {}

    static List<byte[]> encode(History history) {
        return encode(history, PortableCatalog.tables(history.state()));
    }

    /** With this content for the tables. */
    static List<byte[]> encode(History history, List<TableSnapshot> tables) {
        byte[] head = CODEC.encode(of(history, tables));
        List<byte[]> parts = new ArrayList<>();
        for (int from = 0; from < head.length; from += Entry.PART_BYTES) {
            parts.add(Arrays.copyOfRange(head, from, Math.min(head.length, from + Entry.PART_BYTES)));
        }
        parts.add(new byte[0]);
        tables.forEach(table -> table.pages().forEach(page -> parts.add(page.encoded())));
        history.state().savedLoads.smallPacks().forEach(pack -> parts.add(pack.bytes()));
        return parts;
    }

    static History decode(List<byte[]> parts) {
        List<byte[]> head = new ArrayList<>();
        Iterator<byte[]> rest = parts.iterator();
        for (byte[] part = next(rest); part.length > 0; part = next(rest)) {
            head.add(part);
        }
        return CODEC.decode(Entry.joined(head)).toHistory(rest);
    }

    private static byte[] next(Iterator<byte[]> parts) {
        if (!parts.hasNext()) {
            throw new MalformedException("An image ends too soon");
        }
        return parts.next();
    }

    private static Image of(History history, List<TableSnapshot> tables) {
        CatalogState state = history.state();
        return new Image(
                state.identity(),
                state.version(),
                state.clockMillis(),
                state.members(),
                tables.stream()
                        .map(table -> new TableImage(
                                table.table(),
                                table.arrivals(),
                                (int) table.pages().count(),
                                Optional.empty(),
                                state.tables.byId().get(table.table().id()).removals()))
                        .toList(),
                state.aggregates(),
                state.views,
                state.users(),
                state.uploads(),
                state.loads.saved(),
                history.outcomes.oldestFirst().stream()
                        .map(old -> new Remembered(old.key(), history.outcomes.get(old.key()), old.stamp()))
                        .toList(),
                history.unfinished,
                history.lineage().saved(),
                Optional.of(state.savedLoads.stored()),
                Optional.of(state.registry),
                Optional.of(history.timeline()).filter(kept -> !kept.equals(Timeline.EMPTY)),
                state.settled.stored(),
                Optional.of(state.sources()).filter(kept -> !kept.equals(Sources.NONE)),
                Optional.of(state.audited()).filter(kept -> !kept.equals(AuditProgress.NONE)));
    }

    private History toHistory(Iterator<byte[]> parts) {
        Tables all = Tables.EMPTY;
        for (TableImage image : tables) {
            List<SegmentPage> pages = new ArrayList<>();
            while (pages.size() < image.pages()) {
                pages.add(SegmentPage.decode(next(parts)));
            }
            all = all.with(StoredTable.of(TableSnapshot.of(image.table(), pages, image.arrivals()), image.removals()));
        }
        Recent<String, Outcome> remembered = Recent.empty();
        for (Remembered old : outcomes) {
            remembered = remembered.plus(old.id(), old.outcome(), old.version());
        }
        var state = new CatalogState(
                identity,
                version,
                clockMillis,
                members,
                all,
                TreePMap.from(aggregates),
                TreePMap.from(uploads),
                loads.restore(),
                savedLoads.map(stored -> stored.restore(() -> next(parts))).orElse(SavedLoads.EMPTY),
                views,
                users,
                registry.orElse(Registry.EMPTY),
                SettledMembers.of(settled),
                sources.orElse(Sources.NONE),
                audited.orElse(AuditProgress.NONE));
        return new History(
                state,
                remembered,
                TreePMap.from(unfinished),
                Lineage.restore(lineage, version),
                timeline.orElse(Timeline.EMPTY));
    }
}
