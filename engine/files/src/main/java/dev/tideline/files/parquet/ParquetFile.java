package dev.tideline.files.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.tideline.columns.JsonNormalizer;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.segment.SegmentUnavailableException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/** A file's footer, and the way from it to each column's values. */
public final class ParquetFile {
    private static final int TAIL_BYTES = 8;
    /** This much is read at once, since on S3 a second request takes longer than the bytes do. */
    private static final int USUAL_FOOTER_BYTES = 64 << 10;

    /**
     * A column, or a part of a nested one.
     *
     * @param chunk where its first values are among a row group's column chunks
     * @param definition how many steps of its path may be absent
     * @param repetition how many of them may repeat
     */
    public record Field(
            SchemaElement schema, List<String> path, int chunk, int definition, int repetition, List<Field> children) {
        /** The parts that have values, in the order of their chunks. */
        public Stream<Field> leaves() {
            return children.isEmpty()
                    ? Stream.of(this).filter(_ -> schema.isSetType())
                    : children.stream().flatMap(Field::leaves);
        }

        public boolean isRepeated() {
            return schema.getRepetition_type() == FieldRepetitionType.REPEATED;
        }

        public boolean isList() {
            return wrapsRepeats(ConvertedType.LIST, LogicalType::isSetLIST);
        }

        public boolean isMap() {
            return (wrapsRepeats(ConvertedType.MAP, LogicalType::isSetMAP)
                            || wrapsRepeats(ConvertedType.MAP_KEY_VALUE, _ -> false))
                    && children.getFirst().children.size() == 2;
        }

        /** Of a list. In the older forms, that is the repeated part itself. */
        public Field element() {
            Field repeated = children.getFirst();
            return repeated.children.size() != 1
                            || repeated.children.getFirst().isRepeated()
                            || List.of("array", name() + "_tuple").contains(repeated.name())
                    ? repeated
                    : repeated.children.getFirst();
        }

        private boolean wrapsRepeats(ConvertedType older, Predicate<LogicalType> newer) {
            return children.size() == 1
                    && children.getFirst().isRepeated()
                    && (schema.getConverted_type() == older
                            || Optional.ofNullable(schema.getLogicalType())
                                    .filter(newer)
                                    .isPresent());
        }

        public String name() {
            return requireNonNull(schema.getName());
        }

        public boolean isNested() {
            return schema.getNum_children() > 0
                    || !schema.isSetType()
                    || schema.getRepetition_type() == FieldRepetitionType.REPEATED;
        }
    }

    private final ByteRanges content;
    private final FileMetaData footer;
    private final int footerBytes;

    public ParquetFile(ByteRanges content) throws IOException {
        this.content = content;
        long tailStart = content.size() - TAIL_BYTES;
        require(tailStart > 0, "it is cut short");
        byte[] end = last(content, (int) Math.min(content.size(), USUAL_FOOTER_BYTES));
        String mark = new String(end, end.length - Integer.BYTES, Integer.BYTES, ISO_8859_1);
        require(mark.equals("PAR1"), "it does not end in a footer, so it may be cut short");
        footerBytes = ByteBuffer.wrap(end).order(ByteOrder.LITTLE_ENDIAN).getInt(end.length - TAIL_BYTES);
        require(footerBytes > 0 && footerBytes <= tailStart, "its footer lies outside it");
        if (footerBytes > end.length - TAIL_BYTES) {
            end = last(content, footerBytes + TAIL_BYTES);
        }
        footer = Util.readFileMetaData(
                new ByteArrayInputStream(end, end.length - TAIL_BYTES - footerBytes, footerBytes), footerBytes);
    }

    /** The same file, whose footer need not be read again. */
    public ParquetFile(ParquetFile known, ByteRanges content) {
        this.content = content;
        this.footer = known.footer;
        this.footerBytes = known.footerBytes;
    }

    private static byte[] last(ByteRanges content, int count) throws IOException {
        byte[] bytes = content.open(content.size() - count, content.size()).readNBytes(count);
        require(bytes.length == count, "it is cut short");
        return bytes;
    }

