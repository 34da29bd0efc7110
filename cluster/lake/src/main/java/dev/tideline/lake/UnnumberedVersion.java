package dev.tideline.lake;

import dev.tideline.objects.ObjectChangedException;
import dev.tideline.objects.StoredObject;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.inmemory.InMemoryInputFile;

/** An Iceberg version named by a bare UUID. A folder's writer renames it to commit, but a catalog may commit it as it is. */
record UnnumberedVersion(LakeFiles lake, StoredObject file) {
    static final Pattern NAME =
            Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}(\\.gz)?\\.metadata\\.json(\\.gz)?");

    private static final long LONGEST_RENAME_MILLIS = 5000;
    private static final long PAUSE_MILLIS = 20;

    /** Whether it is whole, may be later than the last numbered version, and keeps its name. */
    boolean mayReplace(TableMetadata numbered) throws IOException {
        try {
            return mayBeLater(numbered) && stays();
        } catch (ObjectChangedException | NoSuchFileException _) {
            return false;
        }
    }

    private boolean mayBeLater(TableMetadata numbered) throws IOException {
        if (file.size() > Runtime.getRuntime().maxMemory() / IcebergMetadata.LARGEST_SHARE_OF_HEAP) {
            return true;
        }
        byte[] bytes = lake.timedStore().read(file, 0, Math.toIntExact(file.size()));
        try {
            TableMetadata own = TableMetadataParser.read(new InMemoryInputFile(lake.url(file.key()), bytes));
            long time = numbered.lastUpdatedMillis();
            // Its writer's clock may be slow, but its log has the times of the versions that it follows.
            return (own.lastUpdatedMillis() >= time
                            || own.previousFiles().stream().anyMatch(earlier -> earlier.timestampMillis() >= time))
                    && !TableMetadataParser.toJson(own).equals(TableMetadataParser.toJson(numbered));
        } catch (UncheckedIOException _) {
            // Half written, so nobody has committed it.
            return false;
        }
    }

    private boolean stays() throws IOException {
        for (long left = Math.min(LONGEST_RENAME_MILLIS, lake.deadline().toMillis()); left > 0; left -= PAUSE_MILLIS) {
            if (lake.timedStore().find(file.key()).isEmpty()) {
                return false;
            }
            try {
                Thread.sleep(PAUSE_MILLIS);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
        return true;
    }
}
