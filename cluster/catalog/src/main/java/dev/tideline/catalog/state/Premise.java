package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.Table;
import dev.tideline.columns.table.TableSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Something that a transaction's statement relied on. Nothing is locked, so it is checked again at the commit, and if
 * another transaction has changed it, the commit is refused.
 */
public sealed interface Premise {
    /**
     * A name still has the {@link NameMeaning} that a statement found, but for any columns that were added.
     *
     * @param mayBeOld whether the statement's snapshot may be older than it. If not, the statement did come before any change,
     *     so a column may also have been widened, or the object dropped. A step that changes what is gone is refused anyway.
     */
    @Since(9)
    record SameMeaning(NameLookup lookup, long id, int facts, long digest, boolean mayBeOld) implements Premise {
        /** Empty for a name that was surely free when the statement ran. As in PostgreSQL, others may take it. */
        public static Optional<Premise> of(NameLookup lookup, CatalogState seen, boolean mayBeOld) {
            NameMeaning meaning = NameMeaning.of(lookup, seen, mayBeOld);
            int facts = meaning.facts().size();
            return meaning.id() == NameMeaning.NO_OBJECT && !mayBeOld
                    ? Optional.empty()
                    : Optional.of(new SameMeaning(lookup, meaning.id(), facts, meaning.digest(facts), mayBeOld));
        }

        @Override
        public String name() {
            return lookup.name();
        }

        private boolean isTrueOf(CatalogState state) {
            NameMeaning now = NameMeaning.of(lookup, state, mayBeOld);
            if (now.id() == id) {
                return now.digest(facts) == digest;
            }
            Directory directory = state.directory();
            return !mayBeOld
                    && now.id() == NameMeaning.NO_OBJECT
                    && (directory.find(id).isEmpty() || directory.isDropped(id));
        }
    }

    /** Nobody has changed the {@link TableDefinition} of a table that the transaction alters. */
    @Since(14)
    record SameDefinition(String name, long table, long digest) implements Premise {
        /** Empty unless it is a table. */
        public static Optional<Premise> of(long table, CatalogState seen) {
            return TableDefinition.digest(table, seen)
                    .map(digest ->
                            new SameDefinition(seen.directory().existing(table).name(), table, digest));
        }
    }

    /** A user, or the owner of a view, has a privilege on a relation, a schema or a location, unless that is gone. */
    @Since(9)
    record Granted(long user, Privilege privilege, long object) implements Premise {
        @Override
        public String name() {
            return privilege.name();
        }

        private void require(Directory directory) {
            Permissions permissions = directory.permissionsOf(user);
            directory.find(object).ifPresent(found -> permissions.require(privilege, found));
            FileLocation location = directory.registry.locations().get(object);
            if (location != null) {
                permissions.require(privilege, location);
            }
        }
    }

    /** Likewise on a column, which may be {@link Safeguards#ANY_COLUMN}. */
    @Since(13)
    record GrantedColumn(long user, Privilege privilege, long relation, int column) implements Premise {
        @Override
        public String name() {
            return privilege.name();
        }

        private void require(Directory directory) {
            directory
                    .find(relation)
                    .ifPresent(found -> directory
                            .permissionsOf(user)
                            .require(
                                    privilege,
                                    found,
                                    directory.definition(found).successor(column)));
        }
    }

    /**
     * The policies that apply to a user leave it all the rows of a table that it had. Its groups, roles and attributes decide that too.
     *
     * @param isExempt whether it needed none
     * @param policies the names of those that applied
     */
    @Since(14)
    record SamePolicies(long user, long table, boolean isExempt, List<String> policies) implements Premise {
        @Override
        public String name() {
            return "the policies of a table";
        }

        private void require(Directory directory) {
            directory.find(table).ifPresent(found -> {
                Details details = directory.details(found);
                List<Policy> now =
                        directory.permissionsOf(user).policiesIn(details, found).orElse(null);
                if (now != null
                        && (isExempt
                                || details.guards().policies().stream().anyMatch(policy -> hidesMore(policy, now)))) {
                    throw new Refusal(
                            SqlState.NO_PRIVILEGE,
                            "permission denied for %s: other policies now apply to %s than when the statement ran"
                                    .formatted(found, Grantees.name(user, directory.users)));
                }
            });
        }

        private boolean hidesMore(Policy policy, List<Policy> now) {
            boolean applied = policies.contains(policy.name());
            boolean applies = now.contains(policy);
            return policy.isPermissive() ? applied && !applies : applies && !applied;
        }
    }

    /** For a statement that ran after a SET ROLE, under another user than the transaction's first write. */
    @Since(13)
    record Allowed(Rights rights) implements Premise {
        @Override
        public String name() {
            return rights.user();
        }
    }

    /** The table of that name has this id; 0 if there is none. */
    record SameTable(String name, long id) implements Premise {}

    /** So that a DROP cannot take rows with it that were acknowledged after it ran. */
    record NoNewRows(String name, long arrivals) implements Premise {}

    /** Nobody has added, changed or deleted a row of the table that has this id. Upkeep changes neither count. */
    @Since(6)
    record SameRows(String name, long table, long arrivals, long liveRows) implements Premise {
        public static SameRows of(TableSnapshot seen) {
            return new SameRows(
                    seen.table().name(), seen.table().id(), seen.arrivals(), seen.rows() - seen.deletedRows());
        }
    }

    /**
     * Nobody has renamed the table that has this id, or a column of it. It is only in the logs of earlier releases.
     *
     * @param columns their names, by ordinal
     */
    @Since(7)
    record SameNames(String name, long table, Map<Integer, String> columns) implements Premise {
        private static SameNames of(Table seen) {
            Map<Integer, String> columns = new TreeMap<>();
            seen.visibleOrdinals()
                    .forEach(
                            ordinal -> columns.put(ordinal, seen.column(ordinal).name()));
            return new SameNames(seen.name(), seen.id(), columns);
        }

