package dev.tideline.storage;

import java.util.Set;

/**
 * How a transaction under a load id was written, and how surely the id was meant for it.
 *
 * @param first a digest of its first write
 * @param all a digest of all its writes so far
 * @param queries digests of its queries before them. For a guess, of the one in which a block failed, if any.
 * @param seenGuesses {@code all} of each guess under this id that its session has seen succeed
 * @param outlivedGuess the last of those if the id has not been set since, or else zero. Even its words are no repeat of it.
 * @param mayFailUnread whether a repeat of it could fail before its first write is known, and leave the id to a guess
 */
public record LoadWording(
        long first,
        long all,
        Set<Long> queries,
        Claim claim,
        Set<Long> seenGuesses,
        long outlivedGuess,
        boolean mayFailUnread) {
    static final LoadWording UNKNOWN = new LoadWording(0, 0, Set.of(), Claim.SURE, Set.of(), 0, false);

    /** All but a sure one are taken for a repeat only of the very same writes. */
    public enum Claim {
        SURE,
        /** Only its query shows it to be the block that failed, and another has come between. Or it follows a repeat that was rolled back. */
        LIKELY,
        /** The id was waiting for a block that failed before it wrote, and this may be that block or another. */
        GUESSED,
        /** It repeats a guess that may be saved. No other guess is a guess's repeat, since a note may be written twice. */
        GUESSED_AGAIN;

        public boolean isGuess() {
            return this == GUESSED || this == GUESSED_AGAIN;
        }
    }
}
