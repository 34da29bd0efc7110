package dev.tideline.catalog.state;

import java.util.List;
import java.util.Optional;

/**
 * Keeps two users from writing one table under one load id. The second may be repeating a colleague's load, or may have
 * chosen the same id for other rows. To save it could double rows, and to skip it could drop them, so it is refused.
 *
 * <p>For this a commit leaves one more key for each table, which belongs to no user and so outlasts a DROP USER.
 */
public final class LoadClaims {
    /** An earlier build would take a claim for a target. */
    static final int REVISION = 5;

    private static final long NOBODY = -1;

    private LoadClaims() {}

    /** One of these tables that somebody has written under the id. The scope's own user must have written none of them. */
    public static Optional<String> takenFrom(LoadScope scope, List<String> tables, CatalogState state) {
        String id = scope.given();
        // Earlier builds left no claims, but their keys can be found for as long as their users exist.
        List<LoadScope> others = state.users().byName().values().stream()
                .filter(other -> other.id() != scope.user() && state.loads.hasKeys(other.id(), id))
                .map(other -> new LoadScope(id, other.id(), List.of()))
                .toList();
        return tables.stream()
                .filter(table -> state.table(table).isPresent())
                .filter(table -> isClaimed(id, table, state)
                        || others.stream()
                                .anyMatch(
                                        other -> state.loads.contains(other.key(LoadScope.table(table), state.tables))))
                .findFirst();
    }

    static boolean isClaimed(String id, String table, CatalogState state) {
        return state.loads.contains(key(id, table, state.tables));
    }

    static String key(String id, String table, Tables tables) {
        return new LoadScope(id, NOBODY, List.of()).key(LoadScope.table(table), tables);
    }
}
