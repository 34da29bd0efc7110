package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.Delay;
import java.util.List;

/** How far a query has got, for people to watch. Only the end of its rows says that it is final. */
public record Progress(List<Read> reads) {

    /**
     * One pass over a table, or over a shuffle, in which case the name and the arrays are empty.
     *
     * @param splits for each partition, how many splits it has: none if statistics prove it empty
     * @param counted for each partition, how many of those are in the answer
     * @param delays the nodes that it is waiting for now
     * @param hedged every node whose work has so far been given to others as well
     */
    public record Read(String table, int[] splits, int[] counted, List<Delay> delays, List<Delay> hedged) {
        public int partitionsCounted() {
            int whole = 0;
            for (int partition = 0; partition < splits.length; partition++) {
                whole += counted[partition] == splits[partition] ? 1 : 0;
            }
            return whole;
        }
    }
}
