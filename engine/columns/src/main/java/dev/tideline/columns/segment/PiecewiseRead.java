package dev.tideline.columns.segment;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.DiskWatch;
import dev.tideline.columns.chunk.Parts;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Reads some runs of a file in the pieces that its disk's queue allows. Only the pieces are guarded, so waiting is not hanging. */
final class PiecewiseRead {
    private record Piece(int run, int from, int length) {}

    private final Path path;
    private final long origin;
    private final List<Parts.Run> runs;
    private final List<byte[]> arrays = new ArrayList<>();
    private int run;
    private int doneOfRun;

    private PiecewiseRead(Path path, long origin, List<Parts.Run> runs) {
        this.path = path;
        this.origin = origin;
        this.runs = runs;
    }

    /** The runs' offsets count from {@code origin}. */
    static List<byte[]> read(Path path, ReadGuard guard, DiskQueue queue, long origin, List<Parts.Run> runs)
            throws IOException {
        long bytes = 0;
        for (Parts.Run run : runs) {
            Content.checkRange(origin + run.offset(), run.length(), Long.MAX_VALUE);
            bytes += run.length();
        }
        PiecewiseRead read = new PiecewiseRead(path, origin, runs);
        try (DiskQueue.Read turns = queue.begin(QueryReads.waiting(), bytes)) {
            return DiskWaits.during(() -> {
                while (turns.next(read.readPiece(turns, guard))) {
                    Cancellation.checkBeforeWaiting();
                }
                return read.arrays;
            });
        }
    }

    /** Returns what that took from the disk itself. */
    private long readPiece(DiskQueue.Read turns, ReadGuard guard) throws IOException {
        List<Piece> pieces = cut(turns.isUpkeep() ? awaitTurn(turns) : DiskWatch.countedAsBusy(() -> awaitTurn(turns)));
        DiskWatch.Call<Long> read = () -> guard.call(() -> {
            long before = ExactReads.diskBytesOfThread();
            fill(pieces);
            return ExactReads.diskBytesOfThread() - before;
        });
        OptionalLong patience = QueryReads.mayGoElsewhere() ? turns.patienceNanos() : OptionalLong.empty();
        if (patience.isEmpty()) {
            return read.run();
        }
        // The guard goes on waiting, so that it still finds a disk that hangs.
        return DiskWatch.within(patience.getAsLong(), read).orElseThrow(NotReadException.SlowDiskException::new);
    }

    private static long awaitTurn(DiskQueue.Read turns) throws NotReadException {
        long bytes = DiskQueue.WAIT;
        while (bytes == DiskQueue.WAIT) {
            if (QueryReads.mayGoElsewhere() && turns.isShunned()) {
                throw new NotReadException.SlowDiskException();
            }
            bytes = turns.awaitTurn();
        }
        return bytes;
    }

    private List<Piece> cut(long bytes) {
        List<Piece> pieces = new ArrayList<>();
        for (long left = bytes; left > 0; ) {
            int length = (int) Math.min(left, runs.get(run).length() - doneOfRun);
            pieces.add(new Piece(run, doneOfRun, length));
            left -= length;
            doneOfRun += length;
            if (doneOfRun == runs.get(run).length()) {
                run++;
                doneOfRun = 0;
            }
        }
        return pieces;
    }

    private void fill(List<Piece> pieces) throws IOException {
        ExactReads.announce(
                path,
                origin,
                pieces.stream()
                        .map(piece -> new Parts.Run(runs.get(piece.run()).offset() + piece.from(), piece.length()))
                        .toList());
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            if (arrays.isEmpty()) {
                long available = file.length();
                for (Parts.Run whole : runs) {
                    Content.checkRange(origin + whole.offset(), whole.length(), available);
                    arrays.add(new byte[(int) whole.length()]);
                }
            }
            for (Piece piece : pieces) {
                file.seek(origin + runs.get(piece.run()).offset() + piece.from());
                file.readFully(arrays.get(piece.run()), piece.from(), piece.length());
            }
        } catch (IOException failure) {
            throw NotReadException.unlessDamage(path, failure);
        }
    }
}
