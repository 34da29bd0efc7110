package dev.tideline.bench.day;

import static java.util.Objects.requireNonNull;

import dev.tideline.bench.day.RequestResult.Outcome;
import dev.tideline.bench.oracle.DayQueries;
import dev.tideline.bench.run.GeneratedColumns;
import dev.tideline.bench.run.Venue;
import dev.tideline.cli.client.StreamingClient;
import dev.tideline.columns.Column;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Takes a loaded cluster through the phases, and records what every request got. It checks no answer. */
final class DayDriver {
    private static final int SECONDS_AFTER_DEATH = 10;
    private static final int LONE_SCANS = 3;
    private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(60);
    private static final Duration TIME_TO_CONNECT = Duration.ofSeconds(2);
    private static final Duration CALM_ANSWER = Duration.ofSeconds(1);

    private final DayOptions options;
    private final DayQueries queries;
    private final List<String> urls;
    private final Faults faults;
    private final ClientPool clients;
    private final @Nullable CappedDisks disks;
    private final Dispatcher dispatcher;
    private final List<RequestResult> results = new ArrayList<>();
    private final List<Column> columns;
    private long nextRow;
    private @Nullable KafkaFeed kafka;

    /** Each round searches the next text column, which the caches have had longest to forget. */
    private int scanRounds;

    /** @param disks null unless the day is on disk */
    DayDriver(
            DayOptions options,
            DayQueries queries,
            List<String> urls,
            Faults faults,
            ClientPool clients,
            @Nullable CappedDisks disks)
            throws SQLException, IOException {
        this.disks = disks;
        this.options = options;
        this.queries = queries;
        this.urls = urls;
        this.faults = faults;
        this.clients = clients;
        this.dispatcher = new Dispatcher(clients, Duration.ofSeconds(options.patience));
        this.columns = GeneratedColumns.of(urls.getFirst(), "shipment_events");
        this.nextRow = queries.data().settledRows();
    }

    /** As {@link #run}, with the events sent through a broker that has this port and the next. */
    List<RequestResult> runFromKafka(Sample baseline, int port) throws SQLException, IOException, InterruptedException {
        Path folder = Files.createTempDirectory("tideline-kafka-");
        try (KafkaFeed feed = new KafkaFeed(queries.data(), urls, folder, port)) {
            kafka = feed;
            clients.sendCommitsTo(feed::submit);
            run(baseline);
            results.addAll(feed.commitsOfSource(clients.survivors().getFirst()));
            return results;
        } finally {
            Venue.delete(folder);
        }
    }

    /** If the cluster does not recover from a phase, the day ends there. */
    List<RequestResult> run(Sample baseline) throws SQLException, IOException, InterruptedException {
        if (options.audit) {
            number("ALTER SYSTEM SET keep_audit = '1 day'; SELECT 1");
        }
        long rows = number(options.settings() + "SELECT count(*) FROM shipment_events");
        nextRow = rows;
        if (rows != nextRow) {
            throw new IllegalStateException(
                    "shipment_events has %,d rows, and not %,d. Each day needs a freshly loaded cluster."
                            .formatted(rows, nextRow));
        }
        for (DayPhase phase : EnumSet.copyOf(options.phases)) {
            try {
                switch (phase) {
                    case WARM -> warmUp(schedule(phase.label())::query, options.seconds);
                    case LONE_SCANS, SLOW_DISK_SCANS -> fullScans(phase, LONE_SCANS, 1);
                    case LIKE_SCANS -> fullScans(phase, 1, DayQueries.LIKE_SCANS);
                    case IDLE_DISKS -> shortQueries(phase, 0, Math.ceilDiv(2 * options.seconds, 3));
                    case BUSY_DISKS, SLOW_DISK, SLOW_DISK_REPAIR ->
                        shortQueries(phase, requireNonNull(disks).scanners(), options.seconds);
                    case UNLOADED ->
                        closedLoop(phase, schedule(phase.label())::query, 1, Math.ceilDiv(options.seconds, 2));
                    case SETTLED -> queriesAlone(phase.label(), options.rate, options.seconds);
                    case RATE -> searchRate(Targets.rateLimit(new Sample(results), baseline));
                    case NO_REUSE -> settledWithoutReuse();
                    case EVENTS, SLOW -> withEvents(phase, options.seconds);
                    case LEADER_DIES, NODE_DIES -> withEvents(phase, Math.min(options.seconds, SECONDS_AFTER_DEATH));
                }
                if (nextRow > rows) {
                    dispatcher.audit(clients.survivors().getFirst()).forEach(job -> results.add(job.result.join()));
                }
            } catch (SQLException | TimeoutException failure) {
                System.out.printf("The day ends early, in %s: %s%n", phase.label(), failure.getMessage());
                break;
            }
        }
        if (options.audit) {
            System.out.printf("The audit trail has %,d entries.%n", number("SELECT count(*) FROM system.audit"));
        }
        return results;
    }

