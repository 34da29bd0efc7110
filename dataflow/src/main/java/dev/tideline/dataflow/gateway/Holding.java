package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.protocol.Piece;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * An accepted piece on a worker's shelf. If that worker is slow or lost, exactly the same units are
 * done again elsewhere. Either form holds the same rows, so it is no harm that some reducers read one
 * and some the other.
 */
final class Holding {
    private final Pass pass;
    private final int[] units;
    private final Piece.Held held;
    private final List<Runnable> waitingForRemake = new ArrayList<>();
    private List<Holding> remade;

    private Holding(Pass pass, int[] units, Piece.Held held) {
        this.pass = pass;
        this.units = units;
        this.held = held;
    }

    /** Empty if the piece has no rows, since then there is nothing to fetch. */
    static Optional<Holding> of(Pass pass, Piece piece) {
        Piece.Held held = (Piece.Held) piece.content();
        return held.rows() == 0 ? Optional.empty() : Optional.of(new Holding(pass, piece.units(), held));
    }

    /** Where all these rows are best fetched now. */
    static List<Piece.Location> locate(List<Holding> holdings, IntUnaryOperator lotOf) {
        List<Piece.Location> located = new ArrayList<>();
        for (int index = 0; index < holdings.size(); index++) {
            int lot = lotOf.applyAsInt(index);
            holdings.get(index).current().forEach(part -> located.add(part.held.located(lot)));
        }
        return located;
    }

    Piece.Held held() {
        return held;
    }

    /** Where these rows are best fetched now. */
    Stream<Holding> current() {
        return remade == null ? Stream.of(this) : remade.stream().flatMap(Holding::current);
    }

    void remake(boolean lost, Runnable whenDone) {
        if (waitingForRemake.contains(whenDone)) {
            return;
        }
        waitingForRemake.add(whenDone);
        if (waitingForRemake.size() > 1) {
            return;
        }
        List<Holding> parts = new ArrayList<>();
        pass.redo(units, held.node(), lost, piece -> of(pass, piece).ifPresent(parts::add), () -> {
            remade = parts;
            waitingForRemake.forEach(Runnable::run);
        });
    }
}
