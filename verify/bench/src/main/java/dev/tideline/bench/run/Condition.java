package dev.tideline.bench.run;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** What a run has to put up with, written like {@code slow+failing}. */
public record Condition(String name, Set<Part> parts) {
    public static final String REUSE_OFF = "SET tideline.reuse = off";

    public enum Part {
        HEALTHY,
        /** Nodes other than the gateways are 20x slow. */
        SLOW,
        /** The slow nodes change every two seconds. */
        MOVING,
        /** A node is killed partway through the run. */
        KILL,
        /** The victim is the catalog's leader, and not a node chosen at random. */
        LEADER,
        /** The victim is the first gateway. */
        GATEWAY,
        FAILING,
        BARRIERS,
        UNHEDGED
    }

    public static Condition parse(String text) {
        Set<Part> parts = EnumSet.noneOf(Part.class);
        Arrays.stream(text.split("\\+")).forEach(part -> parts.add(Part.valueOf(part.toUpperCase(Locale.ROOT))));
        return new Condition(text, parts);
    }

    public boolean has(Part part) {
        return parts.contains(part);
    }

    /** Reuse is off: these runs repeat their queries, and their times are compared with other engines'. */
    public String settings(double failureRate) {
        return "%s; SET tideline.barriers = '%s'; SET tideline.hedging = %s; SET tideline.task_failure_rate = %s"
                .formatted(
                        REUSE_OFF,
                        has(Part.BARRIERS) ? "all" : "needed",
                        has(Part.UNHEDGED) ? "off" : "on",
                        has(Part.FAILING) ? failureRate : 0);
    }
}
