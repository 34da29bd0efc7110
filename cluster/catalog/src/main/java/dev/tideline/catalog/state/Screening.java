package dev.tideline.catalog.state;

import java.util.List;

/** What a gateway checks before it lets a command near the log, where even a refused one costs every node memory. */
public final class Screening {
    private Screening() {}

    /**
     * The entries to log, or a {@link Refusal}.
     *
     * @param fresh holds every write that was acknowledged before the call
     */
    public static List<Entry> entries(Command command, CatalogState fresh) {
        if (!(command instanceof Command.OnBehalf(Rights rights, Command change, boolean _))) {
            return readable(command, fresh);
        }
        rights.check(fresh);
        if (change instanceof Command.CommitTransaction commit) {
            commit.claim().ifPresent(claim -> EarlierIds.requireFreeOfOldest(claim, fresh));
        }
        Budget budget = Budget.seenFromHere(fresh);
        long definedBytes = Footprint.of(change);
        budget.checkTransaction(1, definedBytes);
        Command asked = new Command.OnBehalf(rights, change, definedBytes > 0);
        // While an upgrade is unfinished the log cannot carry the rights or the heaps, and these checks are all there
        // is.
        boolean carriesRights = Revisions.allHave(fresh, 2);
        List<Entry> entries = readable(carriesRights ? asked : change, fresh);
        budget.checkSize(change, entries);
        if (!carriesRights || Budget.of(fresh.members()).heapBytes() == Long.MAX_VALUE) {
            budget.checkGrowth(fresh, fresh.apply(change, fresh.clockMillis()).state(), true);
        }
        return entries;
    }

    /** Whether a command may be a {@link CommitMember}, and passes these checks. Any other is logged alone, after a fresher look. */
    public static boolean mayShareAnEntry(Command command, CatalogState state) {
        try {
            return CommitMember.admits(command) && entries(command, state).size() == 1;
        } catch (Refusal _) {
            return false;
        }
    }

    private static List<Entry> readable(Command command, CatalogState fresh) {
        if (Revisions.refusal(fresh, command).orElse(null) instanceof Outcome.Refused refused) {
            throw new Refusal(refused.state(), refused.message());
        }
        return Entry.of(command, fresh.version());
    }
}
