package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.frontier.Frontier;
import dev.tideline.dataflow.frontier.LazyFrontier;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Notes a stage's passes and the splits that they count, to say which rows it can still give. Lives on the control thread. */
final class StageFrontier {
    private final Pipeline pipeline;

    /** For each pass over a table that has not ended, the splits that it has yet to count. */
    private final Map<Pass, BitSet> uncounted = new IdentityHashMap<>();

    private BiFunction<BitSet, Map<Integer, Frontier>, Frontier> transfer;
    private boolean anyPass;

    /** By the id of the input, the rows that it lacked when passes were last launched. */
    private Map<Integer, List<LazyFrontier>> launched = Map.of();

    /** Likewise, for the last launch whose passes have all ended. */
    private Map<Integer, List<LazyFrontier>> covered = Map.of();

    /** Null when something has changed. */
    private LazyFrontier latest;

    StageFrontier(Pipeline pipeline) {
        this.pipeline = pipeline;
    }

    void mapBy(BiFunction<BitSet, Map<Integer, Frontier>, Frontier> ofStage) {
        transfer = ofStage;
    }

    /** Passes now cover all that the inputs have. */
    void launched() {
        Map<Integer, List<LazyFrontier>> lacking = new HashMap<>();
        pipeline.inputs().forEach(input -> lacking.put(input.id(), input.pending()));
        launched = lacking;
        // Over a table, the splits that are left stand for the passes that are still running.
        if (pipeline.scansTable()) {
            idle();
        }
    }

    void idle() {
        if (!covered.equals(launched)) {
            covered = launched;
            latest = null;
        }
    }

    void began(Pass pass) {
        if (pipeline.scansTable()) {
            uncounted.put(pass, allSplits());
            anyPass = true;
            latest = null;
        }
    }

    void counted(Pass pass, int[] splits) {
        if (uncounted.get(pass) instanceof BitSet left && splits.length > 0) {
            IntStream.of(splits).forEach(left::clear);
            latest = null;
        }
    }

    void ended(Pass pass) {
        if (uncounted.remove(pass) != null) {
            latest = null;
        }
    }

    LazyFrontier now() {
        if (transfer == null) {
            return LazyFrontier.UNKNOWN;
        }
        if (latest == null) {
            BitSet splits = anyPass ? new BitSet() : allSplits();
            uncounted.values().forEach(splits::or);
            Map<Integer, List<LazyFrontier>> inputs = covered;
            latest = new LazyFrontier(() -> {
                Map<Integer, Frontier> known = new HashMap<>();
                inputs.forEach((id, parts) -> known.put(id, LazyFrontier.union(parts)));
                return transfer.apply(splits, known);
            });
        }
        return latest;
    }

    private BitSet allSplits() {
        BitSet all = new BitSet();
        all.set(0, pipeline.scanSplits().size());
        return all;
    }
}
