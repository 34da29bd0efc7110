package dev.tideline.plan.function;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.TextView;

/** The common functions of text, which make no strings. Positions start at one and count code points. */
public final class TextBytes {
    private static final int LONG_LIST = 64;

    private TextBytes() {}

    public static void concat(TextCall call) {
        TextView first = call.text(0);
        TextView second = call.text(1);
        if (CallLimits.isTooMuchGrowth(Math.min(first.byteLength(), second.byteLength()))) {
            CallLimits.checkGrowth(Math.min(first.characters(), second.characters()));
        }
        call.out().append(first);
        call.out().append(second);
    }

    public static void left(TextCall call) {
        long count = call.integer(1);
        slice(call, 0, count < 0 ? call.text(0).characters() + count : count);
    }

    public static void right(TextCall call) {
        long count = call.integer(1);
        slice(call, count < 0 ? -Math.max(count, -Long.MAX_VALUE) : call.text(0).characters() - count, Long.MAX_VALUE);
    }

    public static void substring(TextCall call) {
        if (call.integer(2) < 0) {
            throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
        }
        long from = Math.clamp(call.integer(1), Integer.MIN_VALUE, Integer.MAX_VALUE) - 1L;
        slice(call, from, from + Math.min(call.integer(2), Long.MAX_VALUE / 2));
    }

    /** The code points from one offset up to another. Either may be out of range. */
    private static void slice(TextCall call, long from, long to) {
        TextView text = call.text(0);
        long skipped = Math.max(0, from);
        if (to > skipped) {
            int start = text.skip(text.from(), skipped);
            call.out().append(text, start, text.skip(start, to - skipped));
        }
    }

    public static void position(TextCall call) {
        TextView text = call.text(0);
        int at = call.text(1).byteLength() == 0 ? text.from() : text.indexOf(call.text(1), text.from());
        call.give(at < 0 ? 0 : text.charactersBefore(at) + 1L);
    }

    public static void replace(TextCall call) {
        TextView text = call.text(0);
        TextView old = call.text(1);
        TextView fresh = call.text(2);
        int copied = text.from();
        long growth = 0;
        for (int at; old.byteLength() > 0 && (at = text.indexOf(old, copied)) >= 0; copied = at + old.byteLength()) {
            growth += fresh.characters() - old.characters();
            CallLimits.checkGrowth(growth);
            call.out().append(text, copied, at);
            call.out().append(fresh);
        }
        call.out().append(text, copied, text.to());
    }

    public static void part(TextCall call) {
        TextView text = call.text(0);
        TextView delimiter = call.text(1);
        long number = call.integer(2);
        if (number == 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER, "field position must not be zero");
        }
        long skip = number > 0 ? number - 1 : countParts(text, delimiter) + number;
        int from = text.from();
        for (; skip > 0 && from >= 0; skip--) {
            from = nextPart(text, delimiter, from);
        }
        if (skip == 0 && from >= 0) {
            int next = nextPart(text, delimiter, from);
            call.out().append(text, from, next < 0 ? text.to() : next - delimiter.byteLength());
        }
    }

    private static long countParts(TextView text, TextView delimiter) {
        long parts = 0;
        for (int from = text.from(); from >= 0; from = nextPart(text, delimiter, from)) {
            parts++;
        }
        return parts;
    }

    /** Where the part after this one begins, or -1. */
    private static int nextPart(TextView text, TextView delimiter, int from) {
        int at = delimiter.byteLength() == 0 ? -1 : text.indexOf(delimiter, from);
        return at < 0 ? -1 : at + delimiter.byteLength();
    }

    public static void trimStart(TextCall call) {
        TextView text = call.text(0);
        int start = text.from();
        while (start < text.to() && isListed(call.text(1), text, start)) {
            start = text.next(start);
        }
        call.out().append(text, start, text.to());
    }

    public static void trimEnd(TextCall call) {
        TextView text = call.text(0);
        int end = text.to();
        while (end > text.from() && isListed(call.text(1), text, text.previous(end))) {
            end = text.previous(end);
        }
        call.out().append(text, text.from(), end);
    }

    private static boolean isListed(TextView characters, TextView text, int place) {
        if (characters.byteLength() > LONG_LIST) {
            Cancellation.check();
        }
        return characters.hasCharacter(text, place);
    }
}
