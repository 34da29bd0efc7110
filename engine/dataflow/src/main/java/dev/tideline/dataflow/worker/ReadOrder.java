package dev.tideline.dataflow.worker;

import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.dataflow.protocol.SplitData;
import dev.tideline.dataflow.worker.MorselRead.State;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a job's morsels is read next, and so which of its tasks runs next. Each disk has its own line and room, so all keep at work. It prefers the
 * morsels that other jobs want too, and runs whichever task has been read. A job whose order matters keeps it, and shares
 * only what it was about to read anyway. Guarded by the {@link SharedPass}.
 */
final class ReadOrder {
    /** What the job does with the morsels. */
    interface Reader {
        /** Must not wait, and must lead to a call of {@link #ended}. */
        void start(MorselRead read);

        boolean isReading();

        /** Whether it has memory for more than a core is waiting for. */
        boolean hasRoom();

        /** The table's columns that have much of the bytes that it reads. */
        BitSet heavyColumns();

        /** Roughly what a morsel takes. */
        long morselBytes();
    }

    private static final int MORSELS_PER_CORE = 3;

    /** One read leaves a disk idle while its chunk is unpacked. */
    private static final int LEAST_READS_PER_DISK = 2;

    /** To keep up with others, a job holds up to so many times as much as it would for itself. */
    private static final int ROOM_FOR_SHARING = 3;

    /** Small reads wait for a disk's latency and not its rate, so many go side by side, up to so many bytes. */
    private static final int MOST_SMALL_READS = 12;

    private static final long MOST_BYTES_OF_SMALL_READS = 3 << 20;

    private static final int MOST_TASKS_COMPARED = 64;

    /** A task that it knows of, until that is released. */
    static final class Pending {
        final Task task;
        private final List<MorselRead> reads = new ArrayList<>();
        private boolean isBegun;
        private boolean isTaken;

        /** Its place in line, once it is begun. */
        private long turn;

        private Pending(Task task) {
            this.task = task;
        }
    }

    /** What the job has yet to get from one disk. */
    private static final class DiskLine {
        /** The tasks whose first morsel is here, in the order of the job's queue. */
        final SequencedSet<Pending> unbegun = new LinkedHashSet<>();

        /** The morsels of tasks that have been begun. Some may have been started out of turn. */
        final Deque<MorselRead> begun = new ArrayDeque<>();

        int reading;

        /** How many morsels are being read or are held. */
        int ahead;

        boolean hasMore() {
            while (!begun.isEmpty() && begun.getFirst().state != State.WANTED) {
                begun.removeFirst();
            }
            return !begun.isEmpty() || !unbegun.isEmpty();
        }
    }

    private final SharedPass pass;
    private final Reader reader;
    private final IdentityHashMap<Task, Pending> tasks = new IdentityHashMap<>();
    private final IdentityHashMap<SplitData.Morsel, MorselRead> reads = new IdentityHashMap<>();

    private final List<DiskLine> disks;
    private final SequencedSet<Pending> ready = new LinkedHashSet<>();
    private int reading;
    private long turns;
    private int untaken;
    private int largestBundle = 1;

    /** Null unless a driver waits. */
    private @Nullable CompletableFuture<Void> news;

    ReadOrder(SharedPass pass, Reader reader) {
        this.pass = pass;
        this.reader = reader;
        this.disks =
                Stream.generate(DiskLine::new).limit(pass.segments.diskCount()).toList();
    }

    /** Starts reads, and sees that the queue's first task has been read. Returns what to wait for if none has. */
    @Nullable
    CompletableFuture<?> prepare(Deque<Task> queue, boolean keepsOrder) {
        if (keepsOrder) {
            learnFirstOf(queue);
        } else if (untaken != queue.size()) {
            queue.forEach(task -> learn(task, task.apart()));
        }
        boolean isReady = keepsOrder ? ready.contains(tasks.get(queue.getFirst())) : bringForward(queue);
        if (!isReady && news == null) {
            news = new CompletableFuture<>();
        }
        startMore();
        return isReady || reading == 0 ? null : news;
    }

    /** A driver has taken it from the queue. */
    void begins(Task task) {
        Pending pending = tasks.get(task);
        if (pending != null) {
            leaveQueue(pending);
            begin(pending);
        }
    }

    /** For a task that was never in its queue. */
    void follow(Task task) {
        leaveQueue(learn(task, true));
        startMore();
    }

    boolean covers(SplitData.Morsel morsel) {
        return reads.containsKey(morsel);
    }

    /** Null unless it has been read. A read that is under way goes on, and its task then shares the chunks. */
    @Nullable
    SegmentReader take(SplitData.Morsel morsel) {
        MorselRead read = reads.get(morsel);
        SegmentReader held = read == null ? null : drop(read);
        startMore();
        return held;
    }

