package dev.tideline.server.spill;

import dev.tideline.columns.SpillFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * A spill file that goes on on another disk whenever one refuses it, and that may keep its bytes on several. An append
 * fails only if no disk takes it, so further copies are made only so far as they can be.
 */
final class SpreadFile implements SpillFile {
    interface Disks {
        /** The nodes to try, the best first. If the copy is only a spare, none that has lately kept a writer waiting. */
        List<Integer> candidates(boolean forSpare);

        SpillFile newFileOn(int node) throws IOException;

        void keptWaiting(int node);

        /** Whether it seems to be down, or has lately kept someone waiting. */
        boolean mayKeepWaiting(int node);

        /** It takes writes, but others should be tried first. */
        void wasSlow(int node);

        long nanos();
    }

    /** How long a disk that has refused is left alone. A refusal that takes longer than this has kept its caller waiting. */
    private static final long A_WHILE = TimeUnit.SECONDS.toNanos(1);

    /** A lender that takes longer than this for each byte falls behind. It is 50 MB a second. */
    private static final long NANOS_PER_BYTE = 20;

    /** The bytes from {@code start} to {@code end}, as a file on one node. */
    private static final class Extent {
        final int node;
        final SpillFile file;
        final long start;
        volatile long end;
        long nanosBehind;

        Extent(int node, SpillFile file, long start) {
            this.node = node;
            this.file = file;
            this.start = start;
            this.end = start;
        }
    }

    private final Disks disks;
    private final int copies;
    private final List<Extent> extents = new CopyOnWriteArrayList<>();
    private volatile long roomBytes;
    private volatile boolean deleted;

    // These belong to the thread that appends.
    private final List<Extent> growing = new ArrayList<>();
    private final Map<Integer, Long> refusedAt = new HashMap<>();
    private long size;

    /** A lender that is this far behind is left for another. It doubles each time, since all may be that slow. */
    private long mostNanosBehind = A_WHILE / 4;

    /** The first, which is that of this node's own disk if it has refused at all. */
    private IOException refusal;

    SpreadFile(Disks disks, int copies) {
        this.disks = disks;
        this.copies = copies;
    }

    @Override
    public long append(byte[] bytes) throws IOException {
        if (growing.removeIf(this::isTooSlow)) {
            mostNanosBehind *= 2;
        }
        growing.removeIf(extent -> !extend(extent, bytes));
        if (growing.isEmpty()) {
            addCopies(1, bytes);
        }
        if (growing.isEmpty()) {
            throw deleted || refusal == null ? new IOException("the query has ended") : refusal;
        }
        if (growing.size() < copies) {
            addCopies(copies, bytes);
        }
        roomBytes = growing.getFirst().file.roomBytes();
        size += bytes.length;
        return size - bytes.length;
    }

    @Override
    public byte[] read(long position, int length) throws IOException {
        return readIntact(position, length, _ -> true);
    }

    /** The bytes of one append always lie within an extent, but those of several may not. */
    @Override
    public byte[] readIntact(long position, int length, Predicate<byte[]> isIntact) throws IOException {
        IOException failure = null;
        for (Extent extent : copiesOf(position, length)) {
            long startedAt = disks.nanos();
            try {
                return extent.file.readIntact(position - extent.start, length, isIntact);
            } catch (IOException lost) {
                failure = failure == null ? lost : failure;
                noteWait(extent.node, startedAt);
            }
        }
        throw failure == null ? new IOException("no one disk has all these bytes") : failure;
    }

    @Override
    public long roomBytes() {
        return roomBytes;
    }

    @Override
    public void delete() {
        deleted = true;
        extents.forEach(extent -> extent.file.delete());
    }

    /** One that may not answer comes last, or each block would wait for it. */
    private List<Extent> copiesOf(long position, int length) {
        List<Extent> prompt = new ArrayList<>();
        List<Extent> late = new ArrayList<>();
        for (Extent extent : extents) {
            if (extent.start <= position && position + length <= extent.end) {
                (disks.mayKeepWaiting(extent.node) ? late : prompt).add(extent);
            }
        }
        prompt.addAll(late);
        return prompt;
    }

    private boolean isTooSlow(Extent extent) {
        return extent.file instanceof BorrowedFile && extent.nanosBehind > mostNanosBehind;
    }

    private void addCopies(int wanted, byte[] bytes) {
        for (int node : disks.candidates(!growing.isEmpty())) {
            boolean hasJustRefused = refusedAt.get(node) instanceof Long at && disks.nanos() - at < A_WHILE;
            if (growing.size() < wanted
                    && !deleted
                    && !hasJustRefused
                    && growing.stream().noneMatch(extent -> extent.node == node)) {
                begin(node, bytes);
            }
        }
    }

    private void begin(int node, byte[] bytes) {
        long startedAt = disks.nanos();
        try {
            Extent extent = new Extent(node, disks.newFileOn(node), size);
            extents.add(extent);
            if (!deleted && extend(extent, bytes)) {
                growing.add(extent);
            } else {
                extents.remove(extent);
                extent.file.delete();
            }
        } catch (IOException failure) {
            refused(node, startedAt, failure);
        }
    }

    private boolean extend(Extent extent, byte[] bytes) {
        // An append that threw anything else may have left this copy ahead of the others.
        if (extent.end != size) {
            return false;
        }
        long startedAt = disks.nanos();
        try {
            extent.file.append(bytes);
            extent.end += bytes.length;
            long overdue = disks.nanos() - startedAt - NANOS_PER_BYTE * bytes.length;
            extent.nanosBehind = Math.max(0, extent.nanosBehind + overdue);
            if (isTooSlow(extent)) {
                disks.wasSlow(extent.node);
            }
            return true;
        } catch (IOException failure) {
            refused(extent.node, startedAt, failure);
            return false;
        }
    }

    private void refused(int node, long startedAt, IOException failure) {
        refusal = refusal == null ? failure : refusal;
        refusedAt.put(node, disks.nanos());
        noteWait(node, startedAt);
    }

    private void noteWait(int node, long startedAt) {
        if (disks.nanos() - startedAt > A_WHILE) {
            disks.keptWaiting(node);
        }
    }
}
