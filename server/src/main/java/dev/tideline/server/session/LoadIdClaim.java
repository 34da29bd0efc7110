package dev.tideline.server.session;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.storage.LoadWording;
import dev.tideline.storage.LoadWording.Claim;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** One transaction's use of its session's load id. */
final class LoadIdClaim {
    private static final int MOST_QUERIES = 256;

    /** A moment to roll back to. */
    record Saved(WriteDigest writes, LoadId claimed) {}

    /** How far the transaction had come when it failed. */
    private record Setback(SqlState why, LoadId claimed, WriteDigest writes, long unprepared, long lastQuery) {}

    private final Settings settings;
    private final Transaction transaction;
    private final Caller caller;
    private final BooleanSupplier inBlock;
    private WriteDigest writes = WriteDigest.NONE;
    private LoadId claimed;
    private boolean claimedIsLocal;
    private boolean whole;

    /** The wording of a first write that failed while it was being described, or else zero. */
    private long unprepared;

    /** A digest of the last query that the block ran before its first write, or else zero. */
    private long lastQuery;

    /** Digests of the first of those queries. */
    private final Set<Long> queries = new HashSet<>();

    /** Whether one of its writes is too long for {@link UnrunWrites} to read. */
    private boolean mayFailUnread;

    /** Whether it has run the query in which the block that the id waits for failed. */
    private boolean ranAwaitedQuery;

    /** The id under which it last went back to a savepoint from before its first write, or else null. */
    private LoadId givenUp;

    /** The id claimed by a write that a ROLLBACK TO undid, unless that write may yet succeed in a repeat. Else null. */
    private LoadId onceClaimed;

    /**
     * The first failure that may pass which a ROLLBACK TO has cleared, or else null. Drivers go back to their savepoints
     * on the way out of a block, so unless it commits a write, it has failed all the same. Its repeat begins as it did.
     */
    private Setback cleared;

    /** The id that the last ROLLBACK TO left in force. */
    private LoadId restored;

    /** @param inBlock whether a BEGIN is in force */
    LoadIdClaim(Transaction transaction, Caller caller, BooleanSupplier inBlock) {
        this.settings = caller.settings();
        this.transaction = transaction;
        this.caller = caller;
        this.inBlock = inBlock;
    }

    /** A driver has its statements described before it runs them, and to its user such a failure is the write's. */
    void describingFailed(Request request) {
        if (request.addsRows() && writes.statements() == 0) {
            unprepared = WriteDigest.wording(request.text());
        } else {
            beforeQuery(request);
        }
    }

    void beforeQuery(Request request) {
        if (writes.statements() == 0 && !settings.loadId().text().isEmpty() && inBlock.getAsBoolean()) {
            lastQuery = WriteDigest.NONE.plus(request).first();
            ranAwaitedQuery |= settings.loadId().awaitedQuery() == lastQuery;
            if (queries.size() < MOST_QUERIES || settings.loadId().awaitedQuery() == lastQuery) {
                queries.add(lastQuery);
            }
        }
    }

    /** @param takesId false for a CREATE or a DROP outside a block, which leaves the id to the load that follows */
    void beforeWrite(Request request, boolean takesId) {
        String latest = settings.loadId().text();
        if (claimed != null && !latest.isEmpty() && !latest.equals(claimed.text())) {
            throw new SqlException(
                    SqlState.ACTIVE_TRANSACTION,
                    "A transaction has one tideline.load_id, and this one has written under another. COMMIT between them.");
        }
        writes = writes.plus(request);
        mayFailUnread |= request.text().length() > WriteDigest.LONGEST_LEXED;
        if (claimed == null && ranAwaitedQuery) {
            settings.loadId().requireNoGuessInDoubt(writes);
        }
        claim(takesId);
        if (claimed == null) {
            request.target().ifPresent(settings.loadId()::requireUnrelated);
        }
        if (takesId && claimed == null && !latest.isEmpty() && writes.statements() == 1) {
            caller.client()
                    .warn(
                            SqlState.WRONG_STATE,
                            "This write runs without tideline.load_id, which is kept for another that failed."
                                    + " To repeat that one in other words, SET the id again first.");
        }
    }

    void dataEnded(long checksum) {
        writes = writes.plusData(checksum);
        claim(false);
    }

    /** @param takesId as for a write. The id may have been set after the last. */
    void beforeCommit(boolean takesId) {
        whole = true;
        claim(takesId && writes.statements() > 0);
        if (claimed != null || settings.loadId() != restored) {
            cleared = null;
        }
        if (settings.loadId() != restored && !settings.loadIdIsLocal()) {
            givenUp = null;
        }
    }

    /**
     * The id lasts until a transaction under it succeeds, so a client may simply repeat one that failed.
     *
     * @param repeatsSureLoad which shows a guess to have been right
     */
    void committed(boolean repeatsSureLoad) {
        if (claimed == null) {
            passOnGuard();
            awaitRepeatOfCleared();
            return;
        }
        boolean wasGuessed = claimed.isGuess(ranAwaitedQuery) && !repeatsSureLoad;
        if (wasGuessed) {
            settings.savedByGuess(claimed, writes);
        }
        if (wasGuessed && claimed.awaitedQuery() != 0 && claimed == settings.loadId()) {
            claimed.guessWasSaved(writes);
        } else if (claimed.text().equals(settings.loadId().text())) {
            settings.set(Setting.LOAD_ID, "", false);
        }
    }

