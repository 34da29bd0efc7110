package dev.tideline.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tideline.columns.Batches;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Column;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.columns.chunk.Chunk;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.RowSet;
import dev.tideline.files.parquet.ColumnDecoder;
import dev.tideline.files.parquet.ParquetFile;
import dev.tideline.files.parquet.ParquetFile.Field;
import dev.tideline.objects.StoredObject;
import dev.tideline.plan.Plan;
import dev.tideline.plan.physical.FileAccess;
import dev.tideline.plan.source.FileSource;
import dev.tideline.plan.source.FileSplit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** Turns a scan's columns of one row group into packed chunks, as a segment has them, unless they are cached. */
final class GroupReading {
    private static final int SMALLEST_WINDOW = 64 << 10;
    private static final int WINDOWS_SHARE_OF_BUDGET = 64;
    private static final int KEPT_SHARE_OF_BUDGET = 16;

    /** A group of long texts is cut into shorter stripes, whichever columns are read. */
    private static final long STRIPE_BYTES = 4 << 20;

    /** What is the same for all of a file's groups. */
    record Source(StoredObject object, FileFields fields, Map<Integer, Object> constants, BitSet deleted) {}

    /** @param origin the number of a field's first chunk, or else the constant that stands for a missing field */
    private record Key(long location, StoredObject object, long firstRow, Object origin, Type type) {}

    private final LakeFiles lake;
    private final Source source;
    private final RowGroup group;
    private final long firstRow;
    private final MemoryBudget budget;
    private final Map<Integer, ColumnRead> columns = new HashMap<>();
    private @Nullable Fetch fetch;

    private record Fetch(ParquetFile file, CompletableFuture<Void> begun) {}

    GroupReading(LakeFiles lake, Plan.Scan scan, Source source, RowGroup group, long firstRow, MemoryBudget budget) {
        this.lake = lake;
        this.source = source;
        this.group = group;
        this.firstRow = firstRow;
        this.budget = budget.child();
        List<String> names = ((FileSource) scan.source()).fields();
        for (int ordinal : scan.ordinals()) {
            if (ordinal < names.size()) {
                Column column = unrounded(scan.table().column(ordinal));
                columns.put(
                        ordinal,
                        new ColumnRead(
                                column,
                                source.fields()
                                        .findToRead(names.get(ordinal), column)
                                        .orElse(null),
                                source.constants().get(ordinal)));
            }
        }
    }

    /** The byte that decides which split a group is in. */
    static long start(RowGroup group) {
        return ParquetFile.start(requireNonNull(
                requireNonNull(group.getColumns()).getFirst().getMeta_data(), "a column is not described"));
    }

    /** A bare NUMERIC keeps every digit as it is. */
    static Column unrounded(Column column) {
        return column.type().kind() == Type.Kind.DECIMAL
                        || column.type().element().equals(Type.DATE)
                ? column.withoutRounding()
                : column;
    }

    ColumnStatistics statistics(int ordinal) {
        ColumnRead read = columns.get(ordinal);
        if (read == null) {
            return FileSplit.unknown(group.getNum_rows());
        }
        return read.field == null
                ? FileSplit.constant(read.constant, group.getNum_rows())
                : source.fields().statistics(group, read.field, read.column.type());
    }

    /** Completes when the first window of each column is there. */
    CompletableFuture<Void> prefetch() {
        return fetch().begun();
    }

    private Fetch fetch() {
        if (fetch == null) {
            List<ColumnMetaData> missing = columns.values().stream()
                    .filter(read -> !read.isCached)
                    .flatMap(read -> read.field == null ? Stream.empty() : read.field.leaves())
                    .map(leaf -> ParquetFile.reading(source.fields().url(), () -> ParquetFile.chunk(group, leaf)))
                    .toList();
            int window = Math.clamp(
                    budget.limitBytes() / WINDOWS_SHARE_OF_BUDGET / Math.max(1, missing.size()),
                    SMALLEST_WINDOW,
                    ObjectRanges.LARGEST_WINDOW);
            budget.reserve(missing.stream()
                    .mapToLong(chunk -> Math.clamp(chunk.getTotal_compressed_size(), 0, 2 * window))
                    .sum());
            ObjectRanges ranges = new ObjectRanges(lake, source.object(), window);
            fetch = new Fetch(
                    new ParquetFile(source.fields().file(), ranges),
                    CompletableFuture.allOf(missing.stream()
                            .map(chunk -> ranges.prefetch(
                                    ParquetFile.start(chunk),
                                    ParquetFile.start(chunk) + chunk.getTotal_compressed_size()))
                            .toArray(CompletableFuture<?>[]::new)));
        }
        return fetch;
    }

