package dev.tideline.storage.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.wire.Versions;
import java.io.IOException;
import java.io.StringReader;
import java.time.Instant;
import java.util.Optional;
import java.util.Properties;
import java.util.function.ToLongFunction;
import java.util.zip.CRC32C;

/**
 * What makes a backup exist: a few lines of text, of which the first is a checksum of the rest.
 *
 * @param cluster its catalog's identity
 * @param commit the number of the last commit that it holds
 * @param catalogDigest the SHA-256 of its {@link BackupCatalog}
 */
public record BackupManifest(
        int number,
        long cluster,
        long commit,
        Instant takenAt,
        long tables,
        long rows,
        long bytes,
        long copiedBytes,
        String catalogDigest) {
    /** Rises with any change to a location's layout. The catalog and the segments have their own versions. */
    private static final int FORMAT = 1;

    byte[] encode() {
        String lines = """
                format=%s
                revision=%s
                number=%s
                cluster=%s
                commit=%s
                taken_at=%s
                tables=%s
                rows=%s
                bytes=%s
                copied_bytes=%s
                catalog_sha256=%s
                """.formatted(
                        FORMAT,
                        Versions.REVISION,
                        number,
                        cluster,
                        commit,
                        takenAt,
                        tables,
                        rows,
                        bytes,
                        copiedBytes,
                        catalogDigest);
        return sealed(lines).getBytes(UTF_8);
    }

    /** Empty if it is damaged. */
    static Optional<BackupManifest> decode(byte[] bytes) throws IOException {
        String text = new String(bytes, UTF_8);
        if (!text.equals(sealed(text.substring(text.indexOf('\n') + 1)))) {
            return Optional.empty();
        }
        Properties fields = new Properties();
        fields.load(new StringReader(text));
        ToLongFunction<String> number = name -> Long.parseLong(fields.getProperty(name));
        if (number.applyAsLong("format") > FORMAT || number.applyAsLong("revision") > Versions.REVISION) {
            throw new SqlException(
                    SqlState.NOT_SUPPORTED,
                    "Backup " + fields.getProperty("number") + " was written by a later release. Use that release.");
        }
        return Optional.of(new BackupManifest(
                (int) number.applyAsLong("number"),
                number.applyAsLong("cluster"),
                number.applyAsLong("commit"),
                Instant.parse(fields.getProperty("taken_at")),
                number.applyAsLong("tables"),
                number.applyAsLong("rows"),
                number.applyAsLong("bytes"),
                number.applyAsLong("copied_bytes"),
                fields.getProperty("catalog_sha256")));
    }

    private static String sealed(String lines) {
        CRC32C checksum = new CRC32C();
        checksum.update(lines.getBytes(UTF_8));
        return "crc32c=" + checksum.getValue() + "\n" + lines;
    }
}
