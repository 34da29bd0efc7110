package dev.tideline.columns;

/** A node has no room for a query because of others, and would have on its own. The work should be tried again later. */
public final class CrowdedOutException extends SqlException {
    public CrowdedOutException() {
        super(
                SqlState.RESOURCE_LIMIT,
                "Other queries hold all of a node's memory. Run this one again when some have ended.");
    }
}
