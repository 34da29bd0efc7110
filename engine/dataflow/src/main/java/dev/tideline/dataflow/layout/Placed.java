package dev.tideline.dataflow.layout;

import dev.tideline.columns.Sink;
import dev.tideline.dataflow.gateway.Pipeline;
import dev.tideline.plan.Plan;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Where a step's rows arise: some still spread over workers, some on the gateway. Together they are its result. */
record Placed(List<Pipeline> pipelines, List<Feed> feeds) {
    static Placed spread(Pipeline pipeline) {
        return new Placed(List.of(pipeline), List.of());
    }

    static Placed onGateway(Feed feed) {
        return new Placed(List.of(), List.of(feed));
    }

    boolean isAllSpread() {
        return feeds.isEmpty();
    }

    Placed plus(Placed other) {
        return new Placed(
                Stream.concat(pipelines.stream(), other.pipelines.stream()).toList(),
                Stream.concat(feeds.stream(), other.feeds.stream()).toList());
    }

    /** Adds a step that treats each row by itself, wherever the rows are. */
    Placed then(UnaryOperator<Plan> step, UnaryOperator<Sink> operator) {
        return new Placed(
                pipelines.stream().map(pipeline -> pipeline.then(step)).toList(),
                feeds.stream().map(feed -> feed.through(operator)).toList());
    }
}