    private void warmUp(Supplier<Arrival> arrivals, int seconds)
            throws InterruptedException, IOException, TimeoutException {
        if (disks != null) {
            disks.uncap();
        }
        closedLoop(DayPhase.WARM, arrivals, Math.min(urls.size(), 16), seconds);
        if (disks != null) {
            disks.cap();
        }
    }

    private void closedLoop(DayPhase phase, Supplier<Arrival> arrivals, int atOnce, int seconds)
            throws InterruptedException, TimeoutException {
        awaitCalm();
        keep(phase.label(), dispatcher.closedLoop(phase.label(), arrivals, atOnce, Duration.ofSeconds(seconds)));
    }

    private void queriesAlone(String name, int rate, int seconds) throws InterruptedException, TimeoutException {
        List<Arrival> arrivals = schedule(name).queries(rate, 0, seconds);
        awaitCalm();
        keep(name, dispatcher.openLoop(name, arrivals, Duration.ZERO, Set.of(), () -> {}));
    }

    private void settledWithoutReuse() throws InterruptedException, TimeoutException {
        List<Arrival> arrivals = schedule(DayPhase.SETTLED.label()).queries(options.rate, 0, options.seconds);
        String name = DayPhase.NO_REUSE.label();
        try (ClientPool others =
                new ClientPool(urls, options.analysts, options.settings() + "SET tideline.reuse = off;")) {
            awaitCalm();
            keep(
                    name,
                    new Dispatcher(others, dispatcher.patience())
                            .openLoop(name, arrivals, TIME_TO_CONNECT, Set.of(), () -> {}));
        }
    }

    private void searchRate(double limitMillis) throws InterruptedException, TimeoutException {
        OptionalInt rate = OptionalInt.of(options.rate);
        while (rate.isPresent()) {
            queriesAlone(RateSearch.phase(rate.getAsInt()), rate.getAsInt(), Math.ceilDiv(options.seconds, 5));
            rate = RateSearch.of(results, limitMillis).next(options.rate);
        }
    }

    private void fullScans(DayPhase phase, int rounds, int atOnce)
            throws InterruptedException, IOException, TimeoutException {
        Schedule schedule = schedule(phase.label());
        List<PendingRequest> jobs = new ArrayList<>();
        awaitCalm();
        requireNonNull(disks).begin(phase);
        for (int round = 0; round < rounds; round++) {
            long first = (long) DayQueries.LIKE_SCANS * scanRounds++;
            List<Arrival> scans = LongStream.range(first, first + atOnce)
                    .mapToObj(number -> schedule.arrival(0, new DayRequest(RequestClass.FULL_SCAN, number, 0)))
                    .toList();
            jobs.addAll(dispatcher.openLoop(phase.label(), scans, Duration.ZERO, Set.of(), () -> {}));
        }
        disks.end(phase);
        keep(phase.label(), jobs);
    }

    /** Dashboards, lookups and events keep their schedule. The scanners have the lead-in to fill the disks' queues. */
    private void shortQueries(DayPhase phase, int scanners, int seconds)
            throws InterruptedException, IOException, TimeoutException {
        if (phase == DayPhase.IDLE_DISKS) {
            // In a real day the dashboards have been running for hours.
            Schedule earlier = schedule("earlier dashboards");
            warmUp(() -> earlier.next(RequestClass.DASHBOARD), Math.ceilDiv(options.seconds, 6));
        }
        int leadSeconds = Math.ceilDiv(options.seconds, phase == DayPhase.IDLE_DISKS ? 6 : 16);
        List<Arrival> arrivals = queriesAndCommits(phase, leadSeconds, seconds);
        arrivals.removeIf(arrival -> arrival.request().traffic() == RequestClass.AD_HOC);
        List<Schedule> schedules = IntStream.range(0, scanners)
                .mapToObj(scanner -> schedule(phase.label() + " " + scanner))
                .toList();
        Duration length = Duration.ofSeconds(leadSeconds + seconds);
        awaitCalm();
        requireNonNull(disks).begin(phase);
        long deadline = System.nanoTime() + length.plus(dispatcher.patience()).toNanos();
        Scanners busy = new Scanners(clients, phase.label(), schedules, length);
        List<PendingRequest> jobs = new ArrayList<>(
                dispatcher.openLoop(phase.label(), arrivals, Duration.ofSeconds(leadSeconds), Set.of(), () -> {}));
        jobs.addAll(busy.finish(deadline));
        disks.end(phase);
        keep(phase.label(), jobs);
    }

