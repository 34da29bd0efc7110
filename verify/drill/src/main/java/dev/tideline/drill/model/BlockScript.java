package dev.tideline.drill.model;

import java.util.List;

/**
 * What a client does in one transaction block.
 *
 * @param kept written to two tables, and saved if the block commits
 * @param undone written between them, after a savepoint that is then rolled back to
 * @param idleMillis before the end, so that faults find blocks that have files and no commit
 */
public record BlockScript(
        List<Load> kept, Load undone, boolean repeatableRead, boolean withLoadId, int idleMillis, Ending ending) {
    public enum Ending {
        COMMIT,
        ROLLBACK,
        /** A bad row, and then a COMMIT that must not commit. */
        ERROR,
        HANG_UP
    }

    public List<Load> loads() {
        return List.of(kept.getFirst(), undone, kept.getLast());
    }
}
