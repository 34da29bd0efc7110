package dev.tideline.columns;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An enum. It is held as its label, so a new one changes no row, and it sorts by that label's place. */
final class EnumType extends Type {
    private final EnumLabels definition;
    private final Map<String, Long> places = new HashMap<>();

    EnumType(EnumLabels definition) {
        super(
                Kind.ENUM,
                Layout.TEXT,
                new PostgresType(
                        definition.oid(), definition.oid() + 1, definition.name(), definition.name(), -1, 'E'));
        this.definition = definition;
        definition.labels().forEach(label -> places.put(label, (long) places.size()));
    }

    @Override
    public Optional<EnumLabels> enumLabels() {
        return Optional.of(definition);
    }

    @Override
    public void parse(byte[] bytes, int from, int to, VectorBuilder out, Zone zone) {
        Utf8.check(bytes, from, to);
        placeOf(Utf8.string(bytes, from, to));
        out.addText(bytes, from, to - from);
    }

    @Override
    public String format(Object value, Zone zone) {
        return (String) value;
    }

    @Override
    Object decode(ByteBuffer in) {
        String label = Utf8.read(in);
        placeOf(label);
        return label;
    }

    @Override
    public void writeBinary(Vector values, int row, BinarySink out) {
        Utf8Span.of(values, row).writeTo(out);
    }

    @Override
    public int firstUnsound(Vector values, int rows) {
        return SoundValues.firstUnreadable(values, rows, label -> places.containsKey(label.toString()));
    }

    @Override
    public OrderedKey key() {
        return new OrderedKey.Derived(BIGINT, label -> placeOf((String) label));
    }

    @Override
    public boolean isHeldAsItsText() {
        return true;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EnumType type && definition.equals(type.definition);
    }

    @Override
    public int hashCode() {
        return definition.oid();
    }

    @Override
    public String toString() {
        return definition.name();
    }

    private long placeOf(String label) {
        Long place = places.get(label);
        if (place == null) {
            throw new SqlException(
                    SqlState.INVALID_TEXT,
                    "invalid input value for enum %s: \"%s\""
                            .formatted(definition.name(), label.length() > 100 ? "..." : label));
        }
        return place;
    }
}
