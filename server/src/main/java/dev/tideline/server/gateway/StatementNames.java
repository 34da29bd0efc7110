package dev.tideline.server.gateway;

import dev.tideline.catalog.state.CatalogObject;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Details;
import dev.tideline.catalog.state.Directory;
import dev.tideline.catalog.state.FileLocation;
import dev.tideline.catalog.state.ForeignFiles;
import dev.tideline.catalog.state.FunctionHead;
import dev.tideline.catalog.state.Grantees;
import dev.tideline.catalog.state.Materialization;
import dev.tideline.catalog.state.Permissions;
import dev.tideline.catalog.state.Policy;
import dev.tideline.catalog.state.Safeguards;
import dev.tideline.catalog.state.StoredEnum;
import dev.tideline.catalog.state.StoredView;
import dev.tideline.catalog.state.User;
import dev.tideline.catalog.state.ViewSource;
import dev.tideline.columns.EnumLabels;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Zone;
import dev.tideline.columns.table.PastPoint;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.RelationName;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.plan.source.FileSource;
import dev.tideline.server.access.SearchPath;
import dev.tideline.server.system.AuditTable;
import dev.tideline.server.system.BuiltInNames;
import dev.tideline.server.system.CatalogRoutines;
import dev.tideline.server.system.IdentitySequence;
import dev.tideline.server.system.NameConstants;
import dev.tideline.server.system.StoredFunctions;
import dev.tideline.server.system.StoredViews;
import dev.tideline.server.system.SystemTables;
import dev.tideline.server.system.ViewNames;
import dev.tideline.server.system.Viewer;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.Planner;
import dev.tideline.sql.bind.Access;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.bind.SqlFunction;
import java.lang.annotation.Target;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What the names in one statement mean, by its session's search path, and whether its user may use them so. */
final class StatementNames implements Namespace {
    private final Viewer viewer;
    /** Itself, except under AS OF. */
    private final StatementNames present;

    private final Map<Long, StoredView> materialized = new LinkedHashMap<>();

    private final Set<CatalogObject> foreignTables = new HashSet<>();
    private final PastTables past;
    private final Consumer<String> onRelation;
    private final Consumer<CatalogObject> onRead;
    private final List<StatementNames> earlier = new ArrayList<>();

    /** The ids of the tables beneath views that may hide rows, and of those among all that the user may read anyway. */
    private final Set<Long> filteredTables = new HashSet<>();

    private final Set<Long> readableTables = new HashSet<>();

    /** The ids of those of which a policy hides rows from the user. */
    private final Set<Long> tablesUnderPolicies = new HashSet<>();

    /** By their keys. */
    private final Set<String> writtenTables = new HashSet<>();

    private final Set<String> readByVolatileFunctions = new HashSet<>();

    private boolean readsForOwner;
    private boolean opensOthersView;
    private boolean hasPolicyThatReads;
    private boolean hidesByAJoin;
    private boolean isDefining;

    /**
     * @param onRelation is told of each table or view that the statement reaches, before any privilege is asked for
     * @param onRead is told of each whose present rows it reads, once that is allowed
     */
    StatementNames(Viewer viewer, PastTables past, Consumer<String> onRelation, Consumer<CatalogObject> onRead) {
        this(viewer, Optional.empty(), past, onRelation, onRead);
    }

    private StatementNames(
            Viewer viewer,
            Optional<StatementNames> present,
            PastTables past,
            Consumer<String> onRelation,
            Consumer<CatalogObject> onRead) {
        this.onRelation = onRelation;
        this.onRead = onRead;
        this.present = present.orElse(this);
        this.past = past;
        this.viewer = viewer;
    }

    Viewer viewer() {
        return viewer;
    }

    /** Binds a definition, which is not run, and so may name a materialized view that has no rows yet. */
    <T> T defining(Supplier<T> binding) {
        isDefining = true;
        try {
            return binding.get();
        } finally {
            isDefining = false;
        }
    }

    /** Of all that the statement has reached so far. */
    Visibility visibility() {
        Set<Long> withheld = new HashSet<>(readsForOwner ? filteredTables : Set.of());
        withheld.removeAll(readableTables);
        withheld.addAll(tablesUnderPolicies);
        return earlier.stream()
                .map(StatementNames::visibility)
                .reduce(
                        new Visibility(withheld, readsForOwner || !tablesUnderPolicies.isEmpty(), opensOthersView),
                        Visibility::and);
    }

