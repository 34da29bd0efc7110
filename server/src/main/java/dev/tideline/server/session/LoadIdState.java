package dev.tideline.server.session;

import dev.tideline.columns.table.RowChecksum;
import java.util.Map;

/**
 * All that a session knows of its load id, for a node that runs a write in its place.
 *
 * @param text empty for no id
 * @param inDoubt the rows of the first try, if it got 40003
 */
public record LoadIdState(String text, LoadIdState.Stage stage, Map<String, RowChecksum> inDoubt) {
    public enum Stage {
        UNTRIED,
        FAILED,
        /** The first try saved its rows, so the id is gone. */
        CLEARED,
        /** Some other try succeeded. Further rows might be the rest of a batch that is saved, so none are taken. */
        SPENT
    }
}
