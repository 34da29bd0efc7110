package dev.tideline.dataflow.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How many calls and turns of loops the engine has made. It counts only under {@link CountingSteps}, and for one thread. */
public final class Steps {
    private static final int MAX_METHODS = 1 << 14;
    private static final List<String> METHODS = new ArrayList<>();
    private static final long[] UNCLAIMED = new long[MAX_METHODS];
    private static long[] byMethod = UNCLAIMED;
    private static long total;

    private Steps() {}

    /** The engine's classes are rewritten to call this. */
    public static void take(int method) {
        total++;
        byMethod[method]++;
    }

    static synchronized int register(String method) {
        METHODS.add(method);
        return METHODS.size() - 1;
    }

    /** Returns how many steps the task took. Each is also added to the profile, if there is one. */
    public static long of(Runnable task, long[] profile) {
        long before = total;
        byMethod = profile == null ? UNCLAIMED : profile;
        task.run();
        byMethod = UNCLAIMED;
        return total - before;
    }

    public static long[] newProfile() {
        return new long[MAX_METHODS];
    }

    /** The methods with most steps, for a failure's message. */
    public static List<String> worstOf(long[] profile, int count) {
        Map<String, Long> named = new HashMap<>();
        for (int method = 0; method < METHODS.size(); method++) {
            named.merge(METHODS.get(method), profile[method], Long::sum);
        }
        return named.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(count)
                .map(entry -> entry.getKey() + " " + entry.getValue())
                .toList();
    }
}