    /** Whether a policy goes by the rows of some table. */
    boolean hasPolicyThatReads() {
        return hasPolicyThatReads;
    }

    /** Whether a view that hides rows has several scans, of which one may say what is hidden in another. */
    boolean hidesByAJoin() {
        return hidesByAJoin;
    }

    /** The materialized views that the statement has reached. */
    List<StoredView> materializedViews() {
        return List.copyOf(materialized.values());
    }

    /** A view's query, even if its rows are stored. The caller checks that the user may have it run. */
    View queryOf(StoredView view) {
        CatalogObject relation = viewer.directory().relation(view.name()).orElseThrow();
        return expand(
                view,
                relation,
                ViewNames.asItIs(view.name(), relation, viewer.directory()),
                List.of(viewer.permissions()));
    }

    @Override
    public Optional<Found> find(String written) {
        return viewer.resolve(written)
                .flatMap(name -> BuiltInNames.named(name)
                        .or(() -> viewer.directory()
                                .relation(name.key())
                                .map(relation -> read(
                                        relation,
                                        ViewNames.asItIs(written, relation, viewer.directory()),
                                        viewer.permissions(),
                                        List.of(viewer.permissions())))))
                .or(() -> IdentitySequence.find(written, viewer).map(this::read));
    }

    private Found read(IdentitySequence sequence) {
        if (isDefining) {
            throw SqlException.notSupported("A sequence in a view, a function or a policy");
        }
        onRelation.accept(sequence.table().name());
        return sequence.asView(viewer, this);
    }

    /** A user has only its own rows of the audit trail. */
    @Override
    public void checkScan(Scanned table) {
        if (table.name().equals(AuditTable.NAME)) {
            onRelation.accept(AuditTable.NAME);
            viewer.get()
                    .table(AuditTable.STORED)
                    .filter(_ -> !viewer.permissions().has(User.Role.ADMIN))
                    .ifPresent(stored -> tablesUnderPolicies.add(stored.table().id()));
        }
    }

    @Override
    public boolean hidesFunction(String name) {
        return viewer.hidesFunction(name);
    }

    @Override
    public List<SqlFunction> functions(String written) {
        return viewer.functions(written).stream()
                .map(function -> call(function, List.of(viewer.permissions()), () -> {}))
                .toList();
    }

    /** For the audit trail. */
    void noteNamed(String key) {
        onRelation.accept(key);
    }

    /** The user needs the privileges both then and now. */
    @Override
    public Namespace asOf(PastPoint point) {
        return past.at(point, state -> {
            StatementNames then =
                    new StatementNames(viewer.asOf(state), Optional.of(present), past, onRelation, _ -> {});
            earlier.add(then);
            return written -> {
                then.viewer
                        .resolve(written)
                        .flatMap(name -> state.directory().relation(name.key()))
                        .filter(then.viewer::isGone)
                        .ifPresent(relation -> {
                            throw new SqlException(
                                    SqlState.UNDEFINED_TABLE, relation + " has been dropped, and its grants with it");
                        });
                return then.find(written);
            };
        });
    }

    @Override
    public Target target(String written, Privilege needed) {
        CatalogObject table = table(written, needed);
        Map<Integer, Default> defaults = new HashMap<>();
        viewer.directory()
                .details(table)
                .defaults()
                .forEach((ordinal, saved) -> defaults.put(
                        ordinal,
                        new Default(NameConstants.respelled(saved, viewer.get()), Zone.ofSaved(saved.timeZone()))));
        return new Target(
                viewer.directory().definition(table),
                defaults,
                access(table, viewer.permissions(), List.of(viewer.permissions())));
    }

    /** A table into which rows are loaded, with no query that could try a policy on them. */
    Target targetOfCopy(String written, List<Integer> columns) {
        Target target = target(written, Privilege.INSERT);
        columns.forEach(column -> target.access().require(Privilege.INSERT, column));
        if (viewer.permissions().isUnderPolicies(existing(written))) {
            throw new SqlException(
                    SqlState.NOT_SUPPORTED,
                    "COPY FROM not supported with row-level security. Load a temporary table, and INSERT from that.");
        }
        return target;
    }

