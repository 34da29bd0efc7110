package dev.tideline.server.gateway;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.dataflow.Engine;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.gateway.RunningQuery;
import dev.tideline.operators.expression.Evaluator;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expression.Call;
import dev.tideline.plan.Expression.Literal;
import dev.tideline.plan.Expression.Reference;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Function;
import dev.tideline.plan.Plan;
import dev.tideline.plan.certify.Certifier;
import dev.tideline.plan.estimate.TableSample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;

/** Draws a sample of a table, by a query of its own. */
record TableSampler(Engine engine) {
    private static final int MOST_ROWS = 16_384;
    private static final int MOST_VALUES = 400_000;
    private static final int MOST_VALUES_OF_WHOLE_TABLE = 500_000;
    private static final long MOST_CHARACTERS = 64;

    /** Of a larger table, only some segments are read. */
    private static final long MOST_BYTES_READ = 256 << 20;

    private static final int FEWEST_SEGMENTS = 4;
    private static final QueryOptions OPTIONS = new QueryOptions(false, true, 0, Duration.ofSeconds(2));

    /** Empty if no fair sample can be had cheaply. The table's files must be kept meanwhile. */
    Optional<TableSample> draw(TableSnapshot whole, long version) {
        Table table = whole.table();
        boolean readsAll = whole.bytes() <= MOST_BYTES_READ;
        TableSnapshot read = readsAll ? whole : new TableSnapshot(table, someSegments(whole));
        List<Integer> ordinals = IntStream.range(0, table.columns().size())
                .filter(ordinal -> isShort(table.column(ordinal).type()) && (readsAll || isSpread(whole, ordinal)))
                .boxed()
                .toList();
        if (ordinals.isEmpty() || (!readsAll && read.segmentCount() < FEWEST_SEGMENTS)) {
            return Optional.empty();
        }
        // A few of a lookup table's rows may match most of another table's, and a sample would miss just those.
        boolean takesAll = read.rows() * ordinals.size() <= MOST_VALUES_OF_WHOLE_TABLE;
        double share =
                takesAll ? 1 : (double) Math.min(MOST_ROWS, MOST_VALUES / ordinals.size()) / Math.max(1, read.rows());
        Snapshot snapshot = new Snapshot(version, Map.of(table.name(), read));
        List<Batch> batches = new ArrayList<>();
        try (RunningQuery query =
                engine.start(Certifier.certify(plan(table, ordinals, share), snapshot, false), snapshot, OPTIONS)) {
            for (Optional<Batch> batch = query.next(); batch.isPresent(); batch = query.next()) {
                batches.add(Batches.trimmed(batch.get()));
            }
        }
        return batches.isEmpty()
                ? Optional.empty()
                : Optional.of(new TableSample(
                        table,
                        ordinals,
                        shuffled(Batches.concatenateWithoutRepeats(batches)),
                        whole.rows(),
                        (condition, rows, found) -> Evaluator.of(condition).select(rows, found)));
    }

    private static List<Segment> someSegments(TableSnapshot table) {
        Random random = new Random(table.table().id());
        double share = (double) MOST_BYTES_READ / table.bytes();
        return table.pages()
                .flatMap(page -> IntStream.range(0, page.size())
                        .filter(_ -> random.nextDouble() < share)
                        .mapToObj(index -> page.segments().get(index)))
                .filter(segment -> segment.bytes() <= MOST_BYTES_READ / FEWEST_SEGMENTS)
                .toList();
    }

    private static boolean isShort(Type type) {
        return type.layout() != Type.Layout.TEXT || type.equals(Type.TEXT);
    }

    /** A few segments say nothing of a column by which rows are put into segments, as the key and the time of arrival are. */
    private static boolean isSpread(TableSnapshot table, int ordinal) {
        return !table.table().partitionKey().contains(ordinal)
                && (!table.statistics(ordinal).hasBounds()
                        || table.overlap(ordinal).hasBounds());
    }

    private static Plan plan(Table table, List<Integer> ordinals, double share) {
        List<Integer> withPlace = new ArrayList<>(ordinals);
        withPlace.add(table.placeOrdinal());
        Expression chance =
                new Call(Function.RANDOM, List.of(new Reference(ordinals.size(), Type.BIGINT)), Type.DOUBLE);
        Plan drawn = new Plan.Filter(
                new Plan.Scan(table, withPlace),
                Expressions.test(Function.LESS, chance, new Literal(share, Type.DOUBLE)));
        List<Column> columns = ordinals.stream().map(table::column).toList();
        List<Expression> values = Expressions.references(columns).stream()
                .<Expression>map(value -> value.type().equals(Type.TEXT)
                        ? new Call(Function.LEFT, List.of(value, new Literal(MOST_CHARACTERS, Type.BIGINT)), Type.TEXT)
                        : value)
                .toList();
        return new Plan.Project(drawn, values, columns);
    }

    private static Batch shuffled(Batch rows) {
        List<Integer> order =
                new ArrayList<>(IntStream.range(0, rows.size()).boxed().toList());
        Collections.shuffle(order, new Random(rows.size()));
        return rows.gather(order.stream().mapToInt(Integer::intValue).toArray(), rows.size());
    }
}
