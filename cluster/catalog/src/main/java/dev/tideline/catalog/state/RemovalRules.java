package dev.tideline.catalog.state;

import static dev.tideline.catalog.state.LoadMarks.FILLED;
import static dev.tideline.catalog.state.LoadMarks.PLACED;
import static dev.tideline.catalog.state.LoadMarks.SAVED;
import static dev.tideline.catalog.state.LoadMarks.VACATED;
import static dev.tideline.catalog.state.LoadMarks.WRITTEN;

import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.TableSnapshot;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A repeat takes away no rows, also where no checksum shows it to be one.
 *
 * <p>A transaction leaves its id with the lasting tables that it writes to, and with the names that it set out to remove,
 * found or not. One that meets its id in its tables, or for want of any in its names, is a repeat. What that would take away
 * is found by comparing the states before and after it, so it does not depend on the statements.
 */
final class RemovalRules {
    /** The id has been left with names alone. Marks about names have their user in the place of a table. */
    private static final String NAMED = "\0named";

    /** It has names, and has written to a lasting table. So the names are forgotten with its tables. */
    private static final String LOADED = "\0loaded";

    private final Load load;
    private final Load.Removals removals;
    private final List<TransactionStep> steps;
    private final LoadMarks marks;
    private final CatalogState before;
    private final CatalogState after;

    /** The shared tables that it writes to, even no rows, and leaves standing. */
    private final List<TableSnapshot> targets;

    /** The draft of the marks has taken the steps. */
    RemovalRules(Load.Removals removals, List<TransactionStep> steps, LoadMarks marks) {
        this.load = marks.load();
        this.removals = removals;
        this.steps = steps;
        this.marks = marks;
        this.before = marks.before();
        this.after = marks.draft().state();
        this.targets = NameChanges.shared(written(steps), after).toList();
    }

    void checkAndMark() {
        if (steps.stream().anyMatch(TransactionStep.Define.class::isInstance)) {
            check();
            NameChanges.tablesOnlyIn(after, before)
                    .filter(table -> before.table(table.table().id()).isEmpty())
                    .forEach(made -> marks.add(PLACED, made, load.origin()));
        }
        marks.addFilled();
        if (!removals.names().isEmpty()) {
            markRemovals();
        } else if (!targets.isEmpty() && marks.has(NAMED, load.user())) {
            marks.add(LOADED, load.user(), 0);
        }
    }

    private void markRemovals() {
        marks.add(targets.isEmpty() ? NAMED : LOADED, load.user(), 0);
        removals.names().forEach(name -> marks.add(VACATED + name, load.user(), load.origin()));
        targets.stream()
                .filter(target -> !getsRows(target))
                .forEach(target -> marks.add(WRITTEN, target, load.origin()));
    }

    private void check() {
        boolean meetsIdInTargets = meetsIdInTargets();
        List<Long> earlierUsers = targets.isEmpty() ? earlierUsers() : List.of();
        boolean writes = written(steps).findAny().isPresent();
        for (TableSnapshot table : losers().toList()) {
            if (writes && marks.has(SAVED, table)) {
                throw refusal(table);
            }
            boolean isRepeat = meetsIdInTargets || meetsIdInNames(table, earlierUsers);
            // A script may drop the table that holds just its load, and load it again.
            boolean isHarmless =
                    LoadMarks.hadNoRows(table) || (marks.isAsFilled(table) && (!isRepeat || isDropped(table)));
            if (!isHarmless && (isRepeat || replacesItsOwn(table))) {
                throw refusal(table);
            }
        }
    }

    /** Anyone can miss a name, so only the marks of those count who could drop the table themselves. */
    private boolean meetsIdInNames(TableSnapshot table, List<Long> earlierUsers) {
        return earlierUsers.stream()
                .anyMatch(user -> user == load.user()
                        || before.directory().permissionsOf(user).owns(CatalogObject.of(table.table())));
    }

