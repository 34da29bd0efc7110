package dev.tideline.catalog.state;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;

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

    /** The target of a statement that creates this table, or adds rows to it. */
    public static String table(String name) {
        return TABLE + name;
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
        return state.hasLoad(id)
                ? targets
                : targets.stream()
                        .filter(target -> state.hasLoad(key(target, state.tables)))
                        .toList();
    }

    /** Why a transaction that is a repeat only in part is refused. */
    public static String partlySaved(String id) {
        return "the load id \"%s\" was used for a transaction that wrote only some of these tables".formatted(id);
    }

    /** What to remember, given the tables that the transaction leaves. */
    Stream<String> keys(Tables after) {
        return targets.isEmpty() ? Stream.of(id) : targets.stream().map(target -> key(target, after));
    }

    private static boolean isNumber(String text) {
        return text.matches("\\d{1,19}") && new BigInteger(text).bitLength() < Long.SIZE;
    }

    /** A table that is dropped and made again is another table. Keys are short, since thousands are kept unpacked. */
    private String key(String target, Tables tables) {
        long table = target.startsWith(TABLE) ? tables.ids().getOrDefault(target.substring(TABLE.length()), 0L) : 0;
        return SEPARATOR
                + LoadIds.shortened(String.join(SEPARATOR, id, Long.toString(user), target, Long.toString(table)));
    }
}
