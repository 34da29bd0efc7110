package dev.tideline.lake;

import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.files.parquet.ParquetFile;
import dev.tideline.objects.StoredObject;
import dev.tideline.plan.Expression;
import dev.tideline.plan.Expressions;
import dev.tideline.plan.Plan;
import dev.tideline.plan.estimate.ZoneMapFilter;
import dev.tideline.plan.physical.FileAccess;
import dev.tideline.plan.source.FileSource;
import dev.tideline.plan.source.FileSplit;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.parquet.format.RowGroup;

/** Reads one split's row groups, and fetches each while the one before it is decoded. */
final class SplitReading implements FileAccess.Reading {
    private final LakeFiles lake;
    private final Plan.Scan scan;
    private final Expression condition;
    private final FileSplit split;
    private final StoredObject named;
    private final MemoryBudget budget;
    private final CompletableFuture<Deque<GroupReading>> groups;
    private final CompletableFuture<?> ready;

    SplitReading(LakeFiles lake, Plan.Scan scan, Expression condition, FileSplit split, MemoryBudget budget) {
        this.lake = lake;
        this.scan = scan;
        this.condition = condition;
        this.split = split;
        this.named = new StoredObject(
                split.file().key(), split.file().size(), split.file().version());
        this.budget = budget;
        PositionDeletes deletes = new PositionDeletes(lake, split.file());
        Optional<LakeFiles.Footer> footer = lake.cachedFooter(named);
        Optional<BitSet> deleted = deletes.cached();
        this.groups = footer.isPresent() && deleted.isPresent()
                ? CompletableFuture.supplyAsync(() -> plan(footer.get(), deleted.get()), Runnable::run)
                : StoreCalls.later(() -> plan(lake.footer(named), deletes.read()));
        this.ready = groups.thenCompose(all -> all.isEmpty()
                        ? CompletableFuture.allOf()
                        : all.getFirst().prefetch())
                .handle((_, _) -> true);
    }

    private Deque<GroupReading> plan(LakeFiles.Footer footer, BitSet deleted) {
        String url = lake.url(named.key());
        FileFields fields = new FileFields(url, footer.file(), ((FileSource) scan.source()).byFieldId());
        ZoneMapFilter filter = new ZoneMapFilter(Expressions.remap(condition, scan.ordinals()::get));
        Deque<GroupReading> wanted = new ArrayDeque<>();
        long firstRow = 0;
        for (RowGroup group : footer.file().rowGroups()) {
            if (group.getNum_rows() == 0) {
                continue;
            }
            long start = ParquetFile.reading(url, () -> Objects.checkIndex(GroupReading.start(group), named.size()));
            if (start >= split.fromByte() && start < split.toByte()) {
                GroupReading reading = new GroupReading(
                        lake,
                        scan,
                        new GroupReading.Source(
                                footer.object(), fields, split.file().constants(), deleted),
                        group,
                        firstRow,
                        budget);
                if (filter.passes(reading::statistics)) {
                    wanted.add(reading);
                }
            }
            firstRow += group.getNum_rows();
        }
        if (firstRow != split.file().rows()) {
            throw new SqlException(
                    SqlState.CONCURRENT_CHANGE,
                    "%s has %d rows, and its table says %d"
                            .formatted(url, firstRow, split.file().rows()));
        }
        return wanted;
    }

    @Override
    public CompletableFuture<?> ready() {
        return ready;
    }

    @Override
    public void read(Consumer<FileAccess.Part> out) {
        try {
            StoreCalls.await(ready);
            Deque<GroupReading> left = StoreCalls.await(groups);
            while (!left.isEmpty()) {
                GroupReading group = left.removeFirst();
                if (!left.isEmpty()) {
                    var _ = left.getFirst().prefetch();
                }
                group.read(out);
            }
        } catch (SqlException e) {
            if (e.state() == SqlState.CONCURRENT_CHANGE) {
                lake.forgetFooter(named);
            }
            throw e;
        }
    }
}
