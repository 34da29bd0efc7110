package dev.tideline.columns;

import java.nio.charset.StandardCharsets;
import java.util.List;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * Finds the value under some keys, each inside the last, in one pass over a JSONB. As simdjson does, it turns a block of
 * bytes into masks, and so visits only the colons. A value with an escape is left to {@link JsonCursor}.
 */
public final class JsonbPath {
    private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED;
    private static final int BLOCK = Math.min(SPECIES.length(), Long.SIZE);

    private final List<Utf8Span> keys;
    private final byte[][] quoted;
    /** A key with a quote could be mistaken for several. */
    private final boolean suitsMasks;

    public JsonbPath(List<String> keys) {
        this.keys = keys.stream().map(Utf8Span::of).toList();
        this.quoted = keys.stream()
                .map(key -> ('"' + key + '"').getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new);
        this.suitsMasks = SPECIES.length() == BLOCK && keys.stream().noneMatch(key -> key.contains("\""));
    }

    public @Nullable Utf8Span find(Utf8Span json) {
        if (!suitsMasks || json.to() > json.bytes().length - BLOCK) {
            return findByCursor(json);
        }
        int colon = colonBefore(json.bytes(), json.from(), json.to());
        return colon < 0 ? findByCursor(json) : colon == 0 ? null : new JsonCursor(json).valueAt(colon + 2);
    }

    /** Zero if there is no such value, and negative if an escape came first. */
    private int colonBefore(byte[] bytes, int from, int to) {
        int found = 0;
        int depth = 0;
        long inString = 0;
        for (int at = from; at < to; at += BLOCK) {
            ByteVector block = ByteVector.fromArray(SPECIES, bytes, at);
            long own = to - at >= Long.SIZE ? -1 : (1L << (to - at)) - 1;
            if ((block.eq((byte) '\\').toLong() & own) != 0) {
                return -1;
            }
            inString = prefixXor(block.eq((byte) '"').toLong()) ^ (inString >> 63);
            // A bracket differs from its brace in one bit.
            ByteVector braces = block.or((byte) 0x20);
            long opens = braces.eq((byte) '{').toLong() & ~inString;
            long closes = braces.eq((byte) '}').toLong() & ~inString;
            for (long colons = block.eq((byte) ':').toLong() & ~inString & own; colons != 0; colons &= colons - 1) {
                long before = ~colons & (colons - 1);
                int colon = at + Long.numberOfTrailingZeros(colons);
                int level = depth + Long.bitCount(opens & before) - Long.bitCount(closes & before) - 1;
                if (level < found) {
                    return 0;
                }
                if (level == found && endsAt(quoted[found], bytes, from, colon) && ++found == quoted.length) {
                    return colon;
                }
            }
            depth += Long.bitCount(opens) - Long.bitCount(closes);
        }
        return 0;
    }

    private static boolean endsAt(byte[] key, byte[] bytes, int from, int end) {
        int start = end - key.length;
        if (start < from) {
            return false;
        }
        for (int at = 0; at < key.length; at++) {
            if (bytes[start + at] != key[at]) {
                return false;
            }
        }
        return true;
    }

    /** Each bit says whether an odd number are set up to it. */
    private static long prefixXor(long bits) {
        long odd = bits;
        for (int shift = 1; shift < Long.SIZE; shift *= 2) {
            odd ^= odd << shift;
        }
        return odd;
    }

    @Nullable
    Utf8Span findByCursor(Utf8Span json) {
        Utf8Span value = json;
        for (int index = 0; index < keys.size() && value != null; index++) {
            value = value.first() == '{' ? JsonCursor.member(value, keys.get(index), false) : null;
        }
        return value;
    }
}
