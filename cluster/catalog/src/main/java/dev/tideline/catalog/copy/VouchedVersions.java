package dev.tideline.catalog.copy;

import dev.tideline.catalog.state.CatalogState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * The versions that voters have vouched for since one read began. A state is judged by its own
 * voters: they change one at a time, and each change is held by three before the next is made.
 */
final class VouchedVersions {
    private final Map<Integer, Long> lowest = new HashMap<>();
    private final Map<Integer, Long> highest = new HashMap<>();

    void record(int voter, long version) {
        lowest.merge(voter, version, Math::min);
        highest.merge(voter, version, Math::max);
    }

    long lowest(int voter) {
        return lowest.getOrDefault(voter, Long.MAX_VALUE);
    }

    long highest(int voter) {
        return highest.getOrDefault(voter, -1L);
    }

    /** Three voters had nothing later, so nothing later had been shown to anyone when the read began. */
    boolean isFresh(CatalogState state) {
        return isQuorum(state, voter -> lowest(voter) <= state.version());
    }

    /** Three voters hold it, so every later read will meet it. */
    boolean isHeld(CatalogState state) {
        return isQuorum(state, voter -> highest(voter) >= state.version());
    }

    Set<Integer> holdersOf(CatalogState state) {
        Set<Integer> holders = new HashSet<>(state.voters());
        holders.removeIf(voter -> highest(voter) < state.version());
        return holders;
    }

    /**
     * Three of five. While one is being replaced, it is four of six, or three of the four that stay: either is a majority
     * both of the old five and of the new.
     */
    private static boolean isQuorum(CatalogState state, IntPredicate counts) {
        int all = 0;
        int staying = 0;
        boolean isReplacing = false;
        for (int voter : state.voters()) {
            boolean changesSeat = state.members().get(voter).changesSeat();
            isReplacing |= changesSeat;
            if (counts.test(voter)) {
                all++;
                staying += changesSeat ? 0 : 1;
            }
        }
        int seats = state.voters().size();
        return 2 * all > seats || (isReplacing && 2 * staying > seats - 1);
    }
}
