package dev.tideline.storage.disk;

import dev.tideline.columns.DiskWatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongPredicate;

/** Makes arriving files durable, each on one of the node's disks. Thread-safe. */
public final class Intake {
    private final SegmentStore store;
    private final DiskChoice choice;
    private final List<DiskIntake> intakes;

    /** Deletes what the disks' scratch folders hold now. */
    public Intake(SegmentStore store) {
        this.store = store;
        this.choice = new DiskChoice(store.disks(), new SplittableRandom());
        this.intakes =
                store.disks().stream().map(disk -> new DiskIntake(store, disk)).toList();
    }

    /** On return, every file that these pieces complete would survive a power loss. */
    public void accept(long upload, List<FilePart> pieces) throws IOException {
        Map<Long, Disk> diskOfFile = new LinkedHashMap<>();
        Map<Disk, List<FilePart>> byDisk = new LinkedHashMap<>();
        for (FilePart piece : pieces) {
            Disk disk = diskOfFile.get(piece.segment());
            if (disk == null) {
                disk = diskFor(upload, piece);
                diskOfFile.put(piece.segment(), disk);
            }
            choice.charge(disk, piece.bytes().length);
            byDisk.computeIfAbsent(disk, _ -> new ArrayList<>()).add(piece);
        }
        List<DiskWatch.Call<?>> writes = new ArrayList<>();
        byDisk.forEach((disk, own) -> writes.add(() -> {
            try {
                accept(disk, upload, own);
                return true;
            } catch (IOException failure) {
                choice.shun(disk);
                throw failure;
            }
        }));
        sideBySide(writes);
    }

    /** Likewise, on a disk of the caller's choosing. */
    public void accept(Disk disk, long upload, List<FilePart> pieces) throws IOException {
        disk.change(() -> {
            intakes.get(disk.number()).accept(upload, pieces);
            return true;
        });
    }

    private Disk diskFor(long upload, FilePart piece) throws IOException {
        for (Disk disk : store.disks()) {
            // A file that is written again replaces the old one, if that disk is well.
            if (piece.offset() == 0
                    ? disk.files.containsKey(piece.segment()) && !disk.isDoubted() && disk.roomBytes() > 0
                    : intakes.get(disk.number()).hasBegun(upload, piece) && !disk.hasFailed()) {
                return begin(disk, upload, piece);
            }
        }
        if (piece.offset() > 0) {
            throw new IOException("The start of segment " + piece.segment() + " is not here");
        }
        return begin(choice.next(), upload, piece);
    }

    /** Only the disk of a file's latest beginning gets the rest. */
    private Disk begin(Disk disk, long upload, FilePart piece) {
        if (piece.offset() == 0) {
            intakes.forEach(intake -> intake.abandon(upload, piece));
        }
        return disk;
    }

    /** Deletes the files that closed uploads left half sent, from the disks that work. */
    public void deletePartialFiles(LongPredicate uploadIsClosed) {
        intakes.forEach(intake -> intake.deletePartialFiles(uploadIsClosed));
    }

    /** Runs the first on this thread, and waits for all even if one fails. */
    static void sideBySide(List<DiskWatch.Call<?>> calls) throws IOException {
        CompletableFuture<?> others = CompletableFuture.allOf(
                calls.stream().skip(1).map(DiskWatch::start).toArray(CompletableFuture<?>[]::new));
        try {
            if (!calls.isEmpty()) {
                calls.getFirst().run();
            }
        } finally {
            others.handle((_, _) -> true).join();
        }
        try {
            others.join();
        } catch (CompletionException failure) {
            throw new IOException(failure.getCause());
        }
    }
}
