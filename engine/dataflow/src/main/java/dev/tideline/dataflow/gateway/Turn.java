package dev.tideline.dataflow.gateway;

import java.util.List;
import java.util.Set;

/** One pass's place in the {@link Turns} that it must take, which may be none. Lives on the control thread. */
final class Turn {
    private final Query query;
    private final List<Turns> lines;
    private boolean isTaken;
    private boolean isFirst = true;
    private List<Set<Integer>> keptDeadlines = List.of();

    Turn(Query query, List<Turns> lines) {
        this.query = query;
        this.lines = lines;
    }

    /** Never starts it at once: a pass with no splits ends as it starts, which must not look like the end of all passes. */
    void take(Runnable start) {
        isTaken = true;
        if (lines.isEmpty()) {
            query.decide(start);
        } else {
            if (isFirst) {
                query.recovery().firstTurns.add(this);
                isFirst = false;
            }
            takeFrom(0, start);
        }
    }

    void giveBack() {
        query.recovery().firstTurns.remove(this);
        if (isTaken) {
            isTaken = false;
            lines.reversed().forEach(Turns::giveBack);
        }
        if (!keptDeadlines.isEmpty()) {
            lines.getFirst().dropDeadlines(keptDeadlines);
        }
    }

    /**
     * The pass waits for a partition, and others could give rows meanwhile. The first to wait for those holders goes on
     * waiting, since its deadline is what ends the query. The others go to the back of the line, so that they do not
     * all send their rows at once when the partition returns.
     */
    void stepAside(Pass pass) {
        query.recovery().firstTurns.remove(this);
        if (lines.stream().noneMatch(Turns::isAwaited)) {
            return;
        }
        giveBack();
        keptDeadlines = lines.getFirst().keepDeadlines(pass.awaitedHolders());
        if (keptDeadlines.isEmpty()) {
            take(pass.suspend());
        }
    }

    private void takeFrom(int line, Runnable start) {
        lines.get(line).take(line + 1 == lines.size() ? start : () -> takeFrom(line + 1, start));
    }
}
