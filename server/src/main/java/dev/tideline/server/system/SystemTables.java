package dev.tideline.server.system;

import static dev.tideline.columns.Type.BIGINT;
import static dev.tideline.columns.Type.BOOLEAN;
import static dev.tideline.columns.Type.DOUBLE;
import static dev.tideline.columns.Type.INTEGER;
import static dev.tideline.columns.Type.TEXT;
import static dev.tideline.columns.Type.TIMESTAMPTZ;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.Limit;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Profile;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.catalog.state.User;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.Plan;
import dev.tideline.plan.Plans;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.Backends;
import dev.tideline.sql.upgrade.ViewUpgrade;
import dev.tideline.storage.Storage;
import dev.tideline.storage.TableHealth;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster, described in tables. A scan of one becomes literal rows, and the engine does the rest. */
public final class SystemTables {
    private record Node(Member member, boolean up, boolean leader, String fault) {}

    private record Allowance(User user, Users all, int seats) {
        int of(Limit.Kind kind) {
            return all.limit(kind, user.id());
        }
    }

    private record Sized(Table table, Optional<TableSnapshot> known) {}

    private record Definition(String view, String text) {}

    private record Replica(Table table, Segment segment, int node) {}

    private static final List<SystemTable<?>> OWN = Stream.<SystemTable<?>>of(
                    new SystemTable<Node>("system.nodes", (system, _) -> system.nodes())
                            .column("node", INTEGER, node -> node.member().number())
                            .column("host", TEXT, node -> node.member().host())
                            .column("port", INTEGER, node -> node.member().port() - Ports.TRANSPORT_OFFSET)
                            .column("state", TEXT, node -> node.up() ? "up" : "down")
                            .column("voter", BOOLEAN, node -> node.member().voter())
                            .column("leader", BOOLEAN, Node::leader)
                            .column(
                                    "duty",
                                    TEXT,
                                    node -> node.member().duty().name().toLowerCase(Locale.ROOT))
                            .column("rack", TEXT, node -> node.member().rack())
                            .column("fault", TEXT, Node::fault)
                            .evenWithoutCatalog(),
                    new SystemTable<QuerySummary>(
                                    "system.queries",
                                    (system, viewer) -> system.log.everywhere(viewer.account()).stream())
                            .column("node", INTEGER, QuerySummary::node)
                            .column("query_id", BIGINT, QuerySummary::id)
                            .column("text", TEXT, QuerySummary::text)
                            .column("state", TEXT, QuerySummary::state)
                            .column("snapshot", BIGINT, QuerySummary::snapshot)
                            .column("started_at", TIMESTAMPTZ, QuerySummary::startedMicros)
                            .column("planning_ms", DOUBLE, QuerySummary::planningMillis)
                            .column("first_row_ms", DOUBLE, QuerySummary::firstRowMillis)
                            .column("elapsed_ms", DOUBLE, QuerySummary::elapsedMillis)
                            .column("row_count", BIGINT, QuerySummary::rows)
                            .column("tasks", BIGINT, query -> query.counts().tasks())
                            .column("retries", BIGINT, query -> query.counts().retries())
                            .column("hedges", BIGINT, query -> query.counts().hedges())
                            .column(
                                    "duplicates_dropped",
                                    BIGINT,
                                    query -> query.counts().duplicatesDropped())
                            .column("error", TEXT, QuerySummary::error)
                            .column("user_name", TEXT, QuerySummary::user)
                            .column("queued_ms", DOUBLE, QuerySummary::queuedMillis)
                            .column("tactics", TEXT, QuerySummary::tactics)
                            .column(
                                    "processor_ms",
                                    DOUBLE,
                                    query -> query.counts().processorNanos() / 1000 / 1000.0),
                    new SystemTable<User>("system.users", (_, state) -> state.get().users().byName().values().stream())
                            .column("user_name", TEXT, User::name)
                            .column("roles", TEXT, SystemTables::roleText)
                            .column(
                                    "has_password",
                                    BOOLEAN,
                                    user -> user.verifier().isPresent())
                            .column(
                                    "can_log_in",
                                    BOOLEAN,
                                    user -> user.attributes().mayLogIn()
                                            && !user.attributes().hasLeft()
                                            && (user.verifier().isPresent()
                                                    || user.attributes()
                                                            .person()
                                                            .isPresent()))
                            .column(
                                    "valid_until",
                                    TIMESTAMPTZ,
                                    user -> user.attributes().validUntil().orElse(null))
                            .column("from_directory", TEXT, SystemTables::origin)
                            .ownedBy(User::id),
                    new SystemTable<Allowance>(
                                    "system.limits",
                                    (_, state) -> allowances(
                                            state.get().users(),
                                            state.get().members().size()))
                            .column(
                                    "user_name",
                                    TEXT,
                                    allowance -> allowance.user().name())
                            .column("seats", INTEGER, Allowance::seats)
                            .column(
                                    "running_queries",
                                    INTEGER,
                                    allowance ->
                                            allowance
                                                    .all()
                                                    .limitsOver(
                                                            Limit.Kind.RUNNING_QUERIES,
                                                            allowance.user().id())
                                                    .stream()
                                                    .map(Limit::value)
                                                    .reduce(
                                                            Math.min(
                                                                    allowance.seats(),
                                                                    allowance.of(Limit.Kind.RUNNING_QUERIES)),
                                                            Math::min))
                            .column("queued_queries", INTEGER, allowance -> allowance.of(Limit.Kind.QUEUED_QUERIES))
                            .column(
                                    "max_statement_timeout_ms",
                                    BIGINT,
                                    allowance -> allowance.user().id() == Grantees.BUILT_IN
                                            ? 0
                                            : allowance
                                                    .all()
                                                    .longestStatement(
                                                            allowance.user().id())
                                                    .toMillis())
                            .ownedBy(allowance -> allowance.user().id()),
                    new SystemTable<Backends.Backend>(
                                    "system.connections",
                                    (system, viewer) -> system.log.backends().everywhere(viewer.account()))
                            .column("pid", INTEGER, Backends.Backend::pid)
                            .column("node", INTEGER, Backends.Backend::node)
                            .column("user_name", TEXT, Backends.Backend::user)
                            .column("started_at", Type.TIMESTAMPTZ, Backends.Backend::startedMicros)
                            .column("application_name", TEXT, Backends.Backend::application)
                            .column("state", TEXT, backend -> backend.activity().state())
                            .column("query", TEXT, backend -> backend.activity().query())
                            .column(
                                    "query_start",
                                    Type.TIMESTAMPTZ,
                                    backend -> backend.activity().queryStart())
                            .column(
                                    "xact_start",
                                    Type.TIMESTAMPTZ,
                                    backend -> backend.activity().transactionStart())
                            .column(
                                    "state_change",
                                    Type.TIMESTAMPTZ,
                                    backend -> backend.activity().stateChange()),
                    new SystemTable<Activity.Usage>("system.activity", (system, _) -> system.activity.everywhere())
                            .column("node", INTEGER, Activity.Usage::node)
                            .column("messages", BIGINT, Activity.Usage::messages)
                            .column("message_bytes", BIGINT, Activity.Usage::messageBytes)
                            .column("compute_ms", BIGINT, Activity.Usage::computeMillis)
                            .column("process_ms", BIGINT, Activity.Usage::processMillis)
                            .column("collector_ms", BIGINT, Activity.Usage::collectorMillis)
                            .column("disk_read_bytes", BIGINT, Activity.Usage::diskReadBytes)
                            .column("query_bytes", BIGINT, Activity.Usage::queryBytes)
                            .column("can_vote", BOOLEAN, Activity.Usage::canVote)
                            .column("lag_ms", DOUBLE, Activity.Usage::lagMillis)
                            .column("clock", TIMESTAMPTZ, Activity.Usage::clockMicros)
                            .evenWithoutCatalog(),
                    new SystemTable<Replica>("system.replicas", (_, state) -> replicas(state.get()))
                            .column(
                                    "table_name",
                                    TEXT,
                                    replica -> replica.table().name())
                            .column(
                                    "partition_id",
                                    INTEGER,
                                    replica -> replica.segment().isFresh()
                                            ? null
                                            : replica.segment().partition())
                            .column(
                                    "segment",
                                    BIGINT,
                                    replica -> replica.segment().id())
                            .column("node", INTEGER, Replica::node)
                            .column(
                                    "row_count",
                                    BIGINT,
                                    replica -> replica.segment().rows())
                            .column(
                                    "bytes",
                                    BIGINT,
                                    replica -> replica.segment().bytes())
                            .aboutRowsOf(replica -> replica.table().name()),
                    new SystemTable<TableHealth>(
                                    "system.storage", (system, state) -> system.storage.health(state.get()).stream())
                            .column("table_name", TEXT, TableHealth::table)
                            .column("segments", INTEGER, TableHealth::segments)
                            .column("to_compact", INTEGER, TableHealth::toCompact)
                            .column("to_move", INTEGER, TableHealth::toMove)
                            .column("under_replicated", INTEGER, TableHealth::underReplicated)
                            .aboutRowsOf(TableHealth::table),
                    new SystemTable<Sized>(
                                    "system.tables",
                                    (_, viewer) -> tables(viewer.get())
                                            .map(content -> new Sized(
                                                    content.table(),
                                                    Optional.of(content)
                                                            .filter(_ -> viewer.knowsSizeOf(content.table()
                                                                    .name())))))
                            .column(
                                    "table_name",
                                    TEXT,
                                    content -> content.table().name())
                            .column(
                                    "partition_key",
                                    TEXT,
                                    content -> keyText(
                                            content.table(), content.table().partitionKey()))
                            .column(
                                    "partitions",
                                    INTEGER,
                                    content -> content.table().partitions())
                            .column(
                                    "row_count",
                                    BIGINT,
                                    content -> content.known()
                                            .map(all -> all.rows() - all.deletedRows())
                                            .orElse(null))
                            .column(
                                    "bytes",
                                    BIGINT,
                                    content -> content.known()
                                            .map(TableSnapshot::bytes)
                                            .orElse(null))
                            .column(
                                    "sort_key",
                                    TEXT,
                                    content -> keyText(
                                            content.table(), content.table().sortKey()))
                            .about(content -> content.table().name()),
                    new SystemTable<Definition>(
                                    "system.views",
                                    (_, viewer) -> views(viewer.get())
                                            .map(view ->
                                                    new Definition(view.name(), StoredViews.definition(view, viewer))))
                            .column("view_name", TEXT, Definition::view)
                            .column("definition", TEXT, Definition::text)
                            .about(Definition::view),
                    new SystemTable<StoredViews.OldView>("system.old_views", (_, state) -> StoredViews.old(state.get()))
                            .column("view_name", TEXT, old -> old.view().name())
                            .column("dialect", INTEGER, old -> old.view().dialect())
                            .column(
                                    "translation",
                                    TEXT,
                                    old -> old.outcome() instanceof ViewUpgrade.Kept kept ? kept.query() : null)
                            .column(
                                    "problem",
                                    TEXT,
                                    old -> old.outcome() instanceof ViewUpgrade.Lost lost ? lost.reason() : null)
                            .about(old -> old.view().name()),
                    new SystemTable<SavedAggregate>("system.aggregates", (_, state) -> aggregates(state.get()))
                            .column(
                                    "name",
                                    TEXT,
                                    saved -> saved.function().definition().name())
                            .column("proved", BOOLEAN, SavedAggregate::isProved)
                            .column("verdict", TEXT, SavedAggregate::verdict)
                            .column("definition", TEXT, SavedAggregate::text))
            .toList();

