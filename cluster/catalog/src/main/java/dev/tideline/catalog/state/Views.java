package dev.tideline.catalog.state;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.wire.Dialects;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * Every view. Whatever a view names exists, with the columns that the view reads. Immutable.
 *
 * @param lastLoss the version that last dropped, altered or replaced anything that a view can name
 */
record Views(Map<String, StoredView> byName, long lastLoss) {
    static final Views EMPTY = new Views(TreePMap.empty(), 0);

    Views create(Command.CreateView command, long version) {
        StoredView view = command.view();
        if (lastLoss > command.checkedAt()) {
            throw new Refusal(SqlState.CONCURRENT_CHANGE, "something was dropped while the view was checked");
        }
        StoredView old = byName.get(view.name());
        if (old != null && old.function().isPresent() && !command.replace()) {
            throw new Refusal(SqlState.DUPLICATE_FUNCTION, "function " + view.name() + " already exists");
        }
        if (old != null && !command.replace()) {
            throw new Refusal(SqlState.DUPLICATE_TABLE, "relation \"" + view.name() + "\" already exists");
        }
        if (old != null) {
            checkReplacement(old, view);
        }
        return new Views(sorted().plus(view.name(), view), old == null ? lastLoss : version);
    }

    Views with(StoredView view) {
        return new Views(sorted().plus(view.name(), view), lastLoss);
    }

    Views withLossAt(long version) {
        return new Views(byName, version);
    }

    /** Takes the new name of each table or view that gets one. */
    Views renamed(Map<String, String> names, long version) {
        PSortedMap<String, StoredView> renamed = sorted().minusAll(names.keySet());
        for (StoredView view : byName.values()) {
            if (names.containsKey(view.name()) || view.relations().stream().anyMatch(names::containsKey)) {
                StoredView successor = view.withNames(name -> names.getOrDefault(name, name));
                renamed = renamed.plus(successor.name(), successor);
            }
        }
        return new Views(renamed, version);
    }

    private void checkReplacement(StoredView old, StoredView view) {
        if (old.materialization().isPresent()
                || old.function().isPresent() != view.function().isPresent()) {
            throw new Refusal(SqlState.WRONG_OBJECT_TYPE, "\"" + old.name() + "\" is not a view");
        }
        if (view.function().isPresent()
                && !(view.function().get().mayReplace(old.function().orElseThrow())
                        && view.columns().equals(old.columns()))) {
            throw new Refusal(
                    SqlState.INVALID_FUNCTION_DEFINITION,
                    "cannot change the result, or a parameter's name, or remove a default. Drop the function %s first."
                            .formatted(old.name()));
        }
        if (view.columns().size() < old.columns().size()) {
            throw new Refusal(SqlState.INVALID_TABLE_DEFINITION, "cannot drop columns from view");
        }
        // Logged commands of earlier dialects took a constant that names a view for a read of it.
        BiPredicate<StoredView, StoredView> reads = view.dialect() > Dialects.ROUNDED_DOUBLES
                ? StoredView::reads
                : (user, used) -> user.relations().contains(used.name());
        Collection<StoredView> readers = readersOf(old, reads);
        // The same text may have other types in a later dialect, if it is from before TIMESTAMPTZ.
        boolean mayChangeTypes =
                old.dialect() <= Dialects.IMITATED_ZONES && old.dialect() < view.dialect() && readers.isEmpty();
        for (int index = 0; index < old.columns().size(); index++) {
            Column column = old.columns().get(index);
            Column successor = view.columns().get(index);
            if (mayChangeTypes
                    ? !column.name().equals(successor.name())
                    : !column.orNull().equals(successor.orNull())) {
                throw new Refusal(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "cannot change the name or the type of view column \"" + column.name() + "\"");
            }
        }

        if (view.relations().contains(old.name()) || readers.stream().anyMatch(reader -> reads.test(view, reader))) {
            throw new Refusal(
                    SqlState.CIRCULAR_DEFINITION,
                    "%s \"%s\" would depend on itself".formatted(kindOf(view), view.name()));
        }
        // The others are kept as text, in which a star would come to mean more.
        if (view.columns().size() > old.columns().size() && !readers.isEmpty()) {
            throw new Refusal(
                    SqlState.NOT_SUPPORTED, "Adding columns to a view that other views depend on is not supported");
        }
    }

    /** Those that read it, directly or through others. */
    private Collection<StoredView> readersOf(StoredView view, BiPredicate<StoredView, StoredView> reads) {
        Map<String, List<StoredView>> users = usersByName();
        Map<String, StoredView> readers = new HashMap<>();
        Deque<StoredView> pending = new ArrayDeque<>(List.of(view));
        while (!pending.isEmpty()) {
            StoredView used = pending.pop();
            for (StoredView user : users.getOrDefault(used.name(), List.of())) {
                if (reads.test(user, used) && readers.put(user.name(), user) == null) {
                    pending.add(user);
                }
            }
        }
        return readers.values();
    }

    /** Takes away tables or views of these names. */
    Views dropRelations(List<String> names, boolean cascade, long version) {
        Set<String> dropped = new HashSet<>(names);
        return new Views(sorted().minusAll(names), lastLoss)
                .withoutUsers(
                        view -> view.relations().stream().anyMatch(dropped::contains),
                        cascade ? null : String.join(", ", names),
                        version);
    }

    Views dropAggregate(String name, long version) {
        return withoutUsers(view -> view.aggregates().contains(name), "aggregate " + name, version);
    }

    /** @param refusedFor what is being dropped, if its users must stop that; null if they go too, and theirs */
    Views withoutUsers(Predicate<StoredView> uses, String refusedFor, long version) {
        PSortedMap<String, StoredView> left = sorted();
        Deque<StoredView> users =
                new ArrayDeque<>(left.values().stream().filter(uses).toList());
        if (refusedFor != null && !users.isEmpty()) {
            throw new Refusal(
                    SqlState.DEPENDENT_OBJECTS,
                    "cannot drop %s because %2$s %3$s depends on it. Drop the %2$s first."
                            .formatted(
                                    refusedFor,
                                    kindOf(users.peek()),
                                    users.peek().name()));
        }
        Map<String, List<StoredView>> usersByName = users.isEmpty() ? Map.of() : usersByName();
        while (!users.isEmpty()) {
            String name = users.pop().name();
            if (left.containsKey(name)) {
                left = left.minus(name);
                users.addAll(usersByName.getOrDefault(name, List.of()));
            }
        }
        return new Views(left, version);
    }

    /** Takes a name as in a key. */
    List<StoredView> functions(String name) {
        String prefix = FunctionHead.prefixOf(name);
        return sorted().tailMap(prefix).values().stream()
                .takeWhile(view -> view.name().startsWith(prefix))
                .filter(view -> view.function().isPresent()
                        && FunctionHead.nameIn(view.name()).equals(name))
                .toList();
    }

    private static String kindOf(StoredView view) {
        return view.function().isPresent() ? "function" : "view";
    }

    private Map<String, List<StoredView>> usersByName() {
        Map<String, List<StoredView>> users = new HashMap<>();
        for (StoredView view : byName.values()) {
            view.relations()
                    .forEach(name ->
                            users.computeIfAbsent(name, _ -> new ArrayList<>()).add(view));
        }
        return users;
    }

    private PSortedMap<String, StoredView> sorted() {
        return byName instanceof PSortedMap<String, StoredView> sorted ? sorted : TreePMap.from(byName);
    }
}
