package dev.tideline.server.spill;

import dev.tideline.columns.SpillFile;
import dev.tideline.columns.SpillSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps other nodes' spill files on this node's disk. It lends at most half of the room, so that a query without end
 * leaves some for this node's own work. Thread-safe.
 */
final class DiskLender {
    /** A file goes after so many calls of {@link #age} without a renewal. They are counted, so that a pause here costs nobody. */
    static final int LEASE = 30;

    private static final byte[] DONE = new byte[0];

    private record Name(int borrower, long file) {}

    private static final class Loan {
        final SpillFile file;
        volatile long bytes;
        volatile int age;

        Loan(SpillFile file) {
            this.file = file;
        }
    }

    private final SpillSpace disk;
    private final Map<Name, Loan> loans = new ConcurrentHashMap<>();

    DiskLender(SpillSpace disk) {
        this.disk = disk;
    }

    /** Waits for the disk. */
    byte[] serve(int borrower, LoanRequest request) throws IOException {
        return switch (request) {
            case LoanRequest.Append(long file, long position, byte[] bytes) ->
                append(new Name(borrower, file), position, bytes);
            case LoanRequest.Read(long file, long position, int length) ->
                find(new Name(borrower, file)).file.read(position, Math.min(length, LoanRequest.MOST_BYTES));
            case LoanRequest.Delete(long file) -> {
                delete(new Name(borrower, file));
                yield DONE;
            }
            case LoanRequest.Renew(long file) -> {
                find(new Name(borrower, file)).age = 0;
                yield DONE;
            }
        };
    }

    /** Deletes the files of borrowers that have died. Never blocks. */
    void age() {
        loans.forEach((name, loan) -> {
            if (++loan.age > LEASE) {
                delete(name);
            }
        });
    }

    private byte[] append(Name name, long position, byte[] bytes) throws IOException {
        if (position == 0 && loans.put(name, new Loan(disk.newFile())) instanceof Loan replaced) {
            replaced.file.delete();
        }
        Loan loan = find(name);
        if (position != loan.bytes) {
            throw new IOException("a write to a borrowed file was lost");
        }
        loan.file.append(bytes);
        loan.bytes += bytes.length;
        long room = loan.file.roomBytes()
                - loans.values().stream().mapToLong(each -> each.bytes).sum();
        if (room <= 0) {
            throw new IOException("it has no more room to lend");
        }
        return ByteBuffer.allocate(Long.BYTES).putLong(room / 2).array();
    }

    private Loan find(Name name) throws IOException {
        if (loans.get(name) instanceof Loan loan) {
            return loan;
        }
        throw new IOException("a borrowed file is gone");
    }

    private void delete(Name name) {
        if (loans.remove(name) instanceof Loan loan) {
            loan.file.delete();
        }
    }
}
