package dev.tideline.columns;

import java.math.BigDecimal;

/** Keys that sort as PostgreSQL sorts JSONB: by kind, then containers by their size, and then by what they hold. */
final class JsonbOrder {
    private JsonbOrder() {}

    static String key(Utf8Span value) {
        // As in PostgreSQL, an empty array at the top is less than everything.
        if (value.first() == '[' && value.length() == 2) {
            return "";
        }
        ByteBuilder key = new ByteBuilder(value.length() + 8);
        add(value, key);
        return key.toString();
    }

    private static void add(Utf8Span value, ByteBuilder key) {
        JsonKind kind = JsonKind.of(value);
        key.int8(
                switch (kind) {
                    case NULL -> 'a';
                    case STRING -> 'b';
                    case NUMBER -> 'c';
                    case BOOLEAN -> value.first();
                    case ARRAY -> 'x';
                    case OBJECT -> 'y';
                });
        if (kind == JsonKind.STRING) {
            PackedArray.add(key, JsonStrings.unquoted(value));
        } else if (kind == JsonKind.NUMBER) {
            PackedArray.add(key, Numerics.pack(new BigDecimal(value.toString())));
        } else if (!kind.isScalar()) {
            Cancellation.check();
            PackedArray.add(key, (long) JsonCursor.count(value));
            for (JsonCursor cursor = new JsonCursor(value); cursor.next(); ) {
                if (kind == JsonKind.OBJECT) {
                    PackedArray.add(key, cursor.key());
                }
                add(cursor.value(), key);
            }
        }
    }
}
