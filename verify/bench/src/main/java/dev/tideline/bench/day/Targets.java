package dev.tideline.bench.day;

import dev.tideline.bench.day.RequestResult.Outcome;
import dev.tideline.bench.report.Check;
import java.util.ArrayList;
import java.util.List;

/**
 * The working day's targets.
 *
 * @param baseline the results of the build to compare with, or none
 */
record Targets(Sample day, Sample baseline) {
    enum Verdict {
        MET,
        MISSED,
        NOT_MEASURED
    }

    /** @param eventsSaved false if the cluster shed some of the events that the figure was to be measured beside */
    record Target(Check check, boolean eventsSaved) {
        Verdict verdict() {
            if (Double.isNaN(check.measured()) || Double.isNaN(check.limit())) {
                return Verdict.NOT_MEASURED;
            }
            return eventsSaved && Double.isFinite(check.limit()) && check.isMet() ? Verdict.MET : Verdict.MISSED;
        }
    }

    /** The p99 that a rate must hold: twice the baseline's unloaded p99, or without one, twice this run's. */
    static double rateLimit(Sample day, Sample baseline) {
        return 2
                * (baseline.in(DayPhase.UNLOADED).size() > 0 ? baseline : day)
                        .in(DayPhase.UNLOADED)
                        .p99();
    }

    /** NaN if the run made no search. */
    double highestRate(Sample run) {
        RateSearch search = RateSearch.of(run.results(), rateLimit(day, baseline));
        return search.steps().isEmpty() ? Double.NaN : search.highestHeld();
    }

    List<Target> all() {
        List<Target> targets = new ArrayList<>();
        Sample settled = day.in(DayPhase.SETTLED);
        Sample events = day.in(DayPhase.EVENTS);
        Sample slow = day.in(DayPhase.SLOW);
        Sample arriving = events.of(RequestClass.COMMIT).size() == 0 ? new Sample(List.of()) : events;
        for (RequestClass traffic : RequestClass.QUERIES) {
            targets.add(beside(
                    events,
                    within(
                            "events arriving",
                            traffic,
                            arriving,
                            settled.of(traffic).p99(),
                            1.25,
                            25)));
        }
        for (RequestClass traffic : RequestClass.TIMED) {
            targets.add(beside(
                    slow, within("slow node, others", traffic, slow.ownClients(false), healthy(traffic), 1.25, 25)));
        }
        for (RequestClass traffic : RequestClass.TIMED) {
            targets.add(beside(
                    slow,
                    within("slow node, its clients", traffic, slow.ownClients(true), healthy(traffic), 1.25, 200)));
        }
        for (DayPhase phase : List.of(DayPhase.LEADER_DIES, DayPhase.NODE_DIES)) {
            Sample after = day.in(phase);
            for (RequestClass traffic : RequestClass.QUERIES) {
                targets.add(beside(after, within(phase.label(), traffic, after, healthy(traffic), 2, 25)));
            }
            targets.add(beside(
                    after,
                    Check.atMost(
                            phase.label() + ": commit",
                            after.of(RequestClass.COMMIT).p99(),
                            1500,
                            "ms")));
        }
        if (day.isFromKafka()) {
            targets.removeIf(target -> target.check().label().endsWith(": commit"));
            for (DayPhase phase : List.of(DayPhase.EVENTS, DayPhase.SLOW, DayPhase.LEADER_DIES, DayPhase.NODE_DIES)) {
                Sample sent = day.in(phase).of(RequestClass.COMMIT);
                targets.add(beside(sent, Check.atMost(phase.label() + ": events are visible", sent.p99(), 5000, "ms")));
            }
        }
        targets.add(
                new Target(Check.atMost("failed, wrong or cut off", unanswered().size(), 0, "requests"), true));
        for (RequestClass traffic : RequestClass.QUERIES) {
            targets.add(new Target(
                    within(
                            "settled, against the baseline",
                            traffic,
                            settled,
                            baseline.in(DayPhase.SETTLED).of(traffic).p99(),
                            0.5,
                            0),
                    true));
        }
        targets.add(new Target(
                within(
                        "reuse off, against the baseline",
                        RequestClass.AD_HOC,
                        day.in(DayPhase.NO_REUSE),
                        baseline.in(DayPhase.SETTLED).of(RequestClass.AD_HOC).p99(),
                        0.5,
                        0),
                true));
        double before = highestRate(baseline);
        targets.add(new Target(
                new Check(
                        "highest rate, against the baseline",
                        before,
                        highestRate(day),
                        4 * Math.max(1, before),
                        "a second",
                        true),
                true));
        return targets;
    }

    /** The search for a rate overloads the cluster on purpose, so what it cuts off is not held against it. */
    Sample unanswered() {
        return day.only(result -> result.outcome() != Outcome.DONE
                && !(result.outcome() == Outcome.CUT_OFF && RateSearch.isStep(result)));
    }

    /** The p99 that a fault is held against: that with events arriving, but at most what that is allowed, or slow arrival would excuse a slow node. */
    private double healthy(RequestClass traffic) {
        double settled = day.in(DayPhase.SETTLED).of(traffic).p99();
        double events = day.in(DayPhase.EVENTS).of(traffic).p99();
        if (day.of(RequestClass.COMMIT).size() == 0) {
            return settled;
        }
        return traffic == RequestClass.COMMIT ? events : Math.min(events, 1.25 * settled + 25);
    }

    static Target beside(Sample phase, Check check) {
        return new Target(
                check,
                phase.of(RequestClass.COMMIT)
                                .only(commit -> commit.reply().isEmpty())
                                .size()
                        == 0);
    }

    private static Check within(
            String title, RequestClass traffic, Sample measured, double before, double factor, double slackMillis) {
        return Check.within(title + ": " + traffic.label(), measured.of(traffic).p99(), before, factor, slackMillis);
    }
}
