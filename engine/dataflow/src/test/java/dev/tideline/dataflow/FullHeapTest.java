package dev.tideline.dataflow;

import static dev.tideline.dataflow.host.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.gateway.QueryOptions;
import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Memory;
import dev.tideline.dataflow.host.Sizes;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.shuffle.TaskInput;
import dev.tideline.dataflow.simulation.Client;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What queries hold is counted, and one that is blamed for a heap that it shares with others gets more tries. */
class FullHeapTest {
    private static final long BUDGET = 1 << 24;
    private static final int GATEWAY = 0;
    private static final int WORKER = 1;
    private static final String SUM = "SELECT sum(x + x % 2) FROM t";

    @ParameterizedTest
    @ValueSource(ints = {GATEWAY, WORKER})
    void besideOtherQueriesItIsTriedAgain(int node) {
        Trial trial = oneWorker();
        trial.cluster.node(node).occupy(BUDGET / 4);
        trial.cluster.node(node).fillHeapAfter(0, 5);
        assertThat(trial.answer(SUM).getFirst().getFirst()).hasToString("5000");
    }

    @ParameterizedTest
    @ValueSource(ints = {GATEWAY, WORKER})
    void aloneItFails(int node) {
        Trial trial = oneWorker();
        trial.cluster.node(node).fillHeapAfter(0, 5);
        assertThat(trial.run(SUM).error().state()).isEqualTo(SqlState.RESOURCE_LIMIT);
    }

    @ParameterizedTest
    @ValueSource(ints = {GATEWAY, WORKER})
    void oneThatAlwaysFillsTheHeapIsNotTriedForEver(int node) {
        Trial trial = oneWorker();
        trial.cluster.node(node).occupy(BUDGET / 4);
        trial.cluster.node(node).fillHeapAfter(0, Integer.MAX_VALUE);
        assertThat(trial.run(SUM).error().state()).isEqualTo(SqlState.RESOURCE_LIMIT);
    }

    @Test
    void aRelayIsChargedForThePiecesThatItGathers() {
        Sizes sizes = new Sizes(2000, 4000, 1000, 100, 100, 30_000, 1000, 1 << 20, Memory.of(BUDGET, 2));
        Trial trial = new Trial().table("t", 100_000, 200).onRing(sizes, 33, BUDGET);
        List<Long> uncharged = new ArrayList<>();
        trial.cluster.dropMessages((from, _, message) -> {
            if (message instanceof Message.Relayed relayed && relayed.pieces().size() == 1) {
                if (relayed.pieces().getFirst().content() instanceof TaskOutput.Sent sent && sent.bytes() > 0) {
                    // Merging may have changed their size a little.
                    uncharged.add(sent.bytes() / 2 - trial.cluster.node(from).reservedBytes());
                }
            }
            return false;
        });
        assertThat(trial.answer("SELECT x FROM t").size()).isEqualTo(100_000);
        assertThat(uncharged).isNotEmpty().allMatch(bytes -> bytes <= 0);
    }

    @Test
    void aDownloadThatIsGivenUpLetsGoOfItsPages() {
        Sizes sizes =
                new Sizes(20_000, 40_000, 40_000, 100, 100, 100, 1000, 1 << 20, new Memory(4096, 0, 1 << 20, 1 << 20));
        Trial trial = new Trial().table("t", 100_000, 5).on(sizes);
        Client client = trial.start("SELECT x FROM t", QueryOptions.DEFAULT);
        AtomicInteger firstHolder = new AtomicInteger();
        List<Long> abandoned = new ArrayList<>();
        trial.cluster.dropMessages((from, to, message) -> {
            if (message instanceof Message.Fetch && !firstHolder.compareAndSet(0, to) && to != firstHolder.get()) {
                abandoned.add(reachableFrom(client)
                        .filter(object -> object instanceof TaskInput input && isClosed(input))
                        .count());
            }
            return from == firstHolder.get() && from != GATEWAY;
        });
        trial.cluster.runUntil(client::isOver, 60 * SECOND);
        assertThat(client.rows().size()).isEqualTo(100_000);
        assertThat(client.counts().retries() + client.counts().hedges()).isPositive();
        assertThat(abandoned).containsOnly(0L);
    }

    private static Trial oneWorker() {
        return new Trial().table("t", 100, 1).on(Trial.BROADCAST, 2, BUDGET, _ -> List.of(WORKER));
    }

    private static boolean isClosed(TaskInput input) {
        return fieldsOf(input).anyMatch(field -> field instanceof MemoryBudget budget && budget.isClosed());
    }

    /** All that the query holds, without what it shares with the rest of its node. */
    private static Stream<Object> reachableFrom(Client client) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        ArrayDeque<Object> next = new ArrayDeque<>(List.of(client));
        for (Object object; (object = next.poll()) != null; ) {
            if (!(object instanceof Host || object instanceof NodeHealth || object instanceof Engine)
                    && seen.add(object)) {
                fieldsOf(object).filter(field -> field != null).forEach(next::add);
            }
        }
        return seen.stream();
    }

    private static Stream<?> fieldsOf(Object object) {
        return switch (object) {
            case Collection<?> all -> all.stream();
            case Map<?, ?> map -> map.values().stream();
            default ->
                Stream.of(object.getClass().getDeclaredFields())
                        .filter(field -> !Modifier.isStatic(field.getModifiers()) && field.trySetAccessible())
                        .filter(field -> !field.getType().getSimpleName().startsWith("Simulated"))
                        .map(field -> valueOf(field, object));
        };
    }

    private static Object valueOf(Field field, Object object) {
        try {
            return field.get(object);
        } catch (IllegalAccessException impossible) {
            throw new AssertionError(impossible);
        }
    }
}
