package dev.tideline.dataflow.gateway;

import dev.tideline.dataflow.frontier.LazyFrontier;
import dev.tideline.dataflow.frontier.SettledSoFar;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Has the strand work out what a shuffle's pieces settle, since that may take too long for the control thread. */
final class SealedShuffle {
    private final Query query;
    private final SettledSoFar conditions;
    private List<LazyFrontier> lastLacking = List.of();
    private boolean isLooking;
    private boolean hasStalled;

    SealedShuffle(Query query, SettledSoFar conditions) {
        this.query = query;
        this.conditions = conditions;
    }

    /** Answers on the control thread, with a condition if more may have settled, unless an earlier look is still to answer. */
    void look(List<LazyFrontier> lacking, Consumer<Optional<SettledSoFar.Condition>> answer) {
        if (isLooking) {
            return;
        }
        boolean isStalled = hasStalled || Patience.isLongStandstill(query);
        if (lacking.equals(lastLacking) && isStalled == hasStalled) {
            answer.accept(Optional.empty());
            return;
        }
        lastLacking = lacking;
        hasStalled = isStalled;
        isLooking = true;
        query.later(() -> {
            Optional<SettledSoFar.Condition> settled = conditions.next(LazyFrontier.union(lacking), isStalled);
            query.decide(() -> {
                isLooking = false;
                answer.accept(settled);
            });
        });
    }
}
