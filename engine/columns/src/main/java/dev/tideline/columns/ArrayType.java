package dev.tideline.columns;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** An array of one dimension, held as a {@link PackedArray}. */
final class ArrayType extends Type {

    private final Type element;

    ArrayType(Type element) {
        super(Kind.ARRAY, Layout.TEXT, element.postgres().array());
        this.element = element;
    }

    @Override
    public Type element() {
        return element;
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        VectorBuilder elements = new VectorBuilder(element);
        for (Utf8Span text : ArrayText.split(new Utf8Span(bytes, from, to))) {
            if (text == null) {
                elements.addNull();
            } else {
                element.parse(text.bytes(), text.from(), text.to(), elements, zone);
            }
        }
        out.add(pack(elements.build()));
    }

    @Override
    public String format(Object value, Zone zone) {
        return ArrayText.format(PackedArray.elements(Utf8Span.of((String) value), element), element, zone);
    }

    @Override
    Object decode(ByteBuffer in) {
        try {
            int dimensions = in.getInt();
            int flags = in.getInt();
            // Texts come under several OIDs.
            if ((in.getInt() != element.postgres().oid() && describedElement().kind() != Kind.TEXT)
                    || flags >>> 1 != 0
                    || dimensions < 0) {
                throw badBinary();
            }
            if (dimensions > 1) {
                throw ArrayText.manyDimensions();
            }
            int count = dimensions == 0 ? 0 : in.getInt();
            if (dimensions == 1 && in.getInt() != 1 && count > 0) {
                throw ArrayText.otherLowerBound();
            }
            ByteBuilder packed = new ByteBuilder();
            for (int index = 0; index < count; index++) {
                PackedArray.add(packed, decodeElement(in));
            }
            if (count < 0 || in.hasRemaining()) {
                throw badBinary();
            }
            return packed.toString();
        } catch (BufferUnderflowException _) {
            throw badBinary();
        }
    }

    /** Clients are told that an enum is text. */
    private Type describedElement() {
        return element.enumLabels().isPresent() ? TEXT : element;
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        Vector elements = PackedArray.elements(Utf8Span.of(values, row), element);
        ByteBuilder form = new ByteBuilder()
                .int32(Math.min(elements.size(), 1))
                .int32(elements.nulls() == null ? 0 : 1)
                .int32(describedElement().postgres().oid());
        if (elements.size() > 0) {
            form.int32(elements.size()).int32(1);
        }
        for (int index = 0; index < elements.size(); index++) {
            if (elements.isNull(index)) {
                form.int32(-1);
            } else {
                element.writeBinary(elements, index, form);
            }
        }
        form.span().writeTo(out);
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return SoundValues.firstUnreadable(values, rows, array -> {
            VectorBuilder read = new VectorBuilder(element);
            for (int at = array.from(), next; at < array.to(); at = next) {
                next = PackedArray.read(array.bytes(), at, element.layout(), read);
                if (next <= at) {
                    return false;
                }
            }
            Vector elements = read.build();
            return element.firstUnsound(elements, elements.size()) == elements.size()
                    && pack(elements).equals(array);
        });
    }

    @Override
    public OrderedKey key() {
        if (element.key() instanceof OrderedKey.None none) {
            return none;
        }
        return PackedArray.hasOwnKeys(element)
                ? OrderedKey.ITSELF
                : new OrderedKey.Derived(
                        TEXT,
                        array -> PackedArray.keys(Utf8Span.of((String) array), element)
                                .toString());
    }

    @Override
    public int modifier() {
        return element.modifier();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ArrayType array && element.equals(array.element);
    }

    @Override
    public int hashCode() {
        return ~element.hashCode();
    }

    @Override
    public String toString() {
        return element + "[]";
    }

    private @Nullable Object decodeElement(ByteBuffer in) {
        int length = in.getInt();
        if (length == -1) {
            return null;
        }
        if (length < 0 || length > in.remaining()) {
            throw badBinary();
        }
        in.position(in.position() + length);
        return element.readBinary(in.array(), in.arrayOffset() + in.position() - length, length);
    }

    private static Utf8Span pack(Vector elements) {
        return PackedArray.of(elements, 0, elements.size());
    }
}
