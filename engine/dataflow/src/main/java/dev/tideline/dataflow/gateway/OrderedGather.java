package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Gives the gateway a sorted pass's rows, split after split. Workers keep their pieces, on disk if need be, and each is
 * fetched only when the client has taken most of the one before. So a slow client costs the gateway one piece.
 */
final class OrderedGather {
    private final Pass pass;
    private final BiConsumer<TaskOutput, int[]> consumer;
    private final Downloads downloads;

    /** By their splits. Each piece has one. */
    private final Map<Integer, TaskOutput> ready = new HashMap<>();

    private int next;
    private boolean downloading;

    OrderedGather(Query query, Pass pass, BiConsumer<TaskOutput, int[]> consumer) {
        this.pass = pass;
        this.consumer = consumer;
        this.downloads = new Downloads(query, pass, this::give);
    }

    Downloads downloads() {
        return downloads;
    }

    void accept(TaskOutput piece) {
        ready.put(piece.splits()[0], piece);
        advance();
    }

    private void give(TaskOutput rows, int[] counted) {
        consumer.accept(rows, counted);
        if (counted.length > 0) {
            downloading = false;
            advance();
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
    }
}
