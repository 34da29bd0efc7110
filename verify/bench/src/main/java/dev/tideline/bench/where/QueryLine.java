package dev.tideline.bench.where;

/** A query on its gateway, as {@code TimelineLog} wrote it. Times are in microseconds. */
record QueryLine(int gateway, long number, int textHash, long start, long planning, long queued, long elapsed) {
    static QueryLine of(long[] fields) {
        return new QueryLine((int) fields[0], fields[1], (int) fields[2], fields[3], fields[4], fields[5], fields[6]);
    }

    long seatedAt() {
        return start + planning + queued;
    }
}
