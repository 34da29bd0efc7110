package dev.tideline.catalog.fence;

/** A log's last entry. The greater of two is the more up to date, as Raft judges candidates. */
public record Position(long term, long index) implements Comparable<Position> {
    public static final Position EMPTY = new Position(0, -1);

    @Override
    public int compareTo(Position other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public boolean reaches(Position other) {
        return compareTo(other) >= 0;
    }
}
