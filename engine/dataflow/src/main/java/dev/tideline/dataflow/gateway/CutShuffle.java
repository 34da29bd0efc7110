package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.List;

/** A shuffle by ranges, as one stage reads it. It is complete only once it is known which ranges make each split. */
final class CutShuffle extends Side {
    private final Query query;
    private final Shuffle shuffle;
    private List<? extends SplitData> work;

    CutShuffle(Query query, Shuffle shuffle) {
        this.query = query;
        this.shuffle = shuffle;
    }

    void cutInto(List<? extends SplitData> chosen) {
        work = chosen;
        markComplete();
    }

    @Override
    int entries() {
        return shuffle.entries();
    }

    Shuffle shuffle() {
        return shuffle;
    }

    List<Split> splits() {
        return ReducerPlacement.inCluster(query, shuffle.rows()).place(work);
    }
}