    private static final Map<String, SystemTable<?>> ALL = Stream.of(
                    OWN.stream(),
                    Stream.<SystemTable<?>>of(NodeDisks.table(), AuditTable.NOTES),
                    ObjectTables.all(),
                    AccessTables.all(),
                    ErasureTables.all(),
                    SourceTables.all(),
                    LakeTables.all())
            .flatMap(Function.identity())
            .collect(Collectors.toMap(SystemTable::name, Function.identity()));

    private final Catalog catalog;
    private final Storage storage;
    private final QueryLog log;
    private final Activity activity;
    private final SetAsideFiles setAside;
    private final NodeDisks disks;
    private final SourceReports sourceReports;

    public SystemTables(
            Catalog catalog,
            Storage storage,
            QueryLog log,
            Activity activity,
            SetAsideFiles setAside,
            NodeDisks disks,
            SourceReports sourceReports) {
        this.sourceReports = sourceReports;
        this.disks = disks;
        this.setAside = setAside;
        this.catalog = catalog;
        this.storage = storage;
        this.log = log;
        this.activity = activity;
    }

    /** The time of day on each node that answers. */
    public List<Instant> clocks() {
        return activity.everywhere()
                .map(node -> Instant.EPOCH.plus(node.clockMicros(), ChronoUnit.MICROS))
                .toList();
    }

