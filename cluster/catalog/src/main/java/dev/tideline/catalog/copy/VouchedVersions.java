package dev.tideline.catalog.copy;

import dev.tideline.catalog.state.CatalogState;
import java.util.HashMap;
import java.util.Map;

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
        int count = 0;
        for (int voter : state.voters()) {
            count += lowest(voter) <= state.version() ? 1 : 0;
        }
        return count >= majority(state);
    }

    /** Three voters hold it, so every later read will meet it. */
    boolean isHeld(CatalogState state) {
        int count = 0;
        for (int voter : state.voters()) {
            count += highest(voter) >= state.version() ? 1 : 0;
        }
        return count >= majority(state);
    }

    /** Three of five. While one is being replaced, it is four of six. */
    private static int majority(CatalogState state) {
        return state.voters().size() / 2 + 1;
    }
}
