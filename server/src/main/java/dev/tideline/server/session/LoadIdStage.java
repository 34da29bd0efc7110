package dev.tideline.server.session;

/** What has become of one SET of tideline.load_id. */
public enum LoadIdStage {
    UNTRIED,
    /** Its try took the id, and the connection goes on without one. */
    TAKEN,
    /** What follows may be the rest of a script that is saved, a retry, or a borrower's work, so nothing may change. */
    BLOCKED
}