    /** Returns what was held for it. */
    List<SegmentReader> release(Task task) {
        List<SegmentReader> held = new ArrayList<>();
        Pending pending = tasks.remove(task);
        if (pending != null) {
            if (tasks.isEmpty()) {
                pass.leave(this);
            }
            leaveQueue(pending);
            for (MorselRead read : pending.reads) {
                read.isUnwanted = true;
                SegmentReader unused = drop(read);
                if (unused != null) {
                    held.add(unused);
                }
            }
            if (!pending.isBegun) {
                lineOf(pending.reads.getFirst()).unbegun.remove(pending);
            }
            wake();
        }
        return held;
    }

    /** Whether other jobs read ahead on this node too. */
    boolean hasCompany() {
        return pass.jobs() > (tasks.isEmpty() ? 0 : 1);
    }

    List<Task> tasks() {
        return List.copyOf(tasks.keySet());
    }

    /** False if nobody wants the result any longer. */
    boolean ended(MorselRead read, @Nullable SegmentReader result) {
        reading--;
        lineOf(read).reading--;
        boolean isWanted = read.state == State.READING;
        if (isWanted) {
            read.state = State.HELD;
            read.reader = result;
            pass.countHeld(result == null ? 0 : result.heldBytes());
            noteIfReady(read.task);
        }
        startMore();
        if (reading == 0) {
            wake();
        }
        return isWanted;
    }

    /** Has the drivers that wait look at the queue again. */
    void wake() {
        CompletableFuture<Void> awaited = news;
        if (awaited != null) {
            news = null;
            awaited.complete(null);
        }
    }

    /** From 0, for a task that has been read, to 2, for one of which nothing has been begun. */
    int distanceOf(Task task) {
        Pending pending = tasks.get(task);
        return pending == null || !pending.isBegun ? 2 : ready.contains(pending) ? 0 : 1;
    }

    /** Whether another job will read it here anyway. */
    boolean isShared(Task task) {
        Pending pending = tasks.get(task);
        return pending != null
                && !pending.reads.isEmpty()
                && !pass.companyOf(pending.reads.getFirst()).isEmpty();
    }

    boolean sharesColumnsWith(ReadOrder other) {
        return wantsAnyOf(other.reader.heavyColumns());
    }

    boolean wantsAnyOf(BitSet columns) {
        return reader.heavyColumns().intersects(columns);
    }

    /** Its job has scanned a morsel from the disk. Others that want it read it now, while the system still caches it. */
    void scanned(SplitData.Morsel morsel) {
        pass.noteRead(morsel, reader.heavyColumns()).forEach(read -> read.order.join(read));
    }

    private void learnFirstOf(Collection<Task> queue) {
        int left = depth() * disks.size() * ROOM_FOR_SHARING;
        for (Iterator<Task> first = queue.iterator(); left > 0 && first.hasNext(); ) {
            left -= Math.max(1, learn(first.next(), true).reads.size());
        }
    }

    private Pending learn(Task task, boolean begins) {
        Pending known = tasks.get(task);
        if (known != null) {
            return known;
        }
        Pending pending = new Pending(task);
        if (tasks.isEmpty()) {
            pass.enter(this);
        }
        tasks.put(task, pending);
        untaken++;
        largestBundle = Math.max(largestBundle, task.bundled().size());
        // A key range's morsels are read by its partition's pass.
        if (task.work() instanceof SplitData.Scan scan && (scan.keys().isEmpty() || task.isStepOfPass())) {
            for (SplitData.Morsel morsel : scan.morsels()) {
                int disk = pass.segments.diskOf(morsel.segment(), morsel.checksum());
                MorselRead read = new MorselRead(this, pending, morsel, scan.range(), disk);
                pending.reads.add(read);
                reads.put(morsel, read);
                pass.add(read);
            }
        }
        if (begins || pending.reads.isEmpty()) {
            begin(pending);
            noteIfReady(pending);
        } else {
            lineOf(pending.reads.getFirst()).unbegun.add(pending);
        }
        pending.reads.stream().filter(this::isInOthersHands).forEach(this::join);
        return pending;
    }

    private void begin(Pending pending) {
        if (pending.isBegun) {
            return;
        }
        pending.isBegun = true;
        if (!pending.reads.isEmpty()) {
            lineOf(pending.reads.getFirst()).unbegun.remove(pending);
        }
        // Second attempts are already late.
        turns++;
        pending.turn = pending.task.apart() ? -turns : turns;
        if (pending.task.apart()) {
            pending.reads.reversed().forEach(read -> lineOf(read).begun.addFirst(read));
        } else {
            pending.reads.forEach(read -> lineOf(read).begun.addLast(read));
        }
    }

    private void leaveQueue(Pending pending) {
        untaken -= pending.isTaken ? 0 : 1;
        pending.isTaken = true;
        ready.remove(pending);
    }

