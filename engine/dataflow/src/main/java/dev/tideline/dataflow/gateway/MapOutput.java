package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.TaskOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * An accepted piece on a worker's shuffle store. If that worker is slow or lost, exactly the same splits are
 * done again elsewhere. Either form holds the same rows, so it is no harm that some reducers read one
 * and some the other.
 */
final class MapOutput {
    private final Pass pass;
    private final int[] splits;
    private final TaskOutput.Held held;
    private final List<Runnable> waitingForRemake = new ArrayList<>();
    private List<MapOutput> remade;

    private MapOutput(Pass pass, int[] splits, TaskOutput.Held held) {
        this.pass = pass;
        this.splits = splits;
        this.held = held;
    }

    /** Empty if the piece has no rows, since then there is nothing to fetch. */
    static Optional<MapOutput> of(Pass pass, TaskOutput piece) {
        TaskOutput.Held held = (TaskOutput.Held) piece.content();
        return held.rows() == 0 ? Optional.empty() : Optional.of(new MapOutput(pass, piece.splits(), held));
    }

    /** Where all these rows are best fetched now. */
    static List<TaskOutput.Location> locate(List<MapOutput> holdings, IntUnaryOperator lotOf) {
        List<TaskOutput.Location> located = new ArrayList<>();
        for (int index = 0; index < holdings.size(); index++) {
            int lot = lotOf.applyAsInt(index);
            holdings.get(index).current().forEach(part -> located.add(part.held.located(lot)));
        }
        return located;
    }

    TaskOutput.Held held() {
        return held;
    }

    /** Where these rows are best fetched now. */
    Stream<MapOutput> current() {
        return remade == null ? Stream.of(this) : remade.stream().flatMap(MapOutput::current);
    }

    void remake(boolean lost, Runnable whenDone) {
        if (waitingForRemake.contains(whenDone)) {
            return;
        }
        waitingForRemake.add(whenDone);
        if (waitingForRemake.size() > 1) {
            return;
        }
        List<MapOutput> parts = new ArrayList<>();
        pass.redo(splits, held.node(), lost, piece -> of(pass, piece).ifPresent(parts::add), () -> {
            remade = parts;
            waitingForRemake.forEach(Runnable::run);
        });
    }
}
