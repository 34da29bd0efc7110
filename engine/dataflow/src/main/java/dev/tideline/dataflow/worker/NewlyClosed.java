package dev.tideline.dataflow.worker;

import dev.tideline.columns.Batch;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.RowHash;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Picks, for one pass of a reducer, the shuffled rows of the partitions that have closed since the pass before. */
final class NewlyClosed {
    private NewlyClosed() {}

    /** The same inputs, with those rows as the source, whenever they came. */
    static Map<Integer, List<Batch>> pick(Job.Source.Closing source, Map<Integer, List<Batch>> shuffled) {
        BitSet wanted = partitions(source.now(), source.partitions());
        wanted.andNot(partitions(source.before(), source.partitions()));
        Map<Integer, List<Batch>> inputs = new HashMap<>(shuffled);
        List<Batch> rows = new ArrayList<>(inputs.getOrDefault(Job.earlier(Job.SOURCE), List.of()));
        rows.addAll(inputs.get(Job.SOURCE));
        rows.replaceAll(batch -> only(wanted, batch, source));
        rows.removeIf(batch -> batch.size() == 0);
        inputs.remove(Job.earlier(Job.SOURCE));
        inputs.put(Job.SOURCE, rows);
        return inputs;
    }

    private static Batch only(BitSet wanted, Batch batch, Job.Source.Closing source) {
        long[] hashes = RowHash.of(batch.columns(source.keyColumns()), batch.size());
        int[] chosen = new int[batch.size()];
        int count = 0;
        for (int row = 0; row < batch.size(); row++) {
            chosen[count] = row;
            count += wanted.get(RowHash.partition(hashes[row], source.partitions())) ? 1 : 0;
        }
        return count == batch.size() ? batch : batch.gather(chosen, count);
    }

    private static BitSet partitions(Expression closed, int count) {
        Batch numbers = new Batch(
                count, List.of(new LongVector(LongStream.range(0, count).toArray(), null, count)));
        int[] chosen = new int[count];
        BitSet partitions = new BitSet();
        for (int index = Evaluator.of(closed).select(numbers, chosen) - 1; index >= 0; index--) {
            partitions.set(chosen[index]);
        }
        return partitions;
    }
}
