package dev.tideline.server.session;

/** A transaction, or the part of one after a savepoint. A cursor or a portal lasts as long as the scope that it began in. */
public final class Scope {
    private final Scope outer;
    private boolean ended;

    /** @param outer null for a whole transaction */
    Scope(Scope outer) {
        this.outer = outer;
    }

    public boolean hasEnded() {
        for (Scope scope = this; scope != null; scope = scope.outer) {
            if (scope.ended) {
                return true;
            }
        }
        return false;
    }

    void end() {
        ended = true;
    }
}
