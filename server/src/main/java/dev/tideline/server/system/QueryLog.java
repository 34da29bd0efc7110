package dev.tideline.server.system;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.ErasureBound;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.User.Role;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.wire.Codec;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.Backends;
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
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Each node remembers the queries of its own clients, in memory. Reading the log asks every node that is up. */
public final class QueryLog {
    private static final Logger LOG = LoggerFactory.getLogger(QueryLog.class);
    private static final Channel CHANNEL = Channel.bulk(30);
    private static final Channel CANCELS = Channel.urgent(35);
    private static final int SLOW_MILLIS = 30_000;
    private static final int REMEMBERED = 1000;
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Codec<Page> CODEC = Codec.of(Page.class);
    private static final Codec<Wanted> WANTED = Codec.of(Wanted.class);
    private static final Codec<Cancel> REQUESTS = Codec.of(Cancel.class);

    public record Page(List<QuerySummary> queries) {}

    /** The silent nodes are down, or did not answer in time. */
    public record Latest(List<QuerySummary> queries, List<Integer> silentNodes) {}

    /** Which of a node's queries are wanted: all that are running, and so many of the last to end. */
    private record Wanted(int ended, long userId, boolean everyones) {}

    private record Cancel(long query, long userId, boolean byAdmin) {}

    private record Running(Supplier<QuerySummary> progress, Runnable cancel, long startNanos) {}

    private record Ended(QuerySummary summary, long startNanos) {}

    private final Catalog catalog;
    private final Backends backends;
    private final Tallies tallies = new Tallies();
    private final Calls calls;
    private final Calls cancels;
    private final Map<Long, Running> running = new HashMap<>();
    private final Deque<Ended> ended = new ArrayDeque<>();
    private volatile Consumer<QuerySummary> onEnd = _ -> {};
    private long lastId;

