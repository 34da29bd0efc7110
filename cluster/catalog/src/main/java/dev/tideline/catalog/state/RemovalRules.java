package dev.tideline.catalog.state;

import static dev.tideline.catalog.state.LoadMarks.DERIVED;
import static dev.tideline.catalog.state.LoadMarks.FILLED;
import static dev.tideline.catalog.state.LoadMarks.PLACED;
import static dev.tideline.catalog.state.LoadMarks.SAVED;
import static dev.tideline.catalog.state.LoadMarks.VACATED;
import static dev.tideline.catalog.state.LoadMarks.WRITTEN;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.Alteration;
import dev.tideline.columns.table.Privilege;
import dev.tideline.columns.table.TableSnapshot;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Only for {@link EarlierLoads}, and the logs of revisions 11 and 12. A repeat takes away no rows, also where no checksum shows it to be one.
 *
 * <p>A transaction leaves its id with the lasting tables that it writes to, and with the names that it set out to remove,
 * found or not. One that meets its id in its tables, or failing that in its names, is a repeat. What that would take away
 * is found by comparing the states before and after it, so it does not depend on the statements.
 *
 * <p>A suspicion is enough to hold a transaction back, but not to call it saved.
 */
final class RemovalRules {
    /** The id has been left with names alone. Marks about names have their user in the place of a table. */
    private static final String NAMED = "\0named";

    /** It has names, and has written to a lasting table. So the names are forgotten with its tables. */
    private static final String LOADED = "\0loaded";

    /** It has itself dropped a table that had it, as a repeat that starts afresh does. So its names count from then on. */
    private static final String RESTARTED = "\0restarted";

    /** The id renamed this table. That only keeps its names from being forgotten. */
    private static final String RENAMED = "\0renamed";

    /** With the name that the table had when a transaction that removes wrote to it. It holds an origin. */
    private static final String WRITTEN_AS = "\0written as ";

    /** With the first ordinal of a column that the id added. It holds an origin. */
    private static final String ADDED = "\0added ";

    private final Load load;
    private final Load.Removals removals;
    private final List<TransactionStep> steps;
    private final LoadMarks marks;
    private final CatalogState before;
    private final CatalogState after;

    /** The shared tables that it writes to, even no rows, and leaves standing. */
    private final List<TableSnapshot> targets;

    /** Those that it may mark. IF NOT EXISTS skips a write with no look at its user's privileges. */
    private final List<TableSnapshot> ownTargets;

    private final boolean hasRows;
    private final Map<String, List<Long>> earlierUsersByName = new HashMap<>();

    /** The draft of the marks has taken the steps. */
    RemovalRules(Load.Removals removals, List<TransactionStep> steps, LoadMarks marks) {
        this.load = marks.load();
        this.removals = removals;
        this.steps = steps;
        this.marks = marks;
        this.before = marks.before();
        this.after = marks.draft().state();
        this.targets = NameChanges.shared(written(steps), after).toList();
        this.ownTargets = targets.stream().filter(this::mayWrite).toList();
        this.hasRows = targets.stream().anyMatch(this::getsRows);
    }

    void checkAndMark() {
        if (steps.stream().anyMatch(TransactionStep.Define.class::isInstance)) {
            List<TableSnapshot> losers = losers().toList();
            List<String> telling = namesOf(losers);
            losers.forEach(loser -> check(loser, hasRows ? namesOf(List.of(loser)) : telling));
            markDefinitions();
        }
        marks.addFilled();
        if (!removals.names().isEmpty()) {
            markRemovals();
        } else if (hasRows && marks.has(NAMED, load.user())) {
            marks.add(LOADED, load.user(), 0);
        }
    }

    private void markDefinitions() {
        NameChanges.tablesOnlyIn(after, before)
                .forEach(table ->
                        marks.add(before.table(table.table().id()).isEmpty() ? PLACED : RENAMED, table, load.origin()));
        NameChanges.shared(NameChanges.alteredBy(steps), before)
                .forEach(old -> NameChanges.columnsOnlyIn(asLeft(old).table(), old.table()).values().stream()
                        .filter(column -> column >= old.table().columns().size())
                        .forEach(column -> marks.add(ADDED + column, old, load.origin())));
        NameChanges.shared(NameChanges.alteredBy(steps), after)
                .filter(table -> before.table(table.table().id()).isEmpty())
                .forEach(this::markAddedColumns);
        if (losers().anyMatch(table -> isDropped(table)
                && (marks.has(SAVED, table)
                        || marks.has(WRITTEN, table)
                        || marks.isFromEarlierTry(RENAMED, table.table().id())))) {
            marks.add(RESTARTED, load.user(), 0);
        }
    }

