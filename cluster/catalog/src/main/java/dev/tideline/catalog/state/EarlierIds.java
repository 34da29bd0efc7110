package dev.tideline.catalog.state;

import java.util.List;
import java.util.stream.Stream;

/** Until they expire, the load ids that releases up to 0171020f left with tables stop a repeat, whatever its rows. */
final class EarlierIds {
    private static final String DOUBT = "An earlier release saved it, so the rows cannot be compared.";

    private EarlierIds() {}

    static void requireFree(LoadClaim claim, CatalogState state) {
        SavedLoads.NameLookup saved = state.savedLoads.lookUp(claim.id());
        if (claim.tables().stream()
                .flatMap(target -> state.table(target.name()).stream())
                .anyMatch(content -> saved.inTable(content.table().id()).isPresent())) {
            throw LoadIdRules.alreadySaved(claim.id(), DOUBT);
        }
        if (isTaken(claim.id(), state)) {
            throw LoadIdRules.takenElsewhere(claim.id());
        }
    }

    static boolean isTaken(String id, CatalogState state) {
        return isInAnyTable(state.savedLoads.lookUp(id), state)
                || isInAnyTable(state.savedLoads.lookUp(id + LoadMarks.WRITTEN), state);
    }

    /** Likewise for those of 63e37806 and before, which are dear to look for. No more can come, so the log need not look. */
    static void requireFreeOfOldest(LoadClaim claim, CatalogState state) {
        if (state.loads.isEmpty()) {
            return;
        }
        List<String> scope = claim.tables().stream()
                .map(LoadClaim.Target::name)
                .filter(name -> state.table(name).isPresent())
                .map(LoadScope::table)
                .toList();
        List<Long> known = Stream.concat(
                        Stream.of(Rights.OPERATOR.id()),
                        Stream.concat(state.users().ids().stream(), state.users().dropped().stream()))
                .toList();
        if (Stream.concat(known.stream(), FormerUsers.beside(known, state))
                .anyMatch(user ->
                        !new LoadScope(claim.id(), user, scope).savedIn(state).isEmpty())) {
            throw LoadIdRules.alreadySaved(claim.id(), DOUBT);
        }
    }

    private static boolean isInAnyTable(SavedLoads.NameLookup saved, CatalogState state) {
        return saved.mayBeInAny()
                && state.tables.byId().keySet().stream()
                        .anyMatch(table -> saved.inTable(table).isPresent());
    }
}