    /** On bad bytes the reader may fail in any way. What becomes of the batches is not its fault, and stays outside. */
    public static <T> T reading(Object file, ScopedValue.CallableOp<T, IOException> step) {
        try {
            return step.call();
        } catch (SqlException | SegmentUnavailableException e) {
            throw e;
        } catch (IOException | RuntimeException | StackOverflowError e) {
            Throwable cause = e;
            while (cause.getCause() != null) {
                cause = cause.getCause();
            }
            throw cause instanceof UnsupportedOperationException && cause.getMessage() != null
                    ? new SqlException(SqlState.NOT_SUPPORTED, file + ": " + cause.getMessage(), e)
                    : new SqlException(
                            SqlState.BAD_COPY_FORMAT, file + " is not a sound Parquet file: " + cause.getMessage(), e);
        } catch (OutOfMemoryError e) {
            throw new SqlException(SqlState.RESOURCE_LIMIT, file + " has a page that does not fit in memory.", e);
        }
    }

    public int footerBytes() {
        return footerBytes;
    }

    /** Where a column chunk's first page is. */
    public static long start(ColumnMetaData chunk) {
        long dictionary = chunk.getDictionary_page_offset();
        long data = chunk.getData_page_offset();
        return dictionary > 0 && dictionary < data ? dictionary : data;
    }

    public List<Field> fields() {
        List<SchemaElement> schema = requireNonNull(footer.getSchema());
        Field root = new Field(schema.getFirst(), List.of(), 0, 0, 0, new ArrayList<>());
        Iterator<SchemaElement> rest = schema.listIterator(1);
        for (int chunk = 0; rest.hasNext(); ) {
            chunk = addChild(root, chunk, rest);
        }
        return root.children();
    }

    /** Gives the number of the chunk that comes after it. */
    private static int addChild(Field parent, int chunk, Iterator<SchemaElement> rest) {
        if (parent.path().size() > JsonNormalizer.MAX_DEPTH) {
            throw new UnsupportedOperationException(
                    "a column is nested more than %d deep".formatted(JsonNormalizer.MAX_DEPTH));
        }
        SchemaElement element = rest.next();
        FieldRepetitionType repetition = element.getRepetition_type();
        Field field = new Field(
                element,
                Stream.concat(parent.path().stream(), Stream.of(element.getName()))
                        .toList(),
                chunk,
                parent.definition() + (repetition == FieldRepetitionType.REQUIRED ? 0 : 1),
                parent.repetition() + (repetition == FieldRepetitionType.REPEATED ? 1 : 0),
                new ArrayList<>());
        parent.children().add(field);
        int next = chunk + (element.getNum_children() == 0 && element.isSetType() ? 1 : 0);
        for (int child = 0; child < element.getNum_children(); child++) {
            next = addChild(field, next, rest);
        }
        return next;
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

    /** Starts to read a flat column, or a leaf of a nested one, of a row group that has rows. */
    public ColumnValues values(RowGroup group, Field field) throws IOException {
        return new ColumnValues(field.schema(), field.definition(), field.repetition(), pages(group, field), writer());
    }

    ChunkPages pages(RowGroup group, Field field) throws IOException {
        return new ChunkPages(content, chunk(group, field));
    }

    public static ColumnMetaData chunk(RowGroup group, Field field) throws IOException {
        ColumnChunk chunk = requireNonNull(group.getColumns()).get(field.chunk());
        if (chunk.isSetCrypto_metadata()) {
            throw new UnsupportedOperationException("column \"" + field.name() + "\" is encrypted");
        }
        ColumnMetaData column = requireNonNull(chunk.getMeta_data(), "a column is not described");
        require(
                field.repetition() > 0
                        ? column.getNum_values() >= group.getNum_rows()
                        : column.getNum_values() == group.getNum_rows(),
                "a column has the wrong number of rows");
        require(
                column.getType() == field.schema().getType() && field.path().equals(column.getPath_in_schema()),
                "a column does not match the schema");
        return column;
    }

    static void require(boolean condition, String otherwise) throws IOException {
        if (!condition) {
            throw new IOException(otherwise);
        }
    }
}
