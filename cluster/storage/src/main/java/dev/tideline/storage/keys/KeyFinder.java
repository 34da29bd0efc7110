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
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

    private static final Channel CHANNEL = Channel.bulk(86);
    private static final Codec<KeyQuestion> QUESTIONS = Codec.of(KeyQuestion.class);
    private static final Codec<KeyQuestion.Answer> ANSWERS = Codec.of(KeyQuestion.Answer.class);
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final int CACHE_SHARE_OF_HEAP = 16;

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Calls calls;
    private final SegmentKeysCache cache = new SegmentKeysCache(
            Long.getLong("tideline.keyCacheBytes", Runtime.getRuntime().maxMemory() / CACHE_SHARE_OF_HEAP));

    public KeyFinder(Transport transport, Catalog catalog, PeerHealth peers, SegmentStore store, Executor threads) {
        this.catalog = catalog;
        this.peers = peers;
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, request) -> CompletableFuture.supplyAsync(
                        () -> ANSWERS.encode(
                                new KeySearch(QUESTIONS.decode(request), catalog.local(), store, cache).answer()),
                        threads));
    }

    /**
     * Every live row that has one of the keys, and perhaps a few others. The snapshot must be pinned. Blocks, and fails with 58000.
     *
     * @param keys the values of the key's columns, without NULLs
     * @param allowance is charged for the rows
     */
    public List<StoredRow> find(
            Content snapshot, List<Integer> columns, Batch keys, List<Integer> wanted, RowAllowance allowance) {
        return new KeyLookup(snapshot, columns, keys, wanted, allowance, catalog, peers, this::ask).run();
    }

    public void beat() {
        cache.beat(segment -> catalog.local().segment(segment).isPresent());
    }

    private CompletableFuture<Supplier<KeyQuestion.Answer>> ask(int node, KeyQuestion question) {
        return calls.call(node, QUESTIONS.encode(question), TIMEOUT).thenApply(reply -> () -> ANSWERS.decode(reply));
    }
}
