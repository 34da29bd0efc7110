package dev.tideline.plan.estimate;

import dev.tideline.columns.Batch;
import dev.tideline.columns.RowHash;
import dev.tideline.columns.Type;
import dev.tideline.columns.segment.BlockIndex;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.SegmentList;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.source.ScanInput;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Leaves out the segments that committed metadata proves to hold no matching row. */
public final class Pruning {
    private static final int MOST_KEYS_TO_HASH = 4096;

    private Pruning() {}

    /** What a scan must read to find the rows that meet the condition, which is over its columns. */
    public static ScanInput input(Snapshot snapshot, Plan.Scan scan, Expression condition) {
        return switch (scan.source().splits(scan.table(), snapshot)) {
            case ScanInput.Segments(TableSnapshot table, SegmentList _) ->
                new ScanInput.Segments(table, segments(table, scan, condition));
            case ScanInput.Anywhere(var splits) -> {
                ZoneMapFilter filter = new ZoneMapFilter(Expressions.remap(condition, scan.ordinals()::get));
                yield new ScanInput.Anywhere(splits.stream()
                        .filter(split -> filter.passes(split::statistics))
                        .toList());
            }
        };
    }

    /** The segments that may hold a row meeting the condition, over the scan's columns, in arrival order. */
    public static SegmentList segments(TableSnapshot table, Plan.Scan scan, Expression condition) {
        List<Expression> conjuncts = Expressions.conjuncts(Expressions.remap(condition, scan.ordinals()::get));
        BitSet partitions = partitions(table.table(), conjuncts);
        // Most conditions could hold in every segment, and one look at what all segments share shows that.
        List<ZoneMapFilter> all = conjuncts.stream().map(ZoneMapFilter::new).toList();
        List<ZoneMapFilter> telling =
                all.stream().filter(sieve -> !sieve.passes(table::overlap)).toList();
        boolean everyPartition = partitions.cardinality() == table.table().partitions();
        List<SegmentList.Slice> fresh =
                partitions.isEmpty() ? List.of() : ZoneMapFilter.sift(table.pages(Segment.FRESH).stream(), all);
        if (telling.isEmpty() && everyPartition) {
            return all.isEmpty() ? table.segments() : table.segmentsWith(fresh);
        }
        List<SegmentList.Slice> dealt = everyPartition
                ? ZoneMapFilter.siftDealt(table, telling)
                : ZoneMapFilter.sift(partitions.stream().mapToObj(table::pages).flatMap(List::stream), telling);
        return new SegmentList(Stream.concat(dealt.stream(), fresh.stream()).toList(), partitions);
    }

    /** The partitions that may hold a row meeting the condition. It looks at no segment. */
    public static BitSet partitions(Plan.Scan scan, Expression condition) {
        return partitions(scan.table(), Expressions.conjuncts(Expressions.remap(condition, scan.ordinals()::get)));
    }

    /** The hashes of the only partition keys that can meet the condition, if it lists them. */
    public static Optional<long[]> keyHashes(Plan.Scan scan, Expression condition) {
        return keyHashes(scan.table(), Expressions.conjuncts(Expressions.remap(condition, scan.ordinals()::get)));
    }

    /** Whether the condition lists the only values of a column that segments have an index of. */
    public static boolean usesIndex(Plan.Scan scan, Expression condition) {
        List<Expression> conjuncts = Expressions.conjuncts(condition);
        return scan.table().indexedColumns().stream()
                .map(scan.ordinals()::indexOf)
                .anyMatch(column -> firstListing(conjuncts, column) instanceof List<Object> values
                        && values.size() <= BlockIndex.MOST_VALUES_SOUGHT);
    }

    /** If the conditions list the partition key's possible values, only their partitions. */
    private static BitSet partitions(Table table, List<Expression> conjuncts) {
        BitSet partitions = new BitSet();
        Optional<long[]> hashes = keyHashes(table, conjuncts);
        if (hashes.isEmpty()) {
            partitions.set(0, table.partitions());
            return partitions;
        }
        for (long hash : hashes.get()) {
            partitions.set(RowHash.partition(hash, table.partitions()));
        }
        return partitions;
    }

    private static Optional<long[]> keyHashes(Table table, List<Expression> conjuncts) {
        return possibleKeys(table, conjuncts).map(keys -> {
            List<Type> types = table.partitionKey().stream()
                    .map(ordinal -> table.columns().get(ordinal).type())
                    .toList();
            return RowHash.of(Batch.ofRows(types, keys).columns(), keys.size());
        });
    }

    private static Optional<List<List<Object>>> possibleKeys(Table table, List<Expression> conjuncts) {
        List<List<Object>> keys = List.of(List.of());
        for (int ordinal : table.partitionKey()) {
            List<Object> values = firstListing(conjuncts, ordinal);
            if (values == null || (long) keys.size() * values.size() > MOST_KEYS_TO_HASH) {
                return Optional.empty();
            }
            List<List<Object>> longer = new ArrayList<>();
            for (List<Object> key : keys) {
                for (Object value : values) {
                    longer.add(new ArrayList<>(key));
                    longer.getLast().add(value);
                }
            }
            keys = longer;
        }
        return table.partitionKey().isEmpty() ? Optional.empty() : Optional.of(keys);
    }

    private static List<Object> firstListing(List<Expression> conjuncts, int ordinal) {
        for (Expression conjunct : conjuncts) {
            List<Object> values = listing(conjunct, ordinal);
            if (values != null) {
                return values;
            }
        }
        return null;
    }

    /** The only values of the column for which the condition can be true, or null if it allows others. */
    private static List<Object> listing(Expression condition, int ordinal) {
        if (!(condition instanceof Call(Function function, List<Expression> arguments, Type _))) {
            return null;
        }
        List<Object> values = new ArrayList<>();
        switch (function) {
            case EQUAL, IN -> {
                boolean turned = function == Function.EQUAL && arguments.getFirst() instanceof Literal;
                List<Expression> ordered = turned ? arguments.reversed() : arguments;
                if (!isColumn(ordered.getFirst(), ordinal)) {
                    return null;
                }
                for (Expression candidate : ordered.subList(1, ordered.size())) {
                    if (!(candidate instanceof Literal literal)) {
                        return null;
                    }
                    values.add(literal.value());
                }
            }
            case OR -> {
                for (Expression alternative : arguments) {
                    List<Object> some = firstListing(Expressions.conjuncts(alternative), ordinal);
                    if (some == null) {
                        return null;
                    }
                    values.addAll(some);
                }
            }
            default -> {
                return null;
            }
        }
        return values;
    }

    /** Integers of every width are the same long, and so have the same hash. */
    private static boolean isColumn(Expression expression, int ordinal) {
        if (expression instanceof Call call
                && call.function() == Function.CAST
                && call.type().isInteger()) {
            Expression value = call.arguments().getFirst();
            return value.type().isInteger() && isColumn(value, ordinal);
        }
        return expression instanceof Reference reference && reference.column() == ordinal;
    }
}
