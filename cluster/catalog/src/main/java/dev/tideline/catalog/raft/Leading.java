package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Entry;
import dev.tideline.columns.Threads;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * The leader's end of a proposal: stamps it with the catalog's clock, checks it and hands it to Ratis. Ratis makes its
 * caller wait for its locks, and fails requests while it holds them. So it is called on a thread of its own, and under no
 * lock of ours.
 */
final class Leading {
    private record Key(long term, String id, int part) {}

    private final LocalCatalog copy;
    private final Map<Key, CompletableFuture<Long>> underWay = new ConcurrentHashMap<>();
    private long termUnderWay = -1;

    /** One thread, which owns the fields below. It ends when idle, so there is nothing to close. */
    private final Executor proposer = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("raft-propose").daemon().factory());

    private ClientId client;
    private long term = -1;
    private long leadership;
    private long termBeganMillis;
    private long termBeganNanos;

    Leading(LocalCatalog copy) {
        this.copy = copy;
    }

    /** Gives the version that the entry made. A second attempt at an entry shares the first one's fate. Network thread only. */
    CompletableFuture<Long> append(RaftRun run, Entry entry) {
        long now = run.division().getInfo().getCurrentTerm();
        if (now != termUnderWay) {
            termUnderWay = now;
            underWay.clear();
        }
        Key key = new Key(now, entry.id(), entry.part());
        var admitted = new CompletableFuture<Void>();
        CompletableFuture<Long> version = admitted.thenComposeAsync(_ -> submit(run, now, entry), proposer);
        if (underWay.putIfAbsent(key, version) instanceof CompletableFuture<Long> first) {
            return first;
        }
        version.whenComplete((_, _) -> underWay.remove(key));
        admitted.complete(null);
        return version;
    }

    private CompletableFuture<Long> submit(RaftRun run, long proposedIn, Entry entry) {
        if (proposedIn != run.division().getInfo().getCurrentTerm()) {
            return CompletableFuture.failedFuture(new IOException("the term ended before the entry's turn"));
        }
        if (proposedIn != term) {
            term = proposedIn;
            client = ClientId.randomId();
            // Never zero, which stands for an entry with no stamp.
            leadership = new SecureRandom().nextLong() | 1;
            CatalogState state = copy.state();
            termBeganMillis = state.clockMillis() - state.restoration().clockShiftMillis();
            termBeganNanos = System.nanoTime();
        }
        // Elapsed time only, so that no setting of any wall clock can expire a load id.
        long clockMillis = termBeganMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - termBeganNanos);
        long label = run.clocks.timeOfDayMicros();
        byte[] bytes = Entry.CODEC.encode(entry.stamped(clockMillis, new Entry.Stamp(leadership, run.last()))
                .labelled(label, run.clocks.skippedMicros(label)));
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(run.server().getId())
                .setGroupId(RaftPeers.GROUP)
                .setCallId(CallId.getAndIncrement())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(bytes)))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        // A command of many parts takes too long to read on this thread.
        Executor reader = entry.parts() == 1
                ? Runnable::run
                : check -> Threads.executeOrRun(
                        Thread.ofPlatform().name("catalog-check").daemon()::start, check);
        return CompletableFuture.runAsync(() -> copy.history().requireReadable(entry), reader)
                .thenCompose(_ -> log(run, request));
    }

    private static CompletableFuture<Long> log(RaftRun run, RaftClientRequest request) {
        try {
            return run.server().submitClientRequestAsync(request).thenApply(Leading::version);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static long version(RaftClientReply reply) {
        if (!reply.isSuccess()) {
            throw new CompletionException(reply.getException());
        }
        return Long.parseLong(reply.getMessage().getContent().toStringUtf8());
    }
}
