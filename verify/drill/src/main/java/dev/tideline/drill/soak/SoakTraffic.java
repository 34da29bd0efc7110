package dev.tideline.drill.soak;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.tideline.cli.client.Connections;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.drill.model.Load;
import dev.tideline.drill.model.ModelQuery;
import dev.tideline.drill.model.Row;
import dev.tideline.drill.model.Shape;
import java.io.IOException;
import java.io.StringReader;
import java.net.Socket;
import java.net.URI;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Clients that are often rude. The rows that they keep are few, so that any growth is a leak. */
final class SoakTraffic {
    /** 14 million rows, which take far longer to send than its client waits. */
    private static final String ENDLESS =
            "SELECT x.b, y.b FROM events x JOIN events y ON x.n % 1000 = y.n % 1000 WHERE x.w = 0 AND y.w = 0";

    /** One unit's matches are more than a node can hold. It may fail for that, but no other statement may. */
    private static final String OVERSIZED = "SELECT x.b, y.b FROM events x JOIN events y ON x.n % 50 = y.n % 50";

    private static final long FIRST_OVERSIZED_ROWS = 288_000_000;
    private static final String WHOLE_JOINS = "oversized queries";

    private static final String OUT_OF_MEMORY = "53200";
    private static final String CANCELLED = "57014";
    private static final String OVERFLOW = "22003";
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private interface Step {
        void take(SplittableRandom random) throws SQLException, IOException, InterruptedException;
    }

    private final List<String> urls;
    private final SplittableRandom seeds;
    private final AtomicInteger nextWrite = new AtomicInteger(Load.BASE.size());
    private final Map<String, Long> done = new ConcurrentSkipListMap<>();
    private final Map<String, Long> failures = new ConcurrentSkipListMap<>();
    private final List<Thread> clients = new ArrayList<>();
    private final List<Connection> sessions = new ArrayList<>();
    private final ReadWriteLock turns = new ReentrantReadWriteLock(true);
    private volatile WholeJoin latestJoin = new WholeJoin(FIRST_OVERSIZED_ROWS);
    private volatile boolean stopping;

    SoakTraffic(List<String> urls, long seed) {
        this.urls = urls;
        this.seeds = new SplittableRandom(seed);
    }

    void start() throws SQLException, IOException {
        create(seeds, Load.EVENTS, "PARTITION BY HASH (a) PARTITIONS 24");
        create(seeds, Load.LINKS, "PARTITION BY HASH (a) PARTITIONS 8");
        create(seeds, Load.NOTES, "");
        run(seeds, Load.VIEW);
        for (Load load : Load.BASE) {
            copy(seeds, load);
        }
        readFirstJoin();
        for (String url : urls) {
            Connection session = Connections.open(url);
            sessions.add(session);
            repeat("queries", 300, this::query);
            repeat("prepared queries", 300, random -> prepared(session, random));
            repeat("inserts", 500, this::insert);
        }
        repeat("scratch tables", 1000, this::useScratchTable);
        repeat("cancels", 1000, random -> cancel(random, ENDLESS));
        repeat("dropped queries", 1000, random -> dropQuery(random, ENDLESS));
        repeat("oversized cancels", 1000, random -> cancel(random, OVERSIZED));
        repeat("oversized dropped queries", 1000, random -> dropQuery(random, OVERSIZED));
        repeat(WHOLE_JOINS, 5000, this::askTooMuch);
        repeat("dropped loads", 1000, this::dropLoad);
        repeat("dropped handshakes", 500, this::dropHandshake);
    }

