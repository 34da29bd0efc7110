package dev.tideline.sql.syntax;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.function.IntSupplier;

/** What the escapes in {@code E'...'} and {@code U&'...'} stand for. */
final class Escapes {
    private final String text;
    private final StringBuilder value = new StringBuilder();
    private int at;

    private Escapes(String text) {
        this.text = text;
    }

    /** The value of {@code E'text'}. */
    static String ofBackslashes(String text) {
        Escapes escapes = new Escapes(text);
        return escapes.replace('\\', escapes::afterBackslash);
    }

    /** The value of {@code U&'text' UESCAPE 'mark'}. */
    static String ofCodePoints(String text, char mark) {
        Escapes escapes = new Escapes(text);
        return escapes.replace(
                mark, () -> escapes.accept(mark) ? mark : escapes.codePoint(escapes.accept('+') ? 6 : 4));
    }

    private String replace(char mark, IntSupplier escaped) {
        while (at < text.length()) {
            value.appendCodePoint(accept(mark) ? escaped.getAsInt() : text.charAt(at++));
        }
        if (value.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode surrogate pair");
        }
        return value.toString();
    }

    private int afterBackslash() {
        if (digitsAhead(8, 1) > 0) {
            return asciiByte(8, 3);
        }
        char letter = text.charAt(at++);
        return switch (letter) {
            case 'u' -> codePoint(4);
            case 'U' -> codePoint(8);
            case 'x' -> digitsAhead(16, 1) > 0 ? asciiByte(16, 2) : letter;
            case 'b' -> '\b';
            case 'f' -> '\f';
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            default -> letter;
        };
    }

    private int asciiByte(int radix, int maxDigits) {
        long code = number(radix, digitsAhead(radix, maxDigits));
        if (code == 0 || code >= 128) {
            throw SqlException.notSupported("An escape for a zero byte, or for one beyond ASCII,");
        }
        return (int) code;
    }

    private int codePoint(int digits) {
        long code = digitsAhead(16, digits) == digits ? number(16, digits) : 0;
        if (code == 0 || code > Character.MAX_CODE_POINT) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode escape");
        }
        return (int) code;
    }

    private int digitsAhead(int radix, int max) {
        return (int) text.substring(at, Math.min(text.length(), at + max))
                .chars()
                .takeWhile(next -> next < 128 && Character.digit(next, radix) >= 0)
                .count();
    }

    private long number(int radix, int digits) {
        at += digits;
        return Long.parseLong(text, at - digits, at, radix);
    }

    private boolean accept(char wanted) {
        boolean seen = at < text.length() && text.charAt(at) == wanted;
        at += seen ? 1 : 0;
        return seen;
    }
}
