package dev.tideline.server.subscribe;

import dev.tideline.catalog.state.CatalogState;
import dev.tideline.columns.Batch;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Alteration;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.operators.standing.StandingQuery;
import dev.tideline.plan.Plan;
import dev.tideline.plan.subscribe.CommitRange;
import dev.tideline.plan.subscribe.Increments;
import dev.tideline.plan.subscribe.SubscriptionPlan;
import dev.tideline.server.session.Interruption;
import dev.tideline.server.session.Rows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes a subscription from one commit to a later one, and gives the rows that its answer gains on the way. It keeps the
 * files of the commit that it has reached. One thread at a time.
 */
final class CommitReader implements StandingQuery.Cluster, AutoCloseable {
    /** More new rows than this are not brought to the gateway to be grouped or joined. */
    private static final long MAX_ROWS_FOLLOWED = 1_000_000;

    private final SubscriptionNode node;
    private final SubscriptionHost host;
    private final Interruption interruption;
    private final Plan plan;
    private final List<Long> tables;
    private final boolean onlyInserts;
    private final MemoryBudget budget;
    private final Consumer<Batch> out;
    private StandingQuery.@Nullable Feed feed;

    private StandingQuery standing;
    private CatalogState reached;
    private CatalogState target;
    private CommitRange range;
    private Runnable unpin;
    private @Nullable Rows reading;
    private boolean isLoaded;

    /** The caller must be keeping the start's files. */
    CommitReader(
            SubscriptionNode node,
            SubscriptionHost host,
            Interruption interruption,
            Plan plan,
            boolean onlyInserts,
            CatalogState start,
            MemoryBudget budget,
            Consumer<Batch> out) {
        this.node = node;
        this.host = host;
        this.interruption = interruption;
        this.plan = plan;
        this.tables = SubscriptionPlan.scans(plan)
                .map(scan -> scan.table().id())
                .distinct()
                .toList();
        this.onlyInserts = onlyInserts;
        this.budget = budget;
        this.out = out;
        reached = start;
        target = start;
        range = rangeToTarget();
        standing = new StandingQuery(
                plan, this, budget, onlyInserts ? StandingQuery.Limits.NONE : node.limitsOfOneStep(), out);
        unpin = node.storage().pinVersion(start.version());
    }

    /** The commit whose rows have all been given, once there is no more {@link #work}. */
    long commit() {
        return reached.version();
    }

    CatalogState state() {
        return reached;
    }

    /** Makes the answer as of the start its first work. */
    void beginWithAnswer() {
        giveAllOf(range.after(plan));
    }

    /** Call while there is no work. It does what would otherwise delay the next commit's rows. */
    void prepare() {
        if (!isLoaded) {
            isLoaded = true;
            standing.load(range);
            makeRoom();
        }
    }

    /** Call while there is no work. */
    void setOutFor(CatalogState later) {
        node.storage().requireRecent(reached.version());
        if (!later.sharesDefinitionsWith(reached)
                || tables.stream().anyMatch(id -> !definition(later, id).equals(definition(reached, id)))) {
            host.requireUnchanged(later);
        }
        if (onlyInserts) {
            // Its rows may be gone by now, so they must have been the user's to read when they came.
            for (long id : tables) {
                node.catalog()
                        .recentInsertions()
                        .otherDefinitions(id, reached, later)
                        .orElseThrow(() -> forgotten(definition(later, id).orElseThrow()))
                        .forEach(host::requireUnchanged);
                requireUnconverted(id, later);
            }
        }
        target = later;
        range = rangeToTarget();
        if (onlyInserts || (range.onlyGrew() && range.insertedRows() <= MAX_ROWS_FOLLOWED)) {
            standing.begin(range);
            return;
        }
        standing.close();
        isLoaded = false;
        Increments increments = new Increments(range);
        if (!range.onlyGrew() && !read(increments.lost(plan), range, _ -> false)) {
            throw new SqlException(
                    SqlState.CONCURRENT_CHANGE,
                    "a delete or an update after commit %d has taken back a row of this subscription. Subscribe again for the answer as it is now, or say FROM NOW to follow only inserts."
                            .formatted(node.catalog().commitNumber(reached.version())));
        }
        increments.gained(plan).ifPresent(this::giveAllOf);
    }

