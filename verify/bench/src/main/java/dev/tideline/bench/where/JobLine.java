package dev.tideline.bench.where;

/**
 * One node's part in one stage of a query, as {@code JobTimeline} wrote it. Times are in microseconds.
 *
 * @param isCutShort whether it was withdrawn before it had finished
 * @param onCore while a compute thread had it, of which {@code processor} is the part that the thread really ran
 */
record JobLine(
        int gateway,
        long query,
        int node,
        int stage,
        boolean isShuffled,
        boolean isCutShort,
        long rows,
        long start,
        long processor,
        long onCore,
        long inLine,
        long onDisk,
        long shortOfMemory,
        long idle) {
    static JobLine of(long[] fields) {
        return new JobLine(
                (int) fields[0],
                fields[1],
                (int) fields[2],
                (int) fields[3],
                fields[4] == 1,
                fields[5] == 1,
                fields[6],
                fields[7],
                Math.min(fields[8], fields[9]),
                fields[9],
                fields[10],
                fields[11] + fields[12],
                fields[13],
                fields[14]);
    }

    long end() {
        return start + onCore + inLine + onDisk + shortOfMemory + idle;
    }

    JobLine shifted(long micros) {
        return new JobLine(
                gateway,
                query,
                node,
                stage,
                isShuffled,
                isCutShort,
                rows,
                start + micros,
                processor,
                onCore,
                inLine,
                onDisk,
                shortOfMemory,
                idle);
    }
}
