package dev.tideline.dataflow.layout;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.gateway.Stage;
import dev.tideline.dataflow.protocol.Output;
import dev.tideline.operators.group.Grouping;
import dev.tideline.operators.join.JoinTable;
import dev.tideline.plan.Expression;
import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A DISTINCT or a threshold whose keys leave at once. It starts on the gateway, where the first keys are
 * soonest found. If it outgrows that, reducers do it all again, and the keys that have left are dropped from theirs.
 */
final class StreamingKeys {
    private final Layout layout;
    private final Plan.Grouped step;
    private final List<Pipeline> input;
    private final Sink out;
    private final MemoryBudget kept;
    private final List<Stage> stages = new ArrayList<>();
    private final List<Batch> sent = new ArrayList<>();
    /** Null once reducers have taken over. */
    private Grouping grouping;

    StreamingKeys(Layout layout, Plan.Grouped step, List<Pipeline> input, Sink out) {
        this.layout = layout;
        this.step = step;
        this.input = input;
        this.out = out;
        this.kept = layout.query.budget().child();
        this.grouping = new Grouping(step, true, kept, Sink.of(this::send, out::finish));
    }

    void connect() {
        layout.exchanges
                .gather(new Placed(input, List.of()), Groupings.partials(step), true, stages::add)
                .into(Sink.of(this::add, this::finish));
    }

    private void send(Batch keys) {
        kept.reserve(Batches.bytes(keys));
        sent.add(keys);
        out.accept(keys);
    }

    private void add(Batch partials) {
        if (grouping == null) {
            return;
        }
        grouping.addPartials(partials);
        if (layout.surprises.isTooMuch(kept.usedBytes())) {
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
        List<Batch> gone = List.copyOf(sent);
        forget();
        List<Plan.Join.Key> allColumns = IntStream.range(0, step.keys().size())
                .mapToObj(column -> new Plan.Join.Key(column, column, true))
                .toList();
        Plan.Join unsent = new Plan.Join(JoinKind.ANTI, step, step, allColumns, Expression.TRUE);
        Sink onlyUnsent = JoinTable.compact(unsent, gone, layout.query.budget()).probe(out);
        layout.query.extend(() -> {
            stages.forEach(Stage::rollCall);
            Pipeline reducers = new Groupings(layout).byReducers(step, input, true);
            layout.exchanges.send(reducers, Output.Form.Rows.ALL, true, onlyUnsent, _ -> {});
        });
    }

    private void forget() {
        grouping = null;
        sent.clear();
        kept.close();
    }
}
