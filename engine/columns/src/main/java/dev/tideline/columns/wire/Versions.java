package dev.tideline.columns.wire;

import dev.tideline.columns.Since;

/**
 * The versions of what a build writes. Records {@linkplain Codec grow} under the same numbers. {@code FormatsTest} fails
 * on any other change, and docs/operate/operations.md says what a new number costs.
 */
public final class Versions {
    /** Messages between nodes. Every connection begins with it, and both ends must have the same. */
    public static final int WIRE = 18;

    /** A node's folder. Each entry of the catalog's log, and each of its snapshots, begins with it too. */
    public static final int DISK = 3;

    /** Folders from this version on open in place. It never rises. */
    public static final int OLDEST_DISK = 2;

    /** Rises when something is added to what is stored. See {@link Since}. */
    public static final int REVISION = 14;

    /** This revision came with a new {@link #WIRE}. No earlier build can join the cluster, so additions up to it wait for nobody. */
    public static final int REVISION_OF_WIRE = 14;

    private Versions() {}
}
