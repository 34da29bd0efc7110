package dev.tideline.lake;

import dev.tideline.catalog.state.ForeignFiles;
import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.Type;
import dev.tideline.columns.segment.SegmentUnavailableException;
import dev.tideline.columns.table.ColumnStatistics;
import dev.tideline.columns.table.Table;
import dev.tideline.files.Structs;
import dev.tideline.plan.source.FileListing;
import dev.tideline.plan.source.FileSplit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.StreamSupport;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PartitionUtil;
import org.jspecify.annotations.Nullable;

/** One version of an Iceberg table. */
record IcebergTable(LakeFiles lake, ForeignFiles.Kind kind, String path, TableMetadata metadata) {
    private static final int LATEST_FORMAT = 3;

    /** For a file whose row groups are not listed, and for those too small to be read alone. */
    private static final long USUAL_SPLIT_BYTES = 64 << 20;

    private static final long LEAST_SPLIT_BYTES = 256 << 10;

    /** Each thread holds a whole manifest. */
    private static final ExecutorService MANIFEST_READERS =
            Executors.newFixedThreadPool(8, Thread.ofVirtual().factory());

    static IcebergTable open(LakeFiles lake, ForeignFiles.Kind kind, String path) throws IOException {
        IcebergMetadata source = new IcebergMetadata(lake);
        TableMetadata metadata = understood(
                path, () -> kind == ForeignFiles.Kind.ICEBERG_CATALOG ? source.inCatalog(path) : source.inFolder(path));
        if (metadata.formatVersion() > LATEST_FORMAT) {
            throw SqlException.notSupported("Iceberg's format version " + metadata.formatVersion());
        }
        return new IcebergTable(lake, kind, path, metadata);
    }

    Lake.Definition define(List<Column> declared) {
        List<Types.NestedField> fields = declared.isEmpty()
                ? metadata.schema().columns()
                : declared.stream().map(this::fieldOf).toList();
        List<Column> columns = !declared.isEmpty()
                ? declared
                : fields.stream()
                        .map(field ->
                                new Column(field.name().toLowerCase(Locale.ROOT), IcebergColumns.type(field), true))
                        .toList();
        return new Lake.Definition(
                columns,
                new ForeignFiles(
                        lake.location().id(),
                        kind,
                        path,
                        fields.stream().map(IcebergColumns::field).toList(),
                        identity()));
    }

    private String identity() {
        return Objects.requireNonNullElse(metadata.uuid(), "");
    }

    private Types.NestedField fieldOf(Column column) {
        Types.NestedField field = metadata.schema().asStruct().caseInsensitiveField(column.name());
        if (field == null) {
            throw new SqlException(SqlState.UNDEFINED_COLUMN, "%s has no column \"%s\"".formatted(path, column.name()));
        }
        if (!IcebergColumns.type(field).equals(column.type())) {
            throw new SqlException(
                    SqlState.TYPE_MISMATCH,
                    "column \"%s\" must be declared as %s".formatted(column.name(), IcebergColumns.type(field)));
        }
        Structs.roundedField(column.type(), IcebergColumns.type(field)).ifPresent(member -> {
            throw new SqlException(
                    SqlState.TYPE_MISMATCH, "column \"%s\" must declare its field %s".formatted(column.name(), member));
        });
        return field;
    }

    FileListing list(Table table, ForeignFiles foreign) throws IOException {
        if (!foreign.identity().equals(identity())) {
            throw outdated(table, "has been replaced by another");
        }
        List<Types.NestedField> fields = new ArrayList<>();
        for (String wanted : foreign.fields()) {
            Column column = table.column(fields.size());
            Types.NestedField field = metadata.schema().asStruct().field(IcebergColumns.id(wanted));
            if (field == null
                    || !IcebergColumns.field(field).equals(wanted)
                    || !IcebergColumns.type(field).equals(column.type())
                    || Structs.roundedField(column.type(), IcebergColumns.type(field))
                            .isPresent()) {
                throw outdated(table, "has dropped column \"" + column.name() + "\", or changed its type");
            }
            fields.add(field);
        }
        String snapshot = metadata.currentSnapshot() == null
                ? ""
                : metadata.currentSnapshot().snapshotId()
                        + metadata.currentSnapshot().manifestListLocation();
        return understood(
                path,
                () -> lake.listing(List.of(identity(), snapshot, fields), fields.size(), () -> {
                    CloseableIterable<FileScanTask> tasks = new BaseTable(
                                    new StaticTableOperations(metadata, new IcebergMetadata(lake), null), path, _ -> {})
                            .newScan()
                            .includeColumnStats()
                            .planWith(MANIFEST_READERS)
                            .planFiles();
                    return StreamSupport.stream(tasks.spliterator(), false)
                            .map(task -> splits(task, fields))
                            .onClose(() -> StoreCalls.run(tasks::close));
                }));
    }

