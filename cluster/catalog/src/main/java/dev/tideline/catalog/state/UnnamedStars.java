package dev.tideline.catalog.state;

import dev.tideline.columns.wire.Dialects;
import java.util.List;
import java.util.Optional;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * Revisions 12 and 13 stored two meanings under one dialect. Only the members' revisions tell them apart, so the views get
 * {@link Dialects#UNNAMED_STARS} before any node records a later one.
 */
public final class UnnamedStars {
    private static final int LAST_REVISION = 12;

    private UnnamedStars() {}

    /** Empty if there is nothing to mark. */
    public static Optional<Command> command(CatalogState state) {
        return areMeant(state.members()) ? Optional.of(new Command.MarkUnnamedStars()) : Optional.empty();
    }

    /** For the catalog of a backup, whose members a restore leaves behind. */
    public static CatalogState marked(CatalogState state) {
        CatalogDraft draft = new CatalogDraft(state, state.version(), state.clockMillis());
        draft.views = marked(state.views, state.members());
        return draft.state();
    }

    /** Under AS OF, a state may be from before the upgrade. */
    public static StoredView marked(StoredView view, CatalogState state) {
        return marked(view, state.members());
    }

    static Views marked(Views views, List<Member> members) {
        PSortedMap<String, StoredView> marked = TreePMap.empty();
        for (StoredView view : views.byName().values()) {
            marked = marked.plus(view.name(), marked(view, members));
        }
        return new Views(marked, views.lastLoss());
    }

    private static StoredView marked(StoredView view, List<Member> members) {
        return view.dialect() == Dialects.CURRENT && areMeant(members)
                ? view.withDialect(Dialects.UNNAMED_STARS)
                : view;
    }

    private static boolean areMeant(List<Member> members) {
        return !members.isEmpty() && members.stream().allMatch(member -> member.revision() <= LAST_REVISION);
    }
}
