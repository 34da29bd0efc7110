package dev.tideline.dataflow.layout;

import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Delivery;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.dataflow.gateway.Query;
import dev.tideline.dataflow.gateway.Seal;
import dev.tideline.dataflow.gateway.Shuffle;
import dev.tideline.dataflow.gateway.Stage;
import dev.tideline.dataflow.gateway.Tactic;
import dev.tideline.dataflow.gateway.Turns;
import dev.tideline.dataflow.measure.Analysis;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The two ways for rows to leave a pipeline: to the gateway, or through a shuffle. Each ends a stage. */
record Exchanges(Query query) {
    Feed gather(Placed placed, OutputSpec.Form form, boolean early) {
        return gather(placed, form, early, _ -> {});
    }

    Feed gather(Placed placed, OutputSpec.Form form, boolean early, Consumer<Stage> onStage) {
        List<Feed> feeds = new ArrayList<>(placed.feeds());
        boolean wide =
                form instanceof OutputSpec.Form.Rows && placed.pipelines().size() > Turns.AT_ONCE;
        Turns turns = new Turns(query);
        for (Pipeline pipeline : placed.pipelines()) {
            Feed arriving = sink -> {
                Stage stage = send(pipeline, form, early, sink, _ -> {});
                if (wide && pipeline.scanSplits().size() > query.nodeCount()) {
                    stage.takeTurns(turns);
                }
                onStage.accept(stage);
            };
            feeds.add(query.options().allBarriers() ? arriving.behindBarrier(query.budget()) : arriving);
        }
        return feeds.size() == 1 ? feeds.getFirst() : Feed.union(feeds);
    }

    Stage send(Pipeline pipeline, OutputSpec.Form form, boolean early, Sink sink, Consumer<int[]> whenMerged) {
        return send(pipeline, form, early, sink, whenMerged, _ -> {});
    }

    Stage send(
            Pipeline pipeline,
            OutputSpec.Form form,
            boolean early,
            Sink sink,
            Consumer<int[]> whenMerged,
            Consumer<Expression> whenSettled) {
        Analysis analysis = query.analysis();
        Delivery delivery = new Delivery(
                query,
                analysis.receiving(pipeline.source(), pipeline.fragment(), sink),
                analysis.receiving(pipeline.source(), pipeline.fragment(), whenMerged),
                analysis.receiving(pipeline.source(), pipeline.fragment(), whenSettled));
        return new Stage(query, pipeline, new OutputSpec(form, new OutputSpec.Route.Send(early)), delivery);
    }

    Shuffle shuffle(List<Pipeline> pipelines, OutputSpec.Form form, List<Integer> keys) {
        return shuffle(pipelines, form, keys, Optional.empty());
    }

    Shuffle shuffle(List<Pipeline> pipelines, OutputSpec.Form form, List<Integer> keys, Optional<Seal> seal) {
        query.note(Tactic.SHUFFLE);
        OutputSpec output = new OutputSpec(form, new OutputSpec.Route.Hold(keys));
        Shuffle shuffle = new Shuffle(pipelines.size(), output, seal);
        pipelines.forEach(pipeline -> new Stage(query, pipeline, output, shuffle));
        return shuffle;
    }

    /** A pipeline that starts from the shuffled result of a step. */
    static Pipeline reduce(Shuffle shuffle, Plan step, Job.Source source, boolean piecemeal) {
        return new Pipeline(
                source, List.of(), source(step), List.of(new Pipeline.Input(Job.SOURCE, shuffle, piecemeal)));
    }

    /** Stands for a step in a plan that is sent to workers. */
    static Plan source(Plan step) {
        return new Plan.RemoteSource(Job.SOURCE, step.columns());
    }
}
