package dev.tideline.bench.day;

import dev.tideline.bench.day.RequestResult.Outcome;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** Some results, and their percentiles. */
record Sample(List<RequestResult> results) {
    Sample only(Predicate<RequestResult> wanted) {
        return new Sample(results.stream().filter(wanted).toList());
    }

    Sample in(DayPhase phase) {
        return only(result -> result.phase().equals(phase.label()));
    }

    Sample of(RequestClass traffic) {
        return only(result -> result.request().traffic() == traffic);
    }

    Sample queries() {
        return only(result -> !result.request().isCommit());
    }

    Sample ownClients(boolean own) {
        return only(result -> result.ownClient() == own);
    }

    boolean isFromKafka() {
        return results.stream().anyMatch(result -> result.phase().equals(KafkaFeed.PHASE));
    }

    int size() {
        return results.size();
    }

    int count(Outcome outcome) {
        return only(result -> result.outcome() == outcome).size();
    }

    double p99() {
        return percentile(RequestResult::millis, 0.99);
    }

    /** By nearest rank. NaN if there are no results. */
    double percentile(ToDoubleFunction<RequestResult> measure, double share) {
        double[] sorted = results.stream().mapToDouble(measure).sorted().toArray();
        return sorted.length == 0 ? Double.NaN : sorted[(int) Math.ceil(share * sorted.length) - 1];
    }
}
