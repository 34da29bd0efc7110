package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import java.util.Map;
import java.util.Optional;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The connections to Kafka and the sources on them, by id. Immutable. They are apart from the {@link Registry}, since every commit
 * of a source changes them, and whatever is kept while the definitions stay the same would be lost each time.
 */
public record Sources(Map<Long, KafkaConnection> connections, Map<Long, KafkaSource> byId) {
    public static final Sources NONE = new Sources(Map.of(), Map.of());

    public Sources {
        connections = sorted(connections);
        byId = sorted(byId);
    }

    public Optional<KafkaSource> find(String name) {
        return byId.values().stream()
                .filter(source -> source.name().equals(name))
                .findFirst();
    }

    /** Fails with 42704 if there is none. */
    public KafkaSource named(String name) {
        return find(name).orElseThrow(() -> undefined("source", name));
    }

    public Optional<KafkaConnection> findConnection(String name) {
        return connections.values().stream()
                .filter(connection -> connection.name().equals(name))
                .findFirst();
    }

    /** Fails with 42704 if there is none. */
    public KafkaConnection connection(String name) {
        return findConnection(name).orElseThrow(() -> undefined("connection", name));
    }

    public KafkaConnection connection(long id) {
        return Optional.ofNullable(connections.get(id)).orElseThrow(() -> gone("connection"));
    }

    public KafkaSource source(long id) {
        return Optional.ofNullable(byId.get(id)).orElseThrow(() -> gone("source"));
    }

    Sources with(KafkaSource source) {
        return new Sources(connections, sorted(byId).plus(source.id(), source));
    }

    Sources with(KafkaConnection connection) {
        return new Sources(sorted(connections).plus(connection.id(), connection), byId);
    }

    Sources without(long id) {
        return new Sources(sorted(connections).minus(id), sorted(byId).minus(id));
    }

    /** As a backup holds them. A restored cluster reads nothing until someone says so. */
    Sources portable() {
        Sources changed = this;
        for (KafkaConnection connection : connections.values()) {
            changed = changed.with(connection.withoutSecrets());
        }
        for (KafkaSource source : byId.values()) {
            changed = changed.with(source.withPaused(true));
        }
        return changed;
    }

    private static Refusal undefined(String kind, String name) {
        return new Refusal(SqlState.UNDEFINED_OBJECT, kind + " \"" + name + "\" does not exist");
    }

    private static Refusal gone(String kind) {
        return new Refusal(SqlState.CONCURRENT_CHANGE, "the " + kind + " has been dropped");
    }

    private static <V> PSortedMap<Long, V> sorted(Map<Long, V> map) {
        return map instanceof PSortedMap<Long, V> sorted ? sorted : TreePMap.from(map);
    }
}
