package dev.tideline.storage.shipping;

import dev.tideline.columns.segment.ChunkCache;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps borrowed bytes: in memory while there is room, since most are small and last for seconds, and else in scratch files. Thread-safe. */
final class LoanShelf {
    private static final Logger LOG = LoggerFactory.getLogger(LoanShelf.class);
    private static final long MAX_BYTES_IN_MEMORY = Runtime.getRuntime().maxMemory() / 64;
    private static final int MAX_BYTES_OF_ONE_IN_MEMORY = 256 << 10;

    /** The bytes of one segment. */
    final class Kept {
        /** If the bytes are in memory, this only names them in the cache. */
        private final Path file;

        private final long checksum;
        private final ChunkCache.Key key;
        private final byte @Nullable [] inMemory;
        private volatile boolean isDamaged;

        private Kept(Path file, long checksum, byte @Nullable [] inMemory) {
            this.file = file;
            this.checksum = checksum;
            this.key = new ChunkCache.Key(file, checksum);
            this.inMemory = inMemory;
        }

        boolean isDamaged() {
            return isDamaged;
        }

        SegmentReader open() {
            Runnable onDamage = () -> isDamaged = true;
            return inMemory == null
                    ? SegmentReader.open(file, checksum, cache, onDamage)
                    : SegmentReader.of(inMemory, key, cache, onDamage);
        }

        byte[] bytes() {
            try {
                return inMemory == null ? Files.readAllBytes(file) : inMemory;
            } catch (IOException failure) {
                isDamaged = true;
                throw new UncheckedIOException(failure);
            }
        }

        /** Call once. */
        void discard() {
            cache.forget(file, checksum);
            if (inMemory == null) {
                delete(file);
            } else {
                bytesInMemory.addAndGet(-inMemory.length);
            }
        }
    }

    private final ChunkCache cache;
    private final Path scratch;
    private final AtomicLong bytesInMemory = new AtomicLong();
    private final AtomicLong labels = new AtomicLong();

    LoanShelf(ChunkCache cache, Path scratch) {
        this.cache = cache;
        this.scratch = scratch;
    }

    Kept keep(byte[] bytes, long checksum) {
        if (bytes.length <= MAX_BYTES_OF_ONE_IN_MEMORY && bytesInMemory.get() + bytes.length <= MAX_BYTES_IN_MEMORY) {
            bytesInMemory.addAndGet(bytes.length);
            return new Kept(scratch.resolve("in-memory-" + labels.incrementAndGet()), checksum, bytes);
        }
        Path file = null;
        try {
            file = Files.createTempFile(Files.createDirectories(scratch), "borrowed", null);
            return new Kept(Files.write(file, bytes), checksum, null);
        } catch (IOException failure) {
            if (file != null) {
                delete(file);
            }
            throw new SegmentUnavailableException(
                    "A fresh segment could not be kept: " + failure.getMessage(), failure);
        }
    }

    private static void delete(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException failure) {
            LOG.warn("{} stays until the next start: {}", file, failure.getMessage());
        }
    }
}
