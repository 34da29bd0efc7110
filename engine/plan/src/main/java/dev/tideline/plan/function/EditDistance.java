package dev.tideline.plan.function;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.TextView;
import java.util.Arrays;

/** Levenshtein's distance, in characters. */
public final class EditDistance {
    /** As in PostgreSQL. */
    private static final int MAX_CHARACTERS = 255;

    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

    private EditDistance() {}

    public static long between(TextView one, TextView other) {
        TextView shorter = one.byteLength() <= other.byteLength() ? one : other;
        TextView longer = one.byteLength() <= other.byteLength() ? other : one;
        boolean fitsWord = shorter.byteLength() > 0
                && shorter.byteLength() <= Long.SIZE
                && longer.byteLength() <= MAX_CHARACTERS
                && shorter.characters() == shorter.byteLength()
                && longer.characters() == longer.byteLength();
        return fitsWord ? inBits(shorter, longer) : inTable(one.toString(), other.toString());
    }

    /** Myers's method, for ASCII: a column of the table is two words, which say where it rises and where it falls. */
    private static long inBits(TextView pattern, TextView text) {
        int last = pattern.byteLength() - 1;
        long distance = last + 1L;
        long rises = -1;
        long falls = 0;
        long start = word(pattern, 0);
        for (int at = text.from(); at < text.to(); at++) {
            long sought = EACH_BYTE * text.bytes()[at];
            long matches = matches(start, sought);
            for (int offset = Long.BYTES; offset <= last; offset += Long.BYTES) {
                matches |= matches(word(pattern, offset), sought) << offset;
            }
            long same = (((matches & rises) + rises) ^ rises) | matches | falls;
            long grows = falls | ~(same | rises);
            long shrinks = rises & same;
            distance += ((grows >>> last) & 1) - ((shrinks >>> last) & 1);
            grows = (grows << 1) | 1;
            rises = (shrinks << 1) | ~(same | grows);
            falls = grows & same;
        }
        return distance;
    }

    /** Up to eight bytes, the first one lowest. */
    private static long word(TextView text, int offset) {
        int from = text.from() + offset;
        long word = 0;
        for (int at = Math.min(text.to(), from + Long.BYTES) - 1; at >= from; at--) {
            word = (word << Byte.SIZE) | text.bytes()[at];
        }
        return word;
    }

    /** A bit for each byte in which two words of ASCII agree. */
    private static long matches(long one, long other) {
        long highBits = ~((one ^ other) + 0x7F * EACH_BYTE) & (EACH_BYTE << 7);
        return ((highBits >>> 7) * 0x0102_0408_1020_4080L) >>> 56;
    }

    private static long inTable(String one, String other) {
        int[] from = characters(one);
        int[] to = characters(other);
        if (Math.min(from.length, to.length) > 0 && Math.max(from.length, to.length) > MAX_CHARACTERS) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER, "levenshtein takes texts of at most " + MAX_CHARACTERS + " characters");
        }
        int[] edits = new int[to.length + 1];
        Arrays.setAll(edits, at -> at);
        for (int character : from) {
            int diagonal = edits[0]++;
            for (int at = 0; at < to.length; at++) {
                int replaced = diagonal + (character == to[at] ? 0 : 1);
                diagonal = edits[at + 1];
                edits[at + 1] = Math.min(replaced, 1 + Math.min(edits[at], diagonal));
            }
        }
        return edits[to.length];
    }

    /** For short texts, a stream costs more than the distance does. */
    private static int[] characters(String text) {
        int[] points = new int[text.codePointCount(0, text.length())];
        for (int count = 0, at = 0; count < points.length; at += Character.charCount(points[count++])) {
            points[count] = text.codePointAt(at);
        }
        return points;
    }
}
