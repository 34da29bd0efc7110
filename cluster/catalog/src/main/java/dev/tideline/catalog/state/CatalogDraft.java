package dev.tideline.catalog.state;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.pcollections.PSortedMap;

/** The next version of the catalog, while the rules of one command change it. A {@link Refusal} discards it. */
final class CatalogDraft {
    static final Duration LOAD_IDS_KEPT = Duration.ofDays(8);

    /** Also the id of any upload that this command makes. */
    final long version;

    final long clockMillis;
    final List<Deletion> deletions = new ArrayList<>();
    final List<Insertion> insertions = new ArrayList<>();
    private final List<RecentDrops.Drop> drops = new ArrayList<>();
    long identity;
    List<Member> members;
    Tables tables;
    Views views;
    Users users;
    Registry registry;
    PSortedMap<String, byte[]> aggregates;
    PSortedMap<Long, Upload> uploads;
    LoadIds loads;
    SavedLoads savedLoads;
    SettledMembers settled;
    Sources sources;
    AuditProgress audited;

    /** Whose command it is. The cluster's own commands are as the operator's of an earlier release. */
    Rights rights = Rights.OPERATOR;

    /** Only for a preview on an old snapshot. */
    Optional<LatestGrants> latest = Optional.empty();

    /** Premises that held for the previous member of this shared commit. No member can change what they are about. */
    final List<Premise> heldForMembers = new ArrayList<>();

    /** Whether it saves several transactions. */
    boolean isShared;

    CatalogDraft(CatalogState before, long version, long clockMillis) {
        this.version = version;
        this.clockMillis = Math.max(before.clockMillis(), clockMillis);
        this.identity = before.identity();
        this.members = before.members();
        this.tables = before.tables;
        this.views = before.views;
        this.users = before.users();
        this.registry = before.registry;
        this.aggregates = before.aggregates();
        this.uploads = before.uploads();
        this.settled = before.settled;
        this.sources = before.sources();
        this.audited = before.audited();
        this.loads = before.loads.forgetBefore(this.clockMillis - LOAD_IDS_KEPT.toMillis());
        this.savedLoads = before.savedLoads.forgetBefore(this.clockMillis - LOAD_IDS_KEPT.toMillis());
    }

    CatalogState.Step finish(Outcome outcome) {
        CatalogState after = state();
        if (!deletions.isEmpty()) {
            insertions.replaceAll(insertion -> insertion.survivingIn(after, isShared));
        }
        return new CatalogState.Step(after, outcome, deletions, insertions, drops);
    }

    CatalogState state() {
        return new CatalogState(
                identity,
                version,
                clockMillis,
                members,
                tables,
                aggregates,
                uploads,
                loads,
                savedLoads,
                views,
                users,
                registry,
                settled,
                sources,
                audited);
    }

    /** For a table, a user or any other object that this command makes. */
    long newId() {
        return version + registry.restoration().orElse(Restoration.NONE).idBase();
    }

    Directory directory() {
        return new Directory(tables, views, registry, users);
    }

    PastRules pastRules() {
        return new PastRules(directory(), version, clockMillis);
    }

    void adopt(Directory after) {
        loads = loads.following(tables, after.tables);
        tables = after.tables;
        registry = after.registry;
        setViews(after.views);
    }

    /** The details and the stored rows of any that are gone go too. */
    void setViews(Views after) {
        if (after.byName().size() < views.byName().size()) {
            Set<Long> gone =
                    views.byName().values().stream().map(StoredView::id).collect(Collectors.toSet());
            after.byName().values().forEach(view -> gone.remove(view.id()));
            for (StoredView view : views.byName().values()) {
                Long rows = view.table().map(tables.ids()::get).orElse(null);
                if (gone.contains(view.id())) {
                    noteDrop(CatalogObject.of(view));
                }
                if (gone.contains(view.id()) && rows != null) {
                    tables = tables.drop(rows);
                    gone.add(rows);
                }
            }
            registry = registry.without(gone);
        }
        views = after;
    }

    /** Call just before it. */
    void noteDrop(CatalogObject object) {
        if (!object.isTemporary()) {
            drops.add(RecentDrops.Drop.of(object, directory()));
        }
    }

    Outcome saved(long id) {
        return new Outcome.Saved(version, id, false);
    }
}