    private List<Arrival> queriesAndCommits(DayPhase phase, int leadSeconds, int seconds) {
        Schedule schedule = schedule(phase.label());
        List<Arrival> arrivals = new ArrayList<>(schedule.queries(options.rate, -leadSeconds, seconds));
        List<Arrival> commits = schedule.commits(options, columns, nextRow, -leadSeconds, seconds);
        arrivals.addAll(kafka == null ? commits : kafka.asMessages(commits, columns));
        nextRow +=
                arrivals.stream().mapToLong(arrival -> arrival.request().rows()).sum();
        return arrivals;
    }

    private void withEvents(DayPhase phase, int seconds) throws InterruptedException, SQLException, TimeoutException {
        // The first lead-in is the longest, since the nodes have yet to compile the code for small commits.
        int leadSeconds = Math.ceilDiv(options.seconds, phase == DayPhase.EVENTS ? 4 : 16);
        Duration leadIn = Duration.ofSeconds(leadSeconds);
        List<Arrival> arrivals = queriesAndCommits(phase, leadSeconds, seconds);
        awaitCalm();
        if (phase == DayPhase.EVENTS) {
            keep(phase.label(), dispatcher.openLoop(phase.label(), arrivals, leadIn, Set.of(), () -> {}));
            return;
        }
        // The lead may move during the wait.
        faults.awaitTurn(phase, leadIn.plusSeconds(2));
        int leader = (int) number("SELECT node FROM system.nodes WHERE leader");
        Set<Integer> victims = faults.victims(phase, leader, clients.survivors());
        if (!clients.survivors().containsAll(victims)) {
            throw new TimeoutException("Node " + victims + " is dead already.");
        }
        faults.awaitTurn(phase, leadIn);
        if (phase.kills()) {
            clients.expectDeathOf(victims);
        }
        List<PendingRequest> jobs;
        try {
            jobs = dispatcher.openLoop(phase.label(), arrivals, leadIn, victims, () -> faults.impose(phase, victims));
        } finally {
            faults.lift();
        }
        if (phase.kills() && victims.stream().anyMatch(this::answers)) {
            jobs.forEach(PendingRequest::cutOff);
            throw new TimeoutException("Node " + victims + " did not die.");
        }
        keep(phase.label() + " " + victims, jobs);
    }

    private void keep(String title, List<PendingRequest> jobs) throws InterruptedException, TimeoutException {
        Dispatcher.await(jobs, RECOVERY_LIMIT);
        boolean inDoubt = jobs.stream().anyMatch(job -> !job.result.isDone());
        jobs.forEach(PendingRequest::cutOff);
        Sample phase = new Sample(jobs.stream().map(job -> job.result.join()).toList());
        results.addAll(phase.results());
        DayLog.say("%s: %d queries, p99 %.0f ms; %d commits; %d failed, %d cut off"
                .formatted(
                        title,
                        phase.queries().size(),
                        phase.queries().p99(),
                        phase.of(RequestClass.COMMIT).size(),
                        phase.count(Outcome.FAILED),
                        phase.count(Outcome.CUT_OFF)));
        if (inDoubt) {
            throw new TimeoutException("Some commits were still not saved a minute after the phase.");
        }
    }

    /** Keeps one phase's backlog out of the next. A cluster that stays slow is measured as it is. */
    private void awaitCalm() throws InterruptedException, TimeoutException {
        long deadline = System.nanoTime() + RECOVERY_LIMIT.toNanos();
        long slowEnough = System.nanoTime() + dispatcher.patience().toNanos();
        while (true) {
            long start = System.nanoTime();
            try {
                number("SELECT count(*) FROM route_legs WHERE minutes > 300");
                if (start > slowEnough
                        || (clients.allConnected() && System.nanoTime() - start < CALM_ANSWER.toNanos())) {
                    return;
                }
            } catch (SQLException failure) {
                if (System.nanoTime() > deadline) {
                    throw new TimeoutException("The cluster has not answered for a minute: " + failure.getMessage());
                }
            }
            Thread.sleep(Duration.ofMillis(200));
        }
    }

    private Schedule schedule(String phase) {
        return new Schedule(queries, urls.size(), phase);
    }

    private boolean answers(int node) {
        try (var _ = new StreamingClient(urls.get(node), CALM_ANSWER)) {
            return true;
        } catch (SQLException _) {
            return false;
        }
    }

    private long number(String sql) throws SQLException {
        try (StreamingClient client =
                new StreamingClient(urls.get(clients.survivors().getFirst()))) {
            client.limitSilence(RECOVERY_LIMIT);
            List<String> values = new ArrayList<>();
            client.run(sql, row -> values.add(row[0]));
            if (values.isEmpty()) {
                throw new SQLException("No row came for " + sql);
            }
            return Long.parseLong(values.getFirst());
        }
    }
}