    /** Waits for the statements under way, and holds back the next until {@link #resume}. */
    void pause() throws InterruptedException {
        Instant asked = Instant.now();
        if (!turns.writeLock().tryLock(PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
            throw new IllegalStateException("A statement has not ended in " + PATIENCE.toSeconds() + " s.");
        }
        if (!latestJoin.endsInTime(asked, PATIENCE)) {
            resume();
            throw new IllegalStateException("The oversized join is late, after " + latestJoin.rows() + " rows.");
        }
    }

    void resume() {
        turns.writeLock().unlock();
    }

    void stop() throws InterruptedException, SQLException {
        stopping = true;
        for (Thread client : clients) {
            Instant asked = Instant.now();
            if (!client.join(PATIENCE)
                    && !(client.getName().equals(WHOLE_JOINS) && latestJoin.endsInTime(asked, PATIENCE))) {
                failures.merge(client.getName() + ": never answered", 1L, Long::sum);
            }
        }
        for (Connection session : sessions) {
            session.abort(Runnable::run);
        }
    }

    Map<String, Long> done() {
        return done;
    }

    Map<String, Long> failures() {
        return failures;
    }

    private void query(SplittableRandom random) throws SQLException {
        Shape shape = Shape.ORDINARY.get(random.nextInt(Shape.ORDINARY.size()));
        int newest = nextWrite.get();
        String sql = ModelQuery.of(shape, newest - 100, newest, random.nextInt(4) == 0, random.nextInt(20, 400))
                .sql();
        try {
            run(random, "SET tideline.task_failure_rate = 0.01; " + sql);
        } catch (SQLException e) {
            allow(e, shape == Shape.HUGE_SUM ? OVERFLOW : "");
        }
    }

    /** One session lasts the whole run, and never sees the same text twice. */
    private void prepared(Connection session, SplittableRandom random) throws SQLException {
        String sql = "SELECT COUNT(*) AS c%d FROM events WHERE amount < ?".formatted(random.nextLong() >>> 1);
        try (PreparedStatement statement = session.prepareStatement(sql)) {
            statement.setInt(1, random.nextInt(2000));
            statement.executeQuery().close();
        }
    }

    private void insert(SplittableRandom random) throws SQLException {
        Load load = new Load(nextWrite.getAndIncrement(), random.nextBoolean() ? Load.EVENTS : Load.NOTES, 1);
        run(
                random,
                "SET tideline.load_id = 'soak-%d'; INSERT INTO %s VALUES (%s)"
                        .formatted(
                                load.id(), load.table(), load.rows().getFirst().sql()));
    }

    private void useScratchTable(SplittableRandom random) throws SQLException, IOException {
        int id = nextWrite.getAndIncrement();
        Load load = new Load(id, "scratch_" + id, random.nextInt(1, 20_000));
        create(random, load.table(), "PARTITION BY HASH (b) PARTITIONS " + random.nextInt(1, 9));
        copy(random, load);
        run(random, "SELECT b, SUM(amount) FROM " + load.table() + " GROUP BY b ORDER BY 2");
        run(random, "SELECT COUNT(*) FROM system.queries; DROP TABLE " + load.table());
    }

    private void cancel(SplittableRandom random, String sql) throws SQLException, IOException, InterruptedException {
        try (StreamingClient client = new StreamingClient(anyUrl(random))) {
            Thread query = start(client, sql, CANCELLED);
            Thread.sleep(random.nextInt(100));
            // A request that comes before the statement has begun cancels nothing.
            do {
                client.cancel();
            } while (!query.join(Duration.ofMillis(200)));
        }
    }

    private void dropQuery(SplittableRandom random, String sql) throws SQLException, InterruptedException {
        try (StreamingClient client = new StreamingClient(anyUrl(random))) {
            start(client, sql, "08006");
            Thread.sleep(random.nextInt(100));
        }
    }

    private void askTooMuch(SplittableRandom random) throws SQLException {
        WholeJoin join = new WholeJoin(FIRST_OVERSIZED_ROWS);
        latestJoin = join;
        // From here on a pause waits for the join itself, and not for this turn.
        turns.readLock().unlock();
        try (join;
                StreamingClient client = new StreamingClient(anyUrl(random))) {
            client.run(OVERSIZED, _ -> join.countRow());
        } catch (SQLException e) {
            allow(e, OUT_OF_MEMORY);
        } finally {
            turns.readLock().lock();
        }
    }

    /** Before any insert has made it larger. */
    private void readFirstJoin() throws SQLException {
        WholeJoin join = latestJoin;
        try (join;
                StreamingClient client = new StreamingClient(urls.getFirst())) {
            client.limitSilence(PATIENCE);
            client.run(OVERSIZED, _ -> join.countRow());
        }
        if (join.rows() != FIRST_OVERSIZED_ROWS) {
            throw new IllegalStateException("The oversized join gave " + join.rows() + " rows.");
        }
    }

    private Thread start(StreamingClient client, String sql, String expectedEnd) {
        return Thread.startVirtualThread(() -> {
            try {
                client.run(sql);
            } catch (SQLException e) {
                boolean tooLarge = sql.equals(OVERSIZED) && OUT_OF_MEMORY.equals(e.getSQLState());
                if (!tooLarge && !expectedEnd.equals(e.getSQLState())) {
                    fail("interrupted queries", e);
                }
            }
        });
    }

    private void dropLoad(SplittableRandom random) throws SQLException {
        Connection connection = Connections.open(anyUrl(random));
        try {
            CopyIn copy =
                    connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY notes FROM STDIN (FORMAT csv)");
            byte[] rows =
                    csv(new Load(0, Load.NOTES, random.nextInt(1, 20_000))).getBytes(UTF_8);
            copy.writeToCopy(rows, 0, random.nextInt(rows.length));
            copy.flushCopy();
        } finally {
            connection.abort(Runnable::run);
        }
    }

    /** Any of a node's three ports. */
    private void dropHandshake(SplittableRandom random) throws IOException {
        URI node = URI.create(anyUrl(random));
        try (Socket socket = new Socket(node.getHost(), node.getPort() + random.nextInt(3))) {
            socket.setSoLinger(random.nextBoolean(), 0);
            socket.getOutputStream().write(new byte[random.nextInt(3)]);
        }
    }

    private void create(SplittableRandom random, String table, String partitioning) throws SQLException {
        run(random, "CREATE TABLE %s (%s) %s".formatted(table, Row.COLUMNS, partitioning));
    }

    private void copy(SplittableRandom random, Load load) throws SQLException, IOException {
        try (Connection connection = Connections.open(anyUrl(random))) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY " + load.table() + " FROM STDIN (FORMAT csv)", new StringReader(csv(load)));
        }
    }

