package dev.tideline.drill.clients;

import dev.tideline.drill.history.Call;
import dev.tideline.drill.history.Recorder;
import dev.tideline.drill.model.Claims;
import dev.tideline.drill.model.Load;
import dev.tideline.drill.model.ModelQuery;
import dev.tideline.drill.model.Roads;
import dev.tideline.drill.model.Row;
import dev.tideline.drill.model.Shape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Two writers, one of them in blocks, and two readers on every node, so that each fault hits somebody's gateway and spares somebody else's. */
public final class DrillWorkload {
    private static final int WINDOW = 60;
    private static final int MOST_ATTEMPTS = 4;
    private static final int SELECT_WRITERS = 2;
    private static final int CORRECTORS = 3;
    private static final int SUBSCRIBERS = 3;
    private static final Duration RUSH = Duration.ofMillis(300);
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(15);

    private final RecordingClient client;
    private final int nodes;
    private final Crowd crowd;
    private final SplittableRandom seeds;
    private final SplittableRandom blockSeeds;
    private final SplittableRandom selectSeeds;
    private final SplittableRandom roamingSeeds;
    private final SplittableRandom claimSeeds;
    private final SplittableRandom streamSeeds;
    private final List<ClaimCorrector> correctors = new ArrayList<>();
    private final AtomicInteger nextWrite = new AtomicInteger(Load.BASE.size());
    private final Queue<String> dropped = new ConcurrentLinkedQueue<>();
    private final List<CompletableFuture<Void>> running = new ArrayList<>();
    private final ExecutorService background = Executors.newVirtualThreadPerTaskExecutor();
    private volatile boolean stopping;

    /**
     * @param mostTeams on more nodes than this, each writer with its two readers goes round several gateways
     * @param heavy whether to ask the {@link Shape#HEAVY} queries too
     * @param history whether the cluster keeps its recent past, without which few subscriptions can resume
     * @param feed whether there is a {@link FeedWorkload} too
     */
    public record Crowd(int mostTeams, boolean heavy, boolean history, boolean feed) {
        public Crowd(int mostTeams, boolean heavy) {
            this(mostTeams, heavy, false, false);
        }
    }

    public DrillWorkload(Gateways gateways, Recorder recorder, Crowd crowd, long seed) {
        this.crowd = crowd;
        this.client = new RecordingClient(gateways, recorder);
        this.nodes = gateways.count();
        this.seeds = new SplittableRandom(seed);
        this.blockSeeds = new SplittableRandom(~seed);
        this.selectSeeds = new SplittableRandom(Long.reverse(seed));
        this.roamingSeeds = new SplittableRandom(Long.reverseBytes(seed));
        this.streamSeeds = new SplittableRandom(Long.reverse(~seed));
        this.claimSeeds = new SplittableRandom(Long.reverseBytes(~seed));
    }

    /** Creates and fills the tables, which must not exist, and starts the clients. */
    public void start() {
        require(create(0, Load.EVENTS, "PARTITION BY HASH (a) PARTITIONS 24"));
        require(create(0, Load.LINKS, "PARTITION BY HASH (a) PARTITIONS 8"));
        require(create(0, Load.NOTES, ""));
        require(client.gateways().run(0, Load.VIEW));
        Load.BASE.forEach(load -> require(client.write(0, load, true, false)));
        if (crowd.heavy()) {
            Roads.SET_UP.forEach(sql -> require(client.gateways().run(0, sql)));
            AtomicInteger turns = new AtomicInteger();
            repeat(Duration.ofSeconds(1), random -> askHeavy(turns.getAndIncrement(), random));
        }
        for (int each = 0; each < teams(); each++) {
            int team = each;
            repeat(Duration.ofMillis(1500), random -> write(gateway(team, random), random));
            repeat(Duration.ofMillis(700), random -> read(team, anyQuery(random), random));
            repeat(Duration.ofMillis(700), random -> read(team, anyCensus(random), random));
        }
        repeat(Duration.ofSeconds(2), this::useScratchTable);
        repeat(
                Duration.ofMillis(200),
                () -> stopping,
                roamingSeeds.split(),
                random -> client.readAndResume(random.nextInt(nodes), anyQuery(random), anySettings(random)));
        SelectWriter selects = new SelectWriter(client, nextWrite, dropped);
        for (int each = 0; each < SELECT_WRITERS; each++) {
            repeat(Duration.ofSeconds(1), () -> stopping, selectSeeds.split(), selects::write);
        }
        require(client.gateways().run(0, Claims.CREATE));
        for (int owner = 0; owner < CORRECTORS; owner++) {
            ClaimCorrector corrector = new ClaimCorrector(client.gateways(), client.recorder(), owner);
            correctors.add(corrector);
            repeat(Duration.ofSeconds(1), () -> stopping, claimSeeds.split(), corrector::attempt);
            repeat(
                    Duration.ofSeconds(1),
                    () -> stopping,
                    claimSeeds.split(),
                    random -> corrector.recount(random.nextInt(nodes)));
        }
        // Files that are kept would hide any that are deleted too soon.
        require(client.gateways().run(0, "ALTER SYSTEM SET resume_within = '0 seconds'"));
        if (crowd.history()) {
            require(client.gateways().run(0, "ALTER SYSTEM SET keep_history = '1 minute'"));
        }
        require(client.gateways().run(0, Load.FRESH_VIEW));
        repeat(Duration.ofMillis(500), () -> stopping, streamSeeds.split(), random -> {
            int newest = nextWrite.get() + 1;
            client.read(
                    random.nextInt(nodes),
                    ModelQuery.of(Shape.FRESH_VIEW, newest - WINDOW, newest, false, 0),
                    anySettings(random));
        });
        for (int each = 0; each < SUBSCRIBERS; each++) {
            repeat(
                    Duration.ofMillis(500),
                    () -> stopping,
                    streamSeeds.split(),
                    random -> new Subscriber(client, nextWrite, random).follow(() -> stopping));
        }
        BlockWriter blocks = new BlockWriter(client.gateways(), client.recorder(), nextWrite);
        for (int each = 0; each < teams(); each++) {
            int team = each;
            repeat(
                    Duration.ofSeconds(4),
                    () -> stopping,
                    blockSeeds.split(),
                    random -> blocks.write(gateway(team, random), random));
        }
    }