    /** For a column whose values are drawn only after the policies have been tried on its rows. */
    void requireUntested(Table table, int column) {
        CatalogObject object = CatalogObject.of(table);
        boolean isTested = Stream.concat(
                        Stream.of(viewer.directory().details(object)),
                        viewer.latest().flatMap(latest -> latest.details(object)).stream())
                .flatMap(details -> viewer.permissions().policiesIn(details, object).orElse(List.of()).stream())
                .filter(policy -> policy.covers(Privilege.INSERT) || policy.covers(Privilege.SELECT))
                .flatMap(Policy::conditions)
                .flatMap(condition -> condition.sources().getFirst().columns().stream())
                .anyMatch(read -> read.ordinal() == column && read.readAs().isPresent());
        if (isTested) {
            throw SqlException.notSupported("Drawing a value of the identity column \"%s\", which a policy reads,"
                    .formatted(table.column(column).name()));
        }
    }

    /** A table to write to. A privilege on one column will do, so the statement must also ask of its {@link #target}. */
    TableSnapshot content(String written, Privilege needed) {
        long id = table(written, needed).id();
        return viewer.get().table(id).orElseThrow();
    }

    @Override
    public Optional<String> sessionUser() {
        return Optional.of(viewer.account().login().name());
    }

    @Override
    public Optional<String> currentSchema() {
        return viewer.currentSchema();
    }

    @Override
    public boolean hasAny(String user, String written, List<Privilege> privileges) {
        Permissions theirs = viewer.directory().permissionsOf(grantee(user));
        boolean ofSchema = privileges.getFirst().isForSchemas();
        if (ofSchema ? SearchPath.BUILT_IN.contains(written) : isBuiltIn(written)) {
            return privileges.contains(ofSchema ? Privilege.USAGE : Privilege.SELECT);
        }
        CatalogObject object = ofSchema ? viewer.directory().existingSchema(written) : existing(written);
        return privileges.stream().anyMatch(privilege -> theirs.has(privilege, object));
    }

    @Override
    public Optional<EnumLabels> enumNamed(String name) {
        return viewer.directory().enumNamed(name).map(StoredEnum::type);
    }

    @Override
    public List<Routine> routines(String name) {
        return CatalogRoutines.named(name);
    }

    @Override
    public Map<String, String> facts(String subject) {
        return viewer.facts().about(subject);
    }

