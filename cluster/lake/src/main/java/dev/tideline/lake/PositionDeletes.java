package dev.tideline.lake;

import dev.tideline.columns.Column;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Type;
import dev.tideline.columns.Vector;
import dev.tideline.files.parquet.ColumnDecoder;
import dev.tideline.files.parquet.ParquetFile;
import dev.tideline.objects.StoredObject;
import dev.tideline.plan.source.FileSplit;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.parquet.format.RowGroup;

/** The positions of one data file's deleted rows. Nothing changes the sets that it gives. */
record PositionDeletes(LakeFiles lake, FileSplit.File file) {
    private static final int ROWS_AT_ONCE = 4096;

    Optional<BitSet> cached() {
        return file.deletes().isEmpty()
                ? Optional.of(new BitSet())
                : Optional.ofNullable(lake.cache().find(key(), BitSet.class));
    }

    BitSet read() throws IOException {
        Optional<BitSet> cached = cached();
        if (cached.isPresent()) {
            return cached.get();
        }
        BitSet deleted = new BitSet();
        LongConsumer add = position -> deleted.set(Math.toIntExact(Objects.checkIndex(position, file.rows())));
        for (FileSplit.Deletes deletes : file.deletes()) {
            StoredObject object = new StoredObject(deletes.key(), deletes.size(), "");
            IcebergTable.understood(lake.url(deletes.key()), () -> {
                if (deletes.length() > 0) {
                    PositionDeleteIndex.deserialize(
                                    lake.read(object, deletes.offset(), deletes.length()), described(deletes))
                            .forEach(add);
                    return true;
                }
                LakeFiles.Footer footer = lake.footer(object);
                lake.forgetFooter(object);
                return ParquetFile.reading(lake.url(deletes.key()), () -> {
                    readListed(footer, deletes.target(), add);
                    return true;
                });
            });
        }
        lake.cache().keep(key(), deleted, 256 + deleted.size() / Byte.SIZE);
        return deleted;
    }

    private Object key() {
        return List.of(lake.location().id(), file.key(), file.deletes());
    }

    private static DeleteFile described(FileSplit.Deletes deletes) {
        return FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
                .ofPositionDeletes()
                .withFormat(FileFormat.PUFFIN)
                .withPath(deletes.key())
                .withFileSizeInBytes(deletes.size())
                .withRecordCount(deletes.count())
                .withReferencedDataFile(deletes.target())
                .withContentOffset(deletes.offset())
                .withContentSizeInBytes(deletes.length())
                .build();
    }

    private void readListed(LakeFiles.Footer footer, String target, LongConsumer out) throws IOException {
        FileFields fields = new FileFields(lake.url(footer.object().key()), footer.file(), true);
        TextVector wanted = (TextVector) Vector.of(Type.TEXT, List.of(target));
        for (RowGroup group : footer.file().rowGroups()) {
            if (group.getNum_rows() == 0) {
                continue;
            }
            ColumnDecoder paths = decoder(fields, group, MetadataColumns.DELETE_FILE_PATH.fieldId(), Type.TEXT);
            ColumnDecoder positions = decoder(fields, group, MetadataColumns.DELETE_FILE_POS.fieldId(), Type.BIGINT);
            for (long left = group.getNum_rows(); left > 0; left -= ROWS_AT_ONCE) {
                TextVector path = (TextVector) paths.next((int) Math.min(left, ROWS_AT_ONCE));
                LongVector position = (LongVector) positions.next(path.size());
                for (int row = 0; row < path.size(); row++) {
                    if (path.dictionary().compare(path.codes()[row], wanted.dictionary(), wanted.codes()[0]) == 0) {
                        out.accept(position.values()[row]);
                    }
                }
            }
        }
    }

    private static ColumnDecoder decoder(FileFields fields, RowGroup group, int id, Type type) throws IOException {
        Column column = new Column("deleted", type, false);
        return ColumnDecoder.of(
                fields.file(), group, fields.find(Integer.toString(id), column).orElseThrow(), column);
    }
}
