package dev.tideline.files.parquet;

import dev.tideline.columns.ByteBuilder;
import dev.tideline.columns.Column;
import dev.tideline.columns.JsonKind;
import dev.tideline.columns.JsonStrings;
import dev.tideline.columns.Type;
import dev.tideline.columns.Utf8Span;
import dev.tideline.columns.Vector;
import dev.tideline.columns.VectorBuilder;
import dev.tideline.columns.Zone;
import dev.tideline.files.ExactJson;
import dev.tideline.files.JsonValues;
import dev.tideline.files.ValueOptions;
import dev.tideline.files.parquet.ParquetFile.Field;
import dev.tideline.plan.function.JsonBuilding;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.parquet.format.RowGroup;

/** A list, a map or a struct. Each row is put together as JSON, and then loaded as that of a JSON file would be. */
final class NestedParquetColumn implements ParquetColumn {
    /** The entries of one leaf, and how far they have been used. */
    private static final class Leaf {
        final Flat column;
        Vector values = Vector.of(Type.TEXT, List.of());
        int next;

        Leaf(Flat column) {
            this.column = column;
        }
    }

    private final Field root;
    private final boolean leafIsElement;
    private final JsonValues conversion;
    private final List<Leaf> leaves = new ArrayList<>();
    private final ByteBuilder text = new ByteBuilder();
    private final List<Utf8Span> documents = new ArrayList<>();

    NestedParquetColumn(ParquetFile file, RowGroup group, Field root, Column target, ValueOptions options)
            throws IOException {
        this.root = root;
        this.leafIsElement = target.type().isArray()
                && target.type().element().isJson()
                && (root.isList() ? root.element() : root).children().isEmpty();
        this.conversion = new JsonValues(target, options);
        refuseEmptyStructs(root);
        for (Field leaf : root.leaves().toList()) {
            Type own = ParquetTypes.ofLeaf(leaf.schema());
            // Some writers do not mark their texts.
            Type type = own.equals(Type.BYTEA) && target.type().equals(Type.TEXT_ARRAY)
                    ? Type.TEXT
                    : own.equals(Type.JSONB) ? Type.JSON : own;
            leaves.add(new Leaf(
                    new Flat(file, leaf, file.values(group, leaf), new Column(target.name(), type, true), options)));
        }
    }

    private static void refuseEmptyStructs(Field field) {
        if (field.children().isEmpty() && !field.schema().isSetType()) {
            throw new UnsupportedOperationException(
                    "column \"" + String.join(".", field.path()) + "\" is a struct with no fields");
        }
        field.children().forEach(NestedParquetColumn::refuseEmptyStructs);
    }

    @Override
    public void advance(int rows) {
        for (Leaf leaf : leaves) {
            leaf.column.advance(rows);
            VectorBuilder values = new VectorBuilder(leaf.column.target().type());
            IntConsumer copier = null;
            for (int entry = 0; entry < leaf.column.values().size(); entry++) {
                if (leaf.column.isNull(entry)) {
                    values.addNull();
                } else {
                    copier = copier == null ? leaf.column.copier(values) : copier;
                    copier.accept(entry);
                }
            }
            leaf.values = values.build();
            leaf.next = 0;
        }
        documents.clear();
        for (int row = 0; row < rows; row++) {
            text.truncate(0);
            write(root);
            documents.add(new ByteBuilder(text.size()).add(text.span()).span());
        }
        if (leaves.stream().anyMatch(leaf -> leaf.next != leaf.values.size())) {
            throw new IllegalStateException("the parts of a nested column do not fit together");
        }
    }

    @Override
    public boolean isNull(int row) {
        return JsonKind.of(documents.get(row)) == JsonKind.NULL;
    }

    @Override
    public int bytes(int row) {
        return 2 * documents.get(row).length();
    }

    @Override
    public IntConsumer copier(VectorBuilder out) {
        return row -> conversion.add(documents.get(row), out);
    }

    private void write(Field field) {
        if (field.isRepeated()) {
            writeEach(field, '[', () -> writePresent(field), ']');
        } else if (skipIfAbsent(field)) {
            text.add("null");
        } else {
            writePresent(field);
        }
    }

    private void writePresent(Field field) {
        if (field.children().isEmpty()) {
            Leaf leaf = firstLeaf(field);
            Object value = leaf.values.get(leaf.next++);
            Type type = leaf.column.target().type();
            if (leafIsElement && type.isJson()) {
                text.add(ExactJson.embedded(JsonBuilding.add(value, type, Zone.UTC, new ByteBuilder())
                        .toString()));
            } else {
                JsonBuilding.add(value, type, Zone.UTC, text);
            }
        } else if (field.isList()) {
            Field element = field.element();
            writeEach(
                    field.children().getFirst(),
                    '[',
                    element.isRepeated() ? () -> writePresent(element) : () -> write(element),
                    ']');
        } else if (field.isMap()) {
            writeEach(
                    field.children().getFirst(),
                    '{',
                    () -> writeMember(field.children().getFirst().children()),
                    '}');
        } else {
            for (int index = 0; index < field.children().size(); index++) {
                JsonStrings.quote(Utf8Span.of(field.children().get(index).name()), text.int8(index == 0 ? '{' : ','))
                        .int8(':');
                write(field.children().get(index));
            }
            text.int8('}');
        }
    }

    /** A key that is not a text becomes one. */
    private void writeMember(List<Field> keyAndValue) {
        int start = text.size();
        write(keyAndValue.getFirst());
        Utf8Span key = text.span().part(start, text.size());
        if (JsonKind.of(key) != JsonKind.STRING) {
            Utf8Span copy = Utf8Span.of(key.toString());
            text.truncate(start);
            JsonStrings.quote(copy, text);
        }
        text.int8(':');
        write(keyAndValue.getLast());
    }

    private void writeEach(Field repeated, char open, Runnable one, char close) {
        Leaf leaf = firstLeaf(repeated);
        text.int8(open);
        if (!skipIfAbsent(repeated)) {
            one.run();
            while (leaf.column.values().repetition(leaf.next) == repeated.repetition()) {
                text.int8(',');
                one.run();
            }
        }
        text.int8(close);
    }

    /** Each leaf beneath a part that is absent has one entry for it. */
    private boolean skipIfAbsent(Field field) {
        Leaf first = firstLeaf(field);
        boolean absent = first.column.values().definition(first.next) < field.definition();
        if (absent) {
            field.leaves().forEach(leaf -> firstLeaf(leaf).next++);
        }
        return absent;
    }

    private Leaf firstLeaf(Field field) {
        return leaves.get(field.chunk() - root.chunk());
    }
}
