package dev.tideline.drill.clients;

import dev.tideline.broker.Brokers;
import dev.tideline.broker.TopicWriter;
import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.Event;
import dev.tideline.drill.history.Recorder;
import dev.tideline.drill.model.TrackingFeed;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Sends the {@link TrackingFeed} through Kafka while one of two brokers keeps dying, races upserts of the same keys, and reads both. */
public final class FeedWorkload {
    private static final int UPSERTERS = 3;
    private static final int MESSAGES_AT_ONCE = 10;
    private static final Duration CATCHING_UP = Duration.ofMinutes(3);
    private static final String SETTINGS = "SET tideline.partition_deadline = '10s'";

    private interface Step {
        void take(SplittableRandom random) throws IOException, InterruptedException;
    }

    private final Gateways gateways;
    private final Recorder recorder;
    private final Brokers brokers;
    private final SplittableRandom seeds;
    private final List<FutureTask<Boolean>> running = new ArrayList<>();

    /** To each partition. It rises before they are sent. */
    private final AtomicLong sent = new AtomicLong();

    private final AtomicLong upserts = new AtomicLong();
    private volatile boolean stopping;

    public FeedWorkload(Gateways gateways, Recorder recorder, Brokers brokers, long seed) {
        this.gateways = gateways;
        this.recorder = recorder;
        this.brokers = brokers;
        this.seeds = new SplittableRandom(seed + 1);
    }

    public void start() throws IOException, InterruptedException {
        brokers.createTopic(TrackingFeed.TOPIC, TrackingFeed.PARTITIONS);
        List<String> setUp = new ArrayList<>(TrackingFeed.TABLES);
        setUp.add("CREATE CONNECTION drill TO KAFKA '" + brokers.addresses() + "'");
        setUp.add(TrackingFeed.SOURCE);
        for (String sql : setUp) {
            Call call = gateways.run(0, sql);
            if (!call.succeeded()) {
                throw new IllegalStateException("The drill could not set up its source: " + call.message());
            }
        }
        launch(() -> {
            try (TopicWriter writer = new TopicWriter(brokers.addresses(), TrackingFeed.TOPIC, Map.of())) {
                return repeat(Duration.ofMillis(100), new SplittableRandom(0), _ -> send(writer));
            }
        });
        for (int each = 0; each < UPSERTERS; each++) {
            launch(Duration.ofMillis(700), this::upsert);
        }
        launch(Duration.ofMillis(700), random -> read(random.nextInt(gateways.count()), false));
        launch(Duration.ofMillis(700), random -> read(random.nextInt(gateways.count()), false));
        launch(Duration.ofSeconds(40), random -> {
            Thread.sleep(Duration.ofSeconds(10));
            long start = recorder.now();
            brokers.kill(1);
            // Long enough for the controller to notice.
            Thread.sleep(random.nextLong(7000, 12_000));
            brokers.start(1);
            brokers.awaitInStep(TrackingFeed.TOPIC);
            recorder.add(new Event.BrokerDeath(start, recorder.now()));
        });
    }

    public void stop() throws InterruptedException, ExecutionException {
        stopping = true;
        for (FutureTask<Boolean> task : running) {
            task.get();
        }
    }

    /** Waits for the source, and then reads everything through each of these nodes. */
    public void audit(List<Integer> serving) throws InterruptedException {
        String all = Long.toString(sent.get() * TrackingFeed.PARTITIONS);
        List<String> seen = new ArrayList<>();
        for (long start = System.nanoTime();
                !seen.contains(all) && System.nanoTime() - start < CATCHING_UP.toNanos(); ) {
            Thread.sleep(500);
            gateways.run(serving.getFirst(), "", "SELECT messages FROM system.sources", row -> seen.add(row[0]));
        }
        serving.forEach(node -> read(node, true));
    }

    private void send(TopicWriter writer) {
        long first = sent.getAndAdd(MESSAGES_AT_ONCE);
        for (long offset = first; offset < first + MESSAGES_AT_ONCE; offset++) {
            for (int partition = 0; partition < TrackingFeed.PARTITIONS; partition++) {
                TrackingFeed.Message message = TrackingFeed.at(partition, offset);
                writer.send(partition, Long.toString(message.id()), message.isTombstone() ? null : message.json());
            }
        }
    }

    /** The keys drift, so writers meet both on new ones and on old. */
    private void upsert(SplittableRandom random) {
        long first = upserts.incrementAndGet();
        String rows = random.longs(first, first + 2 * TrackingFeed.KEYS_OF_UPSERT)
                .distinct()
                .limit(TrackingFeed.KEYS_OF_UPSERT)
                .mapToObj(key -> "(%d, %d, 1)".formatted(-key, TrackingFeed.TALLIES))
                .collect(Collectors.joining(", "));
        recorder.add(new Event.Upsert(gateways.run(
                random.nextInt(gateways.count()),
                SETTINGS,
                "INSERT INTO latest VALUES " + rows + " ON CONFLICT (id) DO UPDATE SET v = latest.v + 1",
                _ -> {})));
    }

    private void read(int node, boolean isLast) {
        List<List<Long>> rows = new ArrayList<>();
        Call call = gateways.run(
                node,
                SETTINGS,
                TrackingFeed.QUERY,
                row -> rows.add(Arrays.stream(row).map(Long::valueOf).toList()));
        recorder.add(new Event.FeedRead(call, rows, sent.get(), isLast));
    }

    private void launch(Duration meanPause, Step step) {
        SplittableRandom random = seeds.split();
        launch(() -> repeat(meanPause, random, step));
    }

    private void launch(Callable<Boolean> work) {
        running.add(new FutureTask<>(work));
        Thread.ofPlatform().daemon().start(running.getLast());
    }

    private boolean repeat(Duration meanPause, SplittableRandom random, Step step)
            throws IOException, InterruptedException {
        while (!stopping) {
            step.take(random);
            long end = System.nanoTime() + random.nextLong(2 * meanPause.toNanos());
            while (!stopping && System.nanoTime() - end < 0) {
                Thread.sleep(20);
            }
        }
        return true;
    }
}
