package dev.tideline.operators.join;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Sink;
import dev.tideline.operators.key.GroupHashTable;
import dev.tideline.operators.state.Room;

/** Joins one input's batches to the other input once that is complete, so nothing needs keeping. */
final class Prober implements Sink {
    private final JoinShape.Input input;
    private final BuildSide other;
    private final Sightings sightings;
    private final GroupHashTable.Finder finder;
    private final JoinOutput out;
    private final Matcher matcher;
    private int[] groups = Room.NO_INTS;

    Prober(
            JoinShape.Input input,
            BuildSide other,
            Sightings sightings,
            GroupHashTable table,
            Matcher matcher,
            JoinOutput out) {
        this.input = input;
        this.other = other;
        this.sightings = sightings;
        this.out = out;
        finder = table.finder();
        this.matcher = matcher;
    }

    @Override
    public void accept(Batch batch) {
        groups = Room.ensure(groups, batch.size());
        finder.find(batch.columns(input.keys()), batch.size(), groups);
        boolean[] matched = matcher.match(batch, groups, other);
        if (input.emitsUnmatched()) {
            out.unmatched(batch, matched, sightings);
        }
    }

    @Override
    public void finish() {
        out.sink().finish();
    }
}