    /** One of {@link Grantees}, by a name that a statement gives. */
    long grantee(String name) {
        if (name.equals(ObjectStatement.SESSION_USER)) {
            return viewer.account().login().id();
        }
        return name.equals(ObjectStatement.CURRENT_USER)
                ? viewer.account().id()
                : viewer.directory()
                        .grantee(name)
                        .orElseThrow(() ->
                                new SqlException(SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist"));
    }

    /** A table or a view to alter, drop or grant. Without one it fails, unless {@code mayBeMissing}. */
    Optional<CatalogObject> relation(String written, boolean mayBeMissing) {
        if (isBuiltIn(written)) {
            throw new SqlException(SqlState.NO_PRIVILEGE, "permission denied: \"" + written + "\" is a system catalog");
        }
        Optional<CatalogObject> found =
                viewer.resolve(written).flatMap(name -> viewer.directory().relation(name.key()));
        found.map(CatalogObject::name).ifPresent(onRelation);
        if (found.isEmpty() && !mayBeMissing) {
            RelationName name = RelationName.of(written);
            if (!name.isTemporary() && !SearchPath.BUILT_IN.contains(name.schema())) {
                viewer.directory().existingSchema(name.schema());
            }
            throw Namespace.undefined(written);
        }
        return found;
    }

    CatalogObject existing(String written) {
        return relation(written, false).orElseThrow();
    }

    /** The keys of the relations that a DROP names. */
    List<String> keys(List<String> written, boolean ifExists) {
        return written.stream()
                .flatMap(name -> relation(name, ifExists).stream())
                .map(CatalogObject::name)
                .toList();
    }

    /** Where a new table or view goes. A temporary one is in pg_temp, which the session must still name. */
    RelationName placeFor(String written) {
        RelationName name = written.contains(".")
                ? RelationName.of(written)
                : new RelationName(
                        viewer.currentSchema()
                                .orElseThrow(() -> new SqlException(
                                        SqlState.UNDEFINED_SCHEMA, "no schema has been selected to create in")),
                        written);
        if (SearchPath.BUILT_IN.contains(name.schema())
                || (viewer.isForeign(name) && !name.schema().equals(RelationName.TEMPORARY))) {
            throw new SqlException(SqlState.NO_PRIVILEGE, "permission denied to create \"" + name.qualified() + "\"");
        }
        if (BuiltInNames.named(new RelationName(SearchPath.CATALOG, name.name()))
                .isPresent()) {
            throw SqlException.notSupported("A relation named like the catalog's \"" + name.name() + "\"");
        }
        onRelation.accept(name.key());
        return name;
    }

    /** What the names in the text of a new view, policy or function are to mean from now on. */
    List<ViewSource> sources(Planner.ViewDescription checked) {
        List<ViewSource> sources = new ArrayList<>();
        checked.relations().forEach((written, read) -> sources.add(source(written, read)));
        checked.functions()
                .forEach((written, keys) -> keys.forEach(key -> sources.add(new ViewSource(
                        FunctionHead.prefixOf(written),
                        key,
                        viewer.directory().relation(key).orElseThrow().id(),
                        List.of()))));
        return List.copyOf(sources);
    }

    private ViewSource source(String written, Set<Integer> positionsRead) {
        if (!past.isEmpty()) {
            throw SqlException.notSupported("AS OF in a view");
        }
        RelationName name = viewer.resolve(written).orElseThrow();
        return switch (BuiltInNames.named(name).orElse(null)) {
            case Guarded _ -> throw new IllegalStateException("The system's relations have no policies");
            case Scanned system -> ViewSource.of(written, ViewSource.BUILT_IN, system.table(), _ -> false);
            case View _ ->
                SystemTables.find(name.key())
                        .map(shape -> ViewSource.of(written, ViewSource.BUILT_IN, shape, _ -> false))
                        .orElseGet(() -> new ViewSource(written, name.key(), ViewSource.BUILT_IN, List.of()));
            case null -> {
                CatalogObject relation = existing(written);
                yield ViewSource.of(
                        written, relation.id(), viewer.directory().definition(relation), positionsRead::contains);
            }
        };
    }

    private boolean isBuiltIn(String written) {
        return viewer.resolve(written)
                .filter(name -> SearchPath.BUILT_IN.contains(name.schema()))
                .isPresent();
    }

    private CatalogObject table(String written, Privilege needed) {
        String key = viewer.resolve(written)
                .orElseThrow(() -> Namespace.undefined(written))
                .key();
        CatalogObject table = viewer.directory()
                .relation(key)
                .filter(relation -> relation.kind() == CatalogObject.Kind.TABLE)
                .orElseThrow(() -> SqlException.notSupported("Writing to a system table or a view"));
        onRelation.accept(key);
        viewer.permissions().require(needed, table, Safeguards.ANY_COLUMN);
        writtenTables.add(key);
        requireNoVolatileReadOfWrites();
        if (viewer.directory().details(table).files().isPresent()) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "cannot change the rows of foreign " + table);
        }
        return table;
    }

    /** As much of a relation as this user may read: the statement's, or the owner of a view. */
    private Found read(CatalogObject relation, ViewSource seenAs, Permissions user, List<Permissions> readers) {
        onRelation.accept(relation.name());
        user.require(Privilege.SELECT, relation, Safeguards.ANY_COLUMN);
        onRead.accept(relation);
        Found found = open(relation, seenAs, readers);
        RelationAccess access = access(relation, user, readers);
        return access.hasPolicies() || !user.has(Privilege.SELECT, relation) ? new Guarded(found, access) : found;
    }

