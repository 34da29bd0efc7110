package dev.tideline.storage.trail;

import dev.tideline.catalog.past.CheckedRecords;
import dev.tideline.columns.Type;
import dev.tideline.columns.segment.EncodedSegment;
import dev.tideline.columns.segment.SegmentReader;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.segment.SegmentWriter;
import dev.tideline.storage.disk.Intake;
import dev.tideline.storage.disk.ReplicaFile;
import dev.tideline.storage.disk.SegmentStore;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The row numbers of tiled files that were erased while a block may still name their rows by position. They hold no values.
 * Each file has a record for each stripe: a checksum, and a segment of one column. One thread writes, and any may read.
 */
public record KeptNumbers(SegmentStore store, Path folder) {
    private static final Logger LOG = LoggerFactory.getLogger(KeptNumbers.class);
    private static final Pattern NAME = Pattern.compile("(\\d+)-.*\\.numbers");

    /** Together they may be as large as this share of the disk's free space. */
    private static final int FREE_SHARE = 16;

    /** Call before deleting a copy that no version from this one on needs. It never fails, since erasure must go on. */
    public void keep(ReplicaFile copy, long version) {
        try {
            SegmentReader reader = store.open(copy.segment(), copy.checksum());
            if (reader.isNumbered()
                    && files().stream().mapToLong(File::length).sum() + ((long) Integer.BYTES * reader.rows())
                            < store.freeBytes() / FREE_SHARE) {
                write(reader, folder.resolve(version + ending(copy.segment(), copy.checksum())));
            }
        } catch (IOException | SegmentUnavailableException failure) {
            LOG.warn("Could not keep the row numbers of segment {}: {}", copy.segment(), failure.toString());
        }
    }

    /** Deletes those that no block from a horizon on needs. Returns the horizon that the rest wait for, or 0. */
    public long deleteThrough(long horizon) throws IOException {
        long awaited = 0;
        for (File file : files()) {
            long version = Long.parseLong(NAME.matcher(file.getName()).replaceFirst("$1"));
            if (version <= horizon) {
                Files.deleteIfExists(file.toPath());
            } else {
                awaited = Math.max(awaited, version);
            }
        }
        return awaited;
    }

    Optional<Renumbering.Numbers> of(FileKey key) {
        return files().stream()
                .filter(file -> file.getName().endsWith(ending(key.id(), key.checksum())))
                .max(Comparator.comparingLong(File::length))
                .map(file -> reading(file.toPath(), key.rows()));
    }

    private void write(SegmentReader reader, Path file) throws IOException {
        Intake.createDurably(folder);
        try (OutputStream out = Files.newOutputStream(file)) {
            for (int stripe = 0; stripe < reader.stripes(); stripe++) {
                EncodedSegment numbers =
                        SegmentWriter.encode(List.of(Type.BIGINT), reader.readColumn(stripe, reader.columns()));
                out.write(CheckedRecords.framed(ByteBuffer.allocate(Long.BYTES + numbers.bytes().length)
                        .putLong(numbers.checksum())
                        .put(numbers.bytes())
                        .array()));
            }
        }
        Intake.sync(file);
        Intake.sync(folder);
    }

    private static Renumbering.Numbers reading(Path file, int rows) {
        return out -> {
            try (InputStream in = Files.newInputStream(file)) {
                for (int left = rows; left > 0; ) {
                    byte[] record = CheckedRecords.next(in);
                    if (record.length == 0) {
                        throw new IOException(file + " is damaged");
                    }
                    SegmentReader stripe = SegmentReader.of(
                            Arrays.copyOfRange(record, Long.BYTES, record.length),
                            ByteBuffer.wrap(record).getLong());
                    stripe.readAll().forEach(out);
                    left -= stripe.rows();
                }
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        };
    }

    private List<File> files() {
        return List.of(Objects.requireNonNullElse(
                folder.toFile().listFiles((_, name) -> NAME.matcher(name).matches()), new File[0]));
    }

    private static String ending(long segment, long checksum) {
        return "-%016x-%016x.numbers".formatted(segment, checksum);
    }
}
