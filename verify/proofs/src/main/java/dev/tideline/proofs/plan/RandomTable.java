package dev.tideline.proofs.plan;

import dev.tideline.columns.Type;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;

/**
 * A table of two columns, with true statistics.
 *
 * @param rows those of each segment, by its id
 */
record RandomTable(TableSnapshot snapshot, List<List<List<Long>>> rows) {
    static RandomTable of(Random random, int segmentCount) {
        List<Integer> key = Dice.oneOf(random, List.of(0), List.of(0), List.of(1), List.of(0, 1));
        Table table = new Table(1, "t", Collections.nCopies(2, RandomConditions.NUMBER), key, random.nextInt(1, 5));
        List<List<List<Long>>> rows = new ArrayList<>();
        List<Segment> segments = new ArrayList<>();
        List<List<Long>> every = SmallRows.all(2);
        while (segments.size() < segmentCount) {
            List<Long> first = every.get(random.nextInt(every.size()));
            int partition = partitionOf(table, first);
            List<List<Long>> own = new ArrayList<>(Collections.nCopies(random.nextInt(1, 20), first));
            own.addAll(Dice.someOf(
                    random,
                    every.stream()
                            .filter(row -> partitionOf(table, row) == partition)
                            .toList(),
                    2));
            segments.add(new Segment(
                    rows.size(),
                    0,
                    partition,
                    own.size(),
                    1,
                    List.of(statistics(own, 0), statistics(own, 1)),
                    List.of(0)));
            rows.add(own);
        }
        return new RandomTable(new TableSnapshot(table, segments), rows);
    }

    private static int partitionOf(Table table, List<Long> row) {
        List<Expression> arguments = new ArrayList<>();
        arguments.add(new Expression.Literal((long) table.partitions(), Type.BIGINT));
        table.partitionKey().forEach(column -> arguments.add(new Expression.Reference(column, Type.BIGINT)));
        Expression partition = new Expression.Call(Function.PARTITION_OF, arguments, Type.BIGINT);
        return Math.toIntExact((Long) SmallRows.valueOf(partition, row));
    }

    private static ColumnStatistics statistics(List<List<Long>> rows, int column) {
        List<Long> values = rows.stream()
                .map(row -> row.get(column))
                .filter(Objects::nonNull)
                .toList();
        return new ColumnStatistics(
                values.stream().min(Comparator.naturalOrder()).orElse(null),
                values.stream().max(Comparator.naturalOrder()).orElse(null),
                rows.size(),
                rows.size() - values.size(),
                values.size());
    }
}
