package dev.tideline.server.wire;

/** Founds the cluster for a client that logs in with {@link #PARAMETER}. That needs no catalog, and opens no session. */
@FunctionalInterface
public interface Founder {
    String PARAMETER = "tideline.init";

    /** Refuses with a {@link dev.tideline.columns.SqlException}. */
    void found() throws InterruptedException;
}