    private void run(SplittableRandom random, String sql) throws SQLException {
        try (StreamingClient client = new StreamingClient(anyUrl(random))) {
            client.run(sql);
        }
    }

    private void repeat(String name, int meanPauseMillis, Step step) {
        SplittableRandom random = seeds.split();
        done.put(name, 0L);
        clients.add(Thread.ofVirtual().name(name).start(() -> {
            while (!stopping) {
                try {
                    Thread.sleep(random.nextInt(2 * meanPauseMillis));
                    take(step, random);
                    done.merge(name, 1L, Long::sum);
                } catch (SQLException | IOException | InterruptedException | RuntimeException e) {
                    fail(name, e);
                }
            }
        }));
    }

    private void take(Step step, SplittableRandom random) throws SQLException, IOException, InterruptedException {
        turns.readLock().lock();
        try {
            step.take(random);
        } finally {
            turns.readLock().unlock();
        }
    }

    private void fail(String name, Exception failure) {
        failures.merge(name + ": " + failure.toString().replaceAll("\\d+", "N"), 1L, Long::sum);
    }

    private String anyUrl(SplittableRandom random) {
        return urls.get(random.nextInt(urls.size()));
    }

    private static String csv(Load load) {
        return load.rows().stream().map(Row::csv).collect(joining("\n", "", "\n"));
    }

    private static void allow(SQLException failure, String state) throws SQLException {
        if (!state.equals(failure.getSQLState())) {
            throw failure;
        }
    }
}
