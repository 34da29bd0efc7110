package dev.tideline.dataflow.soundness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.operators.standing.StandingQuery;
import dev.tideline.plan.Plan;
import dev.tideline.plan.explain.Explain;
import dev.tideline.plan.rewrite.Rewriter;
import dev.tideline.plan.subscribe.CommitRange;
import dev.tideline.plan.subscribe.SubscriptionPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random plans over tables that grow in random steps. At every step, the rows given so far must be exactly the answer. */
class SubscriptionsTest {
    private static final int SEEDS = Integer.getInteger("tideline.plans", 12_000);
    private static final int STEPS = 5;

    private enum Mode {
        ALL_STATE,
        LITTLE_STATE,
        NO_STATE,
        ONLY_INSERTS,
        LITTLE_MEMORY
    }

    @Test
    void rowsAreNeverTakenBackRepeatedOrMissed() {
        Map<String, Long> grew = IntStream.range(0, SEEDS)
                .parallel()
                .boxed()
                .flatMap(SubscriptionsTest::tryEveryMode)
                .collect(Collectors.groupingBy(kind -> kind, Collectors.counting()));
        assertThat(List.of("INNER", "SEMI", "Aggregate", "Having", "Union", "SetOperation", "Recursion"))
                .allSatisfy(kind -> assertThat(grew.getOrDefault(kind, 0L))
                        .as("%s in %s", kind, grew)
                        .isGreaterThan(SEEDS / 2000));
    }

    /** Returns the kinds of the plan's steps, if it was accepted and its answer grew. */
    private static Stream<String> tryEveryMode(int seed) {
        Random random = new Random(seed);
        RandomTables tables = new RandomTables(random);
        RandomPlans plans = new RandomPlans(random, tables);
        Plan written = seed % 4 == 0 ? plans.groupedScan() : plans.plan(1 + random.nextInt(3));
        SubscriptionPlan plan;
        try {
            plan = SubscriptionPlan.of(written);
        } catch (SqlException refused) {
            assertThat(refused.state()).isEqualTo(SqlState.NOT_SUPPORTED);
            return Stream.empty();
        }
        if (plan.limit().isPresent()
                || new SingleNode(tables.rows).answer(written).isEmpty()) {
            return Stream.empty();
        }
        boolean grew = false;
        for (Mode mode : Mode.values()) {
            try {
                grew |= new Run(tables, mode, random).follow(written, plan.plan());
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError(
                        "seed %d, %s:%n%s".formatted(seed, mode, String.join("\n", Explain.text(plan.certificate()))),
                        failure);
            }
        }
        return grew ? kinds(plan.plan()).distinct() : Stream.empty();
    }

    private static Stream<String> kinds(Plan plan) {
        String own = plan instanceof Plan.Join join
                ? join.kind().name()
                : plan.getClass().getSimpleName();
        return Stream.concat(Stream.of(own), plan.inputs().stream().flatMap(SubscriptionsTest::kinds));
    }

