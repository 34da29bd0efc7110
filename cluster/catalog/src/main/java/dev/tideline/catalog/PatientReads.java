package dev.tideline.catalog;

import dev.tideline.catalog.copy.Fork;
import dev.tideline.catalog.copy.LatestUsers;
import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.copy.QuorumReads;
import dev.tideline.catalog.copy.SharedReads;
import dev.tideline.catalog.copy.Tree;
import dev.tideline.catalog.liveness.Liveness;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.Cancellation;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.transport.LoopLag;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for a fresh catalog, from the voters or by way of the tree, and gives up with 58000. */
record PatientReads(
        int self,
        LocalCatalog copy,
        QuorumReads reads,
        SharedReads sharedReads,
        Supplier<Tree> tree,
        Liveness liveness,
        LoopLag lag,
        BooleanSupplier closed) {
    private static final Logger LOG = LoggerFactory.getLogger(PatientReads.class);
    private static final long POLL_MILLIS = 100;
    static final Duration READ_PATIENCE = Duration.ofSeconds(10);

    /** Long, since a tree that is slow because all nodes are busy would send them all to the voters at once. */
    private static final Duration TREE_PATIENCE = Duration.ofSeconds(30);

    private static final Duration DEFINITIONS_PATIENCE = Duration.ofSeconds(5);

    CatalogState read(Duration patience) {
        return orFail(() -> tryRead(patience));
    }

    CatalogState readFromFew() {
        return orFail(() -> tryRead(reads.readFromFew(), READ_PATIENCE));
    }

    /** Just after a commit, for which this node had seen that version. */
    CatalogState tryReadAfterCommit(long basis) throws InterruptedException {
        if (isSlow()
                && sharedReads.confirmCopy(DEFINITIONS_PATIENCE) instanceof CatalogState held
                && copy.mayShow(held)) {
            return held;
        }
        return tree.get().isFar(self) ? tryReadUnhurried() : tryRead(reads.readBringing(basis), READ_PATIENCE);
    }

    CatalogState readUnhurried() {
        return orFail(this::tryReadUnhurried);
    }

    CatalogState readDefinitions() {
        return orFail(() -> {
            CatalogState shared = sharedReads.readDefinitions(DEFINITIONS_PATIENCE);
            return shared != null && copy.mayShow(shared) ? shared : tryRead(READ_PATIENCE);
        });
    }

    Users readUsers(LatestUsers latest) {
        return orFail(() -> isSlow() && copy.fork() == null && latest.refresh()
                ? latest.get()
                : read(READ_PATIENCE).users());
    }

    private boolean isSlow() {
        return liveness.health().isSlow(self);
    }

    private interface Attempt<T> {
        T read() throws InterruptedException;
    }

    private <T> T orFail(Attempt<T> attempt) {
        try {
            T read = attempt.read();
            if (read != null) {
                return read;
            }
            throw new SqlException(SqlState.UNREACHABLE, unreachable());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new SqlException(SqlState.CANCELLED, "cancelled while reading the catalog");
        }
    }

    String unreachable() {
        if (copy.fork() instanceof Fork fork) {
            return "node " + self + " has stopped, because " + fork.explanation();
        }
        Collection<Integer> known = copy.bookmark().voters().keySet();
        return "node " + self + " cannot reach a majority of the catalog's voters "
                + new TreeSet<>(known.isEmpty() ? tree.get().voters() : known);
    }

    /** A far node turns to the voters itself only if the tree is at fault: not while they are still starting. */
    CatalogState tryReadUnhurried() throws InterruptedException {
        boolean votersWereUp = tree.get().voters().stream().anyMatch(liveness::isUp);
        CatalogState shared = sharedReads.read(TREE_PATIENCE);
        if (shared != null && !copy.mayShow(shared)) {
            return tryRead(READ_PATIENCE);
        }
        return shared != null || (tree.get().isFar(self) && !votersWereUp) ? shared : tryRead(READ_PATIENCE);
    }

    private CatalogState tryRead(Duration patience) throws InterruptedException {
        return tryRead(reads.read(), patience);
    }

    /** A slow node may take long to apply what the voters have, which is no reason to say that it cannot reach them. */
    private boolean isOnlyBehind() {
        List<Integer> voters = tree.get().voters();
        return isSlow() && 2 * voters.stream().filter(liveness::isWell).count() > voters.size();
    }

    /**
     * Null if it gave up. It waits in slices, so that a pause of this process costs only one of them. A slice in which the
     * network thread did not get round to its sockets costs nothing, since the answers may lie there unread.
     */
    private CatalogState tryRead(CompletableFuture<CatalogState> first, Duration patience) throws InterruptedException {
        CompletableFuture<CatalogState> read = first;
        try {
            long waited = 0;
            while (waited < patience.toMillis()
                    && !liveness.waitsInVain(waited)
                    && !closed.getAsBoolean()
                    && copy.fork() == null) {
                long ticks = lag.ticks();
                Cancellation.checkBeforeWaiting();
                try {
                    CatalogState state = read.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
                    if (copy.mayShow(state)) {
                        return state;
                    }
                    Thread.sleep(POLL_MILLIS);
                    read = reads.read();
                } catch (TimeoutException stillWaiting) {
                    LOG.trace("Still waiting for three voters");
                }
                waited += lag.ticks() == ticks || (patience.equals(READ_PATIENCE) && isOnlyBehind()) ? 0 : POLL_MILLIS;
            }
            return null;
        } catch (ExecutionException e) {
            throw new IllegalStateException(e.getCause());
        } finally {
            read.cancel(false);
        }
    }
}
