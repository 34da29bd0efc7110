package dev.tideline.server.queue;

import dev.tideline.catalog.state.Users;
import dev.tideline.columns.SqlException;
import dev.tideline.server.queue.GatewayReports.Presence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;

/** The real queues and controllers of many nodes, on a simulated clock and network. Nodes 2 to 4 are the controllers. */
final class SimulatedQueues {
    static final long MILLI = 1_000_000;
    static final long SECOND = 1000 * MILLI;

    private record Event(long at, long order, Runnable task) {}

    /** Once admitted, it takes a fixed time. */
    final class Query implements Slot.Occupant {
        final Node gateway;
        final long user;
        final long nanos;
        final Slot slot;
        final Consumer<Query> whenOver;
        long usedNanos;
        String failure = "";

        Query(Node gateway, long user, QuerySize size, long nanos, Consumer<Query> whenOver) {
            this.gateway = gateway;
            this.user = user;
            this.nanos = nanos;
            this.whenOver = whenOver;
            this.slot = new Slot(++order, user, new QueryCost(size, 10_000), this, () -> now, now / 1000);
        }

        @Override
        public boolean waitsForClient() {
            return false;
        }

        @Override
        public boolean isStranded() {
            return gateway.strandsQueries && !slot.isWaiting();
        }

        @Override
        public long processorNanos() {
            return usedNanos;
        }
    }

    final class Node implements QueueHost {
        private final int number;
        private final LocalQueue local = new LocalQueue(this);
        private final AdmissionController controller = new AdmissionController(this);
        private final List<Query> waiting = new ArrayList<>();
        private final Map<Integer, Long> lastArrivals = new HashMap<>();

        /** What it sends to these is lost. */
        List<Integer> unreached = List.of();

        /** Added to the way of all that it sends. */
        long sendingNanos;

        int running;
        long lagNanos;
        long pausedUntil;

        /** Until then it lags for a moment, as just after it has planned a query. */
        long busyUntil;

        /** Stopped for 95 ms of every 100. */
        boolean throttled;

        boolean saidToBeSlow;
        boolean cutOff;
        boolean strandsQueries;
        Presence presence = Presence.UP;

        Node(int number) {
            this.number = number;
            after(random.nextLong(50 * MILLI), this::look);
        }

        void start(long user, QuerySize size, long nanos, Consumer<Query> whenOver) {
            after(0, () -> {
                Query query = new Query(this, user, size, nanos, whenOver);
                waiting.add(query);
                local.join(query.slot);
            });
        }

        /** One that needs so much of each node's memory. */
        void startHungry(int poolPercent) {
            after(0, () -> {
                Query query = new Query(this, 1, QuerySize.LARGE, SECOND, _ -> {});
                query.slot.need(poolPercent, Duration.ofHours(1));
                waiting.add(query);
                local.join(query.slot);
            });
        }

        /** A client that asks again as soon as it has its answer. */
        void keepAsking(long user, long nanos) {
            start(user, QuerySize.LARGE, nanos, _ -> keepAsking(user, nanos));
        }

        @Override
        public void after(long nanos, Runnable task) {
            events.add(new Event(now + nanos, ++order, () -> runWhenAwake(task)));
        }

        private void runWhenAwake(Runnable task) {
            long phase = now % (100 * MILLI);
            long asleep = Math.max(pausedUntil - now, throttled && phase > 5 * MILLI ? 100 * MILLI - phase : 0);
            if (asleep > 0) {
                after(asleep, task);
            } else if (presence == Presence.UP) {
                task.run();
                List<Query> decided =
                        waiting.stream().filter(each -> !each.slot.isWaiting()).toList();
                waiting.removeAll(decided);
                decided.forEach(this::run);
            }
        }

        private void run(Query query) {
            try {
                query.slot.await(Duration.ZERO);
            } catch (SqlException refusal) {
                query.failure = refusal.state().code();
                end(query);
                return;
            }
            running++;
            mostRunning = Math.max(mostRunning, running());
            after(query.nanos * (throttled ? 20 : 1), () -> {
                running--;
                query.usedNanos = query.nanos;
                end(query);
            });
        }

        private void end(Query query) {
            local.leave(query.slot);
            ended.add(query);
            query.whenOver.accept(query);
        }

        private void look() {
            local.look();
            controller.rule();
            after(LocalQueue.LOOK_INTERVAL.toNanos(), this::look);
        }

        private void receive(int from, Note note) {
            switch (note) {
                case Note.Report report -> {
                    if (controller.hear(from, report)) {
                        controller.rule();
                    }
                }
                case Note.Ruling ruling -> local.obey(from, ruling);
                case Note.Inquiry _ -> local.answerInquiry(from);
            }
        }

        @Override
        public int self() {
            return number;
        }

        @Override
        public long nanos() {
            return now;
        }

        @Override
        public long lagNanos() {
            return Math.max(usualLagNanos(), now < busyUntil ? 30 * MILLI : 0);
        }

        @Override
        public long usualLagNanos() {
            return throttled ? 70 * MILLI : lagNanos;
        }

        @Override
        public int nodeCount() {
            return nodes.size();
        }

        @Override
        public int seats() {
            return limits().seats(1);
        }

        @Override
        public Users limits() {
            return new Users(Map.of(), List.of());
        }

        @Override
        public List<Integer> controllers() {
            return List.of(4, 3, 2);
        }

        @Override
        public List<Integer> promptControllers() {
            return controllers().stream()
                    .filter(node -> !node(node).saidToBeSlow)
                    .toList();
        }

        @Override
        public boolean isCutOff(int node) {
            return node(node).cutOff;
        }

        @Override
        public Presence presence(int node) {
            return node(node).presence;
        }

        @Override
        public void send(int to, Note note) {
            if (random.nextDouble() >= lostShare && !unreached.contains(to)) {
                long at = lastArrivals.merge(
                        to, now + sendingNanos + MILLI / 10 + random.nextLong(mostDelayNanos), Math::max);
                Node receiver = node(to);
                receiver.after(at - now, () -> receiver.receive(number, note));
            }
        }
    }

    final List<Node> nodes = new ArrayList<>();
    final List<Query> ended = new ArrayList<>();

    final Random random;
    long mostDelayNanos = MILLI;
    double lostShare;
    int mostRunning;

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private long now;
    private long order;

    SimulatedQueues(int count, long seed) {
        random = new Random(seed);
        for (int number = 0; number < count; number++) {
            nodes.add(new Node(number));
        }
    }

    Node node(int number) {
        return nodes.get(number);
    }

    void restart(int number) {
        node(number).presence = Presence.GONE;
        nodes.set(number, new Node(number));
    }

    int running() {
        return nodes.stream()
                .filter(node -> node.presence == Presence.UP)
                .mapToInt(node -> node.running)
                .sum();
    }

    void runFor(long nanos) {
        long end = now + nanos;
        while (!events.isEmpty() && events.element().at() <= end) {
            Event next = events.remove();
            now = next.at();
            next.task().run();
        }
        now = end;
    }
}
