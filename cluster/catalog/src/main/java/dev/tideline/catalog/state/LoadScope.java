package dev.tideline.catalog.state;

import dev.tideline.columns.table.TableSnapshot;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A load id as earlier releases logged it: with the user who gave it and the things that its transaction wrote, and zero
 * characters between those parts. Their logs must replay to the same verdicts, so none of this may change.
 *
 * @param targets {@link #table tables}, or any other words that say what a statement changes
 * @param notes words that are remembered with the id
 * @param unless notes that must not be there yet, or the commit is refused: its gateway chose the id in their absence
 * @param current false in the commits of a build that knew no notes, and for which a bare id covered everything
 */
record LoadScope(String id, long user, List<String> targets, List<String> notes, List<String> unless, boolean current) {
    private static final String CURRENT = "+";
    private static final String NOTE = "\1";
    private static final String UNLESS = "\3";
    private static final String SEPARATOR = "\0";
    private static final String TABLE = "table ";
    private static final String CREATION = "create table ";

    LoadScope(String id, long user, List<String> targets) {
        this(id, user, targets, List.of(), List.of(), true);
    }

    /** The target of a statement that adds rows to this table. */
    static String table(String name) {
        return TABLE + name;
    }

    /** The table's name, if the target is a {@link #table} or its creation. */
    private static Optional<String> written(String target) {
        return after(TABLE, target).or(() -> after(CREATION, target));
    }

    /** The targets of which any, once saved, shows this one to be done. A table that has been given rows has been created. */
    private static Stream<String> signsOf(String target) {
        return Stream.concat(Stream.of(target), after(CREATION, target).map(LoadScope::table).stream());
    }

    /** A bare id has no targets. */
    static LoadScope decode(String loadId) {
        List<String> parts = List.of(loadId.split(SEPARATOR, -1));
        boolean current = parts.size() > 1 && parts.get(1).startsWith(CURRENT);
        if (parts.size() < 3 || !isNumber(parts.get(1).substring(current ? CURRENT.length() : 0))) {
            return new LoadScope(loadId, 0, List.of(), List.of(), List.of(), false);
        }
        List<String> targets = new ArrayList<>();
        List<String> notes = new ArrayList<>();
        List<String> unless = new ArrayList<>();
        for (String part : parts.subList(2, parts.size())) {
            if (current && part.startsWith(NOTE)) {
                notes.add(part.substring(NOTE.length()));
            } else if (current && part.startsWith(UNLESS)) {
                unless.add(part.substring(UNLESS.length()));
            } else {
                targets.add(part);
            }
        }
        return new LoadScope(parts.get(0), Long.parseLong(parts.get(1)), targets, notes, unless, current);
    }

    boolean isOvertakenIn(CatalogState state) {
        return unless.stream().anyMatch(note -> hasNote(note, state));
    }

    /** The targets that have been written under this id. One that was saved bare covers all that it may have written. */
    List<String> savedIn(CatalogState state) {
        if (!current && state.hasLoad(id)) {
            return targets;
        }
        boolean bare = mayBeBare(state);
        LoadIds own = state.loads.under(user, id);
        return targets.stream()
                .filter(target -> signsOf(target).anyMatch(sign -> own.contains(key(sign, state.tables, own)))
                        || bare
                                && tableOf(target, state)
                                        .map(table -> isOld(table, state) && table.segmentCount() > 0)
                                        .orElse(true))
                .toList();
    }

    private boolean hasNote(String note, CatalogState state) {
        return state.loads.contains(key(NOTE + note, state.tables, state.loads));
    }

    /** Why a transaction that is a repeat only in part is refused. */
    static String partlySaved(String id) {
        return "the load id \"%s\" was used for a transaction that wrote only some of these tables".formatted(id);
    }

    /** @param after the tables that the transaction leaves */
    LoadIds addTo(LoadIds loads, Tables after, long clockMillis) {
        if (targets.isEmpty()) {
            return loads.contains(id) ? loads : loads.plus(id, clockMillis);
        }
        LoadIds own = loads.under(user, id);
        LoadIds grown = loads;
        for (String target : new LinkedHashSet<>(things())) {
            String key = key(target, after, loads);
            grown = own.contains(key) ? grown : grown.plus(key, clockMillis);
        }
        return grown;
    }

    private List<String> things() {
        return Stream.concat(targets.stream(), notes.stream().map(NOTE::concat)).toList();
    }

    private boolean mayBeBare(CatalogState state) {
        return state.hasLoad(id) && BareIds.mayKnow(user, state);
    }

    private static Optional<TableSnapshot> tableOf(String target, CatalogState state) {
        return written(target).flatMap(state::table);
    }

    private static boolean isOld(TableSnapshot table, CatalogState state) {
        return BareIds.mayKnow(table.table().id(), state);
    }

    private static Optional<String> after(String verb, String target) {
        return target.startsWith(verb) ? Optional.of(target.substring(verb.length())) : Optional.empty();
    }

    private static boolean isNumber(String text) {
        return text.matches("\\d{1,19}") && new BigInteger(text).bitLength() < Long.SIZE;
    }

    /** A table that is dropped and made again is another table. Keys are short, since thousands are kept unpacked. */
    private String key(String target, Tables tables, LoadIds loads) {
        long table = written(target).map(tables.ids()::get).orElse(0L);
        String firstName = loads.firstNames().get(table);
        return LoadIds.key(user, id, (firstName == null ? target : table(firstName)) + SEPARATOR + table);
    }
}
