package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.gateway.Seal;
import dev.tideline.dataflow.gateway.Stage;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.operators.group.Grouping;
import dev.tideline.operators.join.JoinTable;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * A grouping whose rows leave early, at once or under a seal. It starts on the gateway, where the first are soonest
 * found. If it outgrows that, reducers do it all again, and the groups that have left are dropped from theirs.
 */
final class GatewayFirst {
    private final Layout layout;
    private final Plan.Grouped step;
    private final List<Integer> keys;
    private final Supplier<Pipeline> reducers;
    private final Sink out;
    private final MemoryBudget kept;
    private final List<Stage> stages = new ArrayList<>();
    private final List<Batch> sentKeys = new ArrayList<>();

    /** Null once reducers have taken over. */
    private Grouping grouping;

    private GatewayFirst(Layout layout, Plan.Grouped step, boolean atOnce, Supplier<Pipeline> reducers, Sink out) {
        this.layout = layout;
        this.step = step;
        this.keys = Plans.positions(0, step.keys().size());
        this.reducers = reducers;
        this.out = out;
        this.kept = layout.query.budget().child();
        this.grouping = new Grouping(step, atOnce, kept, Sink.of(this::send, out::finish));
    }

    /** A DISTINCT or a threshold. */
    static Feed atOnce(Layout layout, Plan.Grouped step, Placed input, Supplier<Pipeline> reducers) {
        return out -> {
            GatewayFirst first = new GatewayFirst(layout, step, true, reducers, out);
            layout.exchanges
                    .gather(input, Groupings.partials(step), true, first.stages::add)
                    .into(first.inlet());
        };
    }

    /** A grouping whose aggregates are all BOOL_OR and BOOL_AND. */
    static Feed ofTruths(Layout layout, Plan.Grouped step, Placed input, Supplier<Pipeline> reducers) {
        return out -> {
            GatewayFirst first = new GatewayFirst(layout, step, false, reducers, out);
            first.grouping.releaseOnSight(ExtremeSeal.ofTruths(step));
            layout.exchanges
                    .gather(input, Groupings.partials(step), true, first.stages::add)
                    .into(first.inlet());
        };
    }

    /**
     * @param seal numbers the splits on from one input to the next
     * @param whenReleased runs each time that all the settled groups have left, but never once reducers have taken over
     */
    static Feed sealed(
            Layout layout,
            Plan.Grouped step,
            List<Pipeline> inputs,
            Seal seal,
            Supplier<Pipeline> reducers,
            Runnable whenReleased) {
        return out -> {
            GatewayFirst first = new GatewayFirst(layout, step, false, reducers, out);
            Sink inlet = Sink.of(first::add, new Countdown(inputs.size(), first::finish));
            int splitsSoFar = 0;
            for (Pipeline input : inputs) {
                int offset = splitsSoFar;
                splitsSoFar += input.scanSplits().size();
                first.stages.add(layout.exchanges.send(
                        input,
                        Groupings.partials(step),
                        true,
                        inlet,
                        splits -> seal.after(Arrays.stream(splits)
                                        .map(split -> offset + split)
                                        .toArray())
                                .filter(first::release)
                                .ifPresent(_ -> whenReleased.run())));
            }
        };
    }

    /** @param key the position among this step's keys of the one by which the input's passes settle its rows */
    static Feed settledBelow(Layout layout, Plan.Grouped step, Pipeline input, int key, Supplier<Pipeline> reducers) {
        return out -> {
            GatewayFirst first = new GatewayFirst(layout, step, false, reducers, out);
            first.stages.add(layout.exchanges.send(
                    input,
                    Groupings.partials(step),
                    true,
                    first.inlet(),
                    _ -> {},
                    settled -> first.release(Expressions.remap(settled, _ -> key))));
        };
    }

    /** Returns false if the groups are no longer here. */
    private boolean release(Expression settled) {
        if (grouping == null) {
            return false;
        }
        grouping.release(settled);
        return true;
    }

    private Sink inlet() {
        return Sink.of(this::add, this::finish);
    }

    private void send(Batch groups) {
        sentKeys.add(new Batch(groups.size(), groups.columns(keys)));
        kept.reserve(Batches.bytes(sentKeys.getLast()));
        out.accept(groups);
    }

    private void add(Batch partials) {
        if (grouping == null) {
            return;
        }
        grouping.addPartials(partials);
        if (!keys.isEmpty() && layout.surprises.isTooMuch(kept.usedBytes())) {
            // Starting over is better still, since the steps above can then stay off the gateway too.
            layout.surprises.check(kept.usedBytes(), List.of(step));
            moveToReducers();
        }
    }

    private void finish() {
        if (grouping != null) {
            grouping.finish();
            forget();
        }
    }

    private void moveToReducers() {
        List<Batch> gone = List.copyOf(sentKeys);
        forget();
        List<Plan.Join.Key> sameKeys = keys.stream()
                .map(column -> new Plan.Join.Key(column, column, true))
                .toList();
        Plan.Join unsent = new Plan.Join(JoinKind.ANTI, step, Plans.select(step, keys), sameKeys, Expression.TRUE);
        Sink onlyUnsent = JoinTable.compact(unsent, gone, layout.query.budget()).probe(out);
        layout.query.extend(() -> {
            stages.forEach(Stage::rollCall);
            layout.exchanges.send(reducers.get(), OutputSpec.Form.Rows.ALL, true, onlyUnsent, _ -> {});
        });
    }

    private void forget() {
        grouping = null;
        sentKeys.clear();
        kept.close();
    }
}
