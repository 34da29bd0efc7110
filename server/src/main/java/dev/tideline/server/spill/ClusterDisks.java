package dev.tideline.server.spill;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Member;
import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.SpillSpace;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The disks that one node can spill to: its own first, and then those of the others that are up. It lends its own too. */
public final class ClusterDisks implements SpreadFile.Disks {
    private static final Channel CHANNEL = Channel.bulk(44);

    /** Another disk can take a write, but perhaps none can answer a read. */
    private static final Duration WRITE_PATIENCE = Duration.ofSeconds(5);

    private static final Duration READ_PATIENCE = Duration.ofSeconds(20);
    private static final Duration RENEW_EVERY = Duration.ofSeconds(10);
    private static final long SHUNNED_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Catalog catalog;
    private final SpillSpace own;
    private final DiskLender lender;
    private final Calls calls;
    private final Map<Long, Integer> lenderOfFile = new ConcurrentHashMap<>();
    private final Map<Integer, Long> keptWaitingAt = new ConcurrentHashMap<>();
    private final Map<Integer, Long> slowAt = new ConcurrentHashMap<>();
    private final AtomicLong unsavedBytes = new AtomicLong();

    public ClusterDisks(Catalog catalog, Transport transport, Path folder) {
        this.catalog = catalog;
        this.own = own(folder);
        this.lender = new DiskLender(own);
        this.calls = new Calls(
                transport,
                CHANNEL,
                (from, request) -> DiskWatch.start(() -> lender.serve(from, LoanRequest.CODEC.decode(request))));
        long every = RENEW_EVERY.toNanos();
        transport.loop().scheduleWithFixedDelay(this::renew, every, every, TimeUnit.NANOSECONDS);
    }

    /** This node's disk alone. */
    public static SpillSpace own(Path folder) {
        return () -> new TemporaryFile(folder);
    }

    /** A file that is kept on so many disks, if so many will have it. */
    public SpillFile newFile(int copies) {
        return new SpreadFile(this, copies);
    }

    @Override
    public List<Integer> candidates(boolean forSpare) {
        List<Integer> nodes = new ArrayList<>(catalog.local().members().stream()
                .filter(Member::isActive)
                .map(Member::number)
                .filter(node -> node != catalog.self() && catalog.isWithinReach(node))
                .toList());
        Collections.shuffle(nodes);
        slowAt.values().removeIf(at -> nanos() - at > SHUNNED_NANOS);
        Map<Integer, Long> slow = Map.copyOf(slowAt);
        nodes.sort(Comparator.comparing(slow::get, Comparator.nullsFirst(Comparator.naturalOrder())));
        nodes.addFirst(catalog.self());
        keptWaitingAt.values().removeIf(at -> nanos() - at > SHUNNED_NANOS);
        List<Integer> shunned = List.copyOf(keptWaitingAt.keySet());
        if (forSpare) {
            nodes.removeAll(shunned);
        }
        nodes.sort(Comparator.comparing(shunned::contains));
        return nodes;
    }

    @Override
    public SpillFile newFileOn(int node) throws IOException {
        if (node == catalog.self()) {
            return own.newFile();
        }
        long number = ThreadLocalRandom.current().nextLong();
        lenderOfFile.put(number, node);
        return new BorrowedFile(number, unsavedBytes, new BorrowedFile.Line() {
            @Override
            public CompletableFuture<byte[]> ask(LoanRequest request) {
                return call(node, request);
            }

            @Override
            public void hangUp(LoanRequest.Delete last) {
                lenderOfFile.remove(number);
                call(node, last);
            }
        });
    }

    @Override
    public void keptWaiting(int node) {
        keptWaitingAt.put(node, nanos());
    }

    @Override
    public boolean mayKeepWaiting(int node) {
        return node != catalog.self() && !catalog.isWithinReach(node)
                || keptWaitingAt.get(node) instanceof Long at && nanos() - at <= SHUNNED_NANOS;
    }

    @Override
    public void wasSlow(int node) {
        slowAt.put(node, nanos());
    }

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    private CompletableFuture<byte[]> call(int node, LoanRequest request) {
        Duration patience = request instanceof LoanRequest.Read ? READ_PATIENCE : WRITE_PATIENCE;
        return calls.call(node, LoanRequest.CODEC.encode(request), patience);
    }

    private void renew() {
        lender.age();
        lenderOfFile.forEach((file, node) -> call(node, new LoanRequest.Renew(file)));
    }
}
