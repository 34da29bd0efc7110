package dev.tideline.server.copy;

/**
 * The mark in front of a CSV field that keeps a spreadsheet from running it as a formula, and that {@code load} removes.
 * Any program's text may start with the same characters. So a marked field also has a seal, behind its closing quote,
 * where no value can make a writer of CSV put anything.
 */
public final class TextGuard {
    static final String MARK = "'\t";
    static final char SEAL = ' ';
    public static final int LENGTH = MARK.length();

    private TextGuard() {}

    static String guarded(String text) {
        return needsMark(text) ? MARK + text : text;
    }

    /** Whether a text could be taken for a formula, a marked text, or the start of an appended file. */
    private static boolean needsMark(String text) {
        String visible = text.stripLeading();
        boolean isFormula = !visible.isEmpty() && "=+-@＝＋－＠".indexOf(visible.charAt(0)) >= 0;
        return isFormula || text.startsWith(MARK) || text.startsWith("\uFEFF");
    }

    /** The text without its mark, if it has one. */
    public static String removed(String text) {
        return text.startsWith(MARK) ? text.substring(LENGTH) : text;
    }

    /** Whether these bytes of UTF-8 start with the mark. */
    public static boolean isAt(byte[] bytes, int from, int to) {
        return to - from >= LENGTH && bytes[from] == MARK.charAt(0) && bytes[from + 1] == MARK.charAt(1);
    }
}
