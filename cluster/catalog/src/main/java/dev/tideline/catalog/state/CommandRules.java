package dev.tideline.catalog.state;

import dev.tideline.catalog.state.Command.AbortUpload;
import dev.tideline.catalog.state.Command.BeginUpload;
import dev.tideline.catalog.state.Command.ChangeReplicas;
import dev.tideline.catalog.state.Command.ChangeVoter;
import dev.tideline.catalog.state.Command.CommitLoad;
import dev.tideline.catalog.state.Command.CreateAggregate;
import dev.tideline.catalog.state.Command.CreateAndLoad;
import dev.tideline.catalog.state.Command.CreateTable;
import dev.tideline.catalog.state.Command.DropAggregate;
import dev.tideline.catalog.state.Command.DropTable;
import dev.tideline.catalog.state.Command.Found;
import dev.tideline.catalog.state.Command.Join;
import dev.tideline.catalog.state.Command.Merge;
import dev.tideline.catalog.state.Command.MergeSegments;
import dev.tideline.catalog.state.Command.Nothing;
import dev.tideline.catalog.state.TransactionStep.Append;
import dev.tideline.catalog.state.TransactionStep.Define;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Segment;
import dev.tideline.columns.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;

/** What each command does. A rule throws a {@link Refusal}, which discards all that it had changed. */
final class CommandRules {
    private static final Duration LOAD_IDS_KEPT = Duration.ofDays(8);

    /** Also the id of any upload that this command makes. */
    private final long version;

    private final long clockMillis;
    private final List<Deletion> deletions = new ArrayList<>();
    private final List<Insertion> insertions = new ArrayList<>();
    private long identity;
    private List<Member> members;
    private Tables tables;
    private Views views;
    private Users users;
    private Registry registry;
    private PSortedMap<String, byte[]> aggregates;
    private PSortedMap<Long, Upload> uploads;
    private LoadIds loads;
    private SavedLoads savedLoads;

    /** Whose command it is. The cluster's own commands are as the operator's of an earlier release. */
    private Rights rights = Rights.OPERATOR;

    private CommandRules(CatalogState before, long version, long clockMillis) {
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
        this.loads = before.loads.forgetBefore(this.clockMillis - LOAD_IDS_KEPT.toMillis());
        this.savedLoads = before.savedLoads.forgetBefore(this.clockMillis - LOAD_IDS_KEPT.toMillis());
    }

    static CatalogState.Step apply(CatalogState before, Command command, long clockMillis) {
        long version = before.version() + 1;
        if (!(command instanceof Command.Together(List<Command> commands)) || commands == null) {
            return apply(before, command, version, clockMillis);
        }
        CatalogState state = new CommandRules(before, version, clockMillis).state();
        List<Outcome> outcomes = new ArrayList<>();
        List<Insertion> insertions = new ArrayList<>();
        for (Command each : commands) {
            CatalogState.Step step = apply(state, Command.Together.admits(each) ? each : command, version, clockMillis);
            state = step.state();
            outcomes.add(step.outcome());
            insertions.addAll(step.insertions());
        }
        return new CatalogState.Step(state, new Outcome.Each(outcomes), List.of(), insertions);
    }

    private static CatalogState.Step apply(CatalogState before, Command command, long version, long clockMillis) {
        try {
            WellFormed.check(command);
            if (command instanceof Command.OnBehalf(Rights asker, Command.Restore restore)) {
                asker.check(before);
                return restore(before, RestoreRules.content(restore, before), version, clockMillis);
            }
            CommandRules commandRules = new CommandRules(before, version, clockMillis);
            return commandRules.finish(commandRules.run(command));
        } catch (Refusal refusal) {
            return new CommandRules(before, version, clockMillis).finish(refusal.outcome());
        } catch (RuntimeException bug) {
            if (isThisNodesTrouble(bug)) {
                throw bug;
            }
            // A logged command is replayed for ever, so it must never stop a node. Should the bug be this node's alone,
            // its lineage will differ from the others'.
            String message = "a malformed command raised " + bug.getClass().getName();
            return new CommandRules(before, version, clockMillis)
                    .finish(new Outcome.Refused(SqlState.INTERNAL, message));
        }
    }

