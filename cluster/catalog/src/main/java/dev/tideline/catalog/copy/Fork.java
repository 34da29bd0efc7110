package dev.tideline.catalog.copy;

import dev.tideline.catalog.fence.Position;

/**
 * Two histories that cannot both be the catalog's. An operator's override begins a new era, and the history in the
 * later era is then the right one. Within one era nobody can tell, so every node that hears of the fork stops.
 *
 * @param ours how far the history of the node that found the fork had got
 * @param stray the finder is left over from an earlier cluster, or is at fault itself, which concerns nobody else
 */
public record Fork(Position ours, Position theirs, boolean stray) {
    public Fork(Position ours, Position theirs) {
        this(ours, theirs, false);
    }

    static Fork ofAStray(Position ours) {
        return new Fork(ours, ours, true);
    }

    /** Another override's history is serving too. Its position says nothing, and all on the finder's side stop. */
    static Fork ofRivals(Position ours) {
        return new Fork(ours, new Position(ours.term(), -1));
    }

    /** The finder's build makes another catalog of entries that it had applied before it started. It stops alone. */
    static Fork ofAReplay(Position ours) {
        return new Fork(ours, new Position(ours.term(), -1), true);
    }

    /** If so, there is only one log, and a build that reads it rightly can go on from it. */
    public boolean isOfAReplay() {
        return equals(ofAReplay(ours));
    }

    /** The finder holds commits that an override gave up. */
    public boolean oursWasGivenUp() {
        return ours.era() < theirs.era();
    }

    public boolean theirsWasGivenUp() {
        return theirs.era() < ours.era();
    }

    /** Whether a node that hears of this fork, and has itself got so far, must stop too. */
    public boolean concernsAllAt(Position reached) {
        return !stray && ours.era() == theirs.era() && reached.era() <= ours.era();
    }

    public String explanation() {
        if (isOfAReplay()) {
            return "this build replays the catalog's log to another result than the node had before it started, which is a bug. "
                    + "Keep all the nodes' folders, and see docs/operate/restarts.md.";
        }
        if (stray) {
            return "its voters now keep another catalog, founded at the same addresses. See docs/operate/restarts.md.";
        }
        if (equals(ofRivals(ours))) {
            return "the catalog has FORKED: nodes of another override are saving writes. Keep all the nodes' folders, and see docs/operate/restarts.md.";
        }
        return oursWasGivenUp()
                ? "it holds commits that the cluster has since given up by an operator's override. Start it again."
                : ("the catalog has FORKED: one history has reached %s and another %s, and neither contains the other."
                                + " They will not be joined. Keep all the nodes' folders, and see docs/operate/restarts.md.")
                        .formatted(ours, theirs);
    }
}
