package dev.tideline.dataflow.gateway;

import static dev.tideline.dataflow.host.Durations.MILLISECOND;
import static dev.tideline.dataflow.host.Durations.SECOND;

import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.Sink;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.Split;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.plan.physical.OutputForm;
import dev.tideline.plan.physical.PlanFragment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Joins a recursion's found rows to edges that stay where they are stored. Rows leave in waves, several
 * at a time. Each is an ordinary job with a ledger of its own, so retries and hedges need nothing new.
 *
 * <p>This is the recursion's work ledger, and it lives on the strand. A piece's rows are passed on in
 * the very event that strikes its splits off, so every found row is always waiting, in flight or fully
 * followed, and {@link #isSettled} cannot be true too soon.
 */
public final class Lookup implements Sink {

    /**
     * @param edges yields the table's side of the join, with a split for each site
     * @param fragment joins those to the found rows, and makes the rows to pass on
     * @param partitionKey the found rows' columns that equal the table's partition key, if any do
     */
    public record Route(Pipeline edges, PlanFragment fragment, Optional<List<Integer>> partitionKey, int partitions) {}

    /** Each wave scans its sites anew, so a small one does not follow on the heels of one much larger than this. */
    private static final int FEW_SPLITS = 8;

    private static final int BYTES_PER_ROW = 64;
    private static final int SCANS_PER_INDEXING = 24;
    private static final long WATCH_INTERVAL = 10 * MILLISECOND;
    private static final long STANDSTILL = 50 * MILLISECOND;
    private static final long LONGEST_LAST_WAIT = 2 * SECOND;

    /** Rows on their way, until each split that they went to has been counted. */
    private static final class Flight {
        final Waiting.Load load;
        final MemoryBudget budget;
        final BitSet uncounted = new BitSet();
        Wave wave;
        long acceptedRowsAtLaunch;
        long derivedRows;

        /** What it still owes may never come, so it holds no other wave back. */
        boolean stuck;

        Flight(Waiting.Load load, MemoryBudget budget) {
            this.load = load;
            this.budget = budget;
            uncounted.set(0, load.splits().size());
        }
    }

    private final Query query;
    private final Route route;
    private final EdgeGathering shortcut;
    private final Sink out;
    private final Runnable onNews;
    private final Waiting waiting;
    private final Set<Flight> flights = new LinkedHashSet<>();
    private final int[] splitsAtSite;
    private final long edgesPerNode;
    private final BitSet busy = new BitSet();
    private SqlException unreachable;
    private long failsBy;
    private int unheardSites;
    private long newsAt;
    private long waves;
    private long scannedRows;
    private long acceptedRows;
    private long derivedRows;

    // Of the waves that have ended.
    private long followedRows;
    private long landedRows;

    private boolean watching;
    private boolean stopped;

    /** @param onNews asks for a call of {@link #launchIfDue}, once the rows passed on so far have come round */
    public Lookup(Query query, Route route, EdgeGathering shortcut, Sink out, Runnable onNews) {
        this.query = query;
        this.route = route;
        this.shortcut = shortcut;
        this.out = out;
        this.onNews = onNews;
        var sites = route.edges().scanSplits();
        long mostBytes = query.sizes().mostBytesUnasked();
        this.newsAt = query.host().nanos();
        this.edgesPerNode =
                sites.stream().mapToLong(site -> site.work().weight()).sum() / query.nodeCount();
        this.splitsAtSite = new int[sites.size()];
        this.waiting = route.partitionKey().isPresent()
                ? new Waiting.ByPartition(
                        sites, route.partitionKey().get(), route.partitions(), mostBytes, query.budget())
                : new Waiting.Everywhere(sites, mostBytes, query.budget());
    }

    /** Nothing is final until every partition has answered, even one that no found row leads to. */
    public void callRoll() {
        unheardSites = splitsAtSite.length;
        Wave.over(query, route.edges(), (_, counted) -> heard(counted.length), this::failed)
                .startAsRollCall();
    }

    @Override
    public void accept(Batch found) {
        if (found.size() > 0 && !shortcut.take(found)) {
            acceptedRows += found.size();
            waiting.add(found);
        }
    }

    @Override
    public void finish() {
        if (!isSettled()) {
            throw new IllegalStateException("The recursion ended with rows still to follow");
        }
        shortcut.close();
        out.finish();
    }

    /** Whether every row accepted so far has met every edge that it could match. */
    public boolean isSettled() {
        return unreachable == null && unheardSites == 0 && (stopped || flights.isEmpty() && waiting.isEmpty());
    }

    /** Shows every accepted row that has yet to meet some of the edges, perhaps more than once. */
    public void forEachPending(Consumer<Batch> rows) {
        waiting.forEach(rows);
        for (Flight flight : flights) {
            flight.load.broadcasts().values().forEach(everywhere -> everywhere.forEach(rows));
            flight.uncounted.stream()
                    .mapToObj(split ->
                            (SplitData.Scan) flight.load.splits().get(split).work())
                    .forEach(scan -> scan.partners().forEach(rows));
        }
    }

    /** Whether the recursion would be quicker in rounds, even though it had to start over. */
    public boolean isBottleneck() {
        // A fresh run would wait out the deadline again.
        return unreachable == null && (overloadsGateway() || scansTooMuch());
    }

    /**
     * Whether its waves are wide, and will have cost the gateway as much as shuffling the edges would cost each node, once
     * the rows that are found already have been followed.
     */
    private boolean overloadsGateway() {
        double fanOut = (double) landedRows / Math.max(1, followedRows);
        return Math.max(derivedRows, fanOut * acceptedRows)
                        > Math.max(edgesPerNode, query.sizes().memory().mostGatewayBytes() / BYTES_PER_ROW)
                && derivedRows > waves * query.sizes().leastReducerRows() / 4;
    }

    /** Whether a wave's scans take longer than a round would, and have cost as much by now as indexing the edges. */
    private boolean scansTooMuch() {
        long scannedPerNode = scannedRows / query.nodeCount();
        return scannedPerNode > SCANS_PER_INDEXING * edgesPerNode
                && scannedPerNode
                        > waves
                                * query.sizes().mostPortionRows()
                                / 4
                                * query.host().cores();
    }

    public void launchIfDue() {
        int ready = waiting.ready(busy);
        if (ready > 0 && !query.isCongested() && isWorthAWave(ready)) {
            launch();
            waves++;
            shortcut.waveLaunched();
        }
        keepWatch();
    }

    /** No more rows are needed, so only the roll call is left to wait for. */
    public void stop() {
        stopped = true;
        flights.forEach(flight -> flight.wave.abandon());
        flights.clear();
        shortcut.close();
        keepWatch();
    }

    private void keepWatch() {
        if (!watching && !isSettled()) {
            watching = true;
            query.host().controlAfter(WATCH_INTERVAL, () -> {
                long queryQuietNanos = query.quietNanos();
                // The strand goes ahead of scans, so a look first waits its turn, or on a slow node looks would starve
                // them.
                query.host().compute(() -> query.later(() -> watch(queryQuietNanos)));
            });
        }
    }

    private boolean isWorthAWave(int ready) {
        if (query.options().allBarriers()) {
            return flights.isEmpty();
        }
        int moving = 0;
        for (Flight flight : flights) {
            moving += flight.stuck ? 0 : flight.uncounted.cardinality();
        }
        return ready + FEW_SPLITS > 2 * moving;
    }

    private void launch() {
        MemoryBudget budget = query.budget().child();
        Flight flight = new Flight(waiting.take(busy, budget), budget);
        flight.acceptedRowsAtLaunch = acceptedRows;
        flights.add(flight);
        for (int site : flight.load.sites()) {
            scannedRows += route.edges().scanSplits().get(site).work().weight();
            splitsAtSite[site]++;
            busy.set(site);
        }
        newsAt = query.host().nanos();
        send(flight);
    }

    /** One unreachable split ends a wave, so the rest are sent again: their rows are still due before the error. */
    private void send(Flight flight) {
        int[] numbers = flight.uncounted.stream().toArray();
        List<Split> splits =
                Arrays.stream(numbers).mapToObj(flight.load.splits()::get).toList();
        Job job = new Job(
                route.fragment(),
                Job.Increment.PLAIN,
                flight.load.broadcasts(),
                new OutputSpec(OutputForm.Rows.ALL, new OutputSpec.Route.Send(true)),
                query.policy().forBriefJob());
        flight.wave = new Wave(query, job, splits, (rows, counted) -> land(flight, numbers, rows, counted), error -> {
            failed(error);
            if (!stopped) {
                send(flight);
            }
        });
        flight.wave.start();
    }

    private void heard(int sites) {
        unheardSites -= sites;
        onNews.run();
    }

    private void land(Flight flight, int[] numbers, List<Batch> rows, int[] counted) {
        if (stopped) {
            return;
        }
        long count = rows.stream().mapToLong(Batch::size).sum();
        derivedRows += count;
        flight.derivedRows += count;
        rows.forEach(out::accept);
        for (int split : counted) {
            flight.uncounted.clear(numbers[split]);
            int site = flight.load.sites()[numbers[split]];
            busy.set(site, --splitsAtSite[site] > 0);
        }
        flight.stuck = false;
        if (flight.uncounted.isEmpty()) {
            landedRows += flight.derivedRows;
            followedRows = Math.max(followedRows, flight.acceptedRowsAtLaunch);
            flights.remove(flight);
            flight.budget.close();
        }
        newsAt = query.host().nanos();
        onNews.run();
    }

    /** The query is bound to fail now, but first has a while to find what the reachable partitions prove. */
    private void failed(SqlException error) {
        if (error.state() != SqlState.UNREACHABLE) {
            throw error;
        }
        if (unreachable == null) {
            unreachable = error;
            failsBy = query.nanos() + QueryRecovery.LONGEST_POSTPONEMENT;
        }
    }

    /** The error waits for the whole query to fall quiet, since another lookup may still be finding rows. */
    private void watch(long queryQuietNanos) {
        watching = false;
        long now = query.host().nanos();
        newsAt = query.isCongested() ? now : newsAt;
        long lastWait = Math.min(query.options().partitionDeadline().toNanos() / 2, LONGEST_LAST_WAIT);
        if (unreachable != null && (Math.min(now - newsAt, queryQuietNanos) > lastWait || now >= failsBy)) {
            throw unreachable;
        }
        if (now - newsAt > STANDSTILL) {
            flights.forEach(flight -> flight.stuck = true);
        }
        onNews.run();
    }
}