    /** The cluster is the nested-loop interpreter. */
    private record Run(RandomTables tables, Mode mode, Random random) implements StandingQuery.Cluster {
        boolean follow(Plan written, Plan plan) {
            Map<Long, Integer> insertedAt = new HashMap<>();
            tables.snapshot().tables().values().forEach(table -> {
                // Some tables stand still while others grow.
                int last = 1 + random.nextInt(STEPS);
                table.segments()
                        .forEach(segment ->
                                insertedAt.put(segment.id(), random.nextInt(3) == 0 ? last : random.nextInt(last)));
            });
            StandingQuery.Limits limits = switch (mode) {
                case ALL_STATE, ONLY_INSERTS -> StandingQuery.Limits.NONE;
                case LITTLE_STATE -> new StandingQuery.Limits(random.nextInt(6), Long.MAX_VALUE);
                case LITTLE_MEMORY ->
                    new StandingQuery.Limits(Long.MAX_VALUE, random.nextInt(1 << random.nextInt(8, 16)));
                case NO_STATE -> new StandingQuery.Limits(0, 0);
            };
            MemoryBudget memory = new MemoryBudget(1 << 26);
            CommitRange start = range(insertedAt, 0, 0);
            List<List<Object>> given = new ArrayList<>(rows(start.after(plan), start.snapshot()));
            int atFirst = given.size();
            try (StandingQuery query = new StandingQuery(
                    plan,
                    this,
                    memory.pinned(),
                    limits,
                    batch -> IntStream.range(0, batch.size()).forEach(row -> given.add(batch.row(row))))) {
                if (random.nextBoolean()) {
                    query.load(start);
                }
                for (int step = 1; step <= STEPS; step++) {
                    CommitRange range = range(insertedAt, step - 1, step);
                    query.begin(range);
                    for (var feed = query.nextFeed(); feed.isPresent(); feed = query.nextFeed()) {
                        var _ = switch (feed.get()) {
                            case StandingQuery.Feed.AtHand(Batch rows, var wantsMore) -> wantsMore.test(rows);
                            case StandingQuery.Feed.FromCluster(Plan steps, var wantsMore) ->
                                read(steps, range, wantsMore);
                        };
                    }
                    Map<Table, List<List<Object>>> soFar = new HashMap<>();
                    for (TableSnapshot table : tables.snapshot().tables().values()) {
                        soFar.put(
                                table.table(),
                                tables.rowsOf(between(table, insertedAt, mode == Mode.ONLY_INSERTS ? 0 : -1, step)));
                    }
                    assertThat(SingleNode.bag(given))
                            .isEqualTo(new SingleNode(soFar).answer(written).orElseThrow());
                }
            }
            assertThat(memory.usedBytes()).isZero();
            return given.size() > atFirst;
        }

        @Override
        public boolean read(Plan plan, CommitRange range, Predicate<Batch> wantsMore) {
            return batches(plan, range).stream().allMatch(wantsMore);
        }

        @Override
        public Optional<List<Batch>> inserted(Plan.Scan scan, CommitRange range) {
            return random.nextInt(4) == 0 ? Optional.empty() : Optional.of(batches(range.inserted(scan), range));
        }

        private CommitRange range(Map<Long, Integer> insertedAt, int from, int to) {
            Map<Long, CommitRange.Change> changes = new HashMap<>();
            for (TableSnapshot all : tables.snapshot().tables().values()) {
                List<Segment> inserted = between(all, insertedAt, from, to);
                changes.put(
                        all.table().id(),
                        mode == Mode.ONLY_INSERTS
                                ? CommitRange.Change.ofOnly(all.table(), inserted)
                                : new CommitRange.Change(
                                        new TableSnapshot(all.table(), between(all, insertedAt, -1, from)),
                                        new TableSnapshot(all.table(), between(all, insertedAt, -1, to)),
                                        Optional.of(inserted)));
            }
            return new CommitRange(from, changes);
        }

        private static List<Segment> between(TableSnapshot all, Map<Long, Integer> insertedAt, int from, int to) {
            return all.segments().stream()
                    .filter(segment -> insertedAt.get(segment.id()) > from && insertedAt.get(segment.id()) <= to)
                    .toList();
        }

        private List<Batch> batches(Plan plan, CommitRange range) {
            return rows(plan, range.snapshot()).stream()
                    .gather(Gatherers.windowFixed(1 + random.nextInt(4)))
                    .map(some -> Batch.ofRows(plan.types(), some))
                    .toList();
        }

        private List<List<Object>> rows(Plan plan, Snapshot snapshot) {
            Map<Table, List<List<Object>>> content = new HashMap<>();
            snapshot.tables().values().forEach(table -> content.put(table.table(), tables.rowsOf(table.segments())));
            return new SingleNode(content)
                    .answer(Rewriter.rewrite(plan, snapshot)).orElseThrow().entrySet().stream()
                            .flatMap(row -> Collections.nCopies(row.getValue().intValue(), row.getKey()).stream())
                            .toList();
        }
    }
}