    private void markAddedColumns(TableSnapshot made) {
        for (Alteration alteration : made.table().alterations()) {
            if (alteration instanceof Alteration.Added added) {
                marks.add(ADDED + added.column(), made, load.origin());
            }
        }
    }

    private void markRemovals() {
        marks.add(ownTargets.isEmpty() ? NAMED : LOADED, load.user(), 0);
        removals.names().forEach(name -> marks.add(VACATED + name, load.user(), load.origin()));
        for (TableSnapshot target : ownTargets) {
            marks.add(WRITTEN_AS + target.table().name(), target, load.origin());
            if (!getsRows(target)) {
                marks.add(WRITTEN, target, load.origin());
            }
        }
    }

    private List<String> namesOf(List<TableSnapshot> tables) {
        return removals.names().stream()
                .filter(name -> tables.stream()
                        .anyMatch(table ->
                                Load.Removals.mayMean(name, table.table().name())))
                .toList();
    }

    /** While a table holds just the id's rows, a first change to it can lose none that came since. */
    private boolean isSpared(TableSnapshot table) {
        return !isDropped(table) && marks.isAsFilled(table);
    }

    /** A script that looks at what exists may drop in its repeat what it renamed at first, or the reverse. */
    private Stream<String> otherChangesTo(TableSnapshot loser) {
        return !isSpared(loser)
                ? namesOf(List.of(loser)).stream().flatMap(Load.Removals::withOtherChanges)
                : Stream.empty();
    }

    private void check(TableSnapshot loser, List<String> names) {
        if (writes() && marks.has(SAVED, loser) && (losesName(loser) || !isSpared(loser))) {
            throw refusal(loser);
        }
        // A script may drop the table that holds just the rows which it sent, and send them again.
        boolean canBeSentAgain = marks.isAsFilled(loser) && !marks.has(DERIVED, loser);
        if (LoadMarks.hadNoRows(loser) || (canBeSentAgain && isDropped(loser))) {
            return;
        }
        boolean isOnlyRenamed = marks.isAsFilled(loser) && !isDropped(loser) && !losesValues(loser);
        if (isRepeatFor(loser, names) || (replacesItsOwn(loser) && !isOnlyRenamed)) {
            throw refusal(loser);
        }
    }

    /** An empty write may have prepared for a load of rows, so that repeats it only in what both set out to remove. */
    private boolean isRepeatFor(TableSnapshot loser, List<String> names) {
        List<Long> earlierUsers = usersWhoLeft(Stream.concat(names.stream(), otherChangesTo(loser)));
        return targetsAndNamesakes()
                        .anyMatch(table -> marks.has(SAVED, table)
                                || (hasRows
                                        ? marks.isFromEarlierTry(WRITTEN, table) && !earlierUsers.isEmpty()
                                        : marks.has(WRITTEN, table)))
                || earlierUsers.stream().anyMatch(user -> mayDrop(user, loser) && namesCount(user));
    }

    /** Anyone can miss a name, so only the marks of those count who could drop the table themselves. */
    private boolean mayDrop(long user, TableSnapshot table) {
        return user == load.user() || before.directory().permissionsOf(user).owns(CatalogObject.of(table.table()));
    }

    private boolean mayWrite(TableSnapshot target) {
        return getsRows(target)
                || after.directory().permissionsOf(load.user()).has(Privilege.INSERT, CatalogObject.of(target.table()));
    }

    /** Those whose earlier tries have left the id with one of these names. */
    private List<Long> usersWhoLeft(Stream<String> names) {
        return names.flatMap(name -> earlierUsersByName.computeIfAbsent(name, this::usersWhoLeft).stream())
                .distinct()
                .toList();
    }

    private List<Long> usersWhoLeft(String name) {
        Set<Long> users = new HashSet<>(before.users().ids());
        users.addAll(List.of(Grantees.BUILT_IN, load.user()));
        SavedLoads.NameLookup left = before.savedLoads.lookUp(load.id() + VACATED + name);
        return users.stream()
                .filter(user -> left.inTable(user).isPresent() && !marks.isOwn(VACATED + name, user))
                .toList();
    }

