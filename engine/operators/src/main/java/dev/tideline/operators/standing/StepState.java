package dev.tideline.operators.standing;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.plan.subscribe.CommitRange;
import dev.tideline.plan.subscribe.SubscriptionPlan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one step of a {@link StandingQuery} remembers of its inputs. A join may have one input that is too large to keep. It
 * then keeps only the other, and can take new rows of the large one alone, as when events are looked up in a list of depots.
 */
final class StepState {
    private final Plan plan;
    private final List<Plan> inputs;
    private final MemoryBudget budget;
    private final StandingQuery.Limits limits;
    private final Consumer<Batch> out;
    private final Optional<TwoStepGrouping> twoSteps;
    private final long[] rowsTaken;
    private final BitSet large = new BitSet();

    private @Nullable OpenOperators operators;
    private boolean isLoading;

    StepState(Plan plan, MemoryBudget budget, StandingQuery.Limits limits, Consumer<Batch> out) {
        this.plan = plan;
        this.inputs = OpenOperators.inputsOf(plan);
        this.budget = budget;
        this.limits = limits;
        this.out = out;
        this.twoSteps = TwoStepGrouping.of(plan);
        this.rowsTaken = new long[inputs.size()];
    }

    List<Plan> inputs() {
        return inputs;
    }

    /** Whether no input that it has closed has new rows. */
    boolean canTake(CommitRange range) {
        return large.isEmpty()
                || IntStream.range(0, inputs.size())
                        .allMatch(input -> large.get(input) || !range.feeds(inputs.get(input)));
    }

    /** Returns whether it now has the state of the range's start. An input that once proves large stays so. */
    boolean load(CommitRange range, StandingQuery.Cluster cluster) {
        if (operators != null && !fits(operators)) {
            giveUpLargest();
        }
        while (operators == null && large.cardinality() < (plan instanceof Plan.Join ? 2 : 1)) {
            OpenOperators fresh =
                    new OpenOperators(twoSteps.map(TwoStepGrouping::second).orElse(plan), budget, rows -> {
                        // One batch can make a recursion of any size.
                        requireRoom();
                        if (!isLoading) {
                            out.accept(rows);
                        }
                    });
            operators = fresh;
            Arrays.fill(rowsTaken, 0);
            isLoading = true;
            if (!limits.attempt(() -> loadInputs(fresh, range, cluster))) {
                giveUpLargest();
            }
            isLoading = false;
        }
        return operators != null;
    }

    void accept(int input, Batch rows) {
        OpenOperators open = Objects.requireNonNull(operators);
        twoSteps.ifPresentOrElse(
                steps -> steps.summarise(rows, budget, part -> take(open, input, part)), () -> take(open, input, rows));
    }

    boolean isLoaded() {
        return operators != null;
    }

    void forget() {
        if (operators != null) {
            operators.close();
            operators = null;
        }
    }

    /** The right input goes before the left, and a recursion's edges before its seed. */
    private boolean loadInputs(OpenOperators open, CommitRange range, StandingQuery.Cluster cluster) {
        for (int input : Plans.positions(0, inputs.size()).reversed()) {
            if (large.get(input)) {
                continue;
            }
            if (!cluster.read(range.before(rowsToLoad(input)), range, batch -> {
                take(open, input, batch);
                return fits(open);
            })) {
                return false;
            }
            if (!large.isEmpty() || SubscriptionPlan.isConstant(inputs.get(input))) {
                open.finish(input);
            }
        }
        return true;
    }

    private Plan rowsToLoad(int input) {
        if (plan instanceof Plan.Join join && join.kind() == JoinKind.SEMI && large.get(1)) {
            // The operator will not see the old right rows, so it must not get the left rows that they have let
            // through.
            return new Plan.Join(JoinKind.ANTI, join.left(), join.right(), join.keys(), join.residual());
        }
        return twoSteps.<Plan>map(TwoStepGrouping::first).orElse(inputs.get(input));
    }

    private void take(OpenOperators open, int input, Batch rows) {
        rowsTaken[input] += large.get(input) ? 0 : rows.size();
        open.accept(input, rows);
        requireRoom();
    }

    private void requireRoom() {
        if (operators != null) {
            limits.require(operators.bytes());
        }
    }

    private boolean fits(OpenOperators open) {
        boolean keepsRows = twoSteps.isEmpty() && !(plan instanceof Plan.Limit);
        return open.bytes() <= limits.bytes()
                && (!keepsRows || Arrays.stream(rowsTaken).allMatch(rows -> rows <= limits.rows()));
    }

    private void giveUpLargest() {
        IntStream.range(0, inputs.size())
                .filter(input -> !large.get(input))
                .boxed()
                .max(Comparator.comparingLong(input -> rowsTaken[input]))
                .ifPresent(large::set);
        forget();
    }
}
