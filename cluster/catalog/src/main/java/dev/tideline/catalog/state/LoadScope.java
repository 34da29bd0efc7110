package dev.tideline.catalog.state;

import java.math.BigInteger;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;

/**
 * A load id, with the user who gave it and the things that its transaction writes. The catalog remembers one key for
 * each of those targets, so the same id from another user, or for another table, is another load.
 *
 * <p>It travels in a commit's load id, with zero characters between its parts. No id holds one, so it is never
 * mistaken for a bare id in an older log, and it needs no later revision: it works while some nodes are still down.
 *
 * @param targets {@link #table tables}, or any other words that say what a statement changes
 */
public record LoadScope(String id, long user, List<String> targets) {
    private static final String SEPARATOR = "\0";
    private static final String TABLE = "table ";
    private static final String DROP = "drop table ";

    /** The target of a statement that creates this table, or adds rows to it. */
    public static String table(String name) {
        return TABLE + name;
    }

    public static String dropOf(String table) {
        return DROP + table;
    }

    /** The table's name, if the target is a {@link #table}. */
    public static Optional<String> written(String target) {
        return target.startsWith(TABLE) ? Optional.of(target.substring(TABLE.length())) : Optional.empty();
    }

    /** The table's name, if the target is the {@link #dropOf drop of} one. */
    public static Optional<String> dropped(String target) {
        return target.startsWith(DROP) ? Optional.of(target.substring(DROP.length())) : Optional.empty();
    }

    /** A bare id has no targets. */
    static LoadScope decode(String loadId) {
        List<String> parts = List.of(loadId.split(SEPARATOR, -1));
        return parts.size() < 3 || !isNumber(parts.get(1))
                ? new LoadScope(loadId, 0, List.of())
                : new LoadScope(parts.get(0), Long.parseLong(parts.get(1)), parts.subList(2, parts.size()));
    }

    public String encode() {
        return id + SEPARATOR + user + SEPARATOR + String.join(SEPARATOR, targets);
    }

    /** The targets that have been written under this id. One that was saved bare has no known owner, and covers all. */
    public List<String> savedIn(CatalogState state) {
        if (state.hasLoad(id)) {
            return targets;
        }
        LoadIds own = state.loads.under(user, id);
        return targets.stream()
                .filter(target -> own.contains(key(target, state.tables)))
                .toList();
    }

    /** Why a transaction that is a repeat only in part is refused. */
    public static String partlySaved(String id) {
        return "the load id \"%s\" was used for a transaction that wrote only some of these tables".formatted(id);
    }

    /** @param after the tables that the transaction leaves */
    LoadIds addTo(LoadIds loads, Tables after, long clockMillis) {
        if (targets.isEmpty()) {
            return loads.contains(id) ? loads : loads.plus(id, clockMillis);
        }
        LoadIds own = loads.under(user, id);
        LoadIds grown = loads;
        for (String target : new LinkedHashSet<>(targets)) {
            String key = key(target, after);
            grown = own.contains(key) ? grown : grown.plus(key, clockMillis);
        }
        return grown;
    }

    private static boolean isNumber(String text) {
        return text.matches("\\d{1,19}") && new BigInteger(text).bitLength() < Long.SIZE;
    }

    /** A table that is dropped and made again is another table. Keys are short, since thousands are kept unpacked. */
    private String key(String target, Tables tables) {
        long table = written(target).map(tables.ids()::get).orElse(0L);
        return LoadIds.key(user, id, target + SEPARATOR + table);
    }
}