    private List<FileSplit> splits(FileScanTask task, List<Types.NestedField> fields) {
        DataFile data = task.file();
        if (data.format() != FileFormat.PARQUET || data.keyMetadata() != null) {
            throw SqlException.notSupported(data.location() + ": a data file that is not plain Parquet");
        }
        long rows = data.recordCount();
        Map<Integer, ?> partition = PartitionUtil.constantsMap(task);
        Map<Integer, Object> constants = new TreeMap<>();
        List<ColumnStatistics> known = new ArrayList<>();
        for (Types.NestedField field : fields) {
            Type type = IcebergColumns.type(field);
            boolean isPartition = partition.containsKey(field.fieldId());
            Object stored = isPartition ? partition.get(field.fieldId()) : field.initialDefault();
            if (stored != null) {
                constants.put(known.size(), IcebergColumns.value(stored, type));
            }
            known.add(
                    isPartition
                            ? FileSplit.constant(constants.get(known.size()), rows)
                            : statistics(data, field, type));
        }
        long size = data.fileSizeInBytes();
        FileSplit.File file = new FileSplit.File(
                lake.keyOf(data.location()),
                size,
                "",
                rows,
                constants,
                task.deletes().stream().map(deletes -> deletes(deletes, data)).toList());
        NavigableSet<Long> groups = new TreeSet<>(Objects.requireNonNullElse(data.splitOffsets(), List.of()));
        List<FileSplit> splits = new ArrayList<>();
        for (long from = 0, to; from < size && rows > 0; from = to) {
            to = Math.min(
                    size,
                    groups.isEmpty()
                            ? from + USUAL_SPLIT_BYTES
                            : Objects.requireNonNullElse(groups.ceiling(from + LEAST_SPLIT_BYTES), size));
            splits.add(new FileSplit(file, from, to, (long) Math.ceil((double) rows * (to - from) / size), known));
        }
        return splits;
    }

    private static ColumnStatistics statistics(DataFile data, Types.NestedField field, Type type) {
        long rows = data.recordCount();
        if (field.type().isNestedType()) {
            return FileSplit.unknown(rows);
        }
        // Its bounds leave NaN out, which for us is the greatest.
        boolean mayHaveNaN = type.equals(Type.DOUBLE) && !Objects.equals(of(data.nanValueCounts(), field), 0L);
        // Manifests count no distinct values, but packed codes take about as many bits as it takes to tell them apart.
        Long bytes = of(data.columnSizes(), field);
        long distinct = bytes == null
                ? rows
                : (long) Math.min((double) rows, Math.ceil(Math.pow(2, (double) Byte.SIZE * bytes / rows + 1)));
        return FileSplit.known(
                IcebergColumns.bound(of(data.lowerBounds(), field), type),
                mayHaveNaN ? (Object) Double.NaN : IcebergColumns.bound(of(data.upperBounds(), field), type),
                rows,
                Objects.requireNonNullElse(of(data.nullValueCounts(), field), FileSplit.NOT_COUNTED),
                distinct);
    }

    private static <T> @Nullable T of(@Nullable Map<Integer, T> byField, Types.NestedField field) {
        return byField == null ? null : byField.get(field.fieldId());
    }

    private FileSplit.Deletes deletes(DeleteFile deletes, DataFile data) {
        boolean isBitmap = deletes.format() == FileFormat.PUFFIN;
        if (deletes.content() != FileContent.POSITION_DELETES
                || deletes.keyMetadata() != null
                || !(isBitmap || deletes.format() == FileFormat.PARQUET)) {
            throw new SqlException(
                    SqlState.NOT_SUPPORTED,
                    "%s: only deletes by position, in Parquet or as bitmaps, are supported. Compact the table, as with rewrite_data_files."
                            .formatted(deletes.location()));
        }
        return new FileSplit.Deletes(
                lake.keyOf(deletes.location()),
                deletes.fileSizeInBytes(),
                isBitmap ? deletes.contentOffset() : 0,
                isBitmap ? Math.toIntExact(deletes.contentSizeInBytes()) : 0,
                deletes.recordCount(),
                data.location());
    }

    private SqlException outdated(Table table, String why) {
        return new SqlException(
                SqlState.WRONG_STATE,
                "The Iceberg table %s %s. Drop %s, and create it again.".formatted(path, why, table.name()));
    }

    /** On bad bytes the library may fail in any way, and it wraps our own failures. */
    static <T> T understood(String subject, StoreCalls.Call<T> step) throws IOException {
        try {
            return step.call();
        } catch (RuntimeException e) {
            for (Throwable cause = e; cause != null; cause = cause.getCause()) {
                if (cause instanceof SqlException || cause instanceof SegmentUnavailableException) {
                    throw (RuntimeException) cause;
                }
            }
            throw new SqlException(
                    SqlState.BAD_COPY_FORMAT,
                    "Iceberg's metadata for %s cannot be read: %s".formatted(subject, e.getMessage()),
                    e);
        }
    }
}
