package dev.tideline.operators.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.Values;
import dev.tideline.columns.Vector;
import dev.tideline.operators.samples.Arrivals;
import dev.tideline.operators.samples.FakeDisk;
import dev.tideline.operators.samples.RandomRows;
import dev.tideline.operators.samples.Recording;
import dev.tideline.operators.state.Crew;
import dev.tideline.operators.state.Reservation;
import dev.tideline.operators.state.SizeHint;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Function;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class JoinTest {
    private final MemoryBudget budget = new MemoryBudget(1L << 30);

    /** Equality at every step means that no row leaves too soon, and none later than it could. */
    @Property(tries = 500)
    void inEveryArrivalOrderExactlyTheCertainRowsHaveLeft(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        Plan.Join join = anyJoin(random);
        List<Type> types = join.left().types();
        List<Batch> rows = Arrivals.oneByOne(types, random.awkward(types, 2 + random.below(4)));
        int cut = random.below(rows.size() + 1);
        for (List<Arrivals.Arrival> order : Arrivals.all(rows.subList(0, cut), rows.subList(cut, rows.size()))) {
            stream(join, order, true);
        }
    }

    @Property(tries = 600)
    void largerInputsJoinLikeNestedLoops(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        Plan.Join join = anyJoin(random);
        List<Type> types = join.left().types();
        List<List<Object>> rows = random.any(types, 250, 250);
        int cut = random.below(rows.size() + 1);
        List<Batch> left = random.batches(types, rows.subList(0, cut));
        List<Batch> right = random.batches(types, rows.subList(cut, rows.size()));

        Recording streamed = stream(join, Arrivals.any(random, left, right), false);

        if (join.kind() != JoinKind.FULL) {
            Recording probed = new Recording();
            try (JoinTable table = new JoinTable(join, right, budget)) {
                Sink probe = table.probe(probed);
                left.forEach(probe::accept);
                probe.finish();
            }
            assertThat(probed.finished()).isTrue();
            assertThat(probed.bag()).isEqualTo(streamed.bag());
            assertThat(budget.usedBytes()).isZero();
        }
        if (join.kind() != JoinKind.FULL && join.kind() != JoinKind.NOT_IN) {
            JoinIndex index = new JoinIndex(join);
            right.forEach(index::add);
            index.finish();
            Recording probed = new Recording();
            left.forEach(index.probe(probed)::accept);
            assertThat(probed.bag()).isEqualTo(streamed.bag());
        }
    }

    @Property(tries = 25)
    void aLargeTableThatIsBuiltInBulkJoinsAsOneBuiltInTurn(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        Plan.Join join = anyJoin(random);
        if (join.kind() == JoinKind.FULL) {
            return;
        }
        List<Type> types = join.left().types();
        List<List<Object>> rows = random.varied(types, 34_000);
        List<Batch> right = random.batches(types, rows);
        Batch left = Batch.ofRows(types, rows.subList(0, 3));
        Recording inTurn = new Recording();
        StreamingJoin streaming = new StreamingJoin(join, budget, inTurn);
        right.forEach(streaming.right()::accept);
        streaming.right().finish();
        streaming.left().accept(left);
        streaming.left().finish();

        Recording inBulk = new Recording();
        MemoryBudget roomy = new MemoryBudget(1L << 32);
        try (JoinTable table = new JoinTable(
                join,
                right,
                roomy,
                (count, chore) -> IntStream.range(0, count).parallel().forEach(chore))) {
            table.probe(inBulk).accept(left);
        }

        assertThat(inBulk.bag()).isEqualTo(inTurn.bag());
        assertThat(roomy.usedBytes()).isZero();
    }

    @Property(tries = 300)
    void aTableOfUniqueNeighbouringKeysJoinsAsAHashedOne(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        List<Type> others = random.types(2);
        List<Type> types = List.of(others.getFirst(), Type.BIGINT, others.getLast());
        Plan input = RandomRows.input(types);
        Plan.Join join = new Plan.Join(
                JoinKind.INNER, input, input, List.of(new Plan.Join.Key(1, 1, random.coin())), Expression.TRUE);
        int count = random.oneOf(List.of(64, 300, 5000));
        int step = 1 + random.below(3);
        long least = random.oneOf(List.of(-40L, Long.MIN_VALUE, Long.MAX_VALUE - (count - 1L) * step));
        boolean allMatch = random.coin();
        List<List<Object>> right = new ArrayList<>();
        List<List<Object>> left = new ArrayList<>();
        for (List<Object> row : random.varied(others, count)) {
            Long stray = random.below(9) == 0 ? null : Long.valueOf(least - 9 + random.below(count * step + 18));
            Long key = least + (long) right.size() * step;
            left.add(Arrays.asList(row.getFirst(), allMatch ? key : stray, row.getLast()));
            right.add(Arrays.asList(row.getFirst(), key, row.getLast()));
        }
        if (random.below(8) == 0) {
            right.add(right.getFirst());
        }
        Collections.shuffle(right, new Random(seed));
        List<Batch> rights = random.batches(types, right);
        List<Batch> lefts = random.batches(types, left);

        Recording hashed = new Recording();
        Recording placed = new Recording();
        try (JoinTable compact = JoinTable.compact(join, rights, budget);
                JoinTable quick = new JoinTable(join, rights, budget)) {
            lefts.forEach(compact.probe(hashed)::accept);
            lefts.forEach(quick.probe(placed)::accept);
            assertThat(LongStream.of(quick.keys(0)).sorted().toArray())
                    .isEqualTo(LongStream.of(compact.keys(0)).sorted().toArray());
        }
        assertThat(placed.bag()).isEqualTo(hashed.bag());
        assertThat(budget.usedBytes()).isZero();
    }

    @Property(tries = 100)
    void aKeptTableServesOnlyTheJoinsThatWouldBuildIt(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        List<Type> types = List.of(Type.BIGINT, Type.BIGINT);
        Plan input = RandomRows.input(types);
        List<Batch> rights = random.batches(
                types,
                LongStream.range(0, 100)
                        .mapToObj(key -> List.<Object>of(key, 150 - key))
                        .toList());
        Batch left = Batch.ofRows(
                types,
                LongStream.range(0, 200)
                        .mapToObj(key -> List.<Object>of(key, key / 2))
                        .toList());
        KeptTable kept = new KeptTable();
        for (int turn = 0; turn < 8; turn++) {
            JoinKind kind = turn == 0
                    ? JoinKind.INNER
                    : random.oneOf(List.of(JoinKind.INNER, JoinKind.INNER, JoinKind.LEFT, JoinKind.SEMI));
            Plan.Join.Key key = new Plan.Join.Key(random.below(2), random.below(2), false);
            Plan.Join join = new Plan.Join(kind, input, input, List.of(key), Expression.TRUE);
            Recording afresh = new Recording();
            Recording reused = new Recording();
            try (JoinTable compact = JoinTable.compact(join, rights, budget);
                    JoinTable shared = new JoinTable(join, rights, budget, Crew.ALONE, kept)) {
                compact.probe(afresh).accept(left);
                shared.probe(reused).accept(left);
            }
            assertThat(reused.bag()).isEqualTo(afresh.bag());
            assertThat(kept.bytes()).isPositive();
        }
        assertThat(budget.usedBytes()).isZero();
    }

    @Property(tries = 600)
    void aSetOfNeighbouringKeysFiltersAsAHashedOne(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        List<Type> types = List.of(Type.BIGINT);
        Plan input = RandomRows.input(types);
        JoinKind kind = random.oneOf(List.of(JoinKind.SEMI, JoinKind.ANTI, JoinKind.NOT_IN));
        Plan.Join join = new Plan.Join(
                kind, input, input, List.of(new Plan.Join.Key(0, 0, random.below(4) == 0)), Expression.TRUE);
        int span = random.oneOf(List.of(1, 64, 65, 9000));
        long least = random.oneOf(List.of(-40L, Long.MIN_VALUE, Long.MAX_VALUE - span + 1));
        boolean hasNulls = random.coin();
        List<List<Object>> right = new ArrayList<>();
        List<List<Object>> left = new ArrayList<>();
        for (int row = random.below(300); row > 0; row--) {
            left.add(Collections.singletonList(random.below(9) == 0 ? null : least - 9 + random.below(span + 18)));
            right.add(Collections.singletonList(hasNulls && random.coin() ? null : least + random.below(span)));
        }
        List<Batch> rights = random.batches(types, right);
        List<Batch> lefts = random.batches(types, left);

        Recording hashed = new Recording();
        Recording marked = new Recording();
        try (JoinTable compact = JoinTable.compact(join, rights, budget);
                JoinTable quick = new JoinTable(join, rights, budget)) {
            lefts.forEach(compact.probe(hashed)::accept);
            lefts.forEach(quick.probe(marked)::accept);
            assertThat(quick.keys(0)).containsExactlyInAnyOrder(compact.keys(0));
        }
        assertThat(marked.bag()).isEqualTo(hashed.bag());
        assertThat(budget.usedBytes()).isZero();
    }

    @Example
    void aSetOfNeighbouringKeysIsChargedABitForEachNumberInItsRange() {
        Plan input = RandomRows.input(List.of(Type.BIGINT));
        Plan.Join join =
                new Plan.Join(JoinKind.SEMI, input, input, List.of(new Plan.Join.Key(0, 0, false)), Expression.TRUE);
        long[] keys = LongStream.range(0, 100_000).map(key -> 8 * key).toArray();
        Batch right = new Batch(keys.length, List.of(new LongVector(keys, null, keys.length)));
        try (var _ = new JoinTable(join, List.of(right), budget)) {
            assertThat(budget.usedBytes()).isBetween(100_000L, 200_000L);
        }
    }

    /** The budget may be refused at any size, and revoked at any step, whichever inputs have ended by then. */
    @Property(tries = 1500)
    void aJoinThatSpillsGivesTheSameRows(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        Plan.Join join = anyJoin(random);
        List<Type> types = join.left().types();
        List<List<Object>> rows = random.any(types, 150, 900);
        int cut = random.below(rows.size() + 1);
        List<Arrivals.Arrival> order = Arrivals.any(
                random,
                random.batches(types, rows.subList(0, cut)),
                random.batches(types, rows.subList(cut, rows.size())));
        JoinParts parts = join.kind() == JoinKind.FULL
                ? new JoinParts(random.coin(), random.coin(), random.coin())
                : JoinParts.ALL;
        Recording expected = new Recording();
        StreamingJoin inMemory = new StreamingJoin(join, parts, SizeHint.NONE, new Reservation(budget), null, expected);
        order.forEach(arrival -> arrival.deliver(inMemory.left(), inMemory.right()));

        FakeDisk disk = new FakeDisk();
        MemoryBudget small = disk.anyBudget(random);
        Recording out = new Recording();
        HashJoin spilling = new HashJoin(join, parts, small, out);
        int revokedAt = random.below(order.size());
        for (Arrivals.Arrival arrival : order) {
            if (arrival == order.get(revokedAt)) {
                try (MemoryBudget other = small.child()) {
                    other.reserve(small.limitBytes() / 32 * 31);
                }
            }
            arrival.deliver(spilling.left(), spilling.right());
        }

        assertThat(out.finished()).isTrue();
        assertThat(out.bag()).isEqualTo(expected.bag());
        assertThat(small.usedBytes()).isZero();
        assertThat(disk.openFiles).isZero();
    }

    @Property(tries = 600)
    void aJoinThatHasSpilledCatchesUpWhenItIsFlushed(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        Plan.Join join = anyJoin(random);
        List<Type> types = join.left().types();
        List<List<Object>> rows = random.any(types, 60, 400);
        int cut = random.below(rows.size() + 1);
        List<Arrivals.Arrival> order = Arrivals.any(
                random,
                random.batches(types, rows.subList(0, cut)),
                random.batches(types, rows.subList(cut, rows.size())));
        Recording expected = new Recording();
        HashJoin inMemory = new HashJoin(join, budget, expected);
        FakeDisk disk = new FakeDisk();
        MemoryBudget small = disk.anyBudget(random);
        Recording out = new Recording();
        HashJoin spilling = new HashJoin(join, small, out);

        for (int step = 0; step < order.size(); step++) {
            order.get(step).deliver(inMemory.left(), inMemory.right());
            order.get(step).deliver(spilling.left(), spilling.right());
            for (int input = 0; input < (join.kind() == JoinKind.FULL ? 2 : 1); input++) {
                boolean ofLeft = input == 0;
                // Only the other input's end is still to come, or nothing of it.
                if (order.stream().skip(step + 1).noneMatch(next -> next.left() != ofLeft && next.batch() != null)) {
                    Expression some = new Expression.Call(
                            Function.IS_NULL,
                            List.of(new Expression.Reference(types.size() - 1, types.getLast())),
                            Type.BOOLEAN);
                    inMemory.releaseUnmatched(input, some);
                    spilling.releaseUnmatched(input, some);
                }
            }
            if (random.below(order.size()) < 4) {
                spilling.flush();
                assertThat(spilling.isBehind()).isFalse();
                var given = out.bag();
                expected.bag()
                        .forEach((row, copies) -> assertThat(given.get(row)).isGreaterThanOrEqualTo(copies));
                // On disk, a full join pads its right rows with NULL keys at once.
                if (join.kind() != JoinKind.FULL) {
                    assertThat(out.bag()).isEqualTo(expected.bag());
                }
            }
        }

        assertThat(out.finished()).isTrue();
        assertThat(out.bag()).isEqualTo(expected.bag());
        assertThat(small.usedBytes()).isZero();
        assertThat(disk.openFiles).isZero();
    }

    @Example
    void aKeyThatHoldsMostRowsComesOutInBoundedBatches() {
        Recording out = new Recording();
        StreamingJoin join = new StreamingJoin(onFirstColumn(JoinKind.INNER), budget, out);
        join.left().accept(sevens(30));
        join.right().accept(sevens(4000));
        join.right().accept(sevens(4000));
        join.left().accept(sevens(1));

        assertThat(out.batches()).allMatch(batch -> batch.size() <= Batch.USUAL_ROWS);
        assertThat(out.batches().stream().mapToInt(Batch::size).sum()).isEqualTo(31 * 8000);
    }

    @Example
    void aSemiJoinSearchesALongChainUntilEachRowHasItsMatch() {
        List<Type> types = List.of(Type.BIGINT);
        List<Expression> both =
                List.of(new Expression.Reference(0, Type.BIGINT), new Expression.Reference(1, Type.BIGINT));
        Expression equal = new Expression.Call(Function.EQUAL, both, Type.BOOLEAN);
        Plan.Join join =
                new Plan.Join(JoinKind.SEMI, RandomRows.input(types), RandomRows.input(types), List.of(), equal);
        Batch numbers =
                new Batch(300, List.of(new LongVector(LongStream.range(0, 300).toArray(), null, 300)));
        Recording out = new Recording();

        new JoinTable(join, List.of(Batches.slice(numbers, 0, 200)), budget)
                .probe(out)
                .accept(numbers);

        assertThat(out.rows())
                .isEqualTo(IntStream.range(0, 200).mapToObj(numbers::row).toList());
    }

    @Example
    void aSideIsKeptOnlyWhileTheOtherIsUnfinished() {
        StreamingJoin join = new StreamingJoin(onFirstColumn(JoinKind.INNER), budget, new Recording());
        join.right().accept(sevens(1));
        join.left().accept(sevens(100_000));
        assertThat(budget.usedBytes()).isGreaterThan(400_000);

        join.right().finish();
        join.left().accept(sevens(100_000));
        assertThat(budget.usedBytes()).isLessThan(1000);
    }

    @Example
    void aTableBeyondTheBudgetIsAnError() {
        assertThatThrownBy(() -> new JoinTable(
                        onFirstColumn(JoinKind.INNER), List.of(sevens(100_000)), new MemoryBudget(100_000)))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.RESOURCE_LIMIT));
    }

    @Example
    void aLongJoinGivesUpOnceItsQueryHasEnded() {
        List<Batch> emitted = new ArrayList<>();
        Sink probe = new JoinTable(onFirstColumn(JoinKind.INNER), List.of(sevens(1000)), budget.child())
                .probe(Sink.of(
                        batch -> {
                            emitted.add(batch);
                            budget.close();
                        },
                        () -> {}));
        assertThatThrownBy(() -> probe.accept(sevens(1000)))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.CANCELLED));
        assertThat(emitted).hasSize(1);
    }

    @Property(tries = 20)
    void threadsShareATable(@ForAll long seed) {
        RandomRows random = new RandomRows(seed);
        List<Type> types = List.of(Type.TEXT, Type.BIGINT);
        List<List<Object>> rows = random.varied(types, 8000).stream().distinct().toList();
        List<Plan.Join.Key> keys = List.of(new Plan.Join.Key(0, 0, true), new Plan.Join.Key(1, 1, true));
        Plan input = RandomRows.input(types);
        Plan.Join join = new Plan.Join(JoinKind.INNER, input, input, keys, Expression.TRUE);
        JoinTable table = new JoinTable(join, random.batches(types, rows), budget);

        List<List<Batch>> inputs =
                Stream.generate(() -> random.batches(types, rows)).limit(4).toList();
        inputs.parallelStream().forEach(batches -> {
            Recording out = new Recording();
            batches.forEach(table.probe(out)::accept);
            assertThat(out.bag())
                    .isEqualTo(RandomRows.bag(
                            rows.stream().map(row -> beside(row, row)).toList()));
        });
        table.close();
    }

    @Example
    void aTableListsItsKeysWithoutNull() {
        Batch right = new Batch(4, List.of(Vector.of(Type.BIGINT, Arrays.asList(3L, null, -9L, 3L))));
        assertThat(new JoinTable(onFirstColumn(JoinKind.INNER), List.of(right), budget).keys(0))
                .containsExactlyInAnyOrder(3, -9);
    }

    private Recording stream(Plan.Join join, List<Arrivals.Arrival> order, boolean checkEveryStep) {
        Recording out = new Recording();
        StreamingJoin operator = new StreamingJoin(join, budget, out);
        Seen left = new Seen();
        Seen right = new Seen();
        for (Arrivals.Arrival arrival : order) {
            arrival.deliver(operator.left(), operator.right());
            (arrival.left() ? left : right).add(arrival.batch());
            assertThat(out.finished()).isEqualTo(left.complete && right.complete);
            if (checkEveryStep || out.finished()) {
                assertThat(out.bag()).isEqualTo(RandomRows.bag(certainRows(join, left, right)));
            }
        }
        assertThat(budget.usedBytes()).isZero();
        return out;
    }

    private static List<List<Object>> certainRows(Plan.Join join, Seen left, Seen right) {
        List<Object> nulls = Collections.nCopies(join.left().columns().size(), null);
        List<List<Object>> result = new ArrayList<>();
        for (List<Object> row : left.rows) {
            List<List<Object>> partners = right.rows.stream()
                    .filter(other -> matches(join, row, other))
                    .toList();
            if (join.kind().keepsRightColumns()) {
                partners.forEach(partner -> result.add(beside(row, partner)));
            }
            boolean unmatched = partners.isEmpty() && right.complete;
            switch (join.kind()) {
                case INNER -> {}
                case SEMI -> result.addAll(partners.isEmpty() ? List.of() : List.of(row));
                case LEFT, FULL -> result.addAll(unmatched ? List.of(beside(row, nulls)) : List.of());
                case ANTI, NOT_IN -> result.addAll(unmatched ? List.of(row) : List.of());
            }
        }
        if (join.kind() == JoinKind.FULL && left.complete) {
            right.rows.stream()
                    .filter(row -> left.rows.stream().noneMatch(other -> matches(join, other, row)))
                    .forEach(row -> result.add(beside(nulls, row)));
        }
        return result;
    }

    private static boolean matches(Plan.Join join, List<Object> left, List<Object> right) {
        for (Plan.Join.Key key : join.keys()) {
            Object one = left.get(key.left());
            Object other = right.get(key.right());
            boolean equal = one == null || other == null
                    ? join.kind() == JoinKind.NOT_IN || key.nullsMatch() && one == other
                    : Values.compare(one, other) == 0;
            if (!equal) {
                return false;
            }
        }
        return join.residual().equals(Expression.TRUE)
                || left.getLast() != null
                        && right.getLast() != null
                        && Values.compare(left.getLast(), right.getLast()) < 0;
    }

    /** Both inputs have the key types twice over, then one more column, which a residual may compare. */
    private static Plan.Join anyJoin(RandomRows random) {
        JoinKind kind = random.oneOf(List.of(JoinKind.values()));
        List<Type> keyTypes = random.types(kind == JoinKind.NOT_IN ? 1 : random.oneOf(List.of(0, 1, 1, 1, 2)));
        List<Type> types = new ArrayList<>(keyTypes);
        types.addAll(keyTypes);
        types.addAll(random.types(1));
        List<Plan.Join.Key> keys = new ArrayList<>();
        for (int key = 0; key < keyTypes.size(); key++) {
            int right = random.below(3) == 0 ? key + keyTypes.size() : key;
            keys.add(new Plan.Join.Key(key, right, kind != JoinKind.NOT_IN && random.coin()));
        }
        List<Expression> lastColumns = List.of(
                new Expression.Reference(types.size() - 1, types.getLast()),
                new Expression.Reference(2 * types.size() - 1, types.getLast()));
        Expression residual =
                random.coin() ? Expression.TRUE : new Expression.Call(Function.LESS, lastColumns, Type.BOOLEAN);
        return new Plan.Join(kind, RandomRows.input(types), RandomRows.input(types), keys, residual);
    }

    private static Plan.Join onFirstColumn(JoinKind kind) {
        Plan input = RandomRows.input(List.of(Type.BIGINT));
        return new Plan.Join(kind, input, input, List.of(new Plan.Join.Key(0, 0, false)), Expression.TRUE);
    }

    private static Batch sevens(int count) {
        return new Batch(count, List.of(Batches.constant(Type.BIGINT, 7L, count)));
    }

    private static List<Object> beside(List<Object> left, List<Object> right) {
        return Stream.concat(left.stream(), right.stream()).toList();
    }
}
