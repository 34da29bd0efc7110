package dev.tideline.operators.pattern;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * A pattern written out as numbered steps, by Thompson's construction, for reading a text in one direction. A match may be at
 * many of them at once. For one thread.
 */
final class Steps {
    /** Reached when the pattern has matched. */
    static final int MATCHED = 0;

    // What a step is, unless it reads a character. Then it is the number of a class.
    private static final int END = -1;
    private static final int FORK = -2;

    /** An anchor at the end of the text from which reading starts, or at the other end. */
    private static final int NEAR_ANCHOR = -3;

    private static final int FAR_ANCHOR = -4;

    /** A match waits at one until the next character is known. Its other step is the place of its kind in the list. */
    private static final int BOUNDARY = -5;

    private static final List<Part.Boundary> BOUNDARIES = List.of(Part.Boundary.values());

    private final boolean backwards;
    private final int first;
    private int[] kinds = {END};
    private int[] nexts = {0};
    private int[] others = {0};
    private int size = 1;
    private int[] stack = new int[16];

    Steps(Part pattern, boolean backwards) {
        this.backwards = backwards;
        this.first = write(pattern, MATCHED);
    }

    long retainedBytes() {
        return 3L * Integer.BYTES * kinds.length;
    }

    /** Where a match may be before it has read anything. */
    BitSet start(boolean atNearEnd) {
        BitSet reached = new BitSet();
        follow(first, atNearEnd, false, _ -> false, reached);
        return reached;
    }

    /** Where it may be after one more character, which is in these classes. */
    BitSet after(BitSet steps, BitSet classes) {
        BitSet reached = new BitSet();
        for (int step = steps.nextSetBit(0); step >= 0; step = steps.nextSetBit(step + 1)) {
            if (kinds[step] >= 0 && classes.get(kinds[step])) {
                follow(nexts[step], false, false, _ -> false, reached);
            }
        }
        return reached;
    }

    /** Where it may be once it is known what lies ahead: the text's end, a character of a word, or another. */
    BitSet facing(BitSet steps, boolean atNearEnd, boolean atFarEnd, boolean wordBehind, boolean wordAhead) {
        Predicate<Part.Boundary> holds =
                kind -> backwards ? kind.holds(wordAhead, wordBehind) : kind.holds(wordBehind, wordAhead);
        BitSet reached = new BitSet();
        for (int step = steps.nextSetBit(0); step >= 0; step = steps.nextSetBit(step + 1)) {
            follow(step, atNearEnd, atFarEnd, holds, reached);
        }
        return reached;
    }

    /** Whether it would match if it read on to the end of the text, whatever that holds. */
    boolean takesTheRest(BitSet steps) {
        BitSet reached = new BitSet();
        for (int step = steps.nextSetBit(0); step >= 0; step = steps.nextSetBit(step + 1)) {
            if (kinds[step] == Alphabet.ANY && kinds[nexts[step]] == FORK && nexts[nexts[step]] == step) {
                follow(nexts[step], false, true, _ -> false, reached);
            }
        }
        return reached.get(MATCHED);
    }

    /** Adds a step, and those that can be reached from it without reading. */
    private void follow(int from, boolean atNearEnd, boolean atFarEnd, Predicate<Part.Boundary> holds, BitSet reached) {
        stack[0] = from;
        for (int depth = 1; depth > 0; ) {
            int step = stack[--depth];
            if (reached.get(step)) {
                continue;
            }
            reached.set(step);
            stack = depth + 2 > stack.length ? Arrays.copyOf(stack, 2 * stack.length) : stack;
            int kind = kinds[step];
            if (kind == FORK
                    || (kind == NEAR_ANCHOR && atNearEnd)
                    || (kind == FAR_ANCHOR && atFarEnd)
                    || (kind == BOUNDARY && holds.test(BOUNDARIES.get(others[step])))) {
                stack[depth++] = nexts[step];
            }
            if (kind == FORK) {
                stack[depth++] = others[step];
            }
        }
    }

    /** Returns the part's first step, given the one that comes after it. */
    private int write(Part part, int then) {
        return switch (part) {
            case Part.Characters(int number) -> add(number, then, 0);
            case Part.Anchor(boolean isStart) -> add(isStart != backwards ? NEAR_ANCHOR : FAR_ANCHOR, then, 0);
            case Part.Boundary kind -> add(BOUNDARY, then, BOUNDARIES.indexOf(kind));
            case Part.Group group -> write(group.content(), then);
            case Part.Repeat repeat -> write(repeat, then);
            case Part.Sequence(List<Part> parts) -> {
                int next = then;
                for (Part each : backwards ? parts : parts.reversed()) {
                    next = write(each, next);
                }
                yield next;
            }
            case Part.Choice(List<Part> options) -> {
                int any = write(options.getFirst(), then);
                for (Part option : options.subList(1, options.size())) {
                    any = add(FORK, write(option, then), any);
                }
                yield any;
            }
        };
    }

    private int write(Part.Repeat repeat, int then) {
        int next = then;
        int required = repeat.least();
        if (repeat.most() == Part.UNBOUNDED) {
            int loop = add(FORK, 0, then);
            int turn = write(repeat.once(), loop);
            nexts[loop] = turn;
            next = required-- > 0 ? turn : loop;
        } else {
            for (int turn = repeat.least(); turn < repeat.most(); turn++) {
                next = add(FORK, write(repeat.once(), next), then);
            }
        }
        for (int turn = 0; turn < required; turn++) {
            next = write(repeat.once(), next);
        }
        return next;
    }

    private int add(int kind, int next, int other) {
        if (size == kinds.length) {
            kinds = Arrays.copyOf(kinds, 2 * size);
            nexts = Arrays.copyOf(nexts, 2 * size);
            others = Arrays.copyOf(others, 2 * size);
        }
        kinds[size] = kind;
        nexts[size] = next;
        others[size] = other;
        return size++;
    }
}
