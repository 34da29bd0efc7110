package dev.tideline.catalog.state;

import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Snapshot;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The whole catalog after some number of commands. Immutable, and shares most of itself with the state before. */
public final class CatalogState {
    public static final CatalogState EMPTY = new CatalogState(
            0,
            0,
            0,
            List.of(),
            Tables.EMPTY,
            TreePMap.empty(),
            TreePMap.empty(),
            LoadIds.EMPTY,
            SavedLoads.EMPTY,
            Views.EMPTY,
            Users.NONE,
            Registry.EMPTY,
            SettledMembers.NONE,
            Sources.NONE,
            AuditProgress.NONE);

    /** A state, the outcome of the command that led to it, and what that deleted, inserted and dropped. */
    public record Step(
            CatalogState state,
            Outcome outcome,
            List<Deletion> deletions,
            List<Insertion> insertions,
            List<RecentDrops.Drop> drops) {}

    private final long identity;
    private final long version;
    private final long clockMillis;
    private final MemberList members;
    private final PSortedMap<String, byte[]> aggregates;
    private final PSortedMap<Long, Upload> uploads;
    final Tables tables;
    final Views views;
    private final Users users;
    final Registry registry;
    final LoadIds loads;
    final SavedLoads savedLoads;
    final SettledMembers settled;
    private final Sources sources;
    private final AuditProgress audited;

    private volatile Snapshot snapshot;

    CatalogState(
            long identity,
            long version,
            long clockMillis,
            List<Member> members,
            Tables tables,
            PSortedMap<String, byte[]> aggregates,
            PSortedMap<Long, Upload> uploads,
            LoadIds loads,
            SavedLoads savedLoads,
            Views views,
            Users users,
            Registry registry,
            SettledMembers settled,
            Sources sources,
            AuditProgress audited) {
        this.identity = identity;
        this.version = version;
        this.clockMillis = clockMillis;
        this.members = MemberList.of(members);
        this.tables = tables;
        this.aggregates = aggregates;
        this.uploads = uploads;
        this.loads = loads;
        this.savedLoads = savedLoads;
        this.views = views;
        this.users = users;
        this.registry = registry;
        this.settled = settled;
        this.sources = sources;
        this.audited = audited;
    }

    /** The next version. The same on every node, since it depends on nothing but its arguments. */
    public Step apply(Command command, long clockMillis) {
        return CommandRules.apply(this, command, clockMillis);
    }

    /**
     * This state as a transaction sees it that has taken these steps, under the same version. The rules are those of the
     * commit, and throw what it would be refused with.
     */
    public CatalogState preview(List<TransactionStep> steps, Rights rights) {
        return preview(steps, rights, Optional.empty());
    }

    /** @param latest empty unless this state may be old. A definition then needs its rights there too. */
    public CatalogState preview(List<TransactionStep> steps, Rights rights, Optional<LatestGrants> latest) {
        return steps.isEmpty() ? this : CommandRules.preview(this, steps, rights, latest);
    }

    /** Drawn at the founding. It tells this catalog from any other that was founded at the same addresses. */
    public long identity() {
        return identity;
    }

    public long version() {
        return version;
    }

    /** Time for which the cluster has had a leader, up to the last command. Never faster than real time, whatever clocks say. */
    public long clockMillis() {
        return clockMillis;
    }

    /** The first version that AS OF may read, or the greatest long if none is kept. While any is, this only rises. */
    public long oldestKept() {
        return registry.past().isPresent()
                ? registry.past().get().marks().getFirst().version()
                : Long.MAX_VALUE;
    }

    public List<CatalogLock> locks() {
        return registry.locks();
    }

    /** When, by {@link #clockMillis}, a session last wrote to the table under LOCK TABLE. Each such commit raises it, from zero. */
    public long lastLockedWrite(long table) {
        return registry.lockedWrites().getOrDefault(table, 0L);
    }

    public AuditProgress audited() {
        return audited;
    }

    public Sources sources() {
        return sources;
    }

    public Restoration restoration() {
        return registry.restoration().orElse(Restoration.NONE);
    }

    /** Indexed by number. */
    public List<Member> members() {
        return members;
    }

    public List<Integer> voters() {
        return members.voters();
    }

    public Snapshot snapshot() {
        if (snapshot == null) {
            Map<String, TableSnapshot> byName = new HashMap<>();
            tables.byId().values().forEach(stored -> byName.put(stored.table().name(), stored.snapshot()));
            snapshot = new Snapshot(version, Collections.unmodifiableMap(byName));
        }
        return snapshot;
    }

    public Optional<TableSnapshot> table(String name) {
        return Optional.ofNullable(tables.ids().get(name)).flatMap(this::table);
    }

    public Optional<TableSnapshot> table(long id) {
        return Optional.ofNullable(tables.byId().get(id)).map(StoredTable::snapshot);
    }

    public Optional<Segment> segment(long id) {
        return Optional.ofNullable(tables.segment(id));
    }

    /** Those of them that the table has, by id. */
    public Map<Long, Segment> segments(long table, List<Long> ids) {
        return tables.byId().get(table) instanceof StoredTable stored ? stored.segments(ids) : Map.of();
    }

    public boolean lists(long table, long segment) {
        return tables.byId().get(table) instanceof StoredTable stored && stored.has(segment);
    }

    public Optional<Details.Retention> retention(Table table) {
        return directory()
                .relation(table.name())
                .filter(relation -> !directory().isDropped(relation.id()))
                .flatMap(relation -> directory().details(relation).retention());
    }

    /** What CREATE AGGREGATE has saved, by name. */
    public PSortedMap<String, byte[]> aggregates() {
        return aggregates;
    }

    public Map<String, StoredView> views() {
        return views.byName();
    }

    public Directory directory() {
        return new Directory(tables, views, registry, users);
    }

    /** Whether the users, grants, schemas, views and aggregates of another state are surely the same. It is free. */
    @SuppressWarnings("ReferenceEquality")
    public boolean sharesDefinitionsWith(CatalogState other) {
        return users == other.users
                && registry.sharesDefinitionsWith(other.registry)
                && views == other.views
                && aggregates == other.aggregates;
    }

    public Users users() {
        return users;
    }

    /** The uploads that may still commit, by id. */
    public PSortedMap<Long, Upload> uploads() {
        return uploads;
    }

    /** Whether an upload has committed, expired or been aborted. Sound on a stale state too, which says no. */
    public boolean hasEnded(long upload) {
        return (upload <= version && !uploads.containsKey(upload)) || hasExpired(upload);
    }

    public boolean hasExpired(long upload) {
        return uploads.get(upload) instanceof Upload listed && listed.hasExpired();
    }

    /** Whether no transaction under this load id can change anything. */
    public boolean isLoadIdTaken(String id) {
        return savedLoads.fingerprintOf(id).isPresent() || EarlierIds.isTaken(id, this);
    }

    /** Throws what a commit would be refused with, if 63e37806 or an earlier release has saved a load under its id. */
    public void requireFreeOfOldest(LoadClaim claim) {
        EarlierIds.requireFreeOfOldest(claim, this);
    }

    public boolean hasLoad(String loadId) {
        return loads.contains(loadId);
    }
}