    long commitNumber(long version) {
        return catalog.commitNumber(version);
    }

    SourceReports sourceReports() {
        return sourceReports;
    }

    NodeDisks disks() {
        return disks;
    }

    SetAsideFiles setAside() {
        return setAside;
    }

    public static Optional<Table> find(String name) {
        return BuiltInNames.isOfPostgres(name)
                ? PostgresCatalog.shape(name)
                : Optional.ofNullable(ALL.get(name)).map(SystemTable::definition);
    }

    /** Replaces every scan of a system table with its rows. Two scans of one table see the same rows. */
    public Plan fillIn(Plan plan, Viewer viewer) {
        Map<String, List<List<Object>>> contents = new HashMap<>();
        return Plans.transformUp(plan, step -> {
            if (!(step instanceof Plan.Scan scan && find(scan.table().name()).isPresent())) {
                return step;
            }
            List<List<Object>> rows = contents.computeIfAbsent(
                    scan.table().name(),
                    name -> ALL.containsKey(name)
                            ? ALL.get(name).rows(this, viewer)
                            : CatalogTables.rows(scan.table(), viewer));
            List<Integer> ordinals = scan.ordinals();
            int place = scan.table().placeOrdinal();
            Plan listed = new Plan.Rows(
                    scan.columns(),
                    IntStream.range(0, rows.size())
                            .mapToObj(row -> LazyRow.of(
                                    ordinals.size(),
                                    column -> ordinals.get(column) == place
                                            ? (Object) (long) row
                                            : rows.get(row).get(ordinals.get(column))))
                            .toList());
            return scan.table().name().equals(AuditTable.NAME) ? AuditTable.with(listed, scan, viewer) : listed;
        });
    }

