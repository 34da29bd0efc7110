package dev.tideline.columns;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks JSON, and writes it as PostgreSQL prints a JSONB: with one space after each comma and colon, numbers without
 * exponents, the fewest escapes, and each key once, the shortest first.
 */
public final class JsonNormalizer {
    public static final int MAX_DEPTH = 256;

    /** Exponents are written out, so a short text could otherwise become a huge one. */
    private static final int MAX_ADDED_BYTES = 4 << 20;

    /** @param from where its text is in the output, as is {@code to} */
    private record Member(Utf8Span key, int from, int to) {}

    private static final Comparator<Member> KEY_ORDER =
            Comparator.<Member>comparingInt(member -> member.key().length()).thenComparing(Member::key);

    private final Utf8Span text;
    private final byte[] bytes;
    /** Null if it only checks. */
    private final @Nullable ByteBuilder out;

    private int at;

    private JsonNormalizer(Utf8Span text, @Nullable ByteBuilder out) {
        this.text = text;
        this.bytes = text.bytes();
        this.at = text.from();
        this.out = out;
    }

    /** Gives the text itself, if it is JSON. */
    public static Utf8Span check(Utf8Span text) {
        new JsonNormalizer(text, null).readAll();
        return text;
    }

    public static Utf8Span normalize(Utf8Span text) {
        ByteBuilder out = new ByteBuilder(text.length() + text.length() / 4);
        new JsonNormalizer(text, out).readAll();
        return out.span();
    }

    private void readAll() {
        readValue(0);
        if (peekPastSpaces() >= 0) {
            throw invalid();
        }
    }

    private void readValue(int depth) {
        switch (peekPastSpaces()) {
            case '{' -> readObject(deeper(depth));
            case '[' -> readArray(deeper(depth));
            case '"' -> readString();
            case 't' -> readWord("true");
            case 'f' -> readWord("false");
            case 'n' -> readWord("null");
            default -> readNumber();
        }
    }

    private static int deeper(int depth) {
        if (depth == MAX_DEPTH) {
            throw new ValueTooLargeException("JSON may be nested at most %d deep.".formatted(MAX_DEPTH));
        }
        return depth + 1;
    }

    private void readArray(int depth) {
        expect('[');
        if (peekPastSpaces() != ']') {
            do {
                readValue(depth);
            } while (acceptComma());
        }
        expect(']');
    }

    private void readObject(int depth) {
        expect('{');
        List<Member> members = new ArrayList<>();
        boolean inOrder = true;
        if (peekPastSpaces() != '}') {
            do {
                int from = out == null ? 0 : out.size();
                Utf8Span key = readString();
                expect(':');
                write(' ');
                readValue(depth);
                if (out != null) {
                    Cancellation.checkBeforeAllocating();
                    Member member = new Member(key, from, out.size());
                    inOrder &= members.isEmpty() || KEY_ORDER.compare(members.getLast(), member) < 0;
                    members.add(member);
                }
            } while (acceptComma());
        }
        if (out != null && !inOrder) {
            reorder(members, out);
        }
        expect('}');
    }

    /** The sort is stable, so of equal keys the last is the one that was written last. */
    private static void reorder(List<Member> members, ByteBuilder out) {
        Cancellation.check();
        int start = members.getFirst().from();
        byte[] written = Arrays.copyOfRange(out.span().bytes(), start, out.size());
        members.sort(KEY_ORDER);
        out.truncate(start);
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            if (index + 1 == members.size()
                    || !member.key().equals(members.get(index + 1).key())) {
                if (out.size() > start) {
                    out.int8(',').int8(' ');
                }
                out.add(written, member.from() - start, member.to() - start);
            }
        }
    }

    /** Gives the text that it stands for, unless this only checks. */
    private Utf8Span readString() {
        if (peekPastSpaces() != '"') {
            throw invalid();
        }
        int from = at++;
        boolean hasEscapes = false;
        for (int next = peek(); next != '"'; next = peek()) {
            if (next < ' ') {
                throw invalid();
            }
            at++;
            if (next == '\\') {
                hasEscapes = true;
                readEscape();
            }
        }
        at++;
        if (out != null && hasEscapes) {
            Utf8Span meant = JsonStrings.unquoted(text.part(from, at));
            JsonStrings.quote(meant, out);
            return meant;
        }
        copy(from);
        return text.part(from + 1, at - 1);
    }

    private void readEscape() {
        if (peek() == 'u') {
            for (int digit = 0; digit < 4; digit++) {
                at++;
                if (!HexFormat.isHexDigit(peek())) {
                    throw invalid();
                }
            }
        } else if (!JsonStrings.isEscape(peek())) {
            throw invalid();
        }
        at++;
    }

    private void readWord(String word) {
        int from = at;
        for (; at - from < word.length(); at++) {
            if (peek() != word.charAt(at - from)) {
                throw invalid();
            }
        }
        copy(from);
    }

    private void readNumber() {
        int from = at;
        boolean negative = accept('-');
        boolean belowOne = accept('0');
        if (!belowOne) {
            readDigits();
        }
        if (accept('.')) {
            readDigits();
        }
        boolean hasExponent = accept('e') || accept('E');
        if (hasExponent) {
            at += peek() == '+' || peek() == '-' ? 1 : 0;
            readDigits();
        }
        if (out == null || !(hasExponent || (negative && belowOne) || at - from > Numerics.MOST_WHOLE_DIGITS)) {
            copy(from);
            return;
        }
        BigDecimal number = NumberText.parseNumber(Type.numeric(0), Utf8.string(bytes, from, at));
        // Fails if it is beyond what a NUMERIC holds.
        Numerics.packExactly(number);
        out.add(number.toPlainString());
        if (out.size() - 2L * text.length() > MAX_ADDED_BYTES) {
            throw new ValueTooLargeException(
                    "Writing out the exponents of a JSONB may add at most %d MB.".formatted(MAX_ADDED_BYTES >> 20));
        }
    }

    private void readDigits() {
        int from = at;
        while (peek() >= '0' && peek() <= '9') {
            at++;
        }
        if (at == from) {
            throw invalid();
        }
    }

    private boolean acceptComma() {
        boolean found = peekPastSpaces() == ',';
        if (found) {
            expect(',');
            write(' ');
        }
        return found;
    }

    private void expect(char mark) {
        if (peekPastSpaces() != mark) {
            throw invalid();
        }
        at++;
        write(mark);
    }

    private boolean accept(char character) {
        boolean found = peek() == character;
        at += found ? 1 : 0;
        return found;
    }

    private void write(char mark) {
        if (out != null) {
            out.int8(mark);
        }
    }

    private void copy(int from) {
        if (out != null) {
            out.add(bytes, from, at);
        }
    }

    /** Negative at the end. */
    private int peek() {
        return at < text.to() ? Byte.toUnsignedInt(bytes[at]) : -1;
    }

    private int peekPastSpaces() {
        int next = peek();
        for (; next == ' ' || next == '\n' || next == '\t' || next == '\r'; next = peek()) {
            at++;
        }
        return next;
    }

    private SqlException invalid() {
        return new SqlException(
                SqlState.INVALID_TEXT,
                "invalid input syntax for type json: "
                        + (at >= text.to()
                                ? "it ends too soon"
                                : "\"%s\" is not expected at byte %d"
                                        .formatted(
                                                Utf8.string(bytes, at, Math.min(at + 20, text.to())),
                                                at - text.from() + 1)));
    }
}
