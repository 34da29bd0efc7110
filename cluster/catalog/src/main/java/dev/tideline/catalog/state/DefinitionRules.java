package dev.tideline.catalog.state;

import static dev.tideline.catalog.state.Refusal.require;

import dev.tideline.catalog.state.Command.CreateAggregate;
import dev.tideline.catalog.state.Command.CreateTable;
import dev.tideline.catalog.state.Command.DropAggregate;
import dev.tideline.catalog.state.Command.DropTable;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The rules for making, changing and dropping tables, views, aggregates and users. */
record DefinitionRules(CatalogDraft draft) {
    void define(Command command, long id) {
        switch (command) {
            case CreateTable create -> {
                require(!draft.tables.byId().containsKey(id), "a table's id is not its own");
                create(create, id);
            }
            case Command.ChangeUsers(Users.Change change) -> changeUsers(change, id);
            case Command.ChangeObjects(ObjectChange change) -> changeObjects(change, id);
            case Command.ChangeSources(SourceChange change) -> new SourceRules(draft).apply(change, id);
            case Command.CreateView create -> createView(create, id == 0 ? draft.newId() : id);
            case DropTable(List<String> names, boolean ifExists, boolean cascade) -> drop(names, ifExists, cascade);
            case Command.DeclareScale declare -> declareScale(declare);
            case Command.DrawIdentities draw -> IdentityColumn.draw(draw, draft);
            case Command.DropView drop -> dropViews(drop);
            case CreateAggregate(String name, byte[] definition) -> createAggregate(name, definition);
            case DropAggregate(String name, boolean ifExists) -> dropAggregate(name, ifExists);
            default -> require(false, "a transaction cannot hold this command");
        }
    }

    Outcome declareScale(Command.DeclareScale declare) {
        draft.tables = draft.tables.declareScale(declare);
        return draft.saved(0);
    }

    void changeObjects(ObjectChange change, long newId) {
        if (change instanceof ObjectChange.DropSchema(long schema)) {
            draft.directory().find(schema).ifPresent(draft::noteDrop);
        }
        if (change instanceof ObjectChange.AddColumn add) {
            EnumRules.requireCurrent(List.of(add.column()), draft.directory());
        }
        SafeguardRules.Before before = before();
        Map<Long, StoredTable> tablesBefore = draft.tables.byId();
        draft.adopt(objectRules().apply(change, newId));
        if (change instanceof ObjectChange.DropColumn drop) {
            StoredTable stored = tablesBefore.get(drop.relation());
            if (!drop.cascade() && stored != null) {
                new SourceRules(draft).requireUnfilled(stored.table(), drop.ordinal());
            }
            followLoss(before, drop.cascade());
        } else if (change instanceof ObjectChange.WidenColumn
                || (change instanceof ObjectChange.ReplaceColumn && isOfRevision(14))) {
            followLoss(before, Optional.of(SqlState.NOT_SUPPORTED));
        } else if (change instanceof ObjectChange.ReassignOwned(long from, long to)) {
            new SourceRules(draft).reassign(from, to);
        }
    }

    void changeUsers(Users.Change change, long newId) {
        Users after = draft.users.apply(change, newId, draft.rights.heedsOwners());
        if (change instanceof Users.Drop) {
            Set<Long> dropped = new TreeSet<>(draft.users.ids());
            dropped.removeAll(after.ids());
            new SourceRules(draft).beforeDropOfUsers(dropped);
            draft.registry = objectRules().withoutUsers(dropped).registry;
            boolean mayHaveOldLoads = draft.rights.heedsOwners() && !draft.loads.isEmpty();
            after = after.withDropped(
                    mayHaveOldLoads
                            ? Stream.concat(draft.users.dropped().stream(), dropped.stream())
                                    .toList()
                            : List.of());
        }
        draft.users = after;
        if (change instanceof Users.SetLimit) {
            draft.adopt(draft.pastRules().advance());
        }
    }

    long create(CreateTable create, long id) {
        giveOwner(new CatalogObject(CatalogObject.Kind.TABLE, id, create.name()));
        if (draft.tables.ids().containsKey(create.name())
                || draft.views.byName().containsKey(create.name())) {
            throw new Refusal(SqlState.DUPLICATE_TABLE, "relation \"" + create.name() + "\" already exists");
        }
        require(
                create.partitions() > 0
                        && create.partitions() <= Table.MOST_PARTITIONS
                        && create.partitionKey().stream()
                                .allMatch(column ->
                                        column >= 0 && column < create.columns().size()),
                "a table's partitions are impossible");
        EnumRules.requireCurrent(create.columns(), draft.directory());
        draft.tables = draft.tables.create(
                new Table(id, create.name(), create.columns(), create.partitionKey(), create.partitions()));
        return id;
    }

