package dev.tideline.dataflow.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.spill.BlockStore;
import dev.tideline.columns.spill.StoredBlock;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Keeps splits that carry their rows on the gateway's disk, once only a redo could need them. Call it on the control
 * thread, which it leaves for the strand to use the disk.
 */
final class SpilledSplits {
    record Spilled(List<StoredBlock> rows, List<Integer> replicas) {}

    private final Query query;
    private final BlockStore store;
    private final RevocableMemory readBack;

    /** The first is under way. A lost node has a share of every pass made again at once, and they would not fit together. */
    private final ArrayDeque<Runnable> redos = new ArrayDeque<>();

    SpilledSplits(Query query) {
        this.query = query;
        this.store = new BlockStore(query.budget());
        this.readBack = query.budget().revocable();
    }

    void write(List<Split> splits, Consumer<List<Spilled>> whenWritten) {
        query.later(() -> {
            List<Spilled> spilled = splits.stream()
                    .map(split ->
                            new Spilled(rowsOf(split).stream().map(store::write).toList(), split.replicas()))
                    .toList();
            query.decide(() -> whenWritten.accept(spilled));
        });
    }

    /** Gives some of the splits to a redo, with what it must run when it is done. It must need no other redo of these. */
    void read(List<Spilled> spilled, int[] numbers, BiConsumer<List<Split>, Runnable> redo) {
        redos.add(() -> {
            List<Split> splits = Arrays.stream(numbers)
                    .mapToObj(spilled::get)
                    .map(SpilledSplits::read)
                    .toList();
            query.decide(() -> {
                readBack.resize(bytes(splits));
                redo.accept(splits, this::next);
            });
        });
        if (redos.size() == 1) {
            query.later(redos.getFirst());
        }
    }

    private void next() {
        readBack.resize(0);
        redos.remove();
        if (!redos.isEmpty()) {
            query.later(redos.getFirst());
        }
    }

    private static Split read(Spilled split) {
        return new Split(
                new SplitData.Inline(
                        split.rows().stream().map(StoredBlock::read).toList()),
                split.replicas());
    }

    private static long bytes(List<Split> splits) {
        return splits.stream()
                .flatMap(split -> rowsOf(split).stream())
                .mapToLong(Batches::bytes)
                .sum();
    }

    private static List<Batch> rowsOf(Split split) {
        return ((SplitData.Inline) split.work()).rows();
    }
}
