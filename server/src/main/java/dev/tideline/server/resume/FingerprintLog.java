package dev.tideline.server.resume;

import dev.tideline.columns.Cancellation;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The fingerprints of rows, at 16 bytes each. Nothing is looked up until a run starts over, so noting one is two stores. */
final class FingerprintLog {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int ENTRY_BYTES = 2 * Long.BYTES;
    private static final int BLOCK_BYTES = 500 * ENTRY_BYTES;

    private final ScratchQueue blocks;
    private byte[] block = new byte[8 * ENTRY_BYTES];
    private int used;
    private long count;

    FingerprintLog(ScratchMemory memory) {
        this.blocks = new ScratchQueue(memory);
    }

    void add(long high, long low) throws IOException {
        if (used == BLOCK_BYTES) {
            blocks.add(block, 0, used);
            used = 0;
        } else if (used == block.length) {
            block = Arrays.copyOf(block, BLOCK_BYTES);
        }
        LONG.set(block, used, high);
        LONG.set(block, used + Long.BYTES, low);
        used += ENTRY_BYTES;
        count++;
    }

    FingerprintBag toBag(ScratchMemory memory) throws IOException {
        FingerprintBag bag = new FingerprintBag(count, memory);
        for (ScratchQueue.Reader full = blocks.reader(); full.left() > 0; ) {
            Cancellation.check();
            addAll(full.take(), BLOCK_BYTES, bag);
        }
        addAll(block, used, bag);
        return bag;
    }

    private static void addAll(byte[] entries, int bytes, FingerprintBag bag) {
        for (int at = 0; at < bytes; at += ENTRY_BYTES) {
            bag.add((long) LONG.get(entries, at), (long) LONG.get(entries, at + Long.BYTES));
        }
    }
}
