package dev.tideline.dataflow.worker;

import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.QueryId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Finds the relays that have died while this node works for them on one query. Their stand-ins hand the same splits out
 * again, and the old jobs would halve their speed for as long as those have any left. A relay that was only silent finds
 * this node idle, and gives it the work again. Lives on the control thread.
 */
final class RelayWatch {
    private final QueryId query;
    private final int self;
    private final NodeHealth health;

    /** For each relay, how many messages had come from it at the last look. */
    private Map<Integer, Long> heard = Map.of();

    RelayWatch(QueryId query, int self, NodeHealth health) {
        this.query = query;
        this.self = self;
        this.health = health;
    }

    /** Call about once a second, with the jobs that have work left here. A relay that has spoken meanwhile costs no message. */
    void look(Stream<JobId> jobs, IntConsumer whenDead) {
        Map<Integer, Long> before = heard;
        heard = new HashMap<>();
        jobs.map(JobId::coordinator)
                .filter(node -> node != self && node != query.gateway())
                .forEach(relay -> heard.put(relay, health.messagesHeard(relay)));
        heard.forEach((relay, messages) -> {
            if (messages.equals(before.get(relay))) {
                health.challenge(relay, health.silenceOfTheDead(relay), query, _ -> {
                    if (health.messagesHeard(relay) == messages) {
                        whenDead.accept(relay);
                    }
                });
            }
        });
    }
}
