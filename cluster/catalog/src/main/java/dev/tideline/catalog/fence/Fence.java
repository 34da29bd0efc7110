package dev.tideline.catalog.fence;

/**
 * Keeps a voter that has just started from breaking promises that its disk may have forgotten. Every
 * start is treated alike, since an old disk looks as healthy as any. The models in src/test/spin
 * check this package, and docs/operate/restarts.md is the story.
 */
public final class Fence {
    private volatile Floor floor;
    private volatile boolean caughtUp;

    public void set(Floor floor) {
        this.floor = floor;
    }

    /** Null until enough voters have reported. Till then this one takes no part. */
    public Floor floor() {
        return floor;
    }

    /** For a vote that it gives, and for its own when it stands. A trial vote binds nobody, so any term will do. */
    public boolean allowsVote(boolean trial, long term, Position candidate) {
        return floor instanceof Floor known && candidate.reaches(known.last()) && (trial || term > known.term());
    }

    public boolean allowsLeader(long term) {
        return floor instanceof Floor known && term >= known.term();
    }

    /** Whether a disk with this term and log knows all that the floor stands for. */
    public boolean isReachedBy(long term, Position last) {
        return floor instanceof Floor known && term >= known.term() && last.reaches(known.last());
    }

    public void markCaughtUp() {
        caughtUp = true;
    }

    public boolean hasCaughtUp() {
        return caughtUp;
    }
}
