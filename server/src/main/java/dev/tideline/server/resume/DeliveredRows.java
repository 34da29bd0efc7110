package dev.tideline.server.resume;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a client has been given, over all runs of one read. It makes those runs into one answer: no row twice,
 * none missing, and otherwise 58000. Rows are their bytes on the wire. For one thread at a time.
 */
public final class DeliveredRows implements AutoCloseable {
    /** Seeded, so that nobody can store two rows that pass for each other. */
    private static final Hasher128 HASHER = Hashing.xxh3_128(new SecureRandom().nextLong());

    private final Recurrence recurrence;
    private final Path folder;
    private final ScratchMemory logMemory;
    private final FingerprintLog log;
    private long count;
    private long orderedDigest;

    /** Why the log lacks rows. That is no reason to fail a read which may never have to start over. */
    private @Nullable IOException logFailure;

    private @Nullable Rerun rerun;

    /** What does not fit in a little memory goes to files in the folder. */
    public DeliveredRows(Recurrence recurrence, Path folder) {
        this.recurrence = recurrence;
        this.folder = folder;
        this.logMemory = new ScratchMemory(folder);
        this.log = new FingerprintLog(logMemory);
    }

    /** Whether the current run's next row is to be delivered now. If not, it may yet come from {@link #release}. */
    public boolean admit(byte[] bytes, int from, int length) {
        HashValue128 hash = HASHER.hashBytesTo128Bits(bytes, from, length);
        long high = hash.getMostSignificantBits();
        long low = hash.getLeastSignificantBits();
        if (rerun != null && !rerun.admit(high, low, bytes, from, length)) {
            return false;
        }
        note(high, low);
        return true;
    }

    /** A row that was held back and is to be delivered now, or null. Take them all before {@link #finish}. */
    public byte @Nullable [] release() {
        if (rerun == null || rerun.heldRows.left() == 0 || !rerun.mayPass(rerun.heldRows.left() - 1)) {
            return null;
        }
        byte[] row = rerun.heldRows.take();
        HashValue128 hash = HASHER.hashBytesTo128Bits(row);
        note(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
        return row;
    }

    /** Whether another run is sure to be of use. */
    public boolean isSureToResume() {
        return count == 0 || (logFailure == null && recurrence.isSure());
    }

    /** The rows that follow are a new run's, from its first. */
    public void startOver() {
        endRerun();
        if (count > 0) {
            rerun = new Rerun();
            rerun.load();
        }
    }

    /** The current run is final. Throws unless the delivered rows are then an answer. */
    public void finish() {
        if (rerun != null && rerun.unmatched > 0) {
            // Under a LIMIT, rows that this run did not choose stand in for as many that it did.
            if (recurrence != Recurrence.SAME_COUNT || rerun.heldRows.left() != rerun.unmatched) {
                throw otherAnswer();
            }
        }
    }

    @Override
    public void close() {
        endRerun();
        logMemory.close();
    }

    private void endRerun() {
        if (rerun != null) {
            rerun.memory.close();
            rerun = null;
        }
    }

    private void note(long high, long low) {
        count++;
        if (recurrence == Recurrence.MAYBE_SAME_START) {
            orderedDigest = chained(orderedDigest, high);
        } else if (logFailure == null) {
            try {
                log.add(high, low);
            } catch (IOException e) {
                logFailure = e;
                logMemory.close();
            }
        }
    }

    private static long chained(long digest, long hash) {
        return HASHER.hashLongLongToLong(digest, hash);
    }

    private static SqlException otherAnswer() {
        return new SqlException(
                SqlState.UNREACHABLE,
                "The query lost its node after it had sent rows, and another node chose other rows, as can happen"
                        + " beneath a LIMIT or a window with no full ORDER BY, or in a system table. Run it again.");
    }

    private static SqlException noDisk(IOException cause) {
        return new SqlException(
                SqlState.UNREACHABLE,
                "The query lost its node, and there was no room to remember the rows that it had sent: "
                        + cause.getMessage() + ". Run it again.",
                cause);
    }

    /** A run that has to catch up with those before it. */
    private final class Rerun {
        final ScratchMemory memory = new ScratchMemory(folder);
        final ScratchQueue held = new ScratchQueue(memory);
        final ScratchQueue.Reader heldRows = held.reader();

        /** How many delivered rows it has not given yet. */
        long unmatched = count;

        private long digest;

        /** Null if the rows must come in their old order. */
        private @Nullable FingerprintBag delivered;

        void load() {
            if (logFailure != null) {
                throw noDisk(logFailure);
            }
            try {
                delivered = recurrence == Recurrence.MAYBE_SAME_START ? null : log.toBag(memory);
            } catch (IOException e) {
                throw noDisk(e);
            }
        }

        boolean admit(long high, long low, byte[] bytes, int from, int length) {
            if (unmatched == 0) {
                return true;
            }
            if (delivered == null) {
                digest = chained(digest, high);
                if (--unmatched == 0 && digest != orderedDigest) {
                    throw otherAnswer();
                }
            } else if (delivered.remove(high, low)) {
                unmatched--;
            } else if (mayPass(heldRows.left())) {
                return true;
            } else {
                try {
                    held.add(bytes, from, length);
                } catch (IOException e) {
                    throw noDisk(e);
                }
            }
            return false;
        }

        /** Whether a new row is sure to be in the answer, if so many others stay behind. */
        boolean mayPass(long othersHeld) {
            return switch (recurrence) {
                case SAME_ROWS -> true;
                case SAME_COUNT -> othersHeld >= unmatched;
                case MAYBE_SAME_START, MAYBE_SAME_ROWS -> unmatched == 0;
            };
        }
    }
}
