package dev.tideline.operators.pattern;

import java.util.List;

/** A regular expression, or a part of one. */
sealed interface Part {
    int UNBOUNDED = Integer.MAX_VALUE;

    /** Any text at all. */
    static Part anything() {
        return new Repeat(new Characters(Alphabet.ANY), 0, UNBOUNDED);
    }

    /** One character of a class that an {@link Alphabet} has numbered. */
    record Characters(int number) implements Part {}

    /** The start of the text, or its end. */
    record Anchor(boolean isStart) implements Part {}

    /** A place between two characters, told by which of them are in words. Beyond the text's ends there are none. */
    enum Boundary implements Part {
        START,
        END,
        EITHER,
        NEITHER;

        boolean holds(boolean afterWord, boolean beforeWord) {
            return switch (this) {
                case START -> !afterWord && beforeWord;
                case END -> afterWord && !beforeWord;
                case EITHER -> afterWord != beforeWord;
                case NEITHER -> afterWord == beforeWord;
            };
        }
    }

    record Sequence(List<Part> parts) implements Part {}

    /** One option at least. */
    record Choice(List<Part> options) implements Part {}

    record Repeat(Part once, int least, int most) implements Part {}

    /** A part in parentheses. Its number is zero if it captures nothing. */
    record Group(int number, Choice content) implements Part {}

    default boolean captures() {
        return switch (this) {
            case Characters _, Anchor _, Boundary _ -> false;
            case Sequence(var parts) -> parts.stream().anyMatch(Part::captures);
            case Choice(var options) -> options.stream().anyMatch(Part::captures);
            case Repeat repeat -> repeat.once().captures();
            case Group(int number, var content) -> number > 0 || content.captures();
        };
    }

    /** Whether it surely matches only at the start of a text. */
    default boolean isAnchored() {
        return switch (this) {
            case Characters _, Repeat _, Boundary _ -> false;
            case Anchor(boolean isStart) -> isStart;
            case Sequence(var parts) -> !parts.isEmpty() && parts.getFirst().isAnchored();
            case Choice(var options) -> options.stream().allMatch(Part::isAnchored);
            case Group group -> group.content().isAnchored();
        };
    }
}
