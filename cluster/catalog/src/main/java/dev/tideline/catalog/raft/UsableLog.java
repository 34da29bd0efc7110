package dev.tideline.catalog.raft;

import dev.tideline.catalog.fence.Position;
import dev.tideline.catalog.raft.LogFile.Frame;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The entries that a starting voter keeps: those that follow on from its snapshot with no hole. Whatever lies beyond a hole
 * is of no use to Raft, and is no reason to distrust what lies before it.
 */
final class UsableLog {
    private final Position snapshot;
    private final List<Path> files;
    private long from;
    private Position last = Position.EMPTY;
    private long latestTerm;

    /** The place among the files of the first that has entries beyond a hole, or -1. */
    private int broken = -1;

    /** How many of the files, from the first, it takes to hold the usable entries. */
    private int used;

    UsableLog(Position snapshot, List<Path> files) throws IOException {
        this.snapshot = snapshot;
        this.files = files;
        this.latestTerm = snapshot.term();
        for (int place = 0; place < files.size(); place++) {
            LogFile file = LogFile.read(files.get(place));
            latestTerm = Math.max(latestTerm, file.lastTerm());
            if (broken < 0) {
                Position before = last;
                broken = takeAll(file) ? -1 : place;
                used = last.equals(before) ? used : place + 1;
            }
        }
    }

    private boolean takeAll(LogFile file) {
        for (Frame frame : file.frames()) {
            boolean follows = frame.index() == last.index() + 1;
            boolean holeIsInSnapshot = frame.index() > last.index() && frame.index() <= snapshot.index() + 1;
            if (frame.term() < last.term() || !(follows || holeIsInSnapshot)) {
                return false;
            }
            from = follows ? from : frame.index();
            last = new Position(frame.term(), frame.index());
        }
        return file.last() <= end().index();
    }

    /** How far the snapshot and the usable entries reach. */
    Position end() {
        return last.index() >= snapshot.index() ? last : snapshot;
    }

    /** Of any entry, usable or not. */
    long latestTerm() {
        return latestTerm;
    }

    /** Those that hold the hole or lie beyond it. */
    List<Path> brokenFiles() {
        return broken < 0 ? List.of() : files.subList(broken, files.size());
    }

    /** Whether the hole is what a power cut leaves of a write that was not yet synced, whose pages reach the disk in any order. */
    boolean isTorn() throws IOException {
        return brokenFiles().size() == 1 && LogFile.read(files.getLast()).isUnwrittenAfter(end().index());
    }

    /** From the end, so that a crash on the way leaves the same entries usable. */
    void dropTheRest() throws IOException {
        // Ratis could add nothing to an open file that ends short of the snapshot, which replaces all that it holds.
        int kept = last.index() < snapshot.index() ? 0 : used;
        for (int place = files.size() - 1; place >= 0; place--) {
            LogFile.read(files.get(place)).keep(from, place < kept ? last.index() : -1);
        }
    }
}
