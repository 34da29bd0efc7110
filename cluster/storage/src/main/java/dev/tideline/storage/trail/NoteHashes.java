package dev.tideline.storage.trail;

import dev.tideline.columns.RowHash;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Knows this node's records of notes by their hashes, since their holders keep them in different files. Thread-safe. */
final class NoteHashes {
    private static final Logger LOG = LoggerFactory.getLogger(NoteHashes.class);

    private record Known(
            long bytes,
            @SuppressWarnings("ArrayRecordComponent") long[] sorted) {}

    private final NoteFiles files;

    /** Guarded by this. */
    private final Map<Path, Known> known = new HashMap<>();

    NoteHashes(NoteFiles files) {
        this.files = files;
    }

    static long of(byte[] record) {
        long hash = record.length;
        for (byte next : record) {
            hash = RowHash.mix(hash + next);
        }
        return hash;
    }

    List<Long> in(Path file) {
        return Arrays.stream(sorted(file)).boxed().toList();
    }

    Set<Long> heldAmong(List<Long> asked) {
        Set<Long> held = new HashSet<>();
        for (Path file : files.newestFirst()) {
            long[] sorted = sorted(file);
            asked.stream()
                    .filter(hash -> Arrays.binarySearch(sorted, hash) >= 0)
                    .forEach(held::add);
        }
        return held;
    }

    synchronized void forgetAllBut(Set<Path> existing) {
        known.keySet().retainAll(existing);
    }

    private synchronized long[] sorted(Path file) {
        long bytes = file.toFile().length();
        Known hashes = known.get(file);
        if (hashes == null || hashes.bytes() != bytes) {
            LongStream.Builder found = LongStream.builder();
            try {
                NoteFiles.readRecords(file, 0, bytes, (record, _) -> found.add(of(record)));
            } catch (IOException unreadable) {
                LOG.warn("{} cannot be read, so its notes do not count: {}", file, unreadable.toString());
                return new long[0];
            }
            hashes = new Known(bytes, found.build().sorted().toArray());
            known.put(file, hashes);
        }
        return hashes.sorted();
    }
}
