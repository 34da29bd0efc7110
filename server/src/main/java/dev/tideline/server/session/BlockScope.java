package dev.tideline.server.session;

/** A transaction, or the part of one after a savepoint. A cursor or a portal lasts as long as the scope that it began in. */
public final class BlockScope {
    private final BlockScope outer;
    private boolean ended;

    /** @param outer null for a whole transaction */
    BlockScope(BlockScope outer) {
        this.outer = outer;
    }

    public boolean hasEnded() {
        for (BlockScope scope = this; scope != null; scope = scope.outer) {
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