    /** Writes and reads without pause through every node, for a moment. Returns when that is in full swing. */
    public void rush() throws InterruptedException {
        long end = System.nanoTime() + RUSH.toNanos();
        BooleanSupplier over = () -> System.nanoTime() - end > 0;
        for (int each = 0; each < teams(); each++) {
            int team = each;
            repeat(Duration.ofMillis(5), over, random -> write(gateway(team, random), random));
            repeat(Duration.ofMillis(5), over, random -> read(team, anyQuery(random), random));
        }
        Thread.sleep(RUSH.multipliedBy(3).dividedBy(4));
    }

    /** Writes a block, and returns as its COMMIT is sent. Its client then waits out any pause of the gateway. */
    public void commitAfter(int gateway, Runnable beforeCommit) {
        var patient = new BlockWriter(client.gateways().withPatience(LONGEST_PAUSE), client.recorder(), nextWrite);
        var committing = new CompletableFuture<Void>();
        var block = CompletableFuture.runAsync(
                () -> patient.commitAfter(gateway, () -> {
                    beforeCommit.run();
                    committing.complete(null);
                }),
                background);
        running.add(block);
        CompletableFuture.anyOf(committing, block).join();
    }

    /** Waits for what is under way, so that the history holds every write that was sent. */
    public void stop() {
        stopping = true;
        running.forEach(CompletableFuture::join);
        background.close();
    }

    /** Reads everything through each of these nodes, and looks for tables that have come back from the dead. */
    public void audit(List<Integer> serving) {
        if (crowd.history()) {
            require(client.gateways().run(serving.getFirst(), "ALTER SYSTEM SET keep_history = DEFAULT"));
        }
        serving.forEach(node -> client.read(node, ModelQuery.census(Load.TABLES, 0), ""));
        serving.forEach(node -> correctors.forEach(corrector -> corrector.recount(node)));
        dropped.forEach(table -> client.read(serving.getFirst(), ModelQuery.census(List.of(table), 0), ""));
    }

    private int teams() {
        return Math.min(nodes, crowd.mostTeams());
    }

    private int gateway(int team, SplittableRandom random) {
        return team + teams() * random.nextInt(Math.ceilDiv(nodes - team, teams()));
    }

    private void read(int team, ModelQuery query, SplittableRandom random) {
        client.read(gateway(team, random), query, anySettings(random));
    }

    private void askHeavy(int turn, SplittableRandom random) {
        int newest = nextWrite.get() + 1;
        Shape shape = Shape.HEAVY.get(turn % Shape.HEAVY.size());
        ModelQuery query = ModelQuery.of(shape, newest - WINDOW, newest, true, random.nextInt(20, 400));
        client.read(random.nextInt(nodes), query, anySettings(random));
    }