    /** As with a privilege, a row must be allowed both in the state that is read and now. */
    private RelationAccess access(CatalogObject relation, Permissions user, List<Permissions> readers) {
        List<RelationAccess.Policies> policies = new ArrayList<>();
        Details own = viewer.directory().details(relation);
        user.policiesIn(own, relation)
                .ifPresent(all -> policies.add(new RelationAccess.Policies(
                        all, stored -> condition(stored, relation, this, user.user(), readers))));
        // Under AS OF the same policy may now find other rows in the tables that it reads.
        viewer.latest()
                .flatMap(latest -> latest.details(relation))
                .or(() -> Optional.of(own).filter(_ -> isPast()))
                .flatMap(now -> user.policiesIn(now, relation))
                .ifPresent(all -> policies.add(new RelationAccess.Policies(
                        all, stored -> condition(stored, relation, present, user.user(), readers))));
        if (!policies.isEmpty() && viewer.refusesPolicies()) {
            throw new SqlException(
                    SqlState.NO_PRIVILEGE,
                    "query would be affected by row-level security policy for table \"%s\""
                            .formatted(RelationName.of(relation.name()).name()));
        }
        return new RelationAccess(user, relation, policies, scanned -> {
            if (viewer.permissions().isUnderPolicies(relation)
                    || !viewer.permissions().mayRead(relation)) {
                tablesUnderPolicies.add(scanned.id());
            }
        });
    }

    private boolean isPast() {
        return !present.equals(this);
    }

    /** As in PostgreSQL, a policy reads other tables with the rights of the user whom it is for. */
    private Access.Condition condition(
            StoredView stored, CatalogObject table, StatementNames when, long user, List<Permissions> readers) {
        Directory directory = when.viewer.directory();
        if (!when.isPast()) {
            when.viewer.latest().ifPresent(latest -> latest.requireUnreplaced(stored));
        }
        Namespace inside = new ViewNames(
                stored,
                directory,
                (read, source) -> {
                    hasPolicyThatReads = true;
                    return when.readFor(
                            directory.permissionsOf(user),
                            read,
                            ViewNames.withColumnsOf(directory.definition(read), source),
                            readers);
                },
                function -> when.call(function, readers, () -> hasPolicyThatReads = true));
        Table definition = viewer.directory().definition(table);
        ViewSource row = ViewNames.withColumnsOf(definition, stored.sources().getFirst());
        return new Access.Condition(
                StoredViews.ofPolicy(
                        stored,
                        table,
                        when.isPast() ? past.within(when.viewer.get(), inside) : inside,
                        when.viewer.get()),
                ViewNames.scanned(definition, row));
    }

    /** For the text of a view or a policy, whose user may be another than the statement's. */
    private Found readFor(Permissions user, CatalogObject read, ViewSource source, List<Permissions> readers) {
        Found found = read(read, source, user, readers);
        Permissions own = viewer.permissions();
        if (!own.mayRead(read) || own.isUnderPolicies(read)) {
            readsForOwner = true;
            opensOthersView |= viewer.get().views().containsKey(read.name());
        } else if ((found instanceof Guarded guarded ? guarded.relation() : found) instanceof Scanned scanned) {
            readableTables.add(scanned.table().id());
        }
        return found;
    }

    /** A view or a foreign table reads with its owner's rights. */
    private Found open(CatalogObject relation, ViewSource seenAs, List<Permissions> readers) {
        CatalogState state = viewer.get();
        Directory directory = state.directory();
        StoredView view = state.views().get(relation.name());
        if (view == null) {
            Scanned table = ViewNames.scanned(directory.definition(relation), seenAs);
            Details details = directory.details(relation);
            ForeignFiles files = details.files().orElse(null);
            if (files == null) {
                return table;
            }
            FileLocation location = directory.location(files.location());
            require(details.owner(), Privilege.SELECT, location);
            viewer.latest().ifPresent(latest -> latest.requireOfNewOwner(relation, location));
            foreignTables.add(relation);
            return table.from(
                    new FileSource(files.location(), files.fields(), files.kind() != ForeignFiles.Kind.PARQUET));
        }
        Materialization how = view.materialization().orElse(null);
        if (how != null) {
            materialized.put(view.id(), view);
            if (!how.isFresh()) {
                if (isDefining && how.table().isEmpty()) {
                    return ViewNames.scanned(directory.definition(relation), seenAs);
                }
                TableSnapshot rows = how.table()
                        .flatMap(state::table)
                        .orElseThrow(() -> new SqlException(
                                SqlState.WRONG_STATE,
                                "materialized view \"%s\" has not been populated. Use REFRESH MATERIALIZED VIEW."
                                        .formatted(view.name())));
                return ViewNames.scanned(rows.table(), seenAs);
            }
        }
        return expand(view, relation, seenAs, readers);
    }

