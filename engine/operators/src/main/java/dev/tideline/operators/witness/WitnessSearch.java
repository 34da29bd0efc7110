package dev.tideline.operators.witness;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Values;
import dev.tideline.columns.table.Table;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Looks for the witness of one step. It changes a few finished rows at random, and keeps each change that gets rows at
 * least as far through the plan. Whenever the step has a result, it tries late rows against that.
 *
 * <p>The seed is fixed and the effort is counted, not timed, so a plan gets the same witness every time.
 */
final class WitnessSearch {
    /** In units of {@link TinyRun#cost}. Shrinking may take as much again. */
    private static final long MOST_EFFORT = 6_000_000;

    private static final int MOST_TRIALS = 4000;
    private static final int TRIALS_PER_START = 200;
    private static final int LATE_TRIALS = 3;

    private final Plan step;
    private final MemoryBudget budget;
    private final BooleanSupplier outOfTime;
    private final Random random = new Random(0);
    private final RowInventor inventor;
    private long effortLeft = MOST_EFFORT;

    WitnessSearch(Plan step, MemoryBudget budget, BooleanSupplier outOfTime) {
        this.step = step;
        this.budget = budget;
        this.outOfTime = outOfTime;
        this.inventor = new RowInventor(step, random);
    }

    RowInventor inventor() {
        return inventor;
    }

    Optional<Counterexample> find() {
        List<TinyRow> finished = List.of();
        int reach = 0;
        for (int trial = 0; trial < MOST_TRIALS && mayGoOn(); trial++) {
            if (trial % TRIALS_PER_START == 0) {
                finished = List.of();
                reach = 0;
            }
            List<TinyRow> changed = changed(finished);
            TinyRun early = run(changed);
            if (early.reach() >= reach) {
                finished = changed;
                reach = early.reach();
            }
            for (int late = 0; late < LATE_TRIALS && hasRows(early); late++) {
                Optional<Counterexample> found = check(changed, early, lateRows(changed));
                if (found.isPresent()) {
                    effortLeft = MOST_EFFORT;
                    return found.map(new Shrinker(inventor, this::check)::shrink);
                }
            }
        }
        return Optional.empty();
    }

    private boolean mayGoOn() {
        return effortLeft > 0 && !outOfTime.getAsBoolean();
    }

    private List<TinyRow> changed(List<TinyRow> rows) {
        List<TinyRow> changed = new ArrayList<>(rows);
        int mostRows = 4 + 2 * inventor.tables().size();
        int choice = random.nextInt(6);
        if (rows.isEmpty() || choice < 2 && rows.size() < mostRows) {
            changed.add(inventor.row(someTable(), rows));
        } else if (choice == 2) {
            changed.remove(random.nextInt(rows.size()));
        } else {
            int index = random.nextInt(rows.size());
            changed.set(index, inventor.changed(rows.get(index), rows));
        }
        return changed;
    }

    private List<TinyRow> lateRows(List<TinyRow> finished) {
        List<TinyRow> late = new ArrayList<>();
        for (int count = 1 + random.nextInt(1 + inventor.tables().size()); count > 0; count--) {
            List<TinyRow> atHand = both(finished, late);
            TinyRow row = inventor.row(someTable(), atHand);
            for (int attempt = 0; attempt < 4 && !canBeLate(row, finished); attempt++) {
                for (int key : row.table().partitionKey()) {
                    row = row.with(key, inventor.value(row.table(), key, late));
                }
            }
            if (canBeLate(row, finished)) {
                late.add(row);
            }
        }
        return late;
    }

    /**
     * A late row may not lie in a finished partition, nor in the same partition of a table that is cut alike. If it did,
     * it would only show that the step needs a seal. A table that has no key, or one partition, can be late in any part.
     */
    private static boolean canBeLate(TinyRow row, List<TinyRow> finished) {
        return !isHashed(row.table())
                || finished.stream()
                        .noneMatch(other -> isHashed(other.table())
                                && other.table().partitions() == row.table().partitions()
                                && other.partition() == row.partition());
    }

    private static boolean isHashed(Table table) {
        return !table.partitionKey().isEmpty() && table.partitions() > 1;
    }

    private Optional<Counterexample> check(List<TinyRow> finished, List<TinyRow> late) {
        if (!mayGoOn() || !late.stream().allMatch(row -> canBeLate(row, finished))) {
            return Optional.empty();
        }
        TinyRun early = run(finished);
        return hasRows(early) ? check(finished, early, late) : Optional.empty();
    }

    private Optional<Counterexample> check(List<TinyRow> finished, TinyRun early, List<TinyRow> late) {
        if (late.isEmpty()) {
            return Optional.empty();
        }
        TinyRun complete = run(both(finished, late));
        return !complete.failed() && isFalse(early.rows(step), complete.rows(step)) && inputsOnlyGrew(early, complete)
                ? Optional.of(new Counterexample(finished, late, early.rows(step), complete.rows(step)))
                : Optional.empty();
    }

    /** A sort's first row is false once another strictly precedes it. */
    private boolean isFalse(List<List<Object>> early, List<List<Object>> complete) {
        if (step instanceof Plan.Sort sort && !complete.isEmpty()) {
            return sort.keys().stream()
                    .anyMatch(key -> differ(
                            early.getFirst().get(key.column()),
                            complete.getFirst().get(key.column())));
        }
        return !Counterexample.lost(early, complete).isEmpty();
    }

    private static boolean differ(Object left, Object right) {
        return left == null || right == null ? left != right : Values.compare(left, right) != 0;
    }

    /** If an input lost a row, the witness is that of some step beneath. */
    private boolean inputsOnlyGrew(TinyRun early, TinyRun complete) {
        return step.inputs().stream()
                .filter(input -> !(step instanceof Plan.Recursion recursion && input == recursion.step()))
                .allMatch(input -> Counterexample.lost(early.rows(input), complete.rows(input))
                        .isEmpty());
    }

    private boolean hasRows(TinyRun run) {
        return !run.failed() && !run.rows(step).isEmpty();
    }

    private TinyRun run(List<TinyRow> rows) {
        TinyRun run = TinyRun.of(step, rows, budget);
        effortLeft -= run.cost();
        return run;
    }

    private Table someTable() {
        return inventor.tables().get(random.nextInt(inventor.tables().size()));
    }

    private static List<TinyRow> both(List<TinyRow> finished, List<TinyRow> late) {
        return Stream.concat(finished.stream(), late.stream()).toList();
    }
}
