package dev.tideline.sql;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tools write thousands of conditions side by side, and the parser's work grows with the cube of that. Nothing binds less
 * tightly than AND and OR, so whatever stands between two of them can go in parentheses, which it parses apart. So can
 * each cast in a long sum or concatenation.
 */
final class LongChains {
    /** Any other keyword may end the expression. Names are quoted. */
    private static final Set<String> WITHIN_CONDITION = Set.of(
            "is not null true false unknown like ilike similar to escape in exists any some all symmetric".split(" "));

    /** A respelled {@code ||} or {@code +}, and then a column with a cast. */
    private static final Pattern CAST_COLUMN =
            Pattern.compile("[&^]\n(\"\\w++\"\n(?:\\.\n\"\\w++\"\n)?\\['[\\w(),]++'\\])");

    /** The text so far, inside one pair of parentheses or one CASE. */
    private static final class Level {
        /** Where the last AND or OR ended, unless something that is no part of a condition has come since. */
        int start = -1;

        boolean inBetween;
    }

    private LongChains() {}

    /** Adds no lines, so errors keep their places. */
    static String grouped(String respelled) {
        Map<Integer, String> marks = new TreeMap<>();
        Deque<Level> enclosing = new ArrayDeque<>();
        Level level = new Level();
        Matcher cast = CAST_COLUMN.matcher(respelled);
        for (Matcher piece = ParserLimits.PIECE.matcher(respelled); piece.find(); ) {
            String word = piece.group();
            if (cast.region(piece.start(), respelled.length()).lookingAt()) {
                marks.put(cast.start(1), "(");
                marks.put(cast.end(1), ")");
            }
            if (word.equals("(") || word.equals("case")) {
                enclosing.push(level);
                level = new Level();
            } else if (word.equals(")") || word.equals("end")) {
                level = enclosing.isEmpty() ? new Level() : enclosing.pop();
            } else if (word.equals("between") || word.equals("and") && level.inBetween) {
                level.inBetween = word.equals("between");
            } else if (word.equals("and") || word.equals("or")) {
                if (level.start >= 0) {
                    marks.put(level.start, " (");
                    marks.put(piece.start(), ") ");
                }
                level.start = piece.end();
            } else if (word.equals(",") || Character.isLetter(word.charAt(0)) && !WITHIN_CONDITION.contains(word)) {
                level.start = -1;
            }
        }
        StringBuilder grouped = new StringBuilder();
        int copied = 0;
        for (Map.Entry<Integer, String> mark : marks.entrySet()) {
            grouped.append(respelled, copied, mark.getKey()).append(mark.getValue());
            copied = mark.getKey();
        }
        return grouped.append(respelled, copied, respelled.length()).toString();
    }
}
