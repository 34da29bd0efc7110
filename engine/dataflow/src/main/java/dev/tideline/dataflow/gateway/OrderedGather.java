package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Gives the gateway a sorted pass's rows, split after split. Workers keep their pieces, on disk if need be, and each is
 * fetched only when the client has taken most of the one before. So a slow client costs the gateway one piece.
 */
final class OrderedGather {
    private final Pass pass;
    private final int splits;
    private final BiConsumer<TaskOutput, int[]> consumer;
    private final Downloads downloads;

    /** By their splits. Each piece has one. */
    private final Map<Integer, TaskOutput> ready = new TreeMap<>();

    /** By holder. */
    private final Map<Integer, Integer> failures = new HashMap<>();

    private int next;
    private boolean downloading;

    /** Null until the pass has counted every split, and again once it has been run. */
    private Runnable whenAllGiven;

    OrderedGather(Query query, Pass pass, int splits, BiConsumer<TaskOutput, int[]> consumer) {
        this.pass = pass;
        this.splits = splits;
        this.consumer = consumer;
        this.downloads = new Downloads(query, pass, this::give, this::replaceAllOf);
    }

    void accept(TaskOutput piece) {
        ready.put(piece.splits()[0], piece);
        advance();
    }

    /** Call once every split has been counted. */
    void thenRun(Runnable whenDone) {
        whenAllGiven = whenDone;
        advance();
    }

    private void give(TaskOutput rows, int[] counted) {
        consumer.accept(rows, counted);
        if (counted.length > 0) {
            downloading = false;
            advance();
        }
    }

    /**
     * A holder that fails two pieces would fail its others, and the client should not wait to find that out for each.
     * This is done once for a holder, so a poor network can at worst double the work.
     */
    private void replaceAllOf(int holder, boolean lost) {
        if (failures.merge(holder, 1, Integer::sum) != 2) {
            return;
        }
        int[] its = ready.values().stream()
                .filter(piece -> piece.held().node() == holder && piece.held().rows() > 0)
                .mapToInt(piece -> piece.splits()[0])
                .toArray();
        if (its.length > 0) {
            IntStream.of(its).forEach(ready::remove);
            pass.redo(its, holder, lost, this::accept, () -> {});
        }
    }

    private void advance() {
        while (!downloading && ready.remove(next) instanceof TaskOutput piece) {
            next++;
            downloading = piece.held().rows() > 0 && !pass.isRollCall();
            if (downloading) {
                downloads.accept(piece, piece.splits());
            }
        }
        if (!downloading && next == splits && whenAllGiven instanceof Runnable whenDone) {
            whenAllGiven = null;
            whenDone.run();
        }
    }
}
