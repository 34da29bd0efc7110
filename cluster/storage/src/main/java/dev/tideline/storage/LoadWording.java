package dev.tideline.storage;

/**
 * How a transaction under a load id was written, and how surely the id was meant for it.
 *
 * @param first a digest of its first write
 * @param all a digest of all its writes so far
 * @param query a digest of its last query before them, or zero. For a guess, that of the block that failed.
 * @param followsGuess whether its session has seen a guess under this id succeed, and so has no cause to repeat that
 * @param mayBeNew whether only its query shows it to be the block that failed, though another has come between. It may be
 *     saved as that block, but not dropped as its repeat.
 */
public record LoadWording(long first, long all, long query, Claim claim, boolean followsGuess, boolean mayBeNew) {
    static final LoadWording UNKNOWN = new LoadWording(0, 0, 0, Claim.SURE, false, false);

    /** Whether only the client can know that it is a repeat. */
    boolean isUnproven() {
        return claim == Claim.GUESSED || mayBeNew;
    }

    public enum Claim {
        SURE,
        /** The id was waiting for a block that failed before it wrote, and this may be that block or another. */
        GUESSED,
        /** It repeats a transaction whose claim was guessed, and which failed. */
        GUESSED_AGAIN
    }
}
