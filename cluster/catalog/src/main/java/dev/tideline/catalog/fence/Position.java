package dev.tideline.catalog.fence;

/** A log's last entry. The greater of two is the more up to date, as Raft judges candidates. */
public record Position(long term, long index) implements Comparable<Position> {
    public static final Position EMPTY = new Position(0, -1);

    private static final long TERMS_PER_ERA = 1_000_000;

    static long firstTermOf(long era) {
        return era * TERMS_PER_ERA;
    }

    /** Each override by an operator begins a new era, far beyond any term that elections have reached. */
    public long era() {
        return term / TERMS_PER_ERA;
    }

    @Override
    public int compareTo(Position other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public boolean reaches(Position other) {
        return compareTo(other) >= 0;
    }
}
