package dev.tideline.storage.disk;

import java.util.Set;

/**
 * How one disk is doing, from memory.
 *
 * @param problem empty if there is none
 * @param damaged files that are damaged, missing or have long been unreadable, and have not yet been replaced
 * @param scarcePast files that only the kept past needs, and that may have too few copies
 */
public record DiskReport(
        int disk,
        String path,
        State state,
        String problem,
        long segments,
        long damaged,
        long bytes,
        long freeBytes,
        long totalBytes,
        long scarcePast) {
    public enum State {
        OK,
        /** It takes no more segments, or only a few small ones. Its copies count. */
        FULL,
        /** Its last check did not pass. Its copies still count. */
        FAILING,
        /** Its copies are made again elsewhere. */
        FAILED
    }

    public static DiskReport of(Disk disk, Set<Long> scarcePast) {
        String problem = disk.problem;
        long damaged = disk.copies().stream().filter(ReplicaFile::isDamaged).count();
        return new DiskReport(
                disk.number(),
                disk.folder().toString(),
                state(disk, problem != null),
                problem != null ? problem : disk.hasFailed() ? "it has only just begun to work again" : "",
                Math.max(0, disk.copies().size() - damaged),
                damaged,
                disk.usedBytes(),
                disk.freeBytes(),
                disk.totalBytes(),
                scarcePast.stream().filter(disk.files::containsKey).count());
    }

    private static State state(Disk disk, boolean hasProblem) {
        if (disk.hasFailed()) {
            return State.FAILED;
        }
        if (hasProblem) {
            return State.FAILING;
        }
        return disk.isFull() ? State.FULL : State.OK;
    }
}
