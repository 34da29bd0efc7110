package dev.tideline.cli.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/** A file's footer, and the way from it to each column's values. The caller closes the channel. */
public final class ParquetFile {
    private static final int TAIL_BYTES = 8;

    /**
     * A column at the top of the schema.
     *
     * @param chunk where it is among a row group's column chunks, of which a nested column may have several
     */
    public record Field(SchemaElement schema, int chunk) {
        public String name() {
            return requireNonNull(schema.getName());
        }

        public boolean isNested() {
            return schema.getNum_children() > 0
                    || !schema.isSetType()
                    || schema.getRepetition_type() == FieldRepetitionType.REPEATED;
        }
    }

    private final FileChannel channel;
    private final FileMetaData footer;

    public ParquetFile(FileChannel channel) throws IOException {
        this.channel = channel;
        long tailStart = channel.size() - TAIL_BYTES;
        require(tailStart > 0, "it is cut short");
        byte[] tail = Channels.newInputStream(channel.position(tailStart)).readNBytes(TAIL_BYTES);
        String mark = new String(tail, Integer.BYTES, Integer.BYTES, ISO_8859_1);
        require(mark.equals("PAR1"), "it does not end in a footer, so it may be cut short");
        int length = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt();
        require(length > 0 && length <= tailStart, "its footer lies outside it");
        byte[] bytes =
                Channels.newInputStream(channel.position(tailStart - length)).readNBytes(length);
        this.footer = Util.readFileMetaData(new ByteArrayInputStream(bytes), length);
    }

    public List<Field> fields() {
        List<SchemaElement> schema = requireNonNull(footer.getSchema());
        List<Field> fields = new ArrayList<>();
        int chunk = 0;
        for (int next = 1; next < schema.size(); ) {
            fields.add(new Field(schema.get(next), chunk));
            for (long unseen = 1; unseen > 0; unseen--) {
                SchemaElement element = schema.get(next++);
                unseen += element.getNum_children();
                chunk += element.getNum_children() == 0 && element.isSetType() ? 1 : 0;
            }
        }
        return fields;
    }

    public List<RowGroup> rowGroups() {
        return requireNonNull(footer.getRow_groups());
    }

    /** The program that the file says it was made by, or nothing. */
    public String writer() {
        return Objects.requireNonNullElse(footer.getCreated_by(), "");
    }

    /** What the writer noted under a key. */
    public Optional<String> property(String key) {
        return Objects.requireNonNullElse(footer.getKey_value_metadata(), List.<KeyValue>of()).stream()
                .filter(entry -> key.equals(entry.getKey()))
                .map(entry -> Objects.requireNonNullElse(entry.getValue(), ""))
                .findFirst();
    }

    /** Starts to read a flat column of a row group that has rows. */
    public ColumnValues values(RowGroup group, Field field) throws IOException {
        ColumnChunk chunk = requireNonNull(group.getColumns()).get(field.chunk());
        if (chunk.isSetCrypto_metadata()) {
            throw new UnsupportedOperationException("column \"" + field.name() + "\" is encrypted");
        }
        ColumnMetaData column = requireNonNull(chunk.getMeta_data(), "a column is not described");
        require(column.getNum_values() == group.getNum_rows(), "a column has the wrong number of rows");
        require(
                column.getType() == field.schema().getType()
                        && List.of(field.name()).equals(column.getPath_in_schema()),
                "a column does not match the schema");
        return new ColumnValues(field.schema(), new ChunkPages(channel, column), writer());
    }

    static void require(boolean condition, String otherwise) throws IOException {
        if (!condition) {
            throw new IOException(otherwise);
        }
    }
}
