package dev.tideline.server.keys;

import dev.tideline.catalog.state.CommitMember;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Commits to a table with keys take turns. So the small transactions that reach this gateway while one of its commits is under way
 * go together in the next, with one lookup, one file and one entry. Thread-safe.
 */
public final class InsertGroups {
    private static final int MOST_MEMBERS = 256;
    private static final long POLL_MILLIS = 50;

    /** A group waits for the one before, until that has been at its commit for so long. */
    private static final long PATIENCE_NANOS = 500_000_000;

    /** A transaction that has only these rows to save. */
    record Member(CommitMember commit, WaitingInserts rows) {}

    /** Is run by a group's first member, on its thread. It saves all or none, and if it throws a client's error, none. */
    interface Saving {
        /** It must ask {@code mayCommit} just before the commit, which is false if a member has been cancelled. */
        Optional<Outcome> save(List<Member> members, BooleanSupplier mayCommit);
    }

    private static final class Group {
        final List<Member> members = new ArrayList<>();
        final CompletableFuture<Optional<Outcome>> outcome = new CompletableFuture<>();
        boolean isOpen = true;
        boolean isSealed;
        boolean isSpoilt;
        long closedNanos;
        long rows;
        long bytes;
    }

    /** By table, those that have not ended, oldest first. */
    private final Map<Long, List<Group>> groups = new HashMap<>();

    /** Empty if nothing is saved. */
    Optional<Outcome> commit(Member member, Saving saving) {
        long table = member.rows().table().id();
        Optional<Group> before;
        Optional<Group> joined;
        Group group;
        synchronized (this) {
            List<Group> all = groups.computeIfAbsent(table, _ -> new ArrayList<>());
            before = all.reversed().stream().findFirst();
            joined = all.stream().filter(open -> fits(member, open)).findFirst();
            group = joined.orElseGet(Group::new);
            group.members.add(member);
            group.rows += member.rows().rows();
            group.bytes += member.rows().bytes();
            if (joined.isEmpty()) {
                all.add(group);
            }
        }
        if (joined.isPresent()) {
            return follow(member, group);
        }
        Optional<Outcome> outcome = Optional.empty();
        try {
            while (before.isPresent() && !hasEnded(before.get()) && !isOverdue(before.get())) {
                Cancellation.checkBeforeWaiting();
            }
            outcome = saving.save(close(group), () -> seal(group));
            return outcome;
        } catch (RuntimeException | Error failure) {
            // Only a client's error is sure to have come before the commit.
            if (!(failure instanceof SqlException known) || known.state() == SqlState.OUTCOME_UNKNOWN) {
                outcome = Optional.of(
                        new Outcome.Unknown("A commit that this one shared has failed, and may or may not be saved."));
            }
            throw failure;
        } finally {
            synchronized (this) {
                group.isOpen = false;
                groups.computeIfPresent(table, (_, all) -> all.remove(group) && all.isEmpty() ? null : all);
            }
            group.outcome.complete(outcome);
        }
    }

    private Optional<Outcome> follow(Member member, Group group) {
        while (!hasEnded(group)) {
            try {
                Cancellation.checkBeforeWaiting();
            } catch (SqlException cancelled) {
                if (leave(member, group)) {
                    throw cancelled;
                }
            }
        }
        return group.outcome.join();
    }

    /** False if its rows may be on their way to the catalog. */
    private synchronized boolean leave(Member member, Group group) {
        if (!group.isSealed) {
            group.members.remove(member);
            group.isSpoilt |= !group.isOpen;
        }
        return !group.isSealed;
    }

    private synchronized List<Member> close(Group group) {
        group.isOpen = false;
        group.closedNanos = System.nanoTime();
        return List.copyOf(group.members);
    }

    private synchronized boolean seal(Group group) {
        group.isSealed = !group.isSpoilt;
        return group.isSealed;
    }

    private synchronized boolean isOverdue(Group group) {
        return !group.isOpen && System.nanoTime() - group.closedNanos >= PATIENCE_NANOS;
    }

    private static boolean fits(Member member, Group group) {
        return group.isOpen
                && group.members.size() < MOST_MEMBERS
                && group.rows + member.rows().rows() <= WaitingInserts.MOST_ROWS
                && group.bytes + member.rows().bytes() <= WaitingInserts.MOST_BYTES
                && group.members.getFirst().rows().table().equals(member.rows().table());
    }

    private static boolean hasEnded(Group group) {
        return group.outcome
                .thenApply(_ -> true)
                .completeOnTimeout(false, POLL_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }
}
