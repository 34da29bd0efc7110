package dev.tideline.catalog.fence;

import dev.tideline.catalog.fence.VoterReport.Standing;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Bounds on all that a voter can have promised before it started: no later term, and no later entry. */
public record Floor(long term, Position last) {
    /** A majority that counted this voter has two others in it, so three of the four others include one of them. */
    private static final int REPORTS = 3;

    private static final long TERMS_PER_ERA = 1_000_000;

    /** How well some reports bound the past. */
    public enum Evidence {
        TOO_LITTLE,
        /** Enough unless a second voter's disk is old too, so worth a short wait for more. */
        ENOUGH,
        ALL_THERE_CAN_BE
    }

    public static Floor of(VoterReport own, Map<Integer, VoterReport> others) {
        long term = all(own, others).mapToLong(VoterReport::term).max().orElseThrow();
        return new Floor(term, freshest(own, others).last());
    }

    /** For an override: a term far beyond any that an absent voter knows, so that its log cannot pass for the new one. */
    public Floor inNextEra() {
        return new Floor(Math.max(term, (last.term() / TERMS_PER_ERA + 1) * TERMS_PER_ERA), last);
    }

    /** Its groups are the ones to ask: had they been replaced, three of their members would include one who knew. */
    public static VoterReport freshest(VoterReport own, Map<Integer, VoterReport> others) {
        return all(own, others).max(Comparator.comparing(VoterReport::last)).orElseThrow();
    }

    /** Whether nobody has lost a log, nor has more in one than the entry with which a first leader begins. */
    public static boolean isFounding(VoterReport own, Map<Integer, VoterReport> others) {
        return all(own, others).allMatch(report -> report.last().index() <= 0 && report.standing() != Standing.LOST);
    }

    public static Evidence weigh(int self, VoterReport own, Map<Integer, VoterReport> others) {
        return freshest(own, others).groups().stream()
                .map(group -> weigh(group.keySet(), self, own, others))
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static Evidence weigh(Set<Integer> group, int self, VoterReport own, Map<Integer, VoterReport> others) {
        List<Standing> heard = group.stream()
                .filter(others::containsKey)
                .map(node -> others.get(node).standing())
                .toList();
        boolean member = group.contains(self);
        boolean everyone = heard.size() == group.size() - (member ? 1 : 0);
        if (isFounding(own, others)) {
            // A voter that is silent may hold a whole cluster's history.
            return everyone ? Evidence.ALL_THERE_CAN_BE : Evidence.TOO_LITTLE;
        }
        long whole = heard.stream().filter(Standing::looksWhole).count()
                + (member && own.standing().looksWhole() ? 1 : 0);
        if (heard.size() < REPORTS || whole < REPORTS) {
            return Evidence.TOO_LITTLE;
        }
        long current = heard.stream().filter(Standing.CURRENT::equals).count();
        return everyone || current >= REPORTS ? Evidence.ALL_THERE_CAN_BE : Evidence.ENOUGH;
    }

    private static Stream<VoterReport> all(VoterReport own, Map<Integer, VoterReport> others) {
        return Stream.concat(Stream.of(own), others.values().stream());
    }
}
