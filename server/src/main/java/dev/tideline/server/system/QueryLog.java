package dev.tideline.server.system;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Each node remembers the queries of its own clients, in memory. Reading the log asks every node that is up. */
public final class QueryLog {
    private static final Channel CHANNEL = Channel.bulk(30);
    private static final int REMEMBERED = 1000;
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Codec<Page> CODEC = Codec.of(Page.class);

    public record Page(List<QuerySummary> queries) {}

    private final Catalog catalog;
    private final Calls calls;
    private final Map<Long, Supplier<QuerySummary>> running = new HashMap<>();
    private final Deque<QuerySummary> ended = new ArrayDeque<>();
    private long lastId;

    public QueryLog(Catalog catalog, Transport transport) {
        this.catalog = catalog;
        this.calls = new Calls(
                transport, CHANNEL, (_, _) -> CompletableFuture.supplyAsync(() -> CODEC.encode(new Page(local()))));
    }

    public int node() {
        return catalog.self();
    }

    /** Numbers count from 1 on each node, and again after it restarts. */
    public synchronized long nextId() {
        return ++lastId;
    }

    public synchronized void started(long id, Supplier<QuerySummary> progress) {
        running.put(id, progress);
    }

    public synchronized void ended(QuerySummary summary) {
        running.remove(summary.id());
        ended.addLast(summary);
        if (ended.size() > REMEMBERED) {
            ended.removeFirst();
        }
    }

    /** Oldest first. A node that does not answer is left out: this is most needed when nodes are failing. */
    List<QuerySummary> everywhere() {
        List<CompletableFuture<byte[]>> answers = catalog.local().members().stream()
                .map(Member::number)
                .filter(node -> node != node() && catalog.isUp(node))
                .map(node -> calls.call(node, new byte[0], PATIENCE).exceptionally(_ -> null))
                .toList();
        List<QuerySummary> all = local();
        for (CompletableFuture<byte[]> answer : answers) {
            if (answer.join() instanceof byte[] page) {
                all.addAll(CODEC.decode(page).queries());
            }
        }
        all.sort(Comparator.comparingLong(QuerySummary::startedMicros));
        return all;
    }

    private synchronized List<QuerySummary> local() {
        List<QuerySummary> all = new ArrayList<>(ended);
        running.values().forEach(progress -> all.add(progress.get()));
        return all;
    }
}
