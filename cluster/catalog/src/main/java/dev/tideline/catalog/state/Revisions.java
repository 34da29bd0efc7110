package dev.tideline.catalog.state;

import dev.tideline.columns.Since;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.wire.Versions;
import java.util.List;
import java.util.Optional;

/**
 * While nodes are upgraded one by one, keeps out of the log what some of them could not read. They would stop at it.
 * See {@link Since}.
 */
public final class Revisions {
    private static final int MOST_NAMED = 10;

    private Revisions() {}

    /** Whether every node can read what that revision added. Ask before writing it anywhere but in a command. */
    public static boolean allHave(CatalogState state, int revision) {
        return Member.commonRevision(state.members()) >= revision;
    }

    /** Empty if the command may be logged. */
    public static Optional<Outcome> refusal(CatalogState state, Command command) {
        if (allHave(state, Versions.REVISION)) {
            return Optional.empty();
        }
        int needed = Entry.COMMANDS.revisionNeeded(command);
        return needed <= Versions.REVISION_OF_WIRE ? Optional.empty() : refusal(state, needed);
    }

    static Optional<Outcome> refusal(CatalogState state, int needed) {
        if (allHave(state, needed)) {
            return Optional.empty();
        }
        List<Integer> behind = state.members().stream()
                .filter(member -> member.duty() != Member.Duty.DRAINED && member.revision() < needed)
                .map(Member::number)
                .limit(MOST_NAMED)
                .toList();
        return Optional.of(new Outcome.Refused(
                SqlState.WRONG_STATE,
                "this statement needs a later build than some nodes have, among them %s; upgrade or drain them first"
                        .formatted(behind)));
    }
}