        private boolean holdsOf(Table now) {
            Map<Integer, String> current = of(now).columns();
            return now.name().equals(name)
                    && columns.entrySet().stream()
                            .allMatch(seen -> seen.getValue()
                                    .equals(current.getOrDefault(now.successor(seen.getKey()), seen.getValue())));
        }
    }

    /**
     * The transaction's rows break no key of the table, as that was after so many arrivals. {@link KeyRules} judges it, by the
     * state before the whole commit.
     */
    @Since(13)
    record KeysChecked(String name, long table, long arrivals) implements Premise {}

    /** The session still has a {@link CatalogLock}. */
    @Since(13)
    record HoldsLock(long id) implements Premise {
        @Override
        public String name() {
            return "a lock of this session";
        }
    }

    /** Nobody has written to the table under LOCK TABLE since a write began. That one would have had to wait for it. */
    @Since(14)
    record NoLockedWrite(String name, long table, long lastLockedWrite) implements Premise {}

    record SameView(String name, Optional<StoredView> view) implements Premise {}

    /** The definition is empty if there is no such aggregate. */
    record SameAggregate(String name, byte[] definition) implements Premise {}

    /** The user of that name has this id; 0 if there is none. */
    record SameUser(String name, long id) implements Premise {}

    String name();

    static List<Premise> toChange(Users.Change change, CatalogState seen) {
        List<String> names = switch (change) {
            case Users.Create _ -> List.of();
            case Users.Drop drop -> drop.names();
            case Users.SetPassword password -> List.of(password.name());
            case Users.Grant grant -> grant.names();
            case Users.Join join ->
                Stream.concat(join.names().stream(), join.groups().stream()).toList();
            case Users.Link link -> List.of(link.name());
            case Users.SetDefault setting -> List.of(setting.grantee());
            case Users.OfferDecoyKey _,
                    Users.SignOut _,
                    Users.SetRoleLimit _,
                    Users.Note _,
                    Users.NoteTables _,
                    Users.ForgetNotes _,
                    Users.SetDirectory _,
                    Users.FollowDirectory _ -> List.of();
            case Users.SetProfile profile -> List.of(profile.name());
            case Users.SetLimit limit -> limit.name().stream().toList();
        };
        return names.stream()
                .<Premise>map(name -> new SameUser(name, userId(name, seen)))
                .toList();
    }

    static List<Premise> toDrop(List<String> relations, CatalogState seen) {
        return relations.stream()
                .flatMap(name -> Stream.concat(
                        relation(name, seen),
                        seen.table(name).map(table -> new NoNewRows(name, table.arrivals())).stream()))
                .toList();
    }

    static List<Premise> toCreate(StoredView view, CatalogState seen) {
        return Stream.concat(
                        Stream.concat(Stream.of(view.name()), view.relations().stream())
                                .flatMap(name -> relation(name, seen)),
                        view.aggregates().stream().map(name -> aggregate(name, seen)))
                .toList();
    }

    static Premise table(String name, CatalogState seen) {
        return new SameTable(name, tableId(name, seen));
    }

    static Premise view(String name, CatalogState seen) {
        return new SameView(name, Optional.ofNullable(seen.views().get(name)));
    }

    static Premise aggregate(String name, CatalogState seen) {
        return new SameAggregate(name, definition(name, seen));
    }

    /** A privilege that is missing is no conflict, so that throws its own {@link Refusal}. */
    default boolean holdsIn(CatalogState state) {
        return switch (this) {
            case SameMeaning same -> same.isTrueOf(state);
            case SameDefinition same ->
                TableDefinition.digest(same.table(), state).equals(Optional.of(same.digest()));
            case Granted granted -> {
                granted.require(state.directory());
                yield true;
            }
            case GrantedColumn granted -> {
                granted.require(state.directory());
                yield true;
            }
            case SamePolicies same -> {
                same.require(state.directory());
                yield true;
            }
            case Allowed(Rights rights) -> {
                rights.check(state);
                yield true;
            }
            case SameTable(String name, long id) -> tableId(name, state) == id;
            case NoNewRows(String name, long arrivals) ->
                state.table(name).filter(table -> table.arrivals() == arrivals).isPresent();
            case SameRows same -> state.table(same.table()).map(SameRows::of).equals(Optional.of(same));
            case SameNames same ->
                state.table(same.table()).map(now -> same.holdsOf(now.table())).orElse(true);
            case SameView(String name, Optional<StoredView> view) ->
                view.equals(Optional.ofNullable(state.views().get(name)));
            case KeysChecked _ -> true;
            case HoldsLock(long id) -> state.locks().stream().anyMatch(lock -> lock.id() == id && lock.isGranted());
            case NoLockedWrite(String _, long table, long last) -> state.lastLockedWrite(table) <= last;
            case SameUser(String name, long id) -> userId(name, state) == id;
            case SameAggregate(String name, byte[] definition) -> Arrays.equals(definition, definition(name, state));
        };
    }

    private static Stream<Premise> relation(String name, CatalogState seen) {
        return Stream.of(table(name, seen), view(name, seen));
    }

    private static long tableId(String name, CatalogState state) {
        return state.tables.ids().getOrDefault(name, 0L);
    }

    private static long userId(String name, CatalogState state) {
        return state.users().find(name).map(User::id).orElse(0L);
    }

    private static byte[] definition(String aggregate, CatalogState state) {
        return state.aggregates().getOrDefault(aggregate, new byte[0]);
    }
}
