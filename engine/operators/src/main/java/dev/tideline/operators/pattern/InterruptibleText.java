package dev.tideline.operators.pattern;

import dev.tideline.columns.Cancellation;
import dev.tideline.plan.function.CallLimits;

/** Searching takes up to the product of the text's length and the pattern's, which for one value can be hours. */
record InterruptibleText(String text) implements CharSequence {
    /** For a library that reads one character at a time, and may take so many steps for each. */
    static CharSequence forSearch(String text, long stepsPerCharacter) {
        return text.length() * stepsPerCharacter <= CallLimits.BRIEF_STEPS ? text : new InterruptibleText(text);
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
