package dev.tideline.server.session;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.storage.LoadWording.Claim;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.pcollections.ConsPStack;
import org.pcollections.HashTreePSet;
import org.pcollections.PSet;
import org.pcollections.PStack;

/**
 * Which transaction a session's load id belongs to. Any other under it would be dropped as a repeat, or make the first
 * look like one. So after a failure that may pass, the id waits for those writes alone. After a mistake in a statement
 * or its data, it goes to the next transaction, which is the correction.
 */
final class LoadId {
    private static final Set<SqlState> PASSING = EnumSet.of(
            SqlState.OUTCOME_UNKNOWN,
            SqlState.UNREACHABLE,
            SqlState.CANCELLED,
            SqlState.RESOURCE_LIMIT,
            SqlState.CONCURRENT_CHANGE,
            SqlState.INTERNAL);

    private final String text;

    /** Null until a transaction has failed in such a way. */
    private WriteDigest owner;

    /** Whether the owner got as far as its commit, so that a repeat has no more writes than it had. */
    private boolean ownerIsWhole;

    /** Whether the owner has had 40003. */
    private boolean ownerMayBeSaved;

    /** Those to which a write under this id may have been saved. */
    private PSet<String> tablesInDoubt = HashTreePSet.empty();

    /** For each of those writes, what asks the catalog whether it is saved or may yet be. */
    private PStack<BooleanSupplier> doubts = ConsPStack.empty();

    /** Until there is an owner: the wording of a write that failed before it had its values, or else zero. */
    private long awaitedWording;

    /** Whether a block failed before its first write. */
    private boolean awaitsBlock;

    /** A digest of that block's last query, or else zero. */
    private long awaitedQuery;

    /** Whether something failed that may have been a write, and that could not be read. */
    private boolean awaitsUnknown;

    /** Whether the owner only guessed that it was that block, which may then still come. */
    private boolean ownerGuessed;

    /** A digest of a guess that was saved, or else zero. The id is then left only for the block with that query. */
    private long outlivedGuess;

    /** The writes of the first that may have been a repeat and was given up, or else null. New rows may follow it. */
    private WriteDigest abandonedRepeat;

    LoadId(String text) {
        this.text = text;
    }

    /** @param why null for no failure */
    static boolean mayPass(SqlState why) {
        return PASSING.contains(why);
    }

    /** What a SET makes of it. The same id then serves any write, but that settles no doubt. */
    LoadId setTo(String newText) {
        LoadId next = new LoadId(newText);
        if (newText.equals(text)) {
            next.tablesInDoubt = tablesInDoubt;
            next.doubts = doubts;
        }
        return next;
    }

    String text() {
        return text;
    }

    boolean isWaiting() {
        return owner != null || awaitedWording != 0 || awaitsBlock || awaitsUnknown;
    }

    boolean wouldWaitAfter(SqlState why) {
        return mayPass(why) && !text.isEmpty() && !isWaiting();
    }

    boolean serves(WriteDigest writes, boolean inBlock, boolean ranAwaitedQuery) {
        if (text.isEmpty()) {
            return false;
        }
        if (owner != null) {
            return owner.first() == writes.first() || ownerGuessed && ranAwaitedQuery;
        }
        if (outlivedGuess != 0) {
            return ranAwaitedQuery;
        }
        return awaitedWording != 0 ? awaitedWording == writes.firstWording() : inBlock || !awaitsBlock;
    }

    boolean ownerMayBeSaved() {
        return ownerMayBeSaved;
    }

    long outlivedGuess() {
        return outlivedGuess;
    }

    long awaitedQuery() {
        return awaitedQuery;
    }

    Set<Long> awaitedQueries() {
        return awaitedQuery == 0 ? Set.of() : Set.of(awaitedQuery);
    }

    /** A block that does not run the failed query again may be its correction, or may have nothing to do with it. */
    boolean isGuess(boolean ranAwaitedQuery) {
        return (awaitsBlock || awaitsUnknown)
                && awaitedWording == 0
                && !ranAwaitedQuery
                && (owner == null || ownerGuessed);
    }

