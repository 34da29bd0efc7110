package dev.tideline.operators.recursion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.operators.Projection;
import dev.tideline.operators.join.StreamingJoin;
import dev.tideline.operators.samples.Arrivals;
import dev.tideline.operators.samples.RandomRows;
import dev.tideline.operators.samples.Recording;
import dev.tideline.plan.Expression;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FixpointTest {
    private static final List<Type> NODE = List.of(Type.BIGINT);
    private static final List<Type> EDGE = List.of(Type.BIGINT, Type.BIGINT);

    @Property(tries = 60)
    void inEveryArrivalOrderAllThatTheEdgesSoFarProveHasLeft(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        for (List<List<Object>> edges : Arrivals.permutations(edges(random, 4, 5))) {
            Reachability query = new Reachability(true);
            for (int arrived = 1; arrived <= edges.size(); arrived++) {
                query.join.right().accept(Batch.ofRows(EDGE, edges.subList(arrived - 1, arrived)));
                query.settle();
                assertThat(query.out.bag()).isEqualTo(reachable(edges.subList(0, arrived)));
            }
            assertThat(query.finish()).isEqualTo(reachable(edges));
        }
    }

    @Property(tries = 40)
    void theLoopMayBeTurnedAtAnyTime(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        int nodes = 1 + random.below(20_000);
        List<List<Object>> edges = edges(random, nodes, 3 * nodes);
        Reachability query = new Reachability(true);
        for (Batch batch : random.batches(EDGE, edges)) {
            query.join.right().accept(batch);
            if (random.coin()) {
                query.fixpoint.advance();
            }
        }
        assertThat(query.finish()).isEqualTo(reachable(edges));
    }

    @Example
    void unionAllCountsEveryPath() {
        Reachability query = new Reachability(false);
        query.join.right().accept(Batch.ofRows(EDGE, List.of(List.of(0L, 1L), List.of(0L, 1L), List.of(1L, 2L))));
        assertThat(query.finish()).isEqualTo(Map.of(List.of(0L), 1, List.of(1L), 2, List.of(2L), 2));
    }

    @Example
    void unionAllOverACycleGoesOnUntilItIsCancelled() {
        AtomicLong rows = new AtomicLong();
        Fixpoint fixpoint = new Fixpoint(
                recursion(false), new MemoryBudget(1L << 20), Sink.of(batch -> rows.addAndGet(batch.size()), () -> {}));
        fixpoint.feed(fixpoint.derived());
        fixpoint.seed().accept(new Batch(10_000, List.of(Batches.constant(Type.BIGINT, 0L, 10_000))));
        assertThatThrownBy(() -> Cancellation.run(Cancellation.when(() -> rows.get() > 50_000_000), fixpoint::finish))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.CANCELLED));
    }

    /** The nodes that node 0 leads to. */
    private static final class Reachability {
        final MemoryBudget budget = new MemoryBudget(1L << 30);
        final Recording out = new Recording();
        final Fixpoint fixpoint;
        final StreamingJoin join;

        Reachability(boolean distinct) {
            fixpoint = new Fixpoint(recursion(distinct), budget, out);
            Plan.Join step = new Plan.Join(
                    JoinKind.INNER,
                    RandomRows.input(NODE),
                    RandomRows.input(EDGE),
                    List.of(new Plan.Join.Key(0, 0, false)),
                    Expression.TRUE);
            Sink destinations = new Projection(List.of(new Expression.Reference(2, Type.BIGINT)), fixpoint.derived());
            join = new StreamingJoin(step, budget, destinations);
            fixpoint.feed(join.left());
            fixpoint.seed().accept(Batch.ofRows(NODE, List.of(List.of(0L))));
            fixpoint.seed().finish();
        }

        void settle() {
            while (fixpoint.advance()) {
                assertThat(out.finished()).isFalse();
            }
        }

        Map<List<Object>, Integer> finish() {
            join.right().finish();
            fixpoint.finish();
            assertThat(out.finished()).isTrue();
            assertThat(budget.usedBytes()).isZero();
            return out.bag();
        }
    }

    private static Plan.Recursion recursion(boolean distinct) {
        Plan nodes = RandomRows.input(NODE);
        return new Plan.Recursion(0, nodes, nodes, distinct, nodes.columns());
    }

    private static List<List<Object>> edges(RandomRows random, int nodes, int count) {
        return Stream.generate(() -> List.<Object>of((long) random.below(nodes), (long) random.below(nodes)))
                .limit(count)
                .toList();
    }

    private static Map<List<Object>, Integer> reachable(List<List<Object>> edges) {
        Set<Object> found = new HashSet<>(Set.of(0L));
        for (int before = 0; before < found.size(); ) {
            before = found.size();
            edges.stream().filter(edge -> found.contains(edge.getFirst())).forEach(edge -> found.add(edge.getLast()));
        }
        return RandomRows.bag(found.stream().map(node -> List.of(node)).toList());
    }
}
