package dev.tideline.columns;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's text form of an array, such as <code>{1,NULL,"a b"}</code>. */
public final class ArrayText {
    private static final Pattern BOUNDS =
            Pattern.compile("\\[\\s*(?:([+-]?\\d{1,9})\\s*:\\s*)?([+-]?\\d{1,9})\\s*]\\s*(=)?\\s*");

    private final byte[] bytes;
    private final int from;
    private final int to;
    private int at;

    private ArrayText(byte[] bytes, int from, int to) {
        this.bytes = bytes;
        this.from = from;
        this.to = to;
        this.at = Utf8.start(bytes, from, to);
    }

    /** The text of each element, without its quotes and escapes. */
    public static List<@Nullable Utf8Span> split(Utf8Span text) {
        return Utf8Span.allOf(new ArrayText(text.bytes(), text.from(), text.to()).read());
    }

    static String format(Vector elements, Type type, Zone zone) {
        StringBuilder text = new StringBuilder("{");
        for (int index = 0; index < elements.size(); index++) {
            Cancellation.check();
            text.append(index == 0 ? "" : ",");
            String element = elements.isNull(index) ? null : type.format(elements.get(index), zone);
            if (element == null) {
                text.append("NULL");
            } else if (element.equalsIgnoreCase("NULL") || needsQuotes(element, "{},\"\\")) {
                text.append('"')
                        .append(element.replace("\\", "\\\\").replace("\"", "\\\""))
                        .append('"');
            } else {
                text.append(element);
            }
        }
        return text.append('}').toString();
    }

    static boolean needsQuotes(String text, String special) {
        for (int index = 0; index < text.length(); index++) {
            if (special.indexOf(text.charAt(index)) >= 0 || Utf8.isSpace(text.charAt(index))) {
                return true;
            }
        }
        return text.isEmpty();
    }

    public static SqlException manyDimensions() {
        return SqlException.notSupported("An array of more than one dimension");
    }

    static SqlException otherLowerBound() {
        return SqlException.notSupported("An array whose subscripts do not start at 1");
    }

    private Vector read() {
        int declared = peek() == '[' ? readBounds() : -1;
        VectorBuilder elements = new VectorBuilder(Type.Layout.TEXT);
        if (!accept('{')) {
            throw malformed();
        }
        if (peek() == '{') {
            throw manyDimensions();
        }
        if (!accept('}')) {
            do {
                elements.add(peek() == '"' ? readQuoted() : readBare());
            } while (accept(','));
            if (!accept('}')) {
                throw malformed();
            }
        }
        if (at < to || (declared >= 0 && declared != elements.size())) {
            throw malformed();
        }
        return elements.build();
    }

    private int readBounds() {
        Matcher bounds = BOUNDS.matcher(new String(bytes, at, Math.min(to - at, 100), StandardCharsets.ISO_8859_1));
        if (!bounds.lookingAt()) {
            throw malformed();
        }
        at += bounds.end();
        if (bounds.group(3) == null) {
            throw peek() == '[' ? manyDimensions() : malformed();
        }
        if (bounds.group(1) != null && Integer.parseInt(bounds.group(1)) != 1) {
            throw otherLowerBound();
        }
        int count = Integer.parseInt(bounds.group(2));
        return count > 0 ? count : Integer.MAX_VALUE;
    }

    private Utf8Span readQuoted() {
        ByteBuilder text = new ByteBuilder();
        for (at++; peek() != '"'; at++) {
            at += peek() == '\\' ? 1 : 0;
            text.int8(peek());
        }
        accept('"');
        return text.span();
    }

    private @Nullable Utf8Span readBare() {
        ByteBuilder text = new ByteBuilder(16);
        int withoutSpaces = 0;
        boolean hasEscapes = false;
        for (; peek() != ',' && peek() != '}'; at++) {
            boolean escaped = peek() == '\\';
            if (peek() == '"' || peek() == '{') {
                throw malformed();
            }
            at += escaped ? 1 : 0;
            hasEscapes |= escaped;
            text.int8(peek());
            withoutSpaces = escaped || !Utf8.isSpace(peek()) ? text.size() : withoutSpaces;
        }
        if (withoutSpaces == 0) {
            throw malformed();
        }
        text.truncate(withoutSpaces);
        return !hasEscapes && withoutSpaces == 4 && text.toString().equalsIgnoreCase("NULL") ? null : text.span();
    }

    private byte peek() {
        if (at >= to) {
            throw malformed();
        }
        return bytes[at];
    }

    /** Skips the spaces after it too. */
    private boolean accept(char mark) {
        boolean found = peek() == mark;
        at = found ? Utf8.start(bytes, at + 1, to) : at;
        return found;
    }

    private SqlException malformed() {
        return new SqlException(
                SqlState.INVALID_TEXT, "malformed array literal: \"" + Utf8.excerpt(bytes, from, to) + "\"");
    }
}
