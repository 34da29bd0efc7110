package dev.tideline.storage.keys;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.Batch;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.columns.wire.Codec;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.disk.SegmentStore;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Finds a table's rows by their keys, by asking the nodes that hold its segments. Both ends are here. */
public final class KeyFinder {
    /** A row, with the values of the wanted columns. */
    public record StoredRow(long segment, int position, List<Object> values) {}

    /**
     * What is searched.
     *
     * @param content the table as the transaction sees it
     * @param committed the state beneath that
     * @param deadline how long a segment may stay unreachable
     */
    public record Content(TableSnapshot content, CatalogState committed, Duration deadline) {}

    /** Beside those for each disk, so that one search never takes all. */
    public static final int SPARE_THREADS = KeyQuestion.MAX_THREADS;

    private static final Channel CHANNEL = Channel.bulk(86);
    private static final Codec<KeyRequest> REQUESTS = Codec.of(KeyRequest.class);
    private static final Codec<KeyQuestion.Answer> ANSWERS = Codec.of(KeyQuestion.Answer.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    /** So little is decoded at once, since a withdrawal must not wait for the very searches that it would end. No question is so short. */
    static final int MAX_WITHDRAWAL_BYTES = 20;

    private static final int CACHE_SHARE_OF_HEAP = 16;

    private final Catalog catalog;
    private final PeerHealth peers;
    private final SegmentStore store;
    private final Executor threads;
    private final Calls calls;
    private final Map<Long, KeySearch.Progress> searches = new ConcurrentHashMap<>();
    private final LateHolders late = new LateHolders();
    private final SegmentKeysCache cache = new SegmentKeysCache(
            Long.getLong("tideline.keyCacheBytes", Runtime.getRuntime().maxMemory() / CACHE_SHARE_OF_HEAP));

    public KeyFinder(Transport transport, Catalog catalog, PeerHealth peers, SegmentStore store, Executor threads) {
        this.catalog = catalog;
        this.peers = peers;
        this.store = store;
        this.threads = threads;
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, request) -> request.length <= MAX_WITHDRAWAL_BYTES
                        ? serve(request)
                        : CompletableFuture.completedFuture(request).thenComposeAsync(this::serve, threads));
    }

    /**
     * Every live row that has one of the keys, and perhaps a few others. The snapshot must be pinned. Blocks, and fails with 58000.
     *
     * @param keys the values of the key's columns, without NULLs
     * @param allowance is charged for the rows
     */
    public List<StoredRow> find(
            Content snapshot, List<Integer> columns, Batch keys, List<Integer> wanted, RowAllowance allowance) {
        return new KeyLookup(snapshot, columns, keys, wanted, allowance, catalog, peers, late, this::ask).run();
    }

    public void beat() {
        cache.beat(segment -> catalog.local().segment(segment).isPresent());
    }

    private CompletableFuture<Supplier<KeyQuestion.Answer>> ask(int node, KeyRequest request) {
        return calls.call(node, REQUESTS.encode(request), TIMEOUT).thenApply(reply -> () -> ANSWERS.decode(reply));
    }

    private CompletableFuture<byte[]> serve(byte[] request) {
        return switch (REQUESTS.decode(request)) {
            case KeyQuestion question -> answer(question);
            case KeyRequest.Withdrawal(long question) -> {
                Optional.ofNullable(searches.get(question)).ifPresent(KeySearch.Progress::withdraw);
                yield CompletableFuture.completedFuture(new byte[0]);
            }
        };
    }

    private CompletableFuture<byte[]> answer(KeyQuestion question) {
        KeySearch.Progress progress = new KeySearch.Progress();
        CatalogState state = catalog.local();
        searches.put(question.id(), progress);
        List<CompletableFuture<KeyQuestion.Answer>> parts = new ArrayList<>();
        for (int left = question.threads() - 1; left >= 0; left--) {
            parts.add(CompletableFuture.supplyAsync(
                    () -> new KeySearch(question, progress, state, store, cache).answer(),
                    left == 0 ? Runnable::run : threads));
        }
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> searches.remove(question.id()))
                .thenApply(_ -> ANSWERS.encode(KeyQuestion.Answer.ofAll(
                        parts.stream().map(CompletableFuture::join).toList())));
    }
}
