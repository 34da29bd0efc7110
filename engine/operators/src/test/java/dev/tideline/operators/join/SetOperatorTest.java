package dev.tideline.operators.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Type;
import dev.tideline.operators.samples.Arrivals;
import dev.tideline.operators.samples.FakeDisk;
import dev.tideline.operators.samples.RandomRows;
import dev.tideline.operators.samples.Recording;
import dev.tideline.plan.Plan;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SetOperatorTest {
    @Property(tries = 100)
    void inEveryArrivalOrderExactlyTheCertainRowsHaveLeft(@ForAll long seed, @ForAll Plan.SetOperation.Kind kind) {
        RandomRows random = new RandomRows(seed);
        List<Type> types = random.types(1);
        List<Batch> rows = Arrivals.oneByOne(types, random.awkward(types, 5));
        int cut = random.below(rows.size() + 1);
        for (List<Arrivals.Arrival> order : Arrivals.all(rows.subList(0, cut), rows.subList(cut, rows.size()))) {
            check(kind, types, order, new MemoryBudget(1L << 30), true);
        }
    }

    @Property(tries = 100)
    void largerInputsCountLikeMaps(@ForAll long seed, @ForAll Plan.SetOperation.Kind kind) {
        RandomRows random = new RandomRows(seed);
        List<Type> types = random.types(random.below(3));
        List<List<Object>> rows = random.any(types, 15_000, 5000);
        int cut = random.below(rows.size() + 1);
        List<Batch> left = random.batches(types, rows.subList(0, cut));
        List<Batch> right = random.batches(types, rows.subList(cut, rows.size()));
        List<Arrivals.Arrival> order = Arrivals.any(random, left, right);
        check(kind, types, order, new MemoryBudget(1L << 30), false);

        FakeDisk disk = new FakeDisk();
        check(kind, types, order, disk.anyBudget(random), false);
        assertThat(disk.openFiles).isZero();
    }

    private static void check(
            Plan.SetOperation.Kind kind,
            List<Type> types,
            List<Arrivals.Arrival> order,
            MemoryBudget budget,
            boolean checkEveryStep) {
        Recording out = new Recording();
        SetOperator setOperator = new SetOperator(
                new Plan.SetOperation(kind, RandomRows.input(types), RandomRows.input(types)), budget, out);
        Seen left = new Seen();
        Seen right = new Seen();
        for (Arrivals.Arrival arrival : order) {
            arrival.deliver(setOperator.left(), setOperator.right());
            (arrival.left() ? left : right).add(arrival.batch());
            assertThat(out.finished()).isEqualTo(left.complete && right.complete);
            boolean flushes = !out.finished() && (arrival.batch() == null || arrival == order.get(order.size() / 2));
            if (flushes) {
                setOperator.flush();
            }
            if (checkEveryStep || flushes || out.finished()) {
                assertThat(copies(out.rows())).isEqualTo(certainCopies(kind, left, right));
            }
        }
        assertThat(budget.usedBytes()).isZero();
    }

    private static Map<List<Object>, Integer> certainCopies(Plan.SetOperation.Kind kind, Seen left, Seen right) {
        Map<List<Object>, Integer> result = copies(left.rows);
        Map<List<Object>, Integer> rights = copies(right.rows);
        result.replaceAll((row, count) -> switch (kind) {
            case INTERSECT -> Math.min(count, rights.getOrDefault(row, 0));
            case EXCEPT -> right.complete ? count - rights.getOrDefault(row, 0) : 0;
        });
        result.values().removeIf(count -> count <= 0);
        return result;
    }

    private static Map<List<Object>, Integer> copies(List<List<Object>> rows) {
        return RandomRows.bag(rows.stream().map(RandomRows::canonical).toList());
    }

    @Example
    void whichZeroLeavesDoesNotDependOnWhichCameFirst() {
        Plan input = RandomRows.input(List.of(Type.DOUBLE));
        for (List<Double> zeros : List.of(List.of(0.0, -0.0), List.of(-0.0, 0.0))) {
            Recording out = new Recording();
            SetOperator except = new SetOperator(
                    new Plan.SetOperation(Plan.SetOperation.Kind.EXCEPT, input, input), new MemoryBudget(1 << 20), out);
            except.right().accept(Batch.ofRows(input.types(), List.of(List.of(0.0))));
            except.right().finish();
            except.left()
                    .accept(Batch.ofRows(
                            input.types(), zeros.stream().map(List::of).toList()));
            except.left().finish();
            assertThat(out.rows()).containsExactly(List.of(0.0));
        }
    }
}
