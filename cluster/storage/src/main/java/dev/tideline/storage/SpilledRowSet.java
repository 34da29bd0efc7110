package dev.tideline.storage;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.table.RowSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.zip.CRC32C;

/** A set that waits in the scratch folder, which a node empties when it starts. */
record SpilledRowSet(Path file, long checksum) {
    static SpilledRowSet of(RowSet rows, Path scratch) {
        var spilled = new SpilledRowSet(scratch.resolve(UUID.randomUUID() + ".rows"), checksumOf(rows.encoded()));
        try {
            Files.createDirectories(scratch);
            Files.write(spilled.file, rows.encoded());
            return spilled;
        } catch (IOException failure) {
            spilled.delete();
            throw notKept(failure);
        }
    }

    RowSet read() {
        try {
            byte[] bytes = Files.readAllBytes(file);
            if (checksumOf(bytes) != checksum) {
                throw new IOException("the file is damaged");
            }
            return new RowSet(bytes);
        } catch (IOException failure) {
            throw notKept(failure);
        }
    }

    void delete() {
        var _ = file.toFile().delete();
    }

    private static long checksumOf(byte[] bytes) {
        CRC32C sum = new CRC32C();
        sum.update(bytes);
        return sum.getValue();
    }

    private static SqlException notKept(IOException failure) {
        return new SqlException(
                SqlState.RESOURCE_LIMIT,
                "The gateway's disk could not keep the list of deleted rows: %s. Nothing was saved."
                        .formatted(failure.getMessage()),
                failure);
    }
}