    public QueryLog(Catalog catalog, Transport transport) {
        this.catalog = catalog;
        this.backends = new Backends(catalog, transport);
        this.cancels = new Calls(
                transport,
                CANCELS,
                (_, request) ->
                        CompletableFuture.completedFuture(new byte[cancelHere(REQUESTS.decode(request)) ? 1 : 0]));
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, request) ->
                        CompletableFuture.supplyAsync(() -> CODEC.encode(new Page(local(WANTED.decode(request))))));
    }

    /** The connections that its queries come from. */
    public Backends backends() {
        return backends;
    }

    public Tallies tallies() {
        return tallies;
    }

    public long commitNumber(long version) {
        return catalog.commitNumber(version);
    }

    public int node() {
        return catalog.self();
    }

    /** Numbers count from 1 on each node, and again after it restarts. */
    public synchronized long nextId() {
        return ++lastId;
    }

    public synchronized void started(long id, Supplier<QuerySummary> progress, Runnable cancel) {
        running.put(id, new Running(progress, cancel, System.nanoTime()));
    }

    public void ended(QuerySummary summary) {
        remember(summary);
        onEnd.accept(summary);
        boolean notable = summary.elapsedMillis() > SLOW_MILLIS || SqlState.isTrouble(summary.sqlState());
        LOG.atLevel(notable ? Level.INFO : Level.DEBUG).log(() -> line(summary));
    }

    /** For a query that another node runs, and lists, instead. */
    public synchronized void forget(long id) {
        running.remove(id);
    }

    void onEnd(Consumer<QuerySummary> listener) {
        onEnd = listener;
    }

    synchronized long count(String state) {
        return running.values().stream()
                .filter(query -> query.progress().get().state().equals(state))
                .count();
    }

    synchronized double longestWaitSeconds() {
        return running.values().stream()
                .map(query -> query.progress().get())
                .filter(query -> query.state().equals("queued"))
                .mapToDouble(query -> query.queuedMillis() / 1000)
                .max()
                .orElse(0);
    }

    /** One line, whatever the client put in its text. */
    private static String line(QuerySummary whole) {
        // Nothing erases a node's log.
        QuerySummary query = whole.withoutValues();
        return "%s user=%s state=%s ms=%d queued_ms=%d rows=%d retries=%d hedges=%d%s text=%.200s"
                .formatted(
                        QueryId.label(query.node(), query.id()),
                        query.user(),
                        query.state(),
                        Math.round(query.elapsedMillis()),
                        Math.round(query.queuedMillis()),
                        query.rows(),
                        query.counts().retries(),
                        query.counts().hedges(),
                        query.error() == null ? "" : " error=%.200s".formatted(query.error()),
                        query.text())
                .replaceAll("[\\p{Cntrl}\\v]+", " ");
    }

    private synchronized void remember(QuerySummary summary) {
        Running started = running.remove(summary.id());
        ended.addLast(new Ended(summary, started == null ? System.nanoTime() : started.startNanos()));
        if (ended.size() > REMEMBERED) {
            ended.removeFirst();
        }
    }

    /** Another user's query is, to all but an admin, as if it were not there. */
    public void cancel(int node, long query, Account by) {
        byte[] request = REQUESTS.encode(new Cancel(query, by.login().id(), by.has(Role.ADMIN)));
        boolean isMember = node < catalog.local().members().size();
        byte[] found = isMember
                ? cancels.call(node, request, PATIENCE).exceptionally(_ -> null).join()
                : new byte[0];
        if (found == null) {
            throw new SqlException(SqlState.UNREACHABLE, "Node " + node + " did not answer.");
        }
        if (found.length == 0) {
            throw new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "Node %d is running no query %d that you may cancel.".formatted(node, query));
        }
    }

    private synchronized boolean cancelHere(Cancel request) {
        Running query = running.get(request.query());
        boolean allowed =
                query != null && (request.byAdmin() || query.progress().get().userId() == request.userId());
        if (allowed) {
            query.cancel().run();
        }
        return allowed;
    }

    /** Those that the account may see, with only so many of each node's that have ended. */
    public Latest latest(Account by, int ended) {
        return everywhere(new Wanted(ended, by.login().id(), by.has(Role.ADMIN)));
    }

    List<QuerySummary> everywhere(Account by) {
        return latest(by, REMEMBERED).queries();
    }

    /** Oldest first. A node that does not answer is left out: this is most needed when nodes are failing. */
    private Latest everywhere(Wanted wanted) {
        Map<Integer, CompletableFuture<byte[]>> answers = new TreeMap<>();
        for (Member member : catalog.local().members()) {
            int node = member.number();
            if (node != node() && catalog.isWithinReach(node)) {
                answers.put(
                        node, calls.call(node, WANTED.encode(wanted), PATIENCE).exceptionally(_ -> null));
            } else if (node != node() && member.duty() != Member.Duty.DRAINED) {
                answers.put(node, CompletableFuture.completedFuture(null));
            }
        }
        List<QuerySummary> all = local(wanted);
        List<Integer> silent = new ArrayList<>();
        answers.forEach((node, answer) -> {
            if (answer.join() instanceof byte[] page) {
                all.addAll(CODEC.decode(page).queries());
            } else {
                silent.add(node);
            }
        });
        all.sort(Comparator.comparingLong(QuerySummary::startedMicros));
        return new Latest(all, silent);
    }

    private synchronized List<QuerySummary> local(Wanted wanted) {
        Predicate<QuerySummary> visible = query -> wanted.everyones() || query.userId() == wanted.userId();
        List<QuerySummary> all = new ArrayList<>(ended.reversed().stream()
                .map(query -> shown(query.summary(), query.startNanos()))
                .filter(visible)
                .limit(Math.max(0, wanted.ended()))
                .toList()
                .reversed());
        running.values().stream()
                .map(query -> shown(query.progress().get(), query.startNanos()))
                .filter(visible)
                .forEach(all::add);
        if (!wanted.everyones()) {
            all.replaceAll(QuerySummary::forUser);
        }
        return all;
    }

    /** An old statement may quote a value that has been deleted since. */
    private QuerySummary shown(QuerySummary query, long startNanos) {
        return System.nanoTime() - startNanos
                        < ErasureBound.of(catalog.local()).ofQueryTexts().toNanos()
                ? query
                : query.withoutValues();
    }
}
