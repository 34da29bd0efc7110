package dev.tideline.operators.expression;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Dictionary;
import dev.tideline.columns.LongVector;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.TextVector;
import dev.tideline.columns.Vector;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** LIKE, matched on UTF-8 bytes. */
final class Like extends Evaluator {
    /** In a compiled pattern, bytes stand for themselves and these for the wildcards. */
    private static final int ANY_RUN = 1000;

    private static final int ANY_CHARACTER = 1001;

    private static final int LONG_ATTEMPT = 16;
    private static final int LONG_TEXT = 256;

    /** Searching one row's text by itself costs about as much as searching this many entries in order. */
    private static final int ENTRIES_PER_ROW = 16;

    private final List<Evaluator> arguments;
    private Dictionary sifted;
    private List<String> siftedFor;
    private long rowsUntilSifting;
    private boolean[] verdicts;

    Like(List<Evaluator> arguments) {
        this.arguments = arguments;
    }

    @Override
    Vector evaluate(ActiveRows input) {
        int size = input.size();
        TextVector texts = (TextVector) arguments.get(0).evaluate(input);
        TextVector patterns = (TextVector) arguments.get(1).evaluate(input);
        TextVector escapes = (TextVector) arguments.get(2).evaluate(input);
        boolean[] nulls = Masks.either(texts.nulls(), Masks.either(patterns.nulls(), escapes.nulls(), size), size);
        long[] result = input.newLongs();
        if (size > 0
                && isConstant(patterns)
                && isConstant(escapes)
                && !Masks.isAll(nulls, size)
                && sifts(texts.dictionary(), patterns.get(0), escapes.get(0), size)) {
            lookUp(texts.codes(), result, size);
            return new LongVector(result, nulls, size);
        }
        Arrays.fill(result, 0, size, 0);
        int[] offsets = texts.dictionary().offsets();
        byte[] bytes = texts.dictionary().bytes();
        int[] pattern = null;
        int compiledAt = 0;
        Fragments fragments = null;
        for (int i = 0; i < size; i++) {
            if (Masks.isSet(nulls, i)) {
                continue;
            }
            if (pattern == null
                    || patterns.codes()[i] != patterns.codes()[compiledAt]
                    || escapes.codes()[i] != escapes.codes()[compiledAt]) {
                Cancellation.check();
                pattern = compile(patterns.get(i), escapes.get(i));
                compiledAt = i;
                fragments = fragments(pattern);
            }
            int code = texts.codes()[i];
            if (offsets[code + 1] - offsets[code] + pattern.length > LONG_TEXT) {
                Cancellation.check();
            }
            boolean matches = fragments == null
                    ? matches(pattern, bytes, offsets[code], offsets[code + 1])
                    : fragments.matches(bytes, offsets[code], offsets[code + 1]);
            result[i] = matches ? 1 : 0;
        }
        return new LongVector(result, nulls, size);
    }

    private static boolean isConstant(TextVector text) {
        return text.nulls() == null && text.dictionary().size() == 1;
    }

    /** Searches a whole dictionary at once, when it has come with enough rows. Returns whether there are verdicts. */
    private boolean sifts(Dictionary dictionary, String pattern, String escape, int rows) {
        List<String> wanted = List.of(pattern, escape);
        if (dictionary != sifted || !wanted.equals(siftedFor)) {
            sifted = dictionary;
            siftedFor = wanted;
            verdicts = null;
            rowsUntilSifting = dictionary.size() / ENTRIES_PER_ROW;
        }
        if (rowsUntilSifting >= 0 && (rowsUntilSifting -= rows) < 0) {
            Fragments fragments = fragments(compile(pattern, escape));
            verdicts = fragments != null && fragments.searches() ? fragments.matchAll(dictionary) : null;
        }
        return verdicts != null;
    }

    private void lookUp(int[] codes, long[] result, int size) {
        for (int row = 0; row < size; row++) {
            result[row] = verdicts[codes[row]] ? 1 : 0;
        }
    }

    private static int[] compile(String pattern, String escape) {
        if (escape.codePointCount(0, escape.length()) > 1) {
            throw new SqlException(SqlState.INVALID_ESCAPE, "The escape of LIKE must be empty or one character");
        }
        IntStream.Builder compiled = IntStream.builder();
        boolean escaped = false;
        for (int point : pattern.codePoints().toArray()) {
            if (!escaped && escape.indexOf(point) >= 0) {
                escaped = true;
            } else if (!escaped && (point == '%' || point == '_')) {
                compiled.add(point == '%' ? ANY_RUN : ANY_CHARACTER);
            } else {
                for (byte unit : Character.toString(point).getBytes(StandardCharsets.UTF_8)) {
                    compiled.add(unit);
                }
                escaped = false;
            }
        }
        if (escaped) {
            throw new SqlException(SqlState.INVALID_ESCAPE, "LIKE pattern must not end with escape character");
        }
        return compiled.build().toArray();
    }

    /** Null unless the pattern has a %, and no _. */
    private static Fragments fragments(int[] pattern) {
        List<byte[]> runs = new ArrayList<>();
        ByteArrayOutputStream run = new ByteArrayOutputStream();
        for (int unit : pattern) {
            if (unit == ANY_CHARACTER) {
                return null;
            } else if (unit == ANY_RUN) {
                Cancellation.checkBeforeAllocating();
                runs.add(run.toByteArray());
                run.reset();
            } else {
                run.write(unit);
            }
        }
        runs.add(run.toByteArray());
        return runs.size() < 2 ? null : new Fragments(runs);
    }

    /** After a mismatch, only the latest run needs to grow, so the time is at most the product of the lengths. */
    private static boolean matches(int[] pattern, byte[] text, int from, int to) {
        int next = 0;
        int afterRun = -1;
        int runEnd = from;
        for (int at = from; at < to; ) {
            int wanted = next < pattern.length ? pattern[next] : Integer.MIN_VALUE;
            if (wanted == text[at] || wanted == ANY_CHARACTER) {
                at = wanted == ANY_CHARACTER ? nextCharacter(text, at, to) : at + 1;
                next++;
            } else if (wanted == ANY_RUN) {
                afterRun = ++next;
                runEnd = at;
            } else if (afterRun < 0 || afterRun == pattern.length) {
                return afterRun >= 0;
            } else {
                // Only a long attempt that failed can make the whole match slow.
                if (next - afterRun > LONG_ATTEMPT) {
                    Cancellation.check();
                }
                do {
                    runEnd = nextCharacter(text, runEnd, to);
                } while (runEnd < to && pattern[afterRun] < ANY_RUN && text[runEnd] != pattern[afterRun]);
                at = runEnd;
                next = afterRun;
            }
        }
        while (next < pattern.length && pattern[next] == ANY_RUN) {
            next++;
        }
        return next == pattern.length;
    }

    private static int nextCharacter(byte[] text, int at, int to) {
        do {
            at++;
        } while (at < to && (text[at] & 0xC0) == 0x80);
        return at;
    }
}
