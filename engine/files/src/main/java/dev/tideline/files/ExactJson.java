package dev.tideline.files;

import dev.tideline.columns.Utf8Span;
import java.util.List;
import java.util.Optional;

/**
 * Puts a JSON value on one line of a larger text so that it comes back exactly, though a bare null there is SQL's, and spaces
 * around a value are no part of it. It uses only white space, so other readers of JSON see the value itself: a frame on
 * each side, and two characters for each of the value's own outside its strings.
 */
public final class ExactJson {
    private static final String FRAME = "\t \t";
    private static final String SPACES = " \n\r\t";
    private static final List<String> CODES = List.of("  ", " \t", "\t ", "\t\t");

    private ExactJson() {}

    /** Most values need no frame, and get none. */
    public static String embedded(String json) {
        if (!json.equals("null") && json.equals(json.trim()) && json.indexOf('\n') < 0 && json.indexOf('\r') < 0) {
            return json;
        }
        StringBuilder out = new StringBuilder(FRAME);
        for (int at = 0, end; at < json.length(); at = end) {
            end = endOfPiece(json, at);
            int space = SPACES.indexOf(json.charAt(at));
            if (space < 0) {
                out.append(json, at, end);
            } else {
                out.append(CODES.get(space));
            }
        }
        return out.append(FRAME).toString();
    }

    /** The original, if this value has a frame in the bytes around it. */
    public static Optional<Utf8Span> framed(Utf8Span value) {
        byte[] bytes = value.bytes();
        int to = value.to();
        while (to < bytes.length && isBlank(bytes[to])) {
            to++;
        }
        if (to - value.to() < FRAME.length()) {
            return Optional.empty();
        }
        int from = value.from();
        while (from > 0 && isBlank(bytes[from - 1])) {
            from--;
        }
        String text = new Utf8Span(bytes, from, to).toString();
        return text.startsWith(FRAME) && text.endsWith(FRAME)
                ? decoded(text.substring(FRAME.length(), text.length() - FRAME.length()))
                : Optional.empty();
    }

    private static Optional<Utf8Span> decoded(String text) {
        StringBuilder out = new StringBuilder();
        for (int at = 0, end; at < text.length(); at = end) {
            if (SPACES.indexOf(text.charAt(at)) < 0) {
                end = endOfPiece(text, at);
                out.append(text, at, end);
            } else {
                end = Math.min(at + 2, text.length());
                int space = CODES.indexOf(text.substring(at, end));
                if (space < 0) {
                    return Optional.empty();
                }
                out.append(SPACES.charAt(space));
            }
        }
        return Optional.of(Utf8Span.of(out.toString()));
    }

    /** A piece is a string, or one character. */
    private static int endOfPiece(String json, int start) {
        int at = start;
        if (json.charAt(start) == '"') {
            do {
                at += json.charAt(at) == '\\' ? 2 : 1;
            } while (json.charAt(at) != '"');
        }
        return at + 1;
    }

    private static boolean isBlank(byte character) {
        return character == ' ' || character == '\t';
    }
}