    /** Loads of other tables may share an id and a staging name. */
    private boolean namesCount(long user) {
        if (marks.has(RESTARTED, user) || marks.has(RESTARTED, load.user())) {
            return true;
        }
        if (ownTargets.isEmpty()) {
            return !marks.has(LOADED, user)
                    || Stream.of(SAVED, WRITTEN, RENAMED)
                            .flatMap(marks::tablesWith)
                            .findAny()
                            .isPresent();
        }
        return ownTargets.stream()
                .map(target -> WRITTEN_AS + target.table().name())
                .anyMatch(mark -> marks.tablesWith(mark).anyMatch(table -> !marks.isOwn(mark, table)));
    }

    /** By name too, since a repeat may make its table again. */
    private Stream<Long> targetsAndNamesakes() {
        return targets.stream()
                .map(TableSnapshot::table)
                .flatMap(target -> Stream.concat(
                        Stream.of(target.id()),
                        Stream.ofNullable(before.tables.ids().get(target.name()))));
    }

    /** A client such as pandas sends its DROP only once the table or column is there, so its first try had none. */
    private boolean replacesItsOwn(TableSnapshot table) {
        long id = table.table().id();
        boolean isItsSubject = !hasRows || targetsAndNamesakes().anyMatch(target -> target == id);
        // An id from before revision 9 left only its checksum, also with a table that it made.
        boolean mayHaveMadeIt = isDropped(table) && marks.has(SAVED, table);
        boolean madeIt = mayHaveMadeIt || marks.has(FILLED, table) || marks.isFromEarlierTry(PLACED, id);
        return isItsSubject
                && ((madeIt && !isSpared(table))
                        || lostColumns(table).stream().anyMatch(column -> marks.isFromEarlierTry(ADDED + column, id)));
    }

    /** The tables that lose their name, a column's name, or rows to a new retention, as they were. */
    private Stream<TableSnapshot> losers() {
        return Stream.concat(
                NameChanges.tablesOnlyIn(before, after),
                NameChanges.shared(NameChanges.alteredBy(steps), before).filter(this::losesValues));
    }

    private boolean losesValues(TableSnapshot old) {
        Optional<Details.Retention> retention = after.retention(asLeft(old).table());
        return !lostColumns(old).isEmpty()
                || (retention.isPresent() && !retention.equals(before.retention(old.table())));
    }

    private Collection<Integer> lostColumns(TableSnapshot old) {
        return NameChanges.columnsOnlyIn(old.table(), asLeft(old).table()).values();
    }

    private TableSnapshot asLeft(TableSnapshot old) {
        return after.table(old.table().id()).orElse(old);
    }

    private boolean losesName(TableSnapshot old) {
        return isDropped(old) || !asLeft(old).table().name().equals(old.table().name());
    }

    private boolean writes() {
        return written(steps).findAny().isPresent();
    }

    private boolean isDropped(TableSnapshot table) {
        return after.table(table.table().id()).filter(NameChanges::isShared).isEmpty();
    }

    private boolean getsRows(TableSnapshot target) {
        return load.rows().containsKey(target.table().name());
    }

    /** A client may take 23505 for success. What only looks like a repeat, or repeats a preparation, must not hear it. */
    private boolean isSaved(TableSnapshot loser) {
        if (targetsAndNamesakes().anyMatch(target -> marks.has(SAVED, target))) {
            return true;
        }
        return marks.has(SAVED, loser)
                && (isDropped(loser) || (writes() && losesName(loser)) || (!hasRows && wereAllNamesLeft(loser)));
    }

    private boolean wereAllNamesLeft(TableSnapshot loser) {
        return !removals.names().isEmpty()
                && removals.names().stream()
                        .allMatch(name -> usersWhoLeft(name).stream().anyMatch(user -> mayDrop(user, loser)));
    }

    private Refusal refusal(TableSnapshot table) {
        String rest =
                ", and a repeat must leave the rows of \"%s\" as they are. This transaction changed nothing. To run it anyway, use another id, or RESET tideline.load_id."
                        .formatted(table.table().name());
        return isSaved(table)
                ? new Refusal(
                        SqlState.UNIQUE_VIOLATION, "The load id \"%s\" is already saved%s".formatted(load.id(), rest))
                : new Refusal(
                        SqlState.WRONG_STATE,
                        "The load id \"%s\" has been used before, though its work may not be done%s"
                                .formatted(load.id(), rest));
    }

    private static Stream<Long> written(List<TransactionStep> steps) {
        return steps.stream().flatMap(step -> switch (step) {
            case TransactionStep.Append append -> Stream.of(append.table());
            case TransactionStep.Delete delete -> Stream.of(delete.table());
            case TransactionStep.Define _,
                    TransactionStep.Expect _,
                    TransactionStep.Advance _,
                    TransactionStep.CountAudited _ -> Stream.empty();
        });
    }
}