    private void write(int node, SplittableRandom random) {
        String table = pick(random, Load.EVENTS, Load.EVENTS, Load.EVENTS, Load.LINKS, Load.NOTES);
        int size = table.equals(Load.EVENTS) && random.nextInt(40) == 0 ? 10_000 : random.nextInt(1, 200);
        Load load = new Load(nextWrite.getAndIncrement(), table, size);
        boolean withLoadId = random.nextInt(4) > 0;
        boolean spoiled = random.nextInt(25) == 0;
        // A client that lost patience repeats its write elsewhere while the first attempt is still under way.
        int other = random.nextInt(nodes);
        if (withLoadId && random.nextInt(10) == 0) {
            background.execute(() -> client.write(other, load, true, spoiled));
        }
        Call call = client.write(node, load, withLoadId, spoiled);
        if (call.succeeded()) {
            followUp(load, withLoadId, random);
        }
        // Refused writes are not repeated, so that the checker can see whether they stay unsaved.
        boolean inDoubt = call.mayHaveSaved();
        for (int attempt = 1; withLoadId && inDoubt && !call.succeeded() && attempt < MOST_ATTEMPTS; attempt++) {
            call = client.write(random.nextInt(nodes), load, true, spoiled);
        }
    }

    /** The moment after an acknowledgement is when another node is likeliest to be behind. */
    private void followUp(Load load, boolean withLoadId, SplittableRandom random) {
        int node = random.nextInt(nodes);
        int choice = random.nextInt(10);
        if (choice < 4) {
            background.execute(() -> client.read(node, ModelQuery.census(Load.TABLES, load.id() - WINDOW), ""));
        } else if (choice < 6) {
            background.execute(() -> client.countCopies(node));
        } else if (choice < 7 && withLoadId) {
            background.execute(() -> client.write(node, load, true, false));
        }
    }

    private void useScratchTable(SplittableRandom random) {
        int id = nextWrite.getAndIncrement();
        Load load = new Load(id, "scratch_" + id, random.nextInt(1, 5_000));
        ModelQuery census = ModelQuery.census(List.of(load.table()), 0);
        if (!create(random.nextInt(nodes), load.table(), "PARTITION BY HASH (b) PARTITIONS 4")
                .succeeded()) {
            return;
        }
        client.write(random.nextInt(nodes), load, false, false);
        int reader = random.nextInt(nodes);
        background.execute(() -> client.read(reader, census, "SET tideline.task_failure_rate = 0.3"));
        if (client.drop(random.nextInt(nodes), load.table()).succeeded()) {
            dropped.add(load.table());
        }
        client.read(random.nextInt(nodes), census, "");
    }

    private ModelQuery anyCensus(SplittableRandom random) {
        return ModelQuery.census(Load.TABLES, random.nextInt(50) == 0 ? 0 : nextWrite.get() - WINDOW);
    }

    private ModelQuery anyQuery(SplittableRandom random) {
        Shape shape = Shape.ORDINARY.get(random.nextInt(Shape.ORDINARY.size()));
        int newest = nextWrite.get() + 1;
        // Old writes have been compacted, moved and repaired since.
        int to = random.nextInt(4) == 0 ? random.nextInt(newest) : newest;
        boolean withBase = shape == Shape.MANY_GROUPS || shape == Shape.REACH || random.nextInt(5) == 0;
        return ModelQuery.of(shape, to - WINDOW, to, withBase, random.nextInt(20, 400));
    }

    private static String anySettings(SplittableRandom random) {
        return "SET tideline.partition_deadline = '%s'; SET tideline.task_failure_rate = %s; SET tideline.hedging = %s; SET tideline.barriers = '%s'"
                .formatted(
                        pick(random, "3s", "3s", "10s"),
                        pick(random, "0", "0", "0.01", "0.01", "0.3"),
                        pick(random, "on", "on", "on", "on", "off"),
                        pick(random, "needed", "needed", "needed", "needed", "all"));
    }

    private Call create(int node, String table, String partitioning) {
        return client.gateways().run(node, "CREATE TABLE %s (%s) %s".formatted(table, Row.COLUMNS, partitioning));
    }

    private void repeat(Duration meanPause, Consumer<SplittableRandom> step) {
        repeat(meanPause, () -> stopping, step);
    }

    private void repeat(Duration meanPause, BooleanSupplier over, Consumer<SplittableRandom> step) {
        repeat(meanPause, over, seeds.split(), step);
    }

    private void repeat(
            Duration meanPause, BooleanSupplier over, SplittableRandom random, Consumer<SplittableRandom> step) {
        running.add(CompletableFuture.runAsync(
                () -> {
                    while (!over.getAsBoolean()) {
                        step.accept(random);
                        LockSupport.parkNanos(random.nextLong(2 * meanPause.toNanos()));
                    }
                },
                Thread::startVirtualThread));
    }

    private static String pick(SplittableRandom random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static void require(Call call) {
        if (!call.succeeded()) {
            throw new IllegalStateException("The drill could not set up its tables: " + call.message());
        }
    }
}
