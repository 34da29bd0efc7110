package dev.tideline.dataflow.gateway;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.dataflow.protocol.Delay;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.roster.SplitSource;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What is noted of a pass, so that its {@link Progress} can be worked out if anyone asks. Any thread may. */
final class PassProgress {
    private final Table table;
    private final int splitCount;

    /** Empty unless they are of a table. Others may carry rows, which this would keep until the query ends. */
    private final List<Split> scanSplits;

    private final BitSet counted = new BitSet();
    private final Map<Integer, Delay> hedged = new TreeMap<>();
    private List<Delay> delays = List.of();

    PassProgress(Job job, List<Split> splits) {
        this.table = job.fragment().table().orElse(null);
        this.splitCount = splits.size();
        this.scanSplits = table == null ? List.of() : splits;
    }

    synchronized void count(int[] numbers) {
        for (int number : numbers) {
            counted.set(number);
        }
    }

    synchronized int[] uncounted() {
        return IntStream.range(0, splitCount)
                .filter(split -> !counted.get(split))
                .toArray();
    }

    synchronized void delayed(List<Delay> now) {
        delays = now;
        now.stream()
                .filter(delay -> !delay.alsoAsked().isEmpty())
                .forEach(delay -> hedged.putIfAbsent(delay.node(), delay));
    }

    synchronized Progress.Read read() {
        int[] all = new int[table == null ? 0 : table.partitions()];
        int[] done = new int[all.length];
        if (table != null) {
            SplitSource.of(scanSplits).forEachPartition((partition, from, to) -> {
                int counts = counted.get(from, to).cardinality();
                // Any partition may have rows in a fresh segment.
                (partition == Segment.FRESH ? IntStream.range(0, all.length) : IntStream.of(partition))
                        .forEach(each -> {
                            all[each] += to - from;
                            done[each] += counts;
                        });
            });
        }
        boolean complete = counted.cardinality() == splitCount;
        return new Progress.Read(
                table == null ? "" : table.name(),
                all,
                done,
                complete ? List.of() : delays,
                List.copyOf(hedged.values()));
    }
}