    /** A whole partition may be too much to hold, so the rest of that is read while it runs. */
    private void noteIfReady(Pending pending) {
        if (!pending.isTaken
                && pending.reads.stream().limit(depth()).allMatch(MorselRead::hasEnded)
                && ready.add(pending)) {
            wake();
        }
    }

    /** What has been held longest goes first, since it takes the room in which the job could follow others. */
    @SuppressWarnings("ReferenceEquality") // Two attempts at a split are equal.
    private boolean bringForward(Deque<Task> queue) {
        while (!ready.isEmpty()) {
            Pending next = ready.getFirst();
            if (queue.getFirst() == next.task) {
                return true;
            }
            if (queue.removeIf(task -> task == next.task)) {
                queue.addFirst(next.task);
            } else {
                leaveQueue(next);
            }
        }
        return false;
    }

    private void startMore() {
        while (reader.isReading()) {
            DiskLine disk = idlest();
            if (disk == null) {
                return;
            }
            if (disk.begun.isEmpty()) {
                begin(mostWanted(disk.unbegun));
            } else {
                start(disk.begun.getFirst());
            }
        }
    }

    private void start(MorselRead read) {
        read.state = State.READING;
        reading++;
        lineOf(read).reading++;
        lineOf(read).ahead++;
        begin(read.task);
        reader.start(read);
        pass.companyOf(read).forEach(other -> other.order.join(other));
    }

    private void join(MorselRead read) {
        if (read.state == State.WANTED && reader.isReading() && hasRoom(lineOf(read), depth() * ROOM_FOR_SHARING)) {
            start(read);
        }
    }

    /** Of those that may start another read. While a driver waits and nothing is being read, one may even without room. */
    private @Nullable DiskLine idlest() {
        boolean isStuck = reading == 0 && news != null;
        int mostReading = readsPerDisk();
        int depth = depth();
        DiskLine idlest = null;
        for (DiskLine disk : disks) {
            if (disk.reading < (idlest == null ? mostReading : idlest.reading)
                    && disk.hasMore()
                    && hasRoom(disk, depth)) {
                idlest = disk;
            }
        }
        return idlest == null && isStuck ? mostAwaited() : idlest;
    }

    /** The disk whose next morsel has been in line longest, so that what is read without room completes a task. */
    private @Nullable DiskLine mostAwaited() {
        return disks.stream()
                .filter(DiskLine::hasMore)
                .min(Comparator.comparingLong(
                        disk -> disk.begun.isEmpty() ? Long.MAX_VALUE : disk.begun.getFirst().task.turn))
                .orElse(null);
    }

    /** The first of those that most others want. One that another has in hand costs no read at all. */
    private Pending mostWanted(SequencedSet<Pending> candidates) {
        Pending best = candidates.getFirst();
        int mostCompany = 0;
        for (Pending pending : candidates.stream().limit(MOST_TASKS_COMPARED).toList()) {
            if (isInOthersHands(pending.reads.getFirst())) {
                return pending;
            }
            int company = pass.companyOf(pending.reads.getFirst()).size();
            if (company > mostCompany) {
                best = pending;
                mostCompany = company;
            }
        }
        return best;
    }

    private boolean isInOthersHands(MorselRead read) {
        return pass.wasLatelyRead(read) || pass.companyOf(read).stream().anyMatch(other -> other.state != State.WANTED);
    }

    private @Nullable SegmentReader drop(MorselRead read) {
        if (read.state == State.OVER) {
            return null;
        }
        lineOf(read).ahead -= read.state == State.WANTED ? 0 : 1;
        read.state = State.OVER;
        reads.remove(read.morsel, read);
        pass.remove(read);
        SegmentReader held = read.reader;
        read.reader = null;
        pass.countHeld(held == null ? 0 : -held.heldBytes());
        noteIfReady(read.task);
        return held;
    }

    private DiskLine lineOf(MorselRead read) {
        return disks.get(read.disk);
    }

    private boolean hasRoom(DiskLine disk, int morsels) {
        return disk.ahead < morsels && pass.hasRoom() && reader.hasRoom();
    }

    /** Chunks are unpacked on the threads that read them, so a fast disk needs about as many as there are cores. */
    private int readsPerDisk() {
        int forCores = Math.max(LEAST_READS_PER_DISK, pass.shareOf(Math.ceilDiv(pass.cores + 1, disks.size())));
        long small = MOST_BYTES_OF_SMALL_READS / Math.max(1, reader.morselBytes()) / disks.size();
        return Math.max(forCores, (int) Math.min(small, MOST_SMALL_READS));
    }

    /** How many morsels of each disk it holds for itself. */
    private int depth() {
        return Math.max(readsPerDisk() + 1, pass.shareOf(Math.ceilDiv(MORSELS_PER_CORE * pass.cores, disks.size())))
                + largestBundle
                - 1;
    }
}
