package dev.tideline.sql.bind;

import dev.tideline.sql.tree.Span;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Changes to a text, by their places in the original. The rest stays as it was written. */
final class Respelling {
    private record Replacement(int end, String text) {}

    private record Enclosure(String before, String after) {}

    private final String original;
    private final Map<Integer, Replacement> replacements = new HashMap<>();

    /** By the start and the end of what is enclosed. */
    private final Map<Integer, NavigableMap<Integer, Enclosure>> enclosures = new HashMap<>();

    Respelling(String original) {
        this.original = original;
    }

    void replace(Span part, String text) {
        replace(part.start(), part.end(), text);
    }

    void replace(int start, int end, String text) {
        replacements.put(start, new Replacement(end, text));
    }

    /** Other changes may lie inside. */
    void enclose(int start, int end, String before, String after) {
        enclosures.computeIfAbsent(start, _ -> new TreeMap<>()).put(end, new Enclosure(before, after));
    }

    String from(int start) {
        return spelled(start, original.length(), Integer.MAX_VALUE);
    }

    /** Of the enclosures that begin at the start, only those that end before {@code opened} are still to be written. */
    private String spelled(int from, int to, int opened) {
        StringBuilder text = new StringBuilder();
        int at = from;
        while (at < to) {
            NavigableMap<Integer, Enclosure> here = enclosures.get(at);
            Map.Entry<Integer, Enclosure> outermost =
                    here == null ? null : here.lowerEntry(at == from ? opened : Integer.MAX_VALUE);
            Replacement replacement = replacements.get(at);
            if (outermost != null) {
                int end = outermost.getKey();
                add(
                        outermost.getValue().before()
                                + spelled(at, end, end)
                                + outermost.getValue().after(),
                        text);
                at = end;
            } else if (replacement != null) {
                add(replacement.text(), text);
                at = replacement.end();
            } else {
                text.append(original.charAt(at++));
                continue;
            }
            if (at < to && wouldMerge(text, original.charAt(at))) {
                text.append(' ');
            }
        }
        return text.toString();
    }

    private static void add(String changed, StringBuilder text) {
        text.append(wouldMerge(text, changed.charAt(0)) ? " " : "").append(changed);
    }

    /** What was changed may have needed no space beside it, as in {@code SELECT*FROM"t"}. */
    private static boolean wouldMerge(StringBuilder text, char next) {
        return !text.isEmpty() && isOfWord(text.charAt(text.length() - 1)) && isOfWord(next);
    }

    private static boolean isOfWord(char letter) {
        return Character.isLetterOrDigit(letter) || letter > Byte.MAX_VALUE || "_$'\"".indexOf(letter) >= 0;
    }
}