    /**
     * A view reads with its owner's rights.
     *
     * @param readers those whose conditions can reach it: the user, and the owners of the views around it, up to one that is opaque
     */
    private View expand(StoredView view, CatalogObject relation, ViewSource seenAs, List<Permissions> readers) {
        CatalogState state = viewer.get();
        Directory directory = state.directory();
        long ownerId = directory.details(relation).owner();
        if (view.materialization().filter(Materialization::isFresh).isPresent()
                && StoredFunctions.hasOthersQuery(view, ownerId, state)) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    ("The materialized view \"%s\" is always fresh, but another user's function now reads tables in it. "
                                    + "Drop it and create it again, and it will be stored.")
                            .formatted(view.name()));
        }
        // Beneath a materialized view the current user is its owner, so that is whom functions read for.
        boolean callsForOwner = view.materialization().isPresent()
                && readers.stream().anyMatch(reader -> !reader.actsAs(ownerId))
                && StoredFunctions.hasQuery(view, state);
        boolean isOpaque = callsForOwner
                || view.relations().stream()
                        .flatMap(name -> directory.relation(name).stream())
                        .filter(read -> read.kind() != CatalogObject.Kind.FUNCTION)
                        .anyMatch(read -> readers.stream()
                                .anyMatch(reader -> !reader.mayRead(read)
                                        || (reader.user() != ownerId && reader.isUnderPolicies(read))));
        List<Permissions> readersInside = new ArrayList<>(isOpaque ? List.of() : readers);
        Permissions ofOwner = viewer.directory().permissionsOf(ownerId);
        readersInside.add(ofOwner);
        Namespace inside = new ViewNames(
                view,
                directory,
                (read, source) -> {
                    viewer.latest().ifPresent(latest -> latest.requireOfNewOwner(relation, read));
                    return readFor(ofOwner, read, source, readersInside);
                },
                function -> call(function, readersInside, () -> {}));
        Consumer<List<Table>> onHidden = scanned -> {
            scanned.forEach(table -> filteredTables.add(table.id()));
            hidesByAJoin |= scanned.size() > 1;
        };
        Optional<Consumer<List<Table>>> opaque = Optional.of(onHidden).filter(_ -> isOpaque);
        Optional<Asker> owner = view.materialization()
                .map(how -> new Asker(
                        Grantees.name(directory.details(relation).owner(), state.users()),
                        how.isFresh() ? new FreshViewSession(view.name()) : this));
        return StoredViews.forPlanner(view, seenAs, inside, opaque, owner, state, present.viewer.get());
    }

    /** As in PostgreSQL, a function reads with the rights of the current user, even inside another's view. */
    private SqlFunction call(StoredView function, List<Permissions> readers, Runnable onRead) {
        Directory directory = viewer.directory();
        return StoredFunctions.forPlanner(
                function,
                user -> new ViewNames(
                        function,
                        directory,
                        (read, source) -> {
                            onRead.run();
                            if (function.function().orElseThrow().volatility().equals("volatile")) {
                                readByVolatileFunctions.addAll(
                                        StoredFunctions.relationsBeneath(function, viewer.get()));
                                requireNoVolatileReadOfWrites();
                            }
                            return readFor(permissionsOf(user), read, source, readers);
                        },
                        inner -> call(inner, readers, onRead)),
                viewer.get(),
                present.viewer.get());
    }

    /** In PostgreSQL it would see the rows that its own statement has written so far. */
    private void requireNoVolatileReadOfWrites() {
        if (!Collections.disjoint(writtenTables, readByVolatileFunctions)) {
            throw new SqlException(
                    SqlState.NOT_SUPPORTED,
                    "A VOLATILE function cannot read the table that its statement writes to. Declare it STABLE, and it sees the table as it was before the statement.");
        }
    }

    private Permissions permissionsOf(String user) {
        return user.equals(viewer.account().name())
                ? viewer.permissions()
                : viewer.directory().permissionsOf(grantee(user));
    }

    /** Those that the statement has named so far. */
    Set<CatalogObject> foreignTables() {
        return foreignTables;
    }

    void require(long user, Privilege needed, FileLocation location) {
        viewer.directory().permissionsOf(user).require(needed, location);
    }
}
