package dev.tideline.lake;

import dev.tideline.columns.Batch;
import dev.tideline.columns.Batches;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.files.parquet.ParquetEncoder;
import dev.tideline.objects.ObjectStore;
import dev.tideline.objects.ObjectUpload;
import dev.tideline.plan.physical.FileAccess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one attempt's rows as Parquet files, and leaves them unpublished. For one thread. */
final class ExportWriter implements FileAccess.Writing {
    private static final long FILE_BYTES = 2L << 30;
    private static final int GROUP_SHARE_OF_BUDGET = 32;

    private final ObjectStore store;
    private final String folder;
    private final List<Column> columns;
    private final MemoryBudget budget;
    private final long groupBytes;
    private final List<FileAccess.Unpublished> finished = new ArrayList<>();
    private @Nullable Open open;
    private long rows;
    private long bytes;

    private record Open(String key, ObjectUpload upload, ParquetEncoder encoder) {}

    ExportWriter(ObjectStore store, String folder, List<Column> columns, MemoryBudget budget) {
        this.store = store;
        this.folder = folder;
        this.columns = columns;
        this.budget = budget.child();
        this.groupBytes = Math.clamp(budget.limitBytes() / GROUP_SHARE_OF_BUDGET, 1 << 20, 64 << 20);
    }

    @Override
    public void write(Batch batch) {
        StoreCalls.run(() -> {
            if (open == null) {
                budget.reserve(2 * groupBytes - budget.usedBytes());
                String key = new TracedNames(store, folder).newFile();
                ObjectUpload upload = store.upload(key);
                open = new Open(key, upload, new ParquetEncoder(columns, upload, groupBytes));
            }
            open.encoder().write(batch);
            rows += batch.size();
            bytes += Batches.rowBytes(batch);
            if (bytes >= FILE_BYTES) {
                endFile();
            }
        });
    }

    private void endFile() throws IOException {
        if (open != null) {
            open.encoder().finish();
            finished.add(new FileAccess.Unpublished(open.key(), open.upload().leaveUnpublished(), rows));
            open = null;
            rows = 0;
            bytes = 0;
        }
    }

    @Override
    public List<FileAccess.Unpublished> finish() {
        StoreCalls.run(this::endFile);
        return List.copyOf(finished);
    }

    @Override
    public void close() {
        budget.close();
        if (open != null) {
            ObjectUpload abandoned = open.upload();
            open = null;
            StoreCalls.THREADS.execute(() -> {
                try {
                    abandoned.close();
                } catch (IOException _) {
                    // The gateway discards whatever is left.
                }
            });
        }
    }
}
