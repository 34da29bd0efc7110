package dev.tideline.server.system;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.LatestGrants;
import dev.tideline.catalog.state.LookupListener;
import dev.tideline.catalog.state.NameLookup;
import dev.tideline.catalog.state.Permissions;
import dev.tideline.catalog.state.RecentDrops;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.SearchPath;
import dev.tideline.server.access.TemporarySchemaNames;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog as one session sees it. It asks for the state only when it must, since that takes a snapshot. For one thread. */
public final class Viewer implements Supplier<CatalogState> {
    private final StateSource state;
    private final Account account;
    private final SearchPath path;
    private final LookupListener listener;
    private final Optional<LatestGrants> latest;
    private @Nullable CatalogState known;
    private @Nullable Permissions permissions;

    private final Supplier<Map<String, String>> settings;
    private @Nullable CatalogFacts facts;
    private @Nullable VisibleObjects objects;

    public Viewer(StateSource state, Account account, SearchPath path, Supplier<Map<String, String>> settings) {
        this(state, account, path, settings, LookupListener.NONE, Optional.empty());
    }

    private Viewer(
            StateSource state,
            Account account,
            SearchPath path,
            Supplier<Map<String, String>> settings,
            LookupListener listener,
            Optional<LatestGrants> latest) {
        this.listener = listener;
        this.latest = latest;
        this.settings = settings;
        this.state = state;
        this.account = account;
        this.path = path;
    }

    @Override
    public CatalogState get() {
        return state.get();
    }

    /** The same, for a state that may be older than the statement. */
    public Viewer limitedBy(LatestGrants grants) {
        return new Viewer(state, account, path, settings, listener, Optional.of(grants));
    }

    /** The same, with another to hear of all that is looked up in its {@link #directory}. */
    public Viewer heardBy(LookupListener other) {
        return other.equals(listener) ? this : new Viewer(state, account, path, settings, other, latest);
    }

    /** The same session, before a past state. What a name meant then cannot change, but the user needs the rights now too. */
    public Viewer asOf(CatalogState past) {
        Directory now = latest.map(LatestGrants::now).orElseGet(() -> get().directory());
        return new Viewer(
                () -> past,
                account,
                path,
                settings,
                listener.onlyPrivileges(),
                Optional.of(new LatestGrants(past.directory(), now, RecentDrops.NONE)));
    }

    /** Empty if what this sees is as new as the statement. */
    public Optional<LatestGrants> latest() {
        return latest;
    }

    /** Whether it has been dropped since the state that this sees. */
    public boolean isGone(CatalogObject object) {
        return latest.filter(grants -> grants.isGone(object)).isPresent();
    }

    /** What CREATE AGGREGATE has saved under a name. */
    public Optional<SavedAggregate> aggregate(String name) {
        listener.names().accept(new NameLookup(NameLookup.Kind.AGGREGATE, name));
        return Optional.ofNullable(get().aggregates().get(name)).map(SavedAggregate::decode);
    }

    /** The same session, with another user's rights. */
    public Viewer of(Account other) {
        return new Viewer(state, other, path, settings, listener, latest);
    }

    public Account account() {
        return account;
    }

    public Directory directory() {
        return get().directory().forStatement(listener, latest);
    }

    public Permissions permissions() {
        CatalogState now = get();
        if (permissions == null || !now.equals(known)) {
            known = now;
            permissions = directory().permissionsOf(account.id());
        }
        return permissions;
    }

    public CatalogFacts facts() {
        if (facts == null) {
            facts = new CatalogFacts(heardBy(LookupListener.NONE));
        }
        return facts;
    }

    /** As they were when the statement first asked. */
    VisibleObjects objects() {
        if (objects == null) {
            objects = new VisibleObjects(this);
        }
        return objects;
    }

    Map<String, String> settings() {
        return settings.get();
    }

    /** The schemas of the search path that exist and may be used. */
    List<String> searchPath(boolean withImplicit) {
        return withImplicit
                ? path.searched(this::ownSchema, this::mayUse)
                : path.usable(this::ownSchema, this::mayUse)
                        .flatMap(schema ->
                                schema.equals(RelationName.TEMPORARY) ? path.temporary().stream() : Stream.of(schema))
                        .toList();
    }

    /** Where a new table goes unless its name has a schema. It may be pg_temp, or one that takes no tables. */
    public Optional<String> currentSchema() {
        return path.usable(this::ownSchema, this::mayUse).findFirst();
    }

    /**
     * The table, view or built-in relation that a name means, if there is one. A user's relation that is named like one of
     * pg_catalog's is the older of the two, and keeps the name unless the search path itself puts pg_catalog first.
     */
    public Optional<RelationName> resolve(String written) {
        Optional<RelationName> found = search(written);
        found.filter(name -> !SearchPath.BUILT_IN.contains(name.schema()))
                .flatMap(name -> directory().relation(name.key()))
                .ifPresent(relation -> permissions().requireUsageFor(relation));
        return found;
    }

