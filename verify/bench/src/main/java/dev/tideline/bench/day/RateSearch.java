package dev.tideline.bench.day;

import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The steps so far in the search for the highest rate at which the p99 of all queries stays within a limit. */
record RateSearch(NavigableMap<Integer, Sample> steps, double limitMillis) {
    private static final String PREFIX = "rate ";
    private static final int MAX_STEPS = 6;

    static String phase(int rate) {
        return PREFIX + rate;
    }

    static RateSearch of(List<RequestResult> results, double limitMillis) {
        NavigableMap<Integer, Sample> steps = new TreeMap<>();
        results.stream()
                .filter(result -> result.phase().startsWith(PREFIX))
                .collect(Collectors.groupingBy(RequestResult::phase))
                .forEach((phase, step) ->
                        steps.put(Integer.parseInt(phase.substring(PREFIX.length())), new Sample(step)));
        return new RateSearch(steps, limitMillis);
    }

    static boolean isStep(RequestResult result) {
        return result.phase().startsWith(PREFIX);
    }

    /** Zero if none held. */
    int highestHeld() {
        return steps.headMap(lowestMissed().orElse(Integer.MAX_VALUE)).keySet().stream()
                .reduce(0, Math::max);
    }

    /** Doubles or halves until one rate has held and one has not, and then narrows the gap. */
    OptionalInt next(int first) {
        int held = highestHeld();
        OptionalInt missed = lowestMissed();
        int rate;
        if (missed.isEmpty()) {
            rate = Math.max(first, 2 * held);
        } else {
            rate = held == 0 ? missed.getAsInt() / 2 : (int) Math.sqrt((double) held * missed.getAsInt());
        }
        return rate == 0 || steps.containsKey(rate) || steps.size() == MAX_STEPS
                ? OptionalInt.empty()
                : OptionalInt.of(rate);
    }

    private OptionalInt lowestMissed() {
        return steps.entrySet().stream()
                .filter(step -> !(step.getValue().p99() <= limitMillis && Double.isFinite(limitMillis)))
                .mapToInt(step -> step.getKey())
                .min();
    }
}
