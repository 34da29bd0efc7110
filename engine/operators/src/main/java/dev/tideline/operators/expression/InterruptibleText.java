package dev.tideline.operators.expression;

import dev.tideline.columns.Cancellation;

/** Searching takes up to the product of the text's length and the pattern's, which for one value can be hours. */
record InterruptibleText(String text) implements CharSequence {
    /** Steps that take a few milliseconds. */
    private static final int BRIEF = 1 << 20;

    /** For a library that reads one character at a time, and may take so many steps for each. */
    static CharSequence forSearch(String text, long stepsPerCharacter) {
        return text.length() * stepsPerCharacter <= BRIEF ? text : new InterruptibleText(text);
    }

    /** As {@link String#indexOf(String, int)}. */
    static int indexOf(String text, String sought, int from) {
        int places = Math.max(1, BRIEF / Math.max(1, sought.length()));
        for (; (long) from + places + sought.length() < text.length(); from += places) {
            Cancellation.check();
            int found = text.indexOf(sought, from, from + places + sought.length());
            if (found >= 0) {
                return found;
            }
        }
        return text.indexOf(sought, from);
    }

    @Override
    public char charAt(int index) {
        Cancellation.check();
        return text.charAt(index);
    }

    @Override
    public int length() {
        return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
        return text.substring(start, end);
    }

    @Override
    public String toString() {
        return text;
    }
}
