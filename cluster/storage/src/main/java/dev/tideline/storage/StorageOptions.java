package dev.tideline.storage;

import java.time.Duration;

/**
 * A node's sizes and pace. Nodes of one cluster should agree on them.
 *
 * @param bufferBytes the memory that all writes together may fill with rows before they spill
 * @param segmentBytes the most that a segment's rows may take in memory
 * @param beat how often background work looks around; its waits are counted in beats, not read from a clock
 */
public record StorageOptions(long bufferBytes, long segmentBytes, Duration beat) {
    public static StorageOptions forHeap(long heapBytes) {
        return new StorageOptions(
                Math.min(heapBytes / 6, 1L << 30), Math.min(heapBytes / 14, 128L << 20), Duration.ofMillis(500));
    }
}
