package dev.tideline.catalog.copy;

import dev.tideline.catalog.fence.Ancestry;
import dev.tideline.catalog.fence.Committed;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.Tip;
import dev.tideline.transport.Address;
import java.util.Map;
import java.util.TreeMap;

/**
 * The little that every node keeps of the catalog on disk: a version that it has seen, and who voted then. After a
 * restart it accepts no catalog that lacks that version.
 *
 * @param catalog the {@linkplain CatalogState#identity identity} of the catalog
 */
public record Bookmark(long catalog, Tip tip, Map<Integer, Address> voters) {
    public static final Bookmark NONE = new Bookmark(0, Tip.NONE, Map.of());

    static Bookmark of(History history) {
        CatalogState state = history.state();
        Map<Integer, Address> voters = new TreeMap<>();
        for (int voter : state.voters()) {
            var member = state.members().get(voter);
            voters.put(voter, new Address(member.host(), member.port()));
        }
        return new Bookmark(state.identity(), history.tip(), voters);
    }

    public Committed committed() {
        return new Committed(tip.position(), voters, tip.ancestry());
    }

    /** It does not hold for another catalog, nor for one that an override has since moved on from this era. */
    boolean holdsFor(History history) {
        Ancestry reached = history.tip().ancestry();
        return history.version() == 0
                || (history.state().identity() == catalog
                        && (reached.era() == tip.position().era() || !reached.includes(tip.ancestry())));
    }
}
