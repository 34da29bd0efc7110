package dev.tideline.catalog;

import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.raft.Proposals;
import dev.tideline.catalog.raft.Proposals.Fate;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Racks;
import dev.tideline.catalog.state.Refusal;
import dev.tideline.catalog.state.Screening;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.Heap;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One command on its way into the catalog. It reads first, so that a node that is cut off can say "not saved"; and again
 * after, so that later reads see it. The caller can be cancelled only while the command cannot have been saved. From
 * then on it hears the catalog's own verdict, or that the outcome is unknown, whatever goes wrong.
 */
final class Submission {
    private static final Logger LOG = LoggerFactory.getLogger(Submission.class);
    private static final int MOST_RETRIES = 8;
    private static final long NAP_MILLIS = 100;
    private static final String NO_LEADER = "the catalog has no leader within reach";
    private static final String ONE_RACK = "a write needs voters in two racks, and those of only one answer";

    private final LocalCatalog copy;
    private final PatientReads fresh;
    private final Proposals proposals;
    private final IntPredicate isUp;
    private final Duration patience;
    private boolean mayBeSaved;
    private long basis;

    Submission(LocalCatalog copy, PatientReads fresh, Proposals proposals, IntPredicate isUp, Duration patience) {
        this.copy = copy;
        this.fresh = fresh;
        this.proposals = proposals;
        this.isUp = isUp;
        this.patience = patience;
    }

    Outcome submit(Command command) {
        try {
            Outcome outcome = attempt(command);
            for (int retry = 0; retry < MOST_RETRIES && outcome.equals(History.CROWDED_OUT); retry++) {
                mayBeSaved = false;
                backOff(retry);
                outcome = attempt(command);
            }
            return outcome;
        } catch (Refusal beforeTheLog) {
            return beforeTheLog.outcome();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return failed("interrupted while writing to the catalog");
        } catch (RuntimeException | Error e) {
            if (!mayBeSaved) {
                throw e;
            }
            Throwable why = e instanceof OutOfMemoryError fullHeap ? Heap.survive(fullHeap) : e;
            LOG.warn("Lost track of a write to the catalog", why);
            return failed("this node failed during the write");
        }
    }

    private Outcome attempt(Command command) throws InterruptedException {
        // The members' gateways have just read, and settle any doubt themselves.
        CatalogState before = command instanceof Command.SharedCommit ? copy.state() : fresh.tryReadUnhurried();
        if (before == null) {
            return failed(fresh.unreachable());
        }
        List<Entry> entries = Screening.entries(command, before);
        boolean needsRacks = Racks.mustConfirm(before, command);
        if (needsRacks && seemsConfined(before) && !proposals.confirmRacks(patience)) {
            return failed(ONE_RACK);
        }
        for (Entry part : entries.subList(0, entries.size() - 1)) {
            if (proposals.commit(part, patience) != Fate.APPLIED) {
                return failed(NO_LEADER);
            }
        }
        Entry last = entries.getLast();
        basis = copy.version();
        // An upload that nobody has heard of is aborted soon after, so one may be left in doubt. So may a
        // withdrawal, whose caller cancels it only once it knows the member's fate.
        if (command instanceof Command.BeginUpload || command instanceof Command.Withdraw) {
            return conclude(last, proposals.commit(last, patience), needsRacks);
        }
        Fate fate = proposals.commit(last, patience, this::stopIfThereIsTime);
        return Cancellation.withoutStopping(() -> conclude(last, fate, needsRacks));
    }

    /** Then it is better to ask first, while the answer can still be "not saved". */
    private boolean seemsConfined(CatalogState state) {
        return Racks.areConfined(
                state.members(), state.voters().stream().filter(isUp::test).toList());
    }

    private static void backOff(int retry) throws InterruptedException {
        for (int naps = ThreadLocalRandom.current().nextInt(4 << retry); naps > 0; naps--) {
            Cancellation.checkBeforeWaiting();
            Thread.sleep(NAP_MILLIS);
        }
    }

    private void stopIfThereIsTime(Fate soFar) {
        if (soFar == Fate.NEVER_LOGGED) {
            mayBeSaved = false;
            Cancellation.checkBeforeWaiting();
        }
        mayBeSaved = true;
    }

    private Outcome conclude(Entry last, Fate fate, boolean needsRacks) throws InterruptedException {
        if (fate != Fate.APPLIED) {
            mayBeSaved = fate == Fate.UNKNOWN;
            return failed(NO_LEADER);
        }
        Outcome outcome = copy.history().outcome(last.id()).orElse(null);
        if (outcome == null) {
            return unknown("the catalog moved on too far during the write");
        }
        if (needsRacks && !proposals.confirmRacks(patience)) {
            return unknown(ONE_RACK);
        }
        return fresh.tryReadAfterCommit(basis) == null ? unknown(fresh.unreachable()) : outcome;
    }

    private Outcome failed(String why) {
        return mayBeSaved ? unknown(why) : new Outcome.NotSaved(why);
    }

    private static Outcome unknown(String why) {
        return new Outcome.Unknown(why + "; the write may or may not be saved");
    }
}
