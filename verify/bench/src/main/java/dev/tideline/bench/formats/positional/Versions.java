package dev.tideline.bench.formats.positional;

/**
 * The versions of what a build writes. A build reads only its own, and refuses others by name. {@code FormatsTest}
 * fails when a record changes shape under the same number, and docs/operations.md says what a new number costs.
 */
public final class Versions {
    /** Messages between nodes. Every connection begins with it. */
    public static final int WIRE = 2;

    /** A node's folder. Each entry of the catalog's log, and each of its snapshots, begins with it too. */
    public static final int DISK = 2;

    private Versions() {}
}
