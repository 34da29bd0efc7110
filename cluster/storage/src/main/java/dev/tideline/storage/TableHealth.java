package dev.tideline.storage;

/**
 * The background work that a table still needs, in segments. It has settled when the last three are 0.
 *
 * @param toCompact small ones that will be merged
 * @param toMove those with a copy that is not where its partition belongs
 * @param underReplicated those with fewer than three good copies on nodes that are up
 */
public record TableHealth(String table, int segments, int toCompact, int toMove, int underReplicated) {
    public boolean isSettled() {
        return toCompact == 0 && toMove == 0 && underReplicated == 0;
    }
}