    void read(Consumer<FileAccess.Part> out) {
        try (budget) {
            int stripeRows = stripeRows();
            long fileId = UUID.nameUUIDFromBytes(source.object().key().getBytes(UTF_8))
                    .getLeastSignificantBits();
            for (int stripe = 0; (long) stripe * stripeRows < group.getNum_rows(); stripe++) {
                long from = firstRow + (long) stripe * stripeRows;
                int rows = (int) Math.min(stripeRows, firstRow + group.getNum_rows() - from);
                Map<Integer, Chunk> chunks = new HashMap<>();
                for (Map.Entry<Integer, ColumnRead> column : columns.entrySet()) {
                    chunks.put(column.getKey(), column.getValue().chunk(stripe, rows));
                }
                RowSet deleted = from < source.deleted().length()
                        ? RowSet.of(source.deleted().get((int) from, Math.toIntExact(from + rows)))
                        : RowSet.EMPTY;
                out.accept(new FileAccess.Part(fileId + from, new DecodedStripe(rows, chunks), deleted));
            }
            columns.values().forEach(ColumnRead::offerToCache);
        }
    }

    private int stripeRows() {
        long largest = requireNonNull(group.getColumns()).stream()
                .map(ColumnChunk::getMeta_data)
                .mapToLong(chunk -> chunk == null ? 0 : chunk.getTotal_uncompressed_size())
                .max()
                .orElse(0);
        return Math.clamp(STRIPE_BYTES / Math.max(1, largest / group.getNum_rows()), 1, Chunk.MAX_ROWS);
    }

    private final class ColumnRead {
        private final Column column;
        private final @Nullable Field field;
        private final @Nullable Object constant;
        private final Key key;
        private final boolean isCached;
        private final List<Chunk> chunks;
        private boolean isKept = true;
        private long keptBytes;
        private @Nullable ColumnDecoder decoder;

        ColumnRead(Column column, @Nullable Field field, @Nullable Object constant) {
            this.column = column;
            this.field = field;
            this.constant = constant;
            this.key = new Key(
                    lake.location().id(),
                    source.object(),
                    firstRow,
                    field == null ? Optional.ofNullable(constant) : field.chunk(),
                    column.type());
            Chunk[] cached = lake.cache().find(key, Chunk[].class);
            this.isCached = cached != null;
            this.chunks = cached == null ? new ArrayList<>() : Arrays.asList(cached);
        }

        Chunk chunk(int stripe, int rows) {
            if (isCached) {
                return chunks.get(stripe);
            }
            Cancellation.check();
            Chunk chunk =
                    Chunk.of(field == null ? Batches.constant(column.type(), constant, rows) : decode(field, rows));
            if (isKept
                    && budget.usedBytes() < budget.limitBytes() / KEPT_SHARE_OF_BUDGET
                    && !budget.isMostlyReserved()) {
                chunks.add(chunk);
                budget.reserve(chunk.bytes());
                keptBytes += chunk.bytes();
            } else if (isKept) {
                isKept = false;
                chunks.clear();
                budget.reserve(-keptBytes);
            }
            return chunk;
        }

        private Vector decode(Field stored, int rows) {
            return ParquetFile.reading(source.fields().url(), () -> {
                try {
                    decoder = decoder == null ? ColumnDecoder.of(fetch().file(), group, stored, column) : decoder;
                    return decoder.next(rows);
                } catch (SqlException e) {
                    throw e.state().code().startsWith("22")
                            ? new SqlException(
                                    e.state(),
                                    "%s, column %s: %s"
                                            .formatted(source.fields().url(), column.name(), e.getMessage()),
                                    e)
                            : e;
                }
            });
        }

        void offerToCache() {
            if (!isCached && isKept) {
                lake.cache().keep(key, chunks.toArray(Chunk[]::new), keptBytes);
            }
        }
    }
}
