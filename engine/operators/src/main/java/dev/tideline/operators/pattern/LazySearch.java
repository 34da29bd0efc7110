package dev.tideline.operators.pattern;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.tideline.columns.Headroom;
import dev.tideline.columns.TextView;

/** For a pattern whose quantifiers are all lazy. RE2 runs it, on a string. */
final class LazySearch implements Search {
    /** A string may take two bytes for each of the text's, and is made by way of another. */
    private static final int COPIES = 3;

    private final Pattern pattern;
    private final long steps;
    private final int[] bounds;
    private Matcher matcher;

    /** One place as an index of the string, and in the text's bytes. Others are found by walking from it. */
    private int index;

    private int place;

    /** @param groups how many are wanted: all or none */
    LazySearch(Pattern pattern, long steps, int groups) {
        this.pattern = pattern;
        this.steps = steps;
        this.bounds = new int[2 + 2 * groups];
        this.matcher = pattern.matcher("");
    }

    @Override
    public void begin(TextView text) {
        String string = Headroom.call((long) COPIES * text.byteLength(), text::toString);
        matcher = pattern.matcher(InterruptibleText.forSearch(string, steps));
        index = 0;
        place = text.from();
    }

    @Override
    public boolean find(TextView text, int from) {
        while (place != from) {
            step(text, place < from);
        }
        if (!matcher.find(index)) {
            return false;
        }
        for (int bound = 0; bound < bounds.length; bound++) {
            int wanted = bound % 2 == 0 ? matcher.start(bound / 2) : matcher.end(bound / 2);
            while (wanted >= 0 && index != wanted) {
                step(text, index < wanted);
            }
            bounds[bound] = wanted < 0 ? Automaton.NONE : place;
        }
        return true;
    }

    @Override
    public int[] bounds() {
        return bounds;
    }

    private void step(TextView text, boolean forwards) {
        int other = forwards ? text.next(place) : text.previous(place);
        int units = Character.charCount(text.codePointAt(Math.min(place, other)));
        index += forwards ? units : -units;
        place = other;
    }
}