    private Optional<RelationName> search(String written) {
        if (written.contains(".")) {
            return qualified(RelationName.of(written)).filter(this::exists);
        }
        RelationName builtIn = new RelationName(SearchPath.CATALOG, written);
        if (exists(builtIn)
                && !state.hidesBuiltIn(
                        seen -> hasLostTemporaryTables(seen) || hasInAnySchema(seen.directory(), written))) {
            return Optional.of(builtIn);
        }
        return searched().stream()
                .filter(schema ->
                        !schema.equals(SearchPath.CATALOG) || path.listed().contains(schema))
                .map(schema -> new RelationName(schema, written))
                .filter(this::exists)
                .findFirst()
                .or(() -> Optional.of(builtIn).filter(this::exists));
    }

    private static boolean hasInAnySchema(Directory directory, String name) {
        return directory
                .schemas()
                .anyMatch(schema -> directory
                        .relation(new RelationName(schema.name(), name).key())
                        .isPresent());
    }

    /** Whether a user's aggregate had this name before a built-in function got it. */
    public boolean hidesFunction(String name) {
        return state.hidesBuiltIn(seen -> seen.aggregates().containsKey(name));
    }

    /** The users' functions that a name means. One hides those with its types further along the search path. */
    public List<StoredView> functions(String written) {
        Map<String, StoredView> byTypes = new LinkedHashMap<>();
        for (String schema : schemasOf(written)) {
            for (StoredView function : directory()
                    .functions(new RelationName(schema, RelationName.of(written).name()))) {
                byTypes.putIfAbsent(RelationName.of(function.name()).name(), function);
            }
        }
        byTypes.values()
                .forEach(function -> permissions()
                        .requireUsageFor(directory().relation(function.name()).orElseThrow()));
        return List.copyOf(byTypes.values());
    }

    /** The schemas in which to look for an object of this name, in order. */
    public List<String> schemasOf(String written) {
        return written.contains(".")
                ? qualified(RelationName.of(written)).map(RelationName::schema).stream()
                        .toList()
                : searched();
    }

    private List<String> searched() {
        requireTemporaryTables();
        return path.searched(this::ownSchema, this::mayUse);
    }

    /** Only for a name that could mean one of them, since this takes the snapshot. */
    private void requireTemporaryTables() {
        path.temporary().ifPresent(schema -> TemporarySchemaNames.requireKept(schema, get()));
    }

    private boolean hasLostTemporaryTables(CatalogState seen) {
        return path.temporary()
                .filter(schema -> TemporarySchemaNames.isLost(schema, seen))
                .isPresent();
    }

    /** Whether a system table may tell of this table or view. */
    boolean knows(String key) {
        return directory().relation(key).filter(permissions()::knows).isPresent();
    }

    /** Whether it may also tell how many rows that has. */
    boolean knowsSizeOf(String key) {
        return directory().relation(key).filter(permissions()::knowsSizeOf).isPresent();
    }

    /** Whether the session would rather fail than miss rows, as a dump would. */
    public boolean refusesPolicies() {
        return "off".equals(settings().get("row_security"));
    }

    /** Whether it is in a temporary schema of some other session, or holds a materialized view's rows. */
    public boolean isForeign(RelationName name) {
        return name.holdsViewRows() || (name.isTemporary() && !path.temporary().equals(Optional.of(name.schema())));
    }

    /** Whether the search path is empty, as pg_dump makes it to get definitions that mean the same anywhere. */
    boolean isDumping() {
        return path.listed().stream().allMatch(String::isEmpty);
    }

    Optional<String> temporarySchema() {
        return path.temporary();
    }

    private Optional<RelationName> qualified(RelationName name) {
        if (name.isTemporary()) {
            requireTemporaryTables();
        }
        if (name.schema().equals(RelationName.TEMPORARY)) {
            return path.temporary().map(schema -> new RelationName(schema, name.name()));
        }
        if (name.holdsViewRows()) {
            return Optional.of(name).filter(_ -> account.isUnattended());
        }
        if (isForeign(name)) {
            throw SqlException.notSupported("Using the temporary tables of other sessions");
        }
        if (!SearchPath.BUILT_IN.contains(name.schema())) {
            directory().schema(name.schema()).ifPresent(schema -> permissions().require(Privilege.USAGE, schema));
        }
        return Optional.of(name);
    }

    private boolean exists(RelationName name) {
        return SearchPath.BUILT_IN.contains(name.schema())
                ? BuiltInNames.named(name).isPresent()
                : directory()
                        .relation(name.key())
                        .filter(found -> found.kind() != CatalogObject.Kind.FUNCTION)
                        .isPresent();
    }

    /** Anyone may have made a schema of the user's name before there was such a user, so its owner decides. */
    private Optional<String> ownSchema() {
        Directory directory = directory();
        return directory
                .schema(account.name())
                .filter(schema -> directory
                        .permissionsOf(directory.details(schema).owner())
                        .actsAs(account.id()))
                .map(_ -> account.name());
    }

    private boolean mayUse(String schema) {
        return directory()
                .schema(schema)
                .filter(found -> permissions().has(Privilege.USAGE, found))
                .isPresent();
    }
}
