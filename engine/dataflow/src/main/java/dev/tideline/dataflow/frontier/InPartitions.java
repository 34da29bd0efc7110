package dev.tideline.dataflow.frontier;

import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import java.util.BitSet;
import java.util.List;

/**
 * That a row's key would lie in one of some partitions, in a table with so many. The parts of the key are columns, or
 * expressions that get a stored value back from a column, and that cannot fail.
 */
public record InPartitions(List<Expression> key, int count, BitSet partitions) {
    boolean hashesAs(InPartitions other) {
        return count == other.count && key.equals(other.key);
    }

    InPartitions withKey(List<Expression> other) {
        return new InPartitions(other, count, partitions);
    }

    /**
     * Only the partitions that can share a key with one of the other's. Whatever their number, the partitions of a table cut
     * the one range of hashes into equal stretches.
     */
    InPartitions meeting(InPartitions other) {
        if (!key.equals(other.key)) {
            return this;
        }
        BitSet met = new BitSet();
        other.partitions.stream()
                .forEach(theirs -> met.set((int) ((long) theirs * count / other.count), (int)
                        Math.ceilDiv((theirs + 1L) * count, other.count)));
        met.and(partitions);
        return new InPartitions(key, count, met);
    }

    InPartitions or(InPartitions other) {
        BitSet either = (BitSet) partitions.clone();
        either.or(other.partitions);
        return new InPartitions(key, count, either);
    }

    public Expression test() {
        return Expressions.inPartitions(key, count, partitions.stream());
    }
}