    /** Pushes one batch towards the output, and may wait for it. False if it has reached its target. */
    boolean work() {
        feed = feed == null ? standing.nextFeed().orElse(null) : feed;
        switch (feed) {
            case null -> {
                arrive();
                return false;
            }
            case StandingQuery.Feed.AtHand(Batch rows, var wantsMore) -> {
                feed = null;
                var _ = wantsMore.test(rows);
            }
            case StandingQuery.Feed.FromCluster(Plan steps, var wantsMore) -> {
                reading = reading == null ? host.start(steps, range) : reading;
                Batch rows = reading.next(Long.MAX_VALUE);
                if (rows == null || !wantsMore.test(rows)) {
                    endFeed();
                }
            }
        }
        return true;
    }

    @Override
    public boolean read(Plan steps, CommitRange over, Predicate<Batch> wantsMore) {
        try (Rows rows = host.start(steps, over)) {
            for (Batch batch = rows.next(Long.MAX_VALUE); batch != null; batch = rows.next(Long.MAX_VALUE)) {
                if (!wantsMore.test(batch)) {
                    return false;
                }
            }
            return true;
        }
    }

    @Override
    public Optional<List<Batch>> inserted(Plan.Scan scan, CommitRange over) {
        return node.inserts().between(scan, reached, target, interruption);
    }

    @Override
    public void close() {
        endFeed();
        standing.close();
        unpin.run();
        // A portal may keep this object for long, and must not keep a catalog with it.
        reached = CatalogState.EMPTY;
        target = CatalogState.EMPTY;
        range = new CommitRange(0, Map.of());
    }

    private void giveAllOf(Plan steps) {
        feed = new StandingQuery.Feed.FromCluster(steps, rows -> {
            out.accept(rows);
            return true;
        });
    }

    private void endFeed() {
        if (reading != null) {
            reading.close();
        }
        reading = null;
        feed = null;
    }

    private void arrive() {
        if (target.version() > reached.version()) {
            Runnable earlier = unpin;
            unpin = node.storage().pinVersion(target.version());
            earlier.run();
            reached = target;
            range = rangeToTarget();
            makeRoom();
        }
    }

    private void makeRoom() {
        if (!node.isCrowdedBy(budget)) {
            return;
        }
        if (onlyInserts) {
            throw new SqlException(
                    SqlState.RESOURCE_LIMIT,
                    "This node's subscriptions remember more rows than fit in a quarter of its memory. Filter earlier, or leave out FROM NOW, so that the rows can be read again from their tables.");
        }
        standing.close();
        standing = new StandingQuery(plan, this, budget, new StandingQuery.Limits(0, 0), out);
    }

    private CommitRange rangeToTarget() {
        Map<Long, CommitRange.Change> changes = new HashMap<>();
        for (long id : tables) {
            TableSnapshot before = reached.table(id).orElseThrow();
            TableSnapshot after = target.table(id).orElseThrow();
            Optional<List<Segment>> inserted =
                    node.catalog().recentInsertions().between(id, before.arrivals(), after.arrivals());
            changes.put(
                    id,
                    onlyInserts
                            ? CommitRange.Change.ofOnly(
                                    after.table(), inserted.orElseThrow(() -> forgotten(after.table())))
                            : new CommitRange.Change(before, after, inserted));
        }
        return new CommitRange(reached.version(), changes);
    }

    /** A conversion stores every row anew, and nothing tells those from the rows that were inserted. */
    private void requireUnconverted(long table, CatalogState later) {
        Table after = definition(later, table).orElseThrow();
        if (conversions(after) > conversions(definition(reached, table).orElseThrow())) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "a change of a column's type has rewritten \"%s\" after commit %d, so its old rows would pass for new. Subscribe again."
                            .formatted(after.name(), node.catalog().commitNumber(reached.version())));
        }
    }

    private static long conversions(Table table) {
        return table.alterations().stream()
                .filter(change -> change instanceof Alteration.Dropped dropped && dropped.successor() > 0)
                .count();
    }

    private SqlException forgotten(Table table) {
        return new SqlException(
                SqlState.SNAPSHOT_TOO_OLD,
                "this node does not know all the rows that were inserted into \"%s\" after commit %d. It has restarted or fallen behind since then, or they are too many. Another node may know them."
                        .formatted(table.name(), node.catalog().commitNumber(reached.version())));
    }

    private static Optional<Table> definition(CatalogState state, long table) {
        return state.table(table).map(TableSnapshot::table);
    }
}