    /**
     * A block may be given up before any write has shown whether it is a repeat.
     *
     * @param why null unless it had failed
     */
    void rolledBack(SqlState why) {
        passOnGuard();
        preferFailedWrite(why);
        awaitRepeatOfCleared();
        if (transaction.metSavedLoad() || inBlock.getAsBoolean() && (claimed != null || why != null)) {
            giveUp(why);
        }
    }

    /** Call once the settings are rolled back. */
    void failed(SqlState why) {
        if (cleared == null) {
            awaitRepeat(setback(why), whole);
        }
    }

    /** Empty once a write has claimed the id. */
    Optional<UnrunWrites> unrunWrites(SqlState why) {
        return claimed == null
                ? Optional.of(new UnrunWrites(settings.loadId(), why, writes.firstWording()))
                : Optional.empty();
    }

    Saved save() {
        if (settings.loadId() != restored) {
            cleared = null;
        }
        return new Saved(writes, claimed);
    }

    /** @param why null unless the block had failed */
    void restore(Saved saved, SqlState why) {
        preferFailedWrite(why);
        if (cleared == null && LoadId.mayPass(why)) {
            cleared = setback(why);
        }
        if (saved.claimed() == null && (claimed != null || why != null)) {
            giveUp(null);
            givenUp = id();
        }
        if (saved.claimed() == null && claimed != null) {
            onceClaimed = LoadId.mayPass(why) ? null : claimed;
        }
        passOnGuard();
        writes = saved.writes();
        claimed = saved.claimed();
        restored = settings.loadId();
    }

    private Setback setback(SqlState why) {
        return new Setback(why, claimed, writes, unprepared, lastQuery);
    }

    /** A write tells more of what to wait for than a query that failed before it. */
    private void preferFailedWrite(SqlState why) {
        if (cleared != null && cleared.claimed() == null && claimed != null && LoadId.mayPass(why)) {
            cleared = null;
        }
    }

    private void awaitRepeatOfCleared() {
        if (cleared == null) {
            return;
        }
        LoadId id = settings.loadId();
        boolean wentOn = whole || writes.statements() > 0;
        if (wentOn && cleared.claimed() == null && id.wouldWaitAfter(cleared.why())) {
            // The query may not have mattered, so a write outside a block may be the load too.
            id.failedEarly(cleared.unprepared(), cleared.lastQuery(), false, cleared.why());
            id.awaitUnknown();
        } else {
            awaitRepeat(cleared, false);
        }
    }

    /** An id that was set inside the transaction is kept for its repeat too. */
    private void awaitRepeat(Setback setback, boolean isWhole) {
        LoadId id = setback.claimed();
        SqlState why = setback.why();
        if (id == null) {
            settings.loadId().failedEarly(setback.unprepared(), setback.lastQuery(), inBlock.getAsBoolean(), why);
        } else if (id.failed(setback.writes(), isWhole, ranAwaitedQuery, why, transaction.doubt())
                // The block's repeat will SET LOCAL again, but nothing else would bring back the session's own id.
                && !(claimedIsLocal && settings.loadId().isWaiting())) {
            settings.keep(id);
        }
    }

    /** The session may have had the same id before the block set it again. The rollback has brought that one back. */
    private void giveUp(SqlState why) {
        id().repeatWasRolledBack(writes, why);
        if (settings.loadId().text().equals(id().text())) {
            settings.loadId().repeatWasRolledBack(writes, why);
        }
    }

    /** At a ROLLBACK TO, the session's own id may still have been hidden. */
    private void passOnGuard() {
        if (givenUp != null && settings.loadId().text().equals(givenUp.text())) {
            settings.loadId().repeatWasRolledBack(WriteDigest.NONE, null);
        }
    }

    private LoadId id() {
        return claimed != null ? claimed : settings.loadId();
    }

    private void claim(boolean takesId) {
        LoadId id = id();
        if (id.serves(writes, inBlock.getAsBoolean(), ranAwaitedQuery) || id == onceClaimed && !id.ownerMayBeSaved()) {
            id.requireRepeat(writes, whole && (takesId || claimed != null));
            if (takesId && claimed == null) {
                claimed = id;
                claimedIsLocal = settings.loadIdIsLocal();
                transaction.setLoadId(id.text(), caller.account().id());
            }
        }
        if (claimed != null) {
            Claim claim = claimed.claim(writes, ranAwaitedQuery);
            transaction.setWording(new LoadWording(
                    writes.first(),
                    writes.all(),
                    claim.isGuess() ? claimed.awaitedQueries() : queries,
                    claim,
                    settings.guessesSavedUnder(claimed),
                    claimed.outlivedGuess(),
                    mayFailUnread || inBlock.getAsBoolean()));
        }
    }
}