    Outcome drop(List<String> names, boolean ifExists, boolean cascade) {
        checkDrop(names);
        SafeguardRules.Before before = before();
        for (String name : names.stream().distinct().toList()) {
            Long table = draft.tables.ids().get(name);
            if (table != null) {
                CatalogObject object = draft.directory().existing(table);
                new SourceRules(draft).beforeDropOf(object, cascade);
                draft.noteDrop(object);
                draft.adopt(draft.pastRules().drop(object, Member.commonRevision(draft.members)));
            } else if (draft.views.byName().containsKey(name)) {
                throw new Refusal(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a table. Use DROP VIEW.");
            } else if (!ifExists) {
                throw new Refusal(SqlState.UNDEFINED_TABLE, "table \"" + name + "\" does not exist");
            }
        }
        draft.setViews(draft.views.dropRelations(names, cascade, draft.version));
        followLoss(before, cascade);
        return draft.saved(0);
    }

    Outcome createView(Command.CreateView create, long newId) {
        String name = create.view().name();
        if (draft.tables.ids().containsKey(name)) {
            throw new Refusal(
                    create.replace() ? SqlState.WRONG_OBJECT_TYPE : SqlState.DUPLICATE_TABLE,
                    "table \"" + name + "\" already exists");
        }
        StoredView view = create.view();
        EnumRules.requireCurrent(view.columns(), draft.directory());
        StoredView old = draft.views.byName().get(name);
        if (old == null || !create.replace()) {
            giveOwner(new CatalogObject(CatalogObject.Kind.VIEW, newId, name));
        }
        if (draft.rights.heedsOwners()) {
            ViewSources.check(view, draft.directory());
            view = view.withId(
                    old == null || !create.replace()
                            ? newId
                            : objectRules().owned(old.id()).id());
        }
        draft.views =
                draft.views.create(new Command.CreateView(view, create.replace(), create.checkedAt()), draft.version);
        return draft.saved(0);
    }

    Outcome dropViews(Command.DropView drop) {
        checkDrop(drop.names());
        SafeguardRules.Before before = before();
        for (String name : drop.names()) {
            if (draft.tables.ids().containsKey(name)) {
                throw new Refusal(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a view. Use DROP TABLE.");
            }
            if (!draft.views.byName().containsKey(name) && !drop.ifExists()) {
                throw new Refusal(SqlState.UNDEFINED_TABLE, "view \"" + name + "\" does not exist");
            }
        }
        draft.setViews(draft.views.dropRelations(drop.names(), drop.cascade(), draft.version));
        followLoss(before, drop.cascade());
        return draft.saved(0);
    }

    Outcome createAggregate(String name, byte[] definition) {
        if (draft.aggregates.containsKey(name)) {
            throw new Refusal(SqlState.DUPLICATE_FUNCTION, "aggregate \"" + name + "\" already exists");
        }
        draft.aggregates = draft.aggregates.plus(name, definition);
        return draft.saved(0);
    }

    Outcome dropAggregate(String name, boolean ifExists) {
        if (!draft.aggregates.containsKey(name) && !ifExists) {
            throw new Refusal(SqlState.UNDEFINED_FUNCTION, "aggregate \"" + name + "\" does not exist");
        }
        SafeguardRules.Before before = before();
        draft.aggregates = draft.aggregates.minus(name);
        draft.views = draft.views.dropAggregate(name, draft.version);
        followLoss(before, false);
        return draft.saved(0);
    }

    private SafeguardRules.Before before() {
        return new SafeguardRules.Before(draft.directory(), draft.aggregates.keySet());
    }

    private void followLoss(SafeguardRules.Before before, boolean cascade) {
        followLoss(before, cascade ? Optional.empty() : Optional.of(SqlState.DEPENDENT_OBJECTS));
    }

    private void followLoss(SafeguardRules.Before before, Optional<SqlState> refusal) {
        draft.registry = new SafeguardRules(draft.directory())
                .withoutBroken(Optional.of(before).filter(_ -> isOfRevision(14)), draft.aggregates.keySet(), refusal)
                .registry;
    }

    private ObjectRules objectRules() {
        return new ObjectRules(
                draft.directory().forStatement(LookupListener.NONE, draft.latest),
                draft.rights.id(),
                draft.version,
                draft.clockMillis,
                isOfRevision(13));
    }

    /**
     * Whether a build of that revision, or a later one, logged the entry. An older entry must be replayed as it was first judged.
     * A node records its revision before it serves, and no earlier build can run beside one of 13 or 14.
     */
    private boolean isOfRevision(int revision) {
        return draft.members.stream().anyMatch(member -> member.revision() >= revision);
    }

    private void giveOwner(CatalogObject relation) {
        if (draft.rights.heedsOwners()) {
            draft.registry = draft.registry.with(relation.id(), objectRules().detailsOfNew(relation));
        }
    }

    private void checkDrop(List<String> relations) {
        if (draft.rights.heedsOwners()) {
            objectRules().checkDrop(relations);
        }
    }
}
