package dev.tideline.dataflow.frontier;

import dev.tideline.columns.Type;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Function;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * That a row's key would lie in one of some partitions, in a table with so many. The parts of the key are columns, or
 * expressions that get a stored value back from a column, and that cannot fail.
 */
record InPartitions(List<Expression> key, int count, BitSet partitions) {
    boolean hashesAs(InPartitions other) {
        return count == other.count && key.equals(other.key);
    }

    InPartitions withKey(List<Expression> other) {
        return new InPartitions(other, count, partitions);
    }

    InPartitions and(InPartitions other) {
        BitSet both = (BitSet) partitions.clone();
        both.and(other.partitions);
        return new InPartitions(key, count, both);
    }

    InPartitions or(InPartitions other) {
        BitSet either = (BitSet) partitions.clone();
        either.or(other.partitions);
        return new InPartitions(key, count, either);
    }

    Expression test() {
        List<Expression> countAndKey = new ArrayList<>(key);
        countAndKey.addFirst(new Literal((long) count, Type.BIGINT));
        List<Expression> arguments = new ArrayList<>();
        arguments.add(new Call(Function.PARTITION_OF, countAndKey, Type.BIGINT));
        partitions.stream().forEach(partition -> arguments.add(new Literal((long) partition, Type.BIGINT)));
        return new Call(Function.IN, arguments, Type.BOOLEAN);
    }
}
