package dev.tideline.catalog.copy;

import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.Tip;
import dev.tideline.columns.wire.Codec;
import dev.tideline.columns.wire.MalformedException;
import dev.tideline.transport.Calls;
import dev.tideline.transport.Channel;
import dev.tideline.transport.ShortTurns;
import dev.tideline.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Pulls what the copy lacks from any peer known to be ahead: deltas if it still has them, or else a whole image. */
public final class CatchUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
    private static final Channel CHANNEL = Channel.urgent(11);
    private static final int PAGE_BYTES = 2 * Entry.PART_BYTES;
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(10);
    private static final long HEDGE_MILLIS = 15;
    private static final long IMAGE_KEPT_SECONDS = 30;

    /** More would only slow each other down. Those turned away soon find other sources, which double with every round. */
    private static final int MOST_DOWNLOADS = 3;

    private sealed interface Request {}

    private record AskDeltas(long after) implements Request {}

    /** For the first page any image after {@code version} will do; later pages name the image. */
    private record AskPage(long version, int offset) implements Request {}

    private record Page(long version, int totalParts, List<byte[]> parts) {}

    /** With no entries and a later version, the source no longer keeps the entries that were asked for. */
    private record Offer(long version, Deltas deltas) {}

    /** The offer is null if the call failed. */
    private record Reply(int node, Offer offer) {}

    private record Image(long version, List<byte[]> parts) {}

    private static final Codec<Request> REQUESTS = Codec.of(Request.class);
    private static final Codec<Offer> OFFERS = Codec.of(Offer.class);
    private static final Codec<Page> PAGES = Codec.of(Page.class);

    private final Transport transport;
    private final LocalCatalog copy;
    private final Calls calls;
    private final Map<Integer, Long> versions = new ConcurrentHashMap<>();
    private final Semaphore wanted = new Semaphore(0);
    private final ExecutorService encoder = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("catalog-image").daemon().factory());
    private final Applier applier;
    private final Thread puller = ShortTurns.secondaryThreads(
                    Thread.ofPlatform().name("catalog-catch-up").daemon())
            .newThread(this::run);

    /** When each node that is part of the way through the image last asked for more. */
    private final Map<Integer, Long> downloads = new ConcurrentHashMap<>();

    private volatile Image image;
    private volatile Predicate<Tip> isAboutToCome = _ -> false;
    private volatile Supplier<CompletableFuture<?>> freshRead = () -> CompletableFuture.completedFuture(null);

    public CatchUp(Transport transport, LocalCatalog copy) {
        this.transport = transport;
        this.copy = copy;
        this.applier = new Applier("catalog-receipts", copy);
        this.calls = new Calls(transport, CHANNEL, this::serve);
        puller.start();
    }

    /**
     * A node that holds nothing yet takes the first catalog that it is offered. So it is offered none that its voters do not
     * still answer for, as those of an earlier cluster at the same addresses do not.
     *
     * @param read is called on the network thread
     */
    public void offerToEmptyCopiesOnlyAfter(Supplier<CompletableFuture<?>> read) {
        freshRead = read;
    }

    /** Notes what a node holds. False if that is another history, which is never pulled. */
    public boolean heard(int node, Tip tip) {
        boolean agrees = copy.agreesWith(tip);
        if (agrees) {
            heard(node, tip.version());
        }
        return agrees;
    }

    /** Likewise for gossip, which is no reason to fetch what is about to come anyway. */
    public void overheard(int node, Tip tip) {
        if (copy.agreesWith(tip) && !isAboutToCome.test(tip)) {
            heard(node, tip.version());
        }
    }

    void leaveGossipTo(Predicate<Tip> bringer) {
        isAboutToCome = bringer;
    }

    /** Notes that a node holds a version. Never blocks. */
    public void heard(int node, long version) {
        if (version > copy.version()) {
            versions.merge(node, version, Math::max);
            wanted.release();
        }
    }

    /** Has entries that came with a reply applied, unless too many are waiting. Either way it goes on as told. Never blocks. */
    public void take(Deltas deltas, Runnable then) {
        if (!applier.offer(deltas, then)) {
            then.run();
        }
    }

    private void run() {
        try {
            while (true) {
                wanted.acquire();
                wanted.drainPermits();
                for (List<Integer> sources = ahead(); !sources.isEmpty(); sources = ahead()) {
                    pull(sources);
                }
            }
        } catch (InterruptedException closed) {
            LOG.debug("Stopped catching up");
        }
    }

    private List<Integer> ahead() {
        versions.values().removeIf(version -> version <= copy.version());
        List<Integer> sources = new ArrayList<>(versions.keySet());
        Collections.shuffle(sources);
        Tree tree = Tree.of(copy.state());
        if (tree.isFar(transport.self())) {
            sources.sort(Comparator.comparing(tree.voters()::contains));
        }
        return sources;
    }

    /** Asks one more source every few milliseconds until one answers, so a slow one costs little. */
    private void pull(List<Integer> sources) throws InterruptedException {
        long after = copy.version();
        BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
        List<Integer> asked = new ArrayList<>();
        Reply reply = null;
        while (reply == null && copy.version() == after) {
            sources.stream().filter(node -> !asked.contains(node)).findFirst().ifPresent(node -> {
                asked.add(node);
                askForDeltas(node, after, replies);
            });
            reply = replies.poll(HEDGE_MILLIS, TimeUnit.MILLISECONDS);
            sources = ahead();
        }
        try {
            if (reply != null) {
                use(reply);
            }
        } catch (MalformedException e) {
            LOG.error("This build cannot read the catalog that node {} has: {}", reply.node(), e.getMessage());
            versions.remove(reply.node());
        } catch (ExecutionException | RuntimeException e) {
            LOG.info("Could not catch up from node {}: {}", reply.node(), e.toString());
            versions.remove(reply.node());
        }
    }

    private void askForDeltas(int node, long after, BlockingQueue<Reply> replies) {
        calls.call(node, REQUESTS.encode(new AskDeltas(after)), PAGE_TIMEOUT)
                .thenApply(bytes -> Checksummed.decode(OFFERS, bytes))
                .whenComplete((offer, _) -> replies.add(new Reply(node, offer)));
    }

    private void use(Reply reply) throws ExecutionException, InterruptedException {
        Offer offer = reply.offer();
        boolean useful;
        if (offer == null
                || offer.version() <= copy.version()
                || copy.isStray(reply.node(), offer.deltas().catalog())
                || copy.mayBeGivenUp(offer.deltas())) {
            useful = false;
        } else if (!offer.deltas().entries().isEmpty()) {
            useful = copy.apply(offer.deltas());
        } else {
            useful = offer.deltas().after() != copy.version() || copy.adopt(download(reply.node()));
        }
        if (!useful) {
            versions.remove(reply.node());
        }
    }

    private History download(int node) throws ExecutionException, InterruptedException {
        List<byte[]> whole = new ArrayList<>();
        long version = copy.version();
        Page page;
        do {
            byte[] request = REQUESTS.encode(new AskPage(version, whole.size()));
            page = Checksummed.decode(
                    PAGES, calls.call(node, request, PAGE_TIMEOUT).get());
            version = page.version();
            whole.addAll(page.parts());
        } while (whole.size() < page.totalParts());
        return History.decode(whole);
    }

    private CompletableFuture<byte[]> serve(int from, byte[] request) {
        return switch (REQUESTS.decode(request)) {
            case AskDeltas(long after) ->
                (after == 0 ? freshRead.get() : CompletableFuture.completedFuture(null))
                        .thenApply(_ -> Checksummed.encode(OFFERS, offer(after)));
            case AskPage ask ->
                CompletableFuture.supplyAsync(() -> Checksummed.encode(PAGES, page(from, ask)), encoder);
        };
    }

    private Offer offer(long after) {
        return new Offer(copy.version(), copy.after(after, PAGE_BYTES));
    }

    private Page page(int from, AskPage ask) {
        downloads.remove(from);
        if (ask.offset() == 0 && countDownloads() >= MOST_DOWNLOADS) {
            throw new IllegalStateException("busy sending images to other nodes");
        }
        Image source = image;
        if (ask.offset() == 0 && (source == null || source.version() <= ask.version())) {
            source = encodeImage();
        }
        if (source == null || (ask.offset() == 0) != (source.version() > ask.version())) {
            throw new IllegalStateException("no image to follow version " + ask.version());
        }
        int end = ask.offset();
        for (long bytes = 0; end < source.parts().size() && bytes < PAGE_BYTES; end++) {
            bytes += source.parts().get(end).length;
        }
        if (end < source.parts().size()) {
            downloads.put(from, System.nanoTime());
        }
        return new Page(source.version(), source.parts().size(), source.parts().subList(ask.offset(), end));
    }

    private int countDownloads() {
        downloads.values().removeIf(asked -> System.nanoTime() - asked > PAGE_TIMEOUT.toNanos());
        return downloads.size();
    }

    /** Kept for a while, since nodes tend to start together. */
    private Image encodeImage() {
        History history = copy.history();
        Image fresh = new Image(history.version(), history.encode());
        image = fresh;
        forgetLater(history.version());
        return fresh;
    }

    private void forgetLater(long version) {
        transport.loop().schedule(() -> forgetImage(version), IMAGE_KEPT_SECONDS, TimeUnit.SECONDS);
    }

    private void forgetImage(long version) {
        if (countDownloads() > 0) {
            forgetLater(version);
        } else if (image instanceof Image kept && kept.version() == version) {
            image = null;
        }
    }

    @Override
    public void close() {
        puller.interrupt();
        applier.close();
        encoder.shutdownNow();
    }
}