    /** Of writes that it serves. */
    Claim claim(WriteDigest writes, boolean ranAwaitedQuery) {
        if (isGuess(ranAwaitedQuery)) {
            return ownerMayBeSaved ? Claim.GUESSED_AGAIN : Claim.GUESSED;
        }
        boolean isFirstPastAGuess = owner == null ? outlivedGuess != 0 : owner.first() != writes.first();
        boolean followsARepeat = abandonedRepeat != null && !abandonedRepeat.equals(writes);
        return isFirstPastAGuess || followsARepeat ? Claim.LIKELY : Claim.SURE;
    }

    /** @param why null for a ROLLBACK. After a failure that may pass, the id waits for those writes instead. */
    void repeatWasRolledBack(WriteDigest writes, SqlState why) {
        if (abandonedRepeat == null && !mayPass(why)) {
            abandonedRepeat = writes;
        }
    }

    /**
     * For a block that has run the failed query. A guess that may be saved needs the id for its own repeat, and without
     * the id the block could be saved twice.
     */
    void requireNoGuessInDoubt(WriteDigest writes) {
        if (ownerMayBeSaved && ownerGuessed && owner.first() != writes.first() && isInDoubt()) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "Nothing was saved: tideline.load_id is kept for another block, which may be saved."
                            + " SET it again if this is the block that it was meant for, and RESET it if not.");
        }
    }

    /**
     * Refuses writes that began like the owner's and then went another way. They may be the same rows in another order,
     * or new ones, and so may any data after a COPY that was cut short. Only the client knows.
     */
    void requireRepeat(WriteDigest writes, boolean whole) {
        if (owner == null || owner.first() != writes.first() || writes.awaitsData()) {
            return;
        }
        boolean differs = writes.statements() == owner.statements()
                ? !writes.equals(owner)
                : writes.statements() < owner.statements() ? whole : ownerIsWhole;
        if (differs) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "Nothing was saved: tideline.load_id is kept for a write that failed, and that had other data"
                            + " or was cut short. SET it again, to the same id if these are the same rows.");
        }
    }

    /** Refuses rows that would go to this table without the id, if they may be the owner's again in other words. */
    void requireUnrelated(String table) {
        if (tablesInDoubt.contains(table) && isInDoubt()) {
            throw new SqlException(
                    SqlState.WRONG_STATE,
                    "Nothing was saved: tideline.load_id is kept for a write to this table that may be saved."
                            + " SET it again, to the same id if these are the same rows.");
        }
    }

    /** Returns whether the id now waits for these writes. */
    boolean failed(WriteDigest writes, boolean whole, boolean ranAwaitedQuery, SqlState why, BooleanSupplier doubt) {
        if (!mayPass(why)) {
            return false;
        }
        if (owner == null || owner.first() != writes.first()) {
            ownerGuessed = isGuess(ranAwaitedQuery);
            ownerIsWhole = false;
            ownerMayBeSaved = false;
            owner = writes;
        } else if (writes.statements() > owner.statements()) {
            owner = writes;
        }
        ownerIsWhole |= whole;
        if (why == SqlState.OUTCOME_UNKNOWN) {
            ownerMayBeSaved = true;
            tablesInDoubt = tablesInDoubt.plusAll(writes.tables());
            doubts = doubts.plus(doubt);
        }
        return true;
    }

    /**
     * The transaction failed before any write could claim the id, so less is known of what to wait for.
     *
     * @param wording of the write that it was preparing, or zero
     * @param query a digest of the last that it ran, or zero
     */
    void failedEarly(long wording, long query, boolean inBlock, SqlState why) {
        if (wouldWaitAfter(why)) {
            awaitedWording = wording;
            awaitsBlock = inBlock;
            awaitedQuery = query;
        }
    }

    /** The next transaction that adds rows then takes the id as a guess. */
    void awaitUnknown() {
        awaitsUnknown = true;
    }

    void guessWasSaved(WriteDigest writes) {
        outlivedGuess = writes.all();
        owner = null;
        forgetDoubts();
    }

    /** Asks the catalog, if any write under this id has had 40003. */
    private boolean isInDoubt() {
        if (doubts.stream().noneMatch(BooleanSupplier::getAsBoolean)) {
            forgetDoubts();
        }
        return !doubts.isEmpty();
    }

    private void forgetDoubts() {
        ownerMayBeSaved = false;
        tablesInDoubt = HashTreePSet.empty();
        doubts = ConsPStack.empty();
    }
}
