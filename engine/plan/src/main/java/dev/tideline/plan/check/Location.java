package dev.tideline.plan.check;

import dev.tideline.plan.SortKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/** Where a node's rows are, as the checker works it out for itself. The planner's word for this is a distribution. */
sealed interface Location {
    enum Plain implements Location {
        GATEWAY,
        /** On workers, with no promise of which row is in which split. */
        ANYWHERE,
        /** In every split. */
        EVERYWHERE
    }

    record InRanges(List<SortKey> keys) implements Location {}

    /** How many of a key's rows one task sees. */
    enum Share {
        ALL,
        /** All in the end, but in several passes. */
        PASSES,
        /** Other splits of the same partition have the rest. */
        SOME
    }

    /** Two rows with equal keys are in the same place only if they were dealt in the same way. */
    record Dealing(int partitions, int rangesOfEach) {
        static final Dealing SHUFFLE = new Dealing(0, 0);
    }

    /** @param key for each part of the hashed key, the columns that hold it */
    record ByHash(Dealing dealing, List<Set<Integer>> key, Share share) implements Location {
        static ByHash shuffledBy(List<Integer> columns, Share share) {
            return new ByHash(Dealing.SHUFFLE, columns.stream().map(Set::of).toList(), share);
        }

        boolean isDecidedBy(List<Integer> columns) {
            return key.stream().allMatch(part -> columns.stream().anyMatch(part::contains));
        }

        /** Whether these columns hold the key's parts, in their order. */
        boolean hasKey(List<Integer> columns) {
            return columns.size() == key.size() && everyPart((part, held) -> held.contains(columns.get(part)));
        }

        /** Whether two rows that agree on each of these pairs of columns are sure to be in the same place. */
        boolean meets(ByHash other, List<Integer> ours, List<Integer> theirs) {
            return dealing.equals(other.dealing)
                    && key.size() == other.key.size()
                    && everyPart((part, held) -> {
                        for (int pair = 0; pair < ours.size(); pair++) {
                            if (held.contains(ours.get(pair))
                                    && other.key.get(part).contains(theirs.get(pair))) {
                                return true;
                            }
                        }
                        return false;
                    });
        }

        /** @param sources for each column of a step, the input column that it equals, or -1 */
        Location copiedTo(List<Integer> sources) {
            List<Set<Integer>> moved = new ArrayList<>();
            for (Set<Integer> part : key) {
                Set<Integer> copies = new HashSet<>();
                for (int column = 0; column < sources.size(); column++) {
                    if (part.contains(sources.get(column))) {
                        copies.add(column);
                    }
                }
                moved.add(copies);
            }
            return withKey(moved);
        }

        Location withKey(List<Set<Integer>> other) {
            return other.stream().anyMatch(Set::isEmpty) ? Plain.ANYWHERE : new ByHash(dealing, other, share);
        }

        ByHash withShare(Share other) {
            return new ByHash(dealing, key, other);
        }

        private boolean everyPart(BiPredicate<Integer, Set<Integer>> test) {
            for (int part = 0; part < key.size(); part++) {
                if (!test.test(part, key.get(part))) {
                    return false;
                }
            }
            return true;
        }
    }
}
