package dev.tideline.server.system;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.KafkaSource;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.wire.Codec;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which nodes may read each source, and what they say of it. Only those few are ever asked. Thread-safe. */
public final class SourceReports {
    private static final Channel CHANNEL = Channel.bulk(116);
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Codec<ReportList> CODEC = Codec.of(ReportList.class);
    private static final int CANDIDATES = 3;

    /** From the best to the worst. */
    public enum ReaderState {
        RUNNING,
        /** Until someone mends the cause, which any other node would meet too. */
        STOPPED,
        STARTING,
        /** Something cannot be reached from this node. */
        RETRYING
    }

    /**
     * What one reader says.
     *
     * @param reader it has the partitions whose numbers leave this remainder
     * @param ends by partition, the offset after its last committed message
     */
    public record ReaderReport(
            long source,
            long generation,
            int reader,
            int node,
            ReaderState state,
            String sqlState,
            String error,
            Map<Integer, Long> ends) {
        public boolean isOf(KafkaSource other, int otherReader) {
            return source == other.id() && generation == other.generation() && reader == otherReader;
        }

        /** How many offsets of its partitions are yet to be saved. */
        public long lag(KafkaSource saved) {
            return ends.entrySet().stream()
                    .mapToLong(end -> Math.max(
                            0, end.getValue() - saved.offsets().of(end.getKey()).offset()))
                    .sum();
        }
    }

    record ReportList(List<ReaderReport> reports) {}

    private final Catalog catalog;
    private final Calls calls;
    private volatile Supplier<List<ReaderReport>> own = List::of;

    public SourceReports(Catalog catalog, Transport transport) {
        this.catalog = catalog;
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, _) -> CompletableFuture.supplyAsync(
                        () -> CODEC.encode(new ReportList(own())), Thread::startVirtualThread));
    }

    /** Says where this node's own come from. */
    public void takeFrom(Supplier<List<ReaderReport>> readers) {
        own = readers;
    }

    public List<ReaderReport> own() {
        return own.get();
    }

    /** For each of its readers, the node that is to be it, and then those that stand by. Nodes may disagree for a moment. */
    public List<List<Integer>> candidates(KafkaSource source) {
        List<Integer> up = catalog.local().members().stream()
                .filter(Member::takesWork)
                .map(Member::number)
                .filter(node -> node == catalog.self() || catalog.isUp(node))
                .toList();
        List<Integer> quick = up.stream().filter(node -> !catalog.isSlow(node)).toList();
        List<Integer> order = (quick.isEmpty() ? up : quick)
                .stream()
                        .sorted(Comparator.comparingLong(
                                node -> Hashing.komihash5_0().hashLongLongToLong(source.id(), node)))
                        .toList();
        return IntStream.range(0, source.definition().readers())
                .mapToObj(reader -> IntStream.range(0, Math.min(CANDIDATES, order.size()))
                        .mapToObj(rank -> order.get((reader + rank) % order.size()))
                        .toList())
                .toList();
    }

    /** A node that does not answer is left out. */
    public List<ReaderReport> ask(Collection<Integer> nodes) {
        List<CompletableFuture<Stream<ReaderReport>>> answers = nodes.stream()
                .distinct()
                .map(node -> calls.call(node, new byte[0], PATIENCE)
                        .thenApply(reply -> CODEC.decode(reply).reports().stream())
                        .exceptionally(_ -> Stream.empty()))
                .toList();
        return answers.stream().flatMap(CompletableFuture::join).toList();
    }
}
