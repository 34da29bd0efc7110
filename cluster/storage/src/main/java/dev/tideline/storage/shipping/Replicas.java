package dev.tideline.storage.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tideline.columns.segment.QueryReads;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.wire.Codec;
import dev.tideline.storage.disk.FilePart;
import dev.tideline.storage.disk.Intake;
import dev.tideline.storage.disk.ReplicaFile;
import dev.tideline.storage.disk.SegmentStore;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** The calls by which nodes reach each other's disks: both ends. */
public final class Replicas {
    record Name(long segment, long checksum) {}

    sealed interface Request {
        record Store(long upload, List<FilePart> pieces) implements Request {}

        record Confirm(List<Name> names) implements Request {}

        record Fetch(Name name) implements Request {}
    }

    /** How long a node may sit on one request before it counts as failed. */
    static final Duration TIMEOUT = Duration.ofSeconds(15);

    private static final long MAX_PROMPT_BYTES = 4 << 20;
    private static final Channel CHANNEL = Channel.bulk(20);
    private static final Codec<Request> REQUESTS = Codec.of(Request.class);
    private static final Codec<long[]> SEGMENT_IDS = Codec.of(long[].class);

    private final SegmentStore store;
    private final Intake intake;
    private final BooleanSupplier serving;
    private final Calls calls;

    /** @param serving false until the node has checked whose folder it has, and has logged its start and its rack */
    public Replicas(
            Transport transport, SegmentStore store, Intake intake, BooleanSupplier serving, Executor diskThreads) {
        this.serving = serving;
        this.store = store;
        this.intake = intake;
        this.calls = new Calls(
                transport,
                CHANNEL,
                (_, request) -> completedFuture(request).thenComposeAsync(this::serve, diskThreads));
    }

    /** Completes once the files that the pieces finish are durable on that node. */
    CompletableFuture<?> store(int node, long upload, List<FilePart> pieces) {
        return call(node, new Request.Store(upload, pieces));
    }

    /** The ids of those segments whose copies the node has just read, and found sound. */
    CompletableFuture<Set<Long>> confirm(int node, List<Segment> segments) {
        return call(
                        node,
                        new Request.Confirm(
                                segments.stream().map(Replicas::name).toList()))
                .thenApply(reply ->
                        Arrays.stream(SEGMENT_IDS.decode(reply)).boxed().collect(Collectors.toSet()));
    }

    public CompletableFuture<byte[]> fetch(int node, Segment segment) {
        return call(node, new Request.Fetch(name(segment)));
    }

    private CompletableFuture<byte[]> call(int node, Request request) {
        return calls.call(node, REQUESTS.encode(request), TIMEOUT);
    }

    private CompletableFuture<byte[]> serve(byte[] request) {
        return switch (REQUESTS.decode(request)) {
            case Request.Store _
            when !serving.getAsBoolean() -> throw new IllegalStateException("The node is starting");
            case Request.Store(long upload, List<FilePart> pieces) -> {
                try {
                    intake.accept(upload, pieces);
                } catch (IOException failure) {
                    throw new CompletionException(failure);
                }
                yield completedFuture(new byte[0]);
            }
            case Request.Confirm(List<Name> names) -> completedFuture(SEGMENT_IDS.encode(soundOf(names)));
            case Request.Fetch(Name name) ->
                completedFuture(store.read(name.segment(), name.checksum()).orElseThrow());
        };
    }

    /** A commit waits for this, so a few small files are read as for a short query, and not behind long scans. */
    private long[] soundOf(List<Name> names) {
        Map<Long, ReplicaFile> copies = new LinkedHashMap<>();
        names.forEach(name ->
                store.goodCopy(name.segment(), name.checksum()).ifPresent(copy -> copies.put(name.segment(), copy)));
        boolean areSmall = copies.values().stream().mapToLong(store::bytes).sum() <= MAX_PROMPT_BYTES;
        return (areSmall ? new QueryReads() : QueryReads.UPKEEP)
                .during(() -> copies.entrySet().stream()
                        .filter(copy -> store.verify(copy.getValue()))
                        .mapToLong(Map.Entry::getKey)
                        .toArray());
    }

    private static Name name(Segment segment) {
        return new Name(segment.id(), segment.checksum());
    }
}
