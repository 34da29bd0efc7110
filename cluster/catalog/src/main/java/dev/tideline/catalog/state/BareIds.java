package dev.tideline.catalog.state;

import java.util.List;
import java.util.Optional;

/**
 * The load ids that earlier builds saved, with neither user nor table. All that is known of them is that they were saved
 * before the upgrade, so no user or table that was made after it had any part in them.
 */
public final class BareIds {
    private BareIds() {}

    /**
     * What notes that no bare id is younger than this state, unless that is noted or there is no id. The note is itself
     * kept as a load id, and so lasts as long as any that it speaks of.
     *
     * @param state one that holds a command of this build, and so all those of earlier ones
     */
    public static Optional<Command> ending(CatalogState state) {
        return state.loads.isEmpty() || state.loads.endOfBareIds().isPresent()
                ? Optional.empty()
                : Optional.of(new Command.CommitTransaction(0, List.of(), LoadIds.endOfBareIds(state.version())));
    }

    /** Whether the user or table of this id may have been there when a bare id was saved. */
    static boolean mayKnow(long object, CatalogState state) {
        return Upload.birthOf(object) <= state.loads.endOfBareIds().orElse(Long.MAX_VALUE);
    }
}