    /** Those who have left the id with one of its names. */
    private List<Long> earlierUsers() {
        Set<Long> users = new HashSet<>(before.users().ids());
        users.addAll(List.of(Grantees.BUILT_IN, load.user()));
        return removals.names().stream()
                .flatMap(name -> {
                    SavedLoads.NameLookup left = before.savedLoads.lookUp(load.id() + VACATED + name);
                    return users.stream()
                            .filter(user -> left.inTable(user).isPresent() && !marks.isOwn(VACATED + name, user));
                })
                .distinct()
                .filter(user -> !marks.has(LOADED, user) || anyTableHas(SAVED) || anyTableHas(WRITTEN))
                .toList();
    }

    /** By name too, since a repeat may make its table again. A script's own empty write may have prepared for its rows. */
    private boolean meetsIdInTargets() {
        boolean hasRows = targets.stream().anyMatch(this::getsRows);
        return targets.stream()
                .map(TableSnapshot::table)
                .flatMap(target -> Stream.concat(
                        Stream.of(target.id()),
                        Stream.ofNullable(before.tables.ids().get(target.name()))))
                .anyMatch(table -> marks.has(SAVED, table)
                        || (hasRows ? isFromEarlierTry(WRITTEN, table) : marks.has(WRITTEN, table)));
    }

    /** A client such as pandas sends its DROP only once the table is there, so its first try had none. */
    private boolean replacesItsOwn(TableSnapshot table) {
        boolean isItsSubject = targets.isEmpty()
                || targets.stream()
                        .anyMatch(target ->
                                target.table().name().equals(table.table().name()));
        return isItsSubject
                && (marks.has(FILLED, table)
                        || isFromEarlierTry(PLACED, table.table().id()));
    }

    /** The tables that lose their name, a column's name, or rows to a new retention, as they were. */
    private Stream<TableSnapshot> losers() {
        return Stream.concat(
                NameChanges.tablesOnlyIn(before, after),
                NameChanges.shared(NameChanges.alteredBy(steps), before).filter(this::losesValues));
    }

    private boolean losesValues(TableSnapshot old) {
        TableSnapshot now = after.table(old.table().id()).orElse(old);
        Optional<Details.Retention> retention = after.retention(now.table());
        return !NameChanges.columnsOnlyIn(old.table(), now.table()).isEmpty()
                || (retention.isPresent() && !retention.equals(before.retention(old.table())));
    }

    private boolean isDropped(TableSnapshot table) {
        return after.table(table.table().id()).filter(NameChanges::isShared).isEmpty();
    }

    private boolean getsRows(TableSnapshot target) {
        return load.rows().containsKey(target.table().name());
    }

    private boolean isFromEarlierTry(String mark, long table) {
        return marks.has(mark, table) && !marks.isOwn(mark, table);
    }

    private boolean anyTableHas(String mark) {
        SavedLoads.NameLookup saved = before.savedLoads.lookUp(load.id() + mark);
        return NameChanges.shared(before.tables.byId().keySet().stream(), before)
                .anyMatch(table -> saved.inTable(table.table().id()).isPresent());
    }

    /** A client may take 23505 for success, and a lone definition may be a step towards a load that never came. */
    private Refusal refusal(TableSnapshot table) {
        String rest =
                ", and a repeat must leave the rows of \"%s\" as they are. This transaction changed nothing. To run it anyway, use another id, or RESET tideline.load_id."
                        .formatted(table.table().name());
        return removals.isAlone() && !anyTableHas(SAVED)
                ? new Refusal(
                        SqlState.WRONG_STATE,
                        "The load id \"%s\" has saved no rows, but has been used before%s".formatted(load.id(), rest))
                : new Refusal(
                        SqlState.UNIQUE_VIOLATION, "The load id \"%s\" is already saved%s".formatted(load.id(), rest));
    }

    private static Stream<Long> written(List<TransactionStep> steps) {
        return steps.stream().flatMap(step -> switch (step) {
            case TransactionStep.Append append -> Stream.of(append.table());
            case TransactionStep.Delete delete -> Stream.of(delete.table());
            case TransactionStep.Define _, TransactionStep.Expect _ -> Stream.empty();
        });
    }
}
