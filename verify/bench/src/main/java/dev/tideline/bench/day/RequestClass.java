package dev.tideline.bench.day;

import java.util.List;
import java.util.Locale;

/** The classes of request, which are reported apart. */
enum RequestClass {
    AD_HOC,
    DASHBOARD,
    LOOKUP,
    COMMIT,
    /** Follows a phase with events, so that its last commits are read back too. */
    AUDIT;

    static final List<RequestClass> QUERIES = List.of(AD_HOC, DASHBOARD, LOOKUP);
    static final List<RequestClass> TIMED = List.of(AD_HOC, DASHBOARD, LOOKUP, COMMIT);

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