    /** It begins from the backup's state, so only what belongs to this cluster is named. */
    private static CatalogState.Step restore(
            CatalogState before, CatalogState content, long version, long clockMillis) {
        CommandRules rules = new CommandRules(content, version, content.clockMillis());
        rules.identity = before.identity();
        rules.members = before.members();
        rules.uploads = CatalogState.EMPTY.uploads();
        rules.views = content.views.withLossAt(version);
        rules.registry = content.registry.after(new Restoration(
                content.restoration().idBase() + content.version(),
                before.restoration().clockShiftMillis() + content.clockMillis() - clockMillis));
        Budget.of(rules.members).checkGrowth(before, rules.state());
        return rules.finish(rules.saved(0));
    }

    private static boolean isThisNodesTrouble(Throwable failure) {
        return failure instanceof VirtualMachineError
                || failure instanceof SqlException error
                        && (error.state() == SqlState.CANCELLED || error.state() == SqlState.RESOURCE_LIMIT)
                || failure.getCause() != null && isThisNodesTrouble(failure.getCause());
    }

    static CatalogState preview(CatalogState before, List<TransactionStep> steps, Rights rights) {
        CommandRules rules = new CommandRules(before, before.version(), before.clockMillis());
        rules.rights = rights;
        steps.forEach(rules::take);
        return rules.state();
    }

    private CatalogState.Step finish(Outcome outcome) {
        CatalogState after = state();
        if (!deletions.isEmpty()) {
            insertions.replaceAll(insertion -> insertion.survivingIn(after));
        }
        return new CatalogState.Step(after, outcome, deletions, insertions);
    }

