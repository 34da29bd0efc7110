package dev.tideline.operators.pattern;

import dev.tideline.columns.TextView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shares a match among a greedy pattern's groups as PostgreSQL does: from left to right, each part takes the most that
 * lets the rest match. Automata say whether a part fits a stretch of the text.
 */
final class Captures {
    /** Finds the groups of a part, given a stretch that it is known to match. */
    private interface Sharer {
        void share(TextView text, int begin, int end);
    }

    private final PatternDialect dialect;
    private final Automata automata;
    private final BitSet places = new BitSet();
    private final Sharer whole;

    /** Where each group begins and ends, or {@link Automaton#NONE}. */
    private final int[] bounds;

    Captures(PatternDialect dialect, Part.Choice pattern, Automata automata, int[] bounds) {
        this.dialect = dialect;
        this.automata = automata;
        this.bounds = bounds;
        this.whole = alternatives(pattern);
    }

    /** For a match of the whole pattern, whose bounds come first. */
    void share(TextView text) {
        Arrays.fill(bounds, 2, bounds.length, Automaton.NONE);
        whole.share(text, bounds[0], bounds[1]);
    }

    private Sharer alternatives(Part.Choice choice) {
        List<Part> options = choice.options();
        if (!choice.captures()) {
            return (_, _, _) -> {};
        }
        Automaton[] tests = options.stream().map(automata::forwards).toArray(Automaton[]::new);
        Sharer[] sharers = options.stream()
                .map(option -> sequence(((Part.Sequence) option).parts()))
                .toArray(Sharer[]::new);
        return (text, begin, end) -> {
            int chosen = 0;
            while (chosen < tests.length - 1 && !tests[chosen].fits(text, begin, end)) {
                chosen++;
            }
            sharers[chosen].share(text, begin, end);
        };
    }

    /** What comes before a group, and has none itself, counts as one part. */
    private Sharer sequence(List<Part> parts) {
        record Link(Cut before, Cut after, Sharer group) {}
        List<Link> links = new ArrayList<>();
        for (int at = 0, from = 0; at < parts.size(); at++) {
            if (parts.get(at).captures()) {
                links.add(new Link(
                        new Cut(parts.subList(from, at), parts.subList(at, parts.size())),
                        new Cut(parts.subList(at, at + 1), parts.subList(at + 1, parts.size())),
                        parts.get(at) instanceof Part.Repeat repeat ? repeated(repeat) : once(parts.get(at))));
                from = at + 1;
            }
        }
        return (text, begin, end) -> {
            int start = begin;
            for (Link link : links) {
                int middle = link.before.find(text, start, end);
                start = link.after.find(text, middle, end);
                link.group.share(text, middle, start);
            }
        };
    }

    private Sharer once(Part part) {
        if (!(part instanceof Part.Group(int number, Part.Choice content))) {
            throw dialect.refusal();
        }
        Sharer within = alternatives(content);
        return (text, begin, end) -> {
            if (number > 0) {
                bounds[2 * number] = begin;
                bounds[2 * number + 1] = end;
            }
            within.share(text, begin, end);
        };
    }

    /** Only the last turn is captured. If there must be one, all those before it count as one part. */
    private Sharer repeated(Part.Repeat repeat) {
        Sharer lastTurn = once(repeat.once());
        Automaton oneTurn = automata.forwards(repeat.once());
        Cut beforeLast = new Cut(List.of(turns(repeat, Math.max(0, repeat.least() - 1), 1)), List.of(repeat.once()));
        Map<Integer, Cut> afterTurn = new HashMap<>();
        return (text, begin, end) -> {
            if (repeat.most() == 0 || (repeat.least() == 0 && begin == end && !oneTurn.fits(text, begin, end))) {
                return;
            }
            int last = repeat.least() > 0 && repeat.most() > 1 ? beforeLast.find(text, begin, end) : begin;
            for (int taken = 1; repeat.least() == 0 && repeat.most() > 1; taken++) {
                int next = afterTurn
                        .computeIfAbsent(
                                repeat.most() == Part.UNBOUNDED ? 1 : taken,
                                count -> new Cut(List.of(repeat.once()), List.of(turns(repeat, 0, count))))
                        .find(text, last, end);
                if (next == end) {
                    break;
                }
                if (next == last) {
                    throw dialect.refusal();
                }
                last = next;
            }
            lastTurn.share(text, last, end);
        };
    }

    private static Part turns(Part.Repeat repeat, int least, int taken) {
        return new Part.Repeat(
                repeat.once(), least, repeat.most() == Part.UNBOUNDED ? Part.UNBOUNDED : repeat.most() - taken);
    }

    /** Finds the last place at which a stretch can be cut so that two parts fit. */
    private final class Cut {
        private final boolean hasLeft;
        private final boolean hasRight;
        private final Automaton left;
        private final Automaton right;
        private final Automaton rightBackwards;

        Cut(List<Part> left, List<Part> right) {
            this.hasLeft = !left.isEmpty();
            this.hasRight = !right.isEmpty();
            this.left = automata.forwards(new Part.Sequence(left));
            this.right = automata.forwards(new Part.Sequence(right));
            this.rightBackwards = automata.backwards(new Part.Sequence(right));
        }

        int find(TextView text, int begin, int end) {
            if (!hasLeft || !hasRight) {
                return hasLeft ? end : begin;
            }
            // The left part can usually have all that it could take.
            int cut = left.longest(text, begin, end, null);
            if (cut > begin && !right.fits(text, cut, end)) {
                places.clear();
                rightBackwards.markStarts(text, begin, end, places);
                cut = left.longest(text, begin, end, places);
            }
            if (cut == Automaton.NONE) {
                throw dialect.refusal();
            }
            return cut;
        }
    }
}
