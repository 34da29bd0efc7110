package dev.tideline.catalog.fence;

/** Bounds on all that a voter can have promised before it started: no later term, and no later entry. */
public record Floor(long term, Position last) {
    public long era() {
        return new Position(term, 0).era();
    }
}
