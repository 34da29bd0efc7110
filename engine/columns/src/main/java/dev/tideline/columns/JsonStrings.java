package dev.tideline.columns;

import java.util.HexFormat;

/** JSON's quotes and escapes. */
public final class JsonStrings {
    private static final String ESCAPED = "\"\\\b\f\n\r\t/";
    private static final String LETTERS = "\"\\bfnrt/";

    private JsonStrings() {}

    /** Escapes just what PostgreSQL does. */
    public static ByteBuilder quote(Utf8Span text, ByteBuilder out) {
        byte[] bytes = text.bytes();
        int copied = text.from();
        out.int8('"');
        for (int at = copied; at < text.to(); at++) {
            byte next = bytes[at];
            if (next == '"' || next == '\\' || (next >= 0 && next < ' ')) {
                out.add(bytes, copied, at).int8('\\');
                int known = ESCAPED.indexOf(next);
                out.add(
                        known >= 0
                                ? LETTERS.substring(known, known + 1)
                                : "u00" + HexFormat.of().toHexDigits(next));
                copied = at + 1;
            }
        }
        return out.add(bytes, copied, text.to()).int8('"');
    }

    /** The text that a sound string stands for. It fails if a text cannot hold that. */
    public static Utf8Span unquoted(Utf8Span string) {
        Utf8Span inside = string.part(string.from() + 1, string.to() - 1);
        int at = inside.from();
        while (at < inside.to() && inside.bytes()[at] != '\\') {
            at++;
        }
        if (at == inside.to()) {
            return inside;
        }
        String text = unescaped(inside.toString());
        if (text.indexOf(0) >= 0) {
            throw new SqlException(
                    SqlState.UNTRANSLATABLE_CHARACTER,
                    "unsupported Unicode escape sequence: \\u0000 cannot be converted to text");
        }
        if (text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
            throw new SqlException(
                    SqlState.INVALID_TEXT, "invalid input syntax for type json: Unicode surrogates must come in pairs");
        }
        return Utf8Span.of(text);
    }

    /** Whether a sound string stands for this text. It never fails. */
    static boolean spells(Utf8Span string, Utf8Span text) {
        return unescaped(string.part(string.from() + 1, string.to() - 1).toString())
                .equals(text.toString());
    }

    static boolean isEscape(int letter) {
        return LETTERS.indexOf(letter) >= 0;
    }

    private static String unescaped(String written) {
        StringBuilder text = new StringBuilder(written.length());
        for (int at = 0; at < written.length(); at++) {
            if (written.charAt(at) != '\\') {
                text.append(written.charAt(at));
            } else if (written.charAt(++at) == 'u') {
                text.append((char) HexFormat.fromHexDigits(written, at + 1, at + 5));
                at += 4;
            } else {
                text.append(ESCAPED.charAt(LETTERS.indexOf(written.charAt(at))));
            }
        }
        return text.toString();
    }
}
