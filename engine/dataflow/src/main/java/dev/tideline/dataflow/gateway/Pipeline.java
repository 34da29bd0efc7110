package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Steps that workers can run on each split by itself.
 *
 * @param scanSplits the splits, if the source is a table; a shuffle's are chosen once its size is known
 */
public record Pipeline(Job.Source source, List<Split> scanSplits, Plan fragment, List<Input> inputs) {
    /** @param piecemeal more of it only adds rows, so it can be taken in parts */
    public record Input(int id, Side side, boolean piecemeal) {}

    public Pipeline then(UnaryOperator<Plan> step) {
        return new Pipeline(source, scanSplits, step.apply(fragment), inputs);
    }

    public Pipeline join(Plan.Join join, Side right, boolean piecemeal) {
        List<Input> extended = new ArrayList<>(inputs);
        int id = lastId() + 1;
        extended.add(new Input(id, right, piecemeal));
        Plan side = new Plan.RemoteSource(id, join.right().columns());
        return new Pipeline(
                source, scanSplits, new Plan.Join(join.kind(), fragment, side, join.keys(), join.residual()), extended);
    }

    /** Inputs and neighbours are numbered together. */
    public int lastId() {
        return inputs.size()
                + (source instanceof Job.Source.Table table ? table.neighbours().size() : 0);
    }

    /**
     * How many parts of an input are there to be covered. The end of a left join's piecemeal right side counts
     * as one more, without rows: covering it is what pads the left rows that found no match. So does the end of
     * a threshold's states, if only then can its errors be raised, and the end of either input of a full join.
     */
    int parts(Input input) {
        boolean endCounts = kindOfJoinWith(input) == JoinKind.LEFT
                || input.id() == Job.SOURCE && source instanceof Job.Source.StatesSoFar
                || isFullJoin() && input.id() <= inputs.get(1).id();
        return input.side().entries() + (input.side().isComplete() && input.piecemeal() && endCounts ? 1 : 0);
    }

    /** A full join is always shuffled, so its inputs are a pipeline's first two. */
    private boolean isFullJoin() {
        return inputs.size() > 1 && kindOfJoinWith(inputs.get(1)) == JoinKind.FULL;
    }

    /** The source of a pass that covers these parts of each input. */
    Job.Source sourceOfParts(int[] from, int[] to) {
        if (isFullJoin() && inputs.getFirst().piecemeal()) {
            // Rows that meet the other input's end are padded. An end that is covered late is covered without any rows.
            boolean leftEnds = to[0] > inputs.get(0).side().entries();
            boolean rightEnds = to[1] > inputs.get(1).side().entries();
            boolean leftRows = !leftEnds || from[0] == 0;
            boolean rightRows = !rightEnds || from[1] == 0;
            return new Job.Source.PartOfFullJoin(leftRows && rightRows, leftRows && rightEnds, rightRows && leftEnds);
        }
        return switch (source) {
            case Job.Source.StatesSoFar _ ->
                new Job.Source.StatesSoFar(to[0] > inputs.getFirst().side().entries());
            case Job.Source.Settling _ -> {
                Shuffle states = (Shuffle) inputs.getFirst().side();
                yield new Job.Source.Settling(states.settledBy(from[0]), states.settledBy(to[0]));
            }
            case Job.Source.Closing all -> {
                Shuffle rows = (Shuffle) inputs.getFirst().side();
                yield new Job.Source.Closing(
                        all.keyColumns(),
                        all.partitions(),
                        all.partials(),
                        rows.settledBy(from[0]),
                        rows.settledBy(to[0]));
            }
            default -> source;
        };
    }

    /** Whether a pass over these parts of an input must also be given all the earlier ones. */
    boolean needsEarlier(Input input, int from, int to) {
        // A streaming grouping needs the earlier states, to add to and to know which keys have left.
        boolean states = input.id() == Job.SOURCE && !source.equals(new Job.Source.Shuffle(false));
        return from > 0
                && (states
                        || kindOfJoinWith(input) == JoinKind.SEMI
                        || to > input.side().entries());
    }

    /** The fragment, changed to give only what these parts of a join's right side add to the earlier ones. */
    Plan forParts(Plan fragment, Input input, int from, int to) {
        return !input.piecemeal()
                ? fragment
                : Plans.transformUp(fragment, step -> {
                    if (!(step
                                    instanceof
                                    Plan.Join(
                                            JoinKind kind,
                                            Plan left,
                                            Plan.RemoteSource right,
                                            var keys,
                                            var residual))
                            || right.id() != input.id()
                            || kind == JoinKind.FULL) {
                        return step;
                    }
                    if (needsEarlier(input, from, to)) {
                        // Left rows that match an earlier part have been given already, and need no padding.
                        Plan earlier = new Plan.RemoteSource(Job.earlier(right.id()), right.columns());
                        return new Plan.Join(
                                kind,
                                new Plan.Join(JoinKind.ANTI, left, earlier, keys, residual),
                                right,
                                keys,
                                residual);
                    }
                    return kind == JoinKind.LEFT && to <= input.side().entries()
                            ? new Plan.Join(JoinKind.INNER, left, right, keys, residual)
                            : step;
                });
    }

    /** Null if the input is the source. */
    private JoinKind kindOfJoinWith(Input input) {
        for (Plan step = fragment;
                !step.inputs().isEmpty();
                step = step.inputs().getFirst()) {
            if (step instanceof Plan.Join join && ((Plan.RemoteSource) join.right()).id() == input.id()) {
                return join.kind();
            }
        }
        return null;
    }

    /** The inputs of a shuffled join that can be cut anywhere, each part meeting the whole of the other input. */
    Set<Integer> divisibleInputs() {
        Plan lowest = fragment;
        while (!lowest.inputs().isEmpty()
                && !lowest.inputs().getFirst().inputs().isEmpty()) {
            lowest = lowest.inputs().getFirst();
        }
        if (!(lowest instanceof Plan.Join join) || join.kind() == JoinKind.FULL) {
            return Set.of();
        }
        return join.kind() == JoinKind.INNER
                ? Set.of(Job.SOURCE, ((Plan.RemoteSource) join.right()).id())
                : Set.of(Job.SOURCE);
    }
}
