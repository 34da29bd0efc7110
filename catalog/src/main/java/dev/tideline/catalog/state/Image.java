package dev.tideline.catalog.state;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.wire.Codec;
import java.util.List;
import java.util.Map;
import org.pcollections.TreePMap;

/** A whole {@link History} as plain records, for a snapshot file or a node that is far behind. */
record Image(
        long version,
        long clockMillis,
        List<Member> members,
        List<TableImage> tables,
        Map<String, byte[]> aggregates,
        Views views,
        Users users,
        Map<Long, Upload> uploads,
        List<Load> loads,
        List<Remembered> outcomes,
        Map<String, History.Unfinished> unfinished) {
    static final Codec<Image> CODEC = Codec.of(Image.class);

    record TableImage(Table table, List<Segment> segments) {}

    record Load(String id, long version, long clockMillis) {}

    record Remembered(String id, Outcome outcome, long version) {}

    static Image of(History history) {
        CatalogState state = history.state();
        return new Image(
                state.version(),
                state.clockMillis(),
                state.members(),
                state.tables.byId().values().stream()
                        .map(stored ->
                                new TableImage(stored.table(), stored.snapshot().segments()))
                        .toList(),
                state.aggregates(),
                state.views,
                state.users(),
                state.uploads(),
                state.loads.oldestFirst().stream()
                        .map(load -> new Load(load.key(), state.loads.get(load.key()), load.stamp()))
                        .toList(),
                history.outcomes.oldestFirst().stream()
                        .map(old -> new Remembered(old.key(), history.outcomes.get(old.key()), old.stamp()))
                        .toList(),
                history.unfinished);
    }

    History toHistory() {
        Tables all = Tables.EMPTY;
        for (TableImage image : tables) {
            all = all.create(image.table()).append(image.table().id(), image.segments());
        }
        Recent<String, Long> loadIds = Recent.empty();
        for (Load load : loads) {
            loadIds = loadIds.plus(load.id(), load.version(), load.clockMillis());
        }
        Recent<String, Outcome> remembered = Recent.empty();
        for (Remembered old : outcomes) {
            remembered = remembered.plus(old.id(), old.outcome(), old.version());
        }
        var state = new CatalogState(
                version,
                clockMillis,
                members,
                all,
                TreePMap.from(aggregates),
                TreePMap.from(uploads),
                loadIds,
                views,
                users);
        return new History(state, remembered, TreePMap.from(unfinished));
    }
}