    private CatalogState state() {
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
                registry);
    }

    private Outcome run(Command command) {
        return switch (command) {
            case Nothing _ -> {
                adopt(pastRules().advance());
                yield saved(0);
            }
            case CreateTable create -> saved(create(create, newId()));
            case DropTable(List<String> names, boolean ifExists, boolean cascade) -> drop(names, ifExists, cascade);
            case Command.DeclareScale declare -> {
                tables = tables.declareScale(declare);
                yield saved(0);
            }
            case Command.MarkOldDefinitions(long firstChained) -> {
                OldDefinitions old = new OldDefinitions(members);
                tables = old.marked(tables, firstChained);
                views = old.marked(views);
                yield saved(0);
            }
            case BeginUpload(int owner, boolean isLease) -> begin(owner, isLease);
            case Command.Together _ -> throw new Refusal(SqlState.INTERNAL, "only commits of rows can share an entry");
            case Command.Restore _ -> throw new Refusal(SqlState.INTERNAL, "only a user can ask for a restore");
            case AbortUpload(long upload) -> abort(upload);
            case CommitLoad load when isKnown(load.loadId()) -> repeat(load.upload());
            case CommitLoad load -> load(load.upload(), load.table(), load.segments(), load.loadId());
            case CreateAndLoad load when isKnown(load.loadId()) -> repeat(load.upload());
            case CreateAndLoad load ->
                load(load.upload(), create(load.table(), newId()), load.segments(), load.loadId());
            case MergeSegments merge -> merge(merge);
            case Command.DealSegments deal -> deal(deal);
            case ChangeReplicas change -> changeReplicas(change);
            case Join(String host, int port) -> join(host, port);
            case Found founding -> found(founding);
            case Command.FinishDrain(int node, long _) when holdsAnything(node) -> saved(node);
            case Command.Repost repost -> {
                members = new MemberRules(members, version).after(repost);
                uploads = Vouching.uploadsAfter(repost, uploads, version);
                yield saved(repost.node());
            }
            case ChangeVoter change -> changeVoter(change);
            case CreateAggregate(String name, byte[] definition) -> createAggregate(name, definition);
            case Command.ChangeUsers(Users.Change change) -> {
                changeUsers(change, newId());
                yield saved(0);
            }
            case Command.ChangeObjects(ObjectChange change) -> {
                changeObjects(change, newId());
                yield saved(0);
            }
            case DropAggregate(String name, boolean ifExists) -> dropAggregate(name, ifExists);
            case Command.CreateView create -> createView(create, newId());
            case Command.DropView drop -> dropViews(drop);
            case Command.CommitTransaction commit
            when isRepeat(commit) || isKnown(commit.loadId()) -> repeat(commit.upload());
            case Command.CommitTransaction commit -> commit(commit);
            case Command.OnBehalf(Rights asker, Command change) -> onBehalf(asker, change);
        };
    }

    private Outcome onBehalf(Rights asker, Command change) {
        CatalogState before = state();
        asker.check(before);
        rights = asker;
        Outcome outcome = run(change);
        Budget.of(members).checkGrowth(before, state());
        return outcome;
    }

    private Outcome commit(Command.CommitTransaction commit) {
        Vouching.check(commit, uploads);
        if (commit.upload() != 0) {
            end(commit.upload());
        }
        checkSegments(
                commit.upload(),
                commit.steps().stream()
                        .flatMap(step -> step instanceof Append append ? append.segments().stream() : Stream.empty())
                        .toList());
        commit.steps().forEach(this::take);
        remember(commit.loadId());
        commit.load().ifPresent(load -> keep(load, commit.steps()));
        return saved(0);
    }

    private boolean isRepeat(Command.CommitTransaction commit) {
        return commit.load().isPresent() && new LoadRules(commit.load().get(), commit.steps(), state()).isRepeat();
    }

    private void keep(Load load, List<TransactionStep> steps) {
        for (TransactionStep step : steps) {
            if (step instanceof Append append
                    && !append.segments().isEmpty()
                    && rights.heedsOwners()
                    && tables.byId().get(append.table()) instanceof StoredTable target
                    && !load.rows().containsKey(target.table().name())) {
                throw new Refusal(
                        SqlState.CONCURRENT_CHANGE,
                        "a table was renamed to \"" + target.table().name() + "\"");
            }
        }
        new TreeMap<>(load.rows()).forEach((name, rows) -> {
            if (!tables.ids().containsKey(name)) {
                throw new Refusal(SqlState.CONCURRENT_CHANGE, "\"" + name + "\" was renamed");
            }
            savedLoads = savedLoads.plus(
                    load.id(), tables.ids().get(name), rows, load.user(), clockMillis, Member.commonRevision(members));
        });
        Budget.of(members).checkShare(state(), load.user());
    }

    private void take(TransactionStep step) {
        switch (step) {
            case Append(long table, List<Segment> segments, boolean areCopies) -> {
                requireWritable(table);
                append(table, segments, areCopies);
            }
            case TransactionStep.Expect(Premise premise) -> requireStillTrue(premise);
            case TransactionStep.Delete delete -> {
                requireWritable(delete.table());
                tables = DeleteRules.apply(delete, tables, clockMillis, deletions::add);
            }
            case Define(Command command, long id, List<Premise> premises) -> {
                premises.forEach(this::requireStillTrue);
                define(command, id);
            }
        }
    }

    private void append(long table, List<Segment> segments, boolean areCopies) {
        tables = tables.append(table, segments);
        if (!segments.isEmpty()) {
            long arrivals = tables.byId().get(table).snapshot().arrivals();
            insertions.add(new Insertion(table, arrivals, segments.size(), areCopies ? List.of() : segments));
        }
    }

    private void requireStillTrue(Premise premise) {
        if (!premise.holdsIn(state())) {
            throw new Refusal(SqlState.CONCURRENT_CHANGE, "\"" + premise.name() + "\" has changed");
        }
    }

    private void define(Command command, long id) {
        switch (command) {
            case CreateTable create -> {
                require(!tables.byId().containsKey(id), "a table's id is not its own");
                create(create, id);
            }
            case Command.ChangeUsers(Users.Change change) -> changeUsers(change, id);
            case Command.ChangeObjects(ObjectChange change) -> changeObjects(change, id);
            case Command.CreateView create -> createView(create, id == 0 ? newId() : id);
            case DropTable _, Command.DeclareScale _, Command.DropView _, CreateAggregate _, DropAggregate _ ->
                run(command);
            default -> require(false, "a transaction cannot hold this command");
        }
    }

    /** For a table, a user or any other object that this command makes. */
    private long newId() {
        return version + registry.restoration().orElse(Restoration.NONE).idBase();
    }

    private ObjectRules objectRules() {
        return new ObjectRules(directory(), rights.id(), version, clockMillis);
    }

    private Directory directory() {
        return new Directory(tables, views, registry, users);
    }

    private void changeObjects(ObjectChange change, long newId) {
        adopt(objectRules().apply(change, newId));
    }

    private PastRules pastRules() {
        return new PastRules(directory(), version, clockMillis);
    }

    private void adopt(Directory after) {
        tables = after.tables;
        registry = after.registry;
        setViews(after.views);
    }

    private void changeUsers(Users.Change change, long newId) {
        Users after = users.apply(change, newId, rights.heedsOwners());
        if (change instanceof Users.Drop) {
            Set<Long> dropped = new TreeSet<>(users.ids());
            dropped.removeAll(after.ids());
            registry = objectRules().withoutUsers(dropped).registry;
            boolean mayHaveOldLoads = rights.heedsOwners() && !loads.isEmpty();
            after = after.withDropped(
                    mayHaveOldLoads
                            ? Stream.concat(users.dropped().stream(), dropped.stream())
                                    .toList()
                            : List.of());
        }
        users = after;
        if (change instanceof Users.SetLimit) {
            adopt(pastRules().advance());
        }
    }

    /** The details and the stored rows of any that are gone go too. */
    private void setViews(Views after) {
        if (after.byName().size() < views.byName().size()) {
            Set<Long> gone =
                    views.byName().values().stream().map(StoredView::id).collect(Collectors.toSet());
            after.byName().values().forEach(view -> gone.remove(view.id()));
            for (StoredView view : views.byName().values()) {
                if (gone.contains(view.id())
                        && view.table().map(tables.ids()::get).orElse(null) instanceof Long rows) {
                    tables = tables.drop(rows);
                    gone.add(rows);
                }
            }
            registry = registry.without(gone);
        }
        views = after;
    }

    private void giveOwner(CatalogObject relation) {
        if (rights.heedsOwners()) {
            registry = registry.with(relation.id(), objectRules().detailsOfNew(relation));
        }
    }

    private void checkDrop(List<String> relations) {
        if (rights.heedsOwners()) {
            objectRules().checkDrop(relations);
        }
    }

    private long create(CreateTable create, long id) {
        giveOwner(new CatalogObject(CatalogObject.Kind.TABLE, id, create.name()));
        if (tables.ids().containsKey(create.name()) || views.byName().containsKey(create.name())) {
            throw new Refusal(SqlState.DUPLICATE_TABLE, "relation \"" + create.name() + "\" already exists");
        }
        require(
                create.partitions() > 0
                        && create.partitions() <= Table.MOST_PARTITIONS
                        && create.partitionKey().stream()
                                .allMatch(column ->
                                        column >= 0 && column < create.columns().size()),
                "a table's partitions are impossible");
        tables = tables.create(
                new Table(id, create.name(), create.columns(), create.partitionKey(), create.partitions()));
        return id;
    }

    private Outcome drop(List<String> names, boolean ifExists, boolean cascade) {
        checkDrop(names);
        for (String name : names.stream().distinct().toList()) {
            Long table = tables.ids().get(name);
            if (table != null) {
                adopt(pastRules().drop(directory().existing(table)));
            } else if (views.byName().containsKey(name)) {
                throw new Refusal(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a table. Use DROP VIEW.");
            } else if (!ifExists) {
                throw new Refusal(SqlState.UNDEFINED_TABLE, "table \"" + name + "\" does not exist");
            }
        }
        setViews(views.dropRelations(names, cascade, version));
        return saved(0);
    }

    private Outcome createView(Command.CreateView create, long newId) {
        String name = create.view().name();
        if (tables.ids().containsKey(name)) {
            throw new Refusal(
                    create.replace() ? SqlState.WRONG_OBJECT_TYPE : SqlState.DUPLICATE_TABLE,
                    "table \"" + name + "\" already exists");
        }
        StoredView view = create.view();
        StoredView old = views.byName().get(name);
        if (old == null || !create.replace()) {
            giveOwner(new CatalogObject(CatalogObject.Kind.VIEW, newId, name));
        }
        if (rights.heedsOwners()) {
            ViewSources.check(view, directory());
            view = view.withId(
                    old == null || !create.replace()
                            ? newId
                            : objectRules().owned(old.id()).id());
        }
        views = views.create(new Command.CreateView(view, create.replace(), create.checkedAt()), version);
        return saved(0);
    }

    private Outcome dropViews(Command.DropView drop) {
        checkDrop(drop.names());
        for (String name : drop.names()) {
            if (tables.ids().containsKey(name)) {
                throw new Refusal(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a view. Use DROP TABLE.");
            }
            if (!views.byName().containsKey(name) && !drop.ifExists()) {
                throw new Refusal(SqlState.UNDEFINED_TABLE, "view \"" + name + "\" does not exist");
            }
        }
        setViews(views.dropRelations(drop.names(), drop.cascade(), version));
        return saved(0);
    }

    private Outcome createAggregate(String name, byte[] definition) {
        if (aggregates.containsKey(name)) {
            throw new Refusal(SqlState.DUPLICATE_FUNCTION, "aggregate \"" + name + "\" already exists");
        }
        aggregates = aggregates.plus(name, definition);
        return saved(0);
    }

    private Outcome dropAggregate(String name, boolean ifExists) {
        if (!aggregates.containsKey(name) && !ifExists) {
            throw new Refusal(SqlState.UNDEFINED_FUNCTION, "aggregate \"" + name + "\" does not exist");
        }
        aggregates = aggregates.minus(name);
        views = views.dropAggregate(name, version);
        return saved(0);
    }

    private Outcome begin(int owner, boolean isLease) {
        uploads = uploads.plus(version, new Upload(version, owner, Map.of(), isLease));
        return saved(version);
    }

    private Outcome abort(long upload) {
        boolean open = uploads.containsKey(upload);
        uploads = uploads.minus(upload);
        return new Outcome.Saved(version, upload, !open);
    }

    /** For the commits of earlier releases. */
    private boolean isKnown(String loadId) {
        if (loadId == null) {
            return false;
        }
        LoadScope scope = LoadScope.decode(loadId);
        int saved = scope.savedIn(state()).size();
        if (saved > 0 && saved < scope.targets().size()) {
            throw new Refusal(SqlState.WRONG_STATE, LoadScope.partlySaved(scope.id()));
        }
        if (saved == 0 && scope.isOvertakenIn(state())) {
            throw new Refusal(SqlState.CONCURRENT_CHANGE, "another transaction took the same load id");
        }
        return saved > 0 || loads.contains(loadId);
    }

    private Outcome repeat(long upload) {
        useUp(upload);
        return new Outcome.Saved(version, 0, true);
    }

    private Outcome load(long upload, long table, List<Segment> segments, String loadId) {
        end(upload, table, segments);
        append(table, segments, false);
        remember(loadId);
        return saved(table);
    }

    private void remember(String loadId) {
        if (loadId != null) {
            LoadScope scope = LoadScope.decode(loadId);
            loads = scope.addTo(loads, tables, clockMillis);
            if (!scope.targets().isEmpty()) {
                Budget.of(members).checkShare(state(), scope.user());
            }
        }
    }

    private Outcome merge(MergeSegments command) {
        Vouching.check(command, uploads);
        end(
                command.upload(),
                command.table(),
                command.merges().stream().map(Merge::merged).toList());
        tables = new SegmentRules(tables, members).merge(command);
        return saved(command.table());
    }

    private Outcome deal(Command.DealSegments command) {
        Vouching.check(command, uploads);
        end(command.upload(), command.table(), command.children());
        tables = new DealRules(tables, members).deal(command);
        return saved(command.table());
    }

    private void end(long upload, long table, List<Segment> segments) {
        end(upload);
        requireTable(tables.byId().containsKey(table));
        checkSegments(upload, segments);
    }

    /** Only upkeep may change a table that is kept for UNDROP. */
    private void requireWritable(long table) {
        requireTable(tables.byId().containsKey(table) && !directory().isDropped(table));
    }

    private static void requireTable(boolean isThere) {
        if (!isThere) {
            throw new Refusal(SqlState.UNDEFINED_TABLE, "the table was dropped during the write");
        }
    }

    private void checkSegments(long upload, List<Segment> segments) {
        Set<Long> seen = new HashSet<>();
        for (Segment segment : segments) {
            require(Upload.of(segment.id()) == upload && seen.add(segment.id()), "a segment's id is not its own");
            require(!segment.replicas().isEmpty(), "a segment is nowhere");
            new SegmentRules(tables, members).requireMembers(segment.replicas());
        }
    }

    private boolean holdsAnything(int node) {
        return tables.byId().values().stream()
                .flatMap(table -> table.snapshot().pages())
                .anyMatch(page -> page.isHeldBy(node));
    }

    private void end(long upload) {
        if (!uploads.containsKey(upload)) {
            throw new Refusal(SqlState.UNREACHABLE, "the write was abandoned before it could commit");
        }
        useUp(upload);
    }

    private void useUp(long upload) {
        if (uploads.get(upload) instanceof Upload open && !open.isLease()) {
            uploads = uploads.minus(upload);
        }
    }

    private Outcome changeReplicas(ChangeReplicas command) {
        Vouching.check(command, uploads);
        if (command.upload() != 0) {
            end(command.upload());
        }
        tables = new SegmentRules(tables, members).changeReplicas(command);
        return saved(0);
    }

    private Outcome join(String host, int port) {
        require(!members.isEmpty(), "the cluster has not been founded");
        for (Member member : members) {
            if (member.host().equals(host) && member.port() == port) {
                return new Outcome.Saved(version, member.number(), true);
            }
        }
        List<Member> grown = new ArrayList<>(members);
        var posting = new Member.Posting(version, Member.NO_RACK, Member.Duty.ACTIVE);
        // Until it says otherwise, so that a newcomer holds nobody back.
        int revision = Member.commonRevision(members);
        grown.add(new Member(members.size(), host, port, false, List.of(posting), revision, 0));
        members = List.copyOf(grown);
        return saved(members.size() - 1);
    }

    private Outcome found(Found founding) {
        if (members.isEmpty()) {
            identity = founding.identity();
            members = List.copyOf(founding.members());
        }
        return saved(0);
    }

    private Outcome changeVoter(ChangeVoter change) {
        List<Integer> voters =
                members.stream().filter(Member::voter).map(Member::number).toList();
        require(voters.equals(change.expected()), "the voters have changed meanwhile");
        List<Member> changed = new ArrayList<>(members);
        changed.set(change.node(), members.get(change.node()).withVote(change.voter()));
        members = List.copyOf(changed);
        return saved(change.node());
    }

    private Outcome saved(long id) {
        return new Outcome.Saved(version, id, false);
    }

    static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new Refusal(SqlState.INTERNAL, otherwise);
        }
    }
}