    static Stream<Table> definitions() {
        return ALL.values().stream().map(SystemTable::definition);
    }

    private static Stream<Allowance> allowances(Users all, int nodeCount) {
        User builtIn = new User(Account.BUILT_IN.id(), Account.BUILT_IN.name(), Optional.empty(), List.of());
        return Stream.concat(Stream.of(builtIn), all.byName().values().stream())
                .map(user -> new Allowance(user, all, all.seats(nodeCount)));
    }

    /** A group's distinguished name, or what the directory last said of a person. */
    private static @Nullable String origin(User user) {
        return user.attributes()
                .entry()
                .map(entry -> switch (entry) {
                    case Profile.Group group -> group.distinguishedName();
                    case Profile.Person person -> person.hasLeft() ? "left" : "present";
                })
                .orElse(null);
    }

    private static String roleText(User user) {
        return user.roles().stream()
                .map(role -> role.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(", "));
    }

    private static Stream<SavedAggregate> aggregates(CatalogState state) {
        return state.aggregates().values().stream().map(SavedAggregate::decode);
    }

    private Stream<Node> nodes() {
        int leader = catalog.leader().orElse(-1);
        return catalog.local().members().stream()
                .map(member -> new Node(
                        member,
                        catalog.isUp(member.number()),
                        member.number() == leader,
                        catalog.health().faults(member.number())));
    }

    private static Stream<TableSnapshot> tables(CatalogState state) {
        return state.snapshot().tables().values().stream()
                .sorted(Comparator.comparing(content -> content.table().name()));
    }

    private static Stream<Replica> replicas(CatalogState state) {
        return tables(state)
                .flatMap(content -> content.segments().stream()
                        .flatMap(segment ->
                                segment.replicas().stream().map(node -> new Replica(content.table(), segment, node))));
    }

    private static Stream<StoredView> views(CatalogState state) {
        return state.views().values().stream().filter(view -> view.function().isEmpty());
    }

    private static String keyText(Table table, List<Integer> key) {
        return key.stream().map(ordinal -> table.columns().get(ordinal).name()).collect(Collectors.joining(", "));
    }
}
