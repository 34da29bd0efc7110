package dev.tideline.bench.day;

import java.util.List;
import java.util.Locale;

/** The classes of request, which are reported apart. */
enum Traffic {
    AD_HOC,
    DASHBOARD,
    LOOKUP,
    COMMIT;

    static final List<Traffic> QUERIES = List.of(AD_HOC, DASHBOARD, LOOKUP);

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
