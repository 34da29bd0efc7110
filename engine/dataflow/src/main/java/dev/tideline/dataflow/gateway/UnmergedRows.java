package dev.tideline.dataflow.gateway;

import dev.tideline.columns.CrowdedOutException;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.RevocableMemory;
import dev.tideline.columns.SqlException;

/** The rows that a query has accepted, and that its operators have yet to take. Thread-safe. */
final class UnmergedRows {
    private final Query query;
    private final MemoryBudget budget;
    private final GatewayRoom gatewayRoom;

    /** Both are written under this object's lock. */
    private volatile long unmergedBytes;

    private boolean isClosed;

    UnmergedRows(Query query, MemoryBudget budget, GatewayRoom gatewayRoom) {
        this.query = query;
        this.budget = budget;
        this.gatewayRoom = gatewayRoom;
    }

    long bytes() {
        return unmergedBytes;
    }

    /** Like {@link Query#later}, for an event that keeps rows alive until it has run. They are counted already, so they stay, room or not. */
    void merge(long bytes, Runnable event) {
        Runnable release;
        try {
            budget.reserve(bytes);
            release = () -> budget.reserve(-bytes);
        } catch (CrowdedOutException _) {
            RevocableMemory overdraft = budget.revocable();
            overdraft.resize(bytes);
            release = () -> overdraft.resize(0);
        } catch (SqlException noRoom) {
            // The pieces ahead of it may yet show that the query should start over.
            query.recovery().fail(noRoom);
            return;
        }
        countUnmerged(bytes);
        Runnable giveBack = release;
        query.later(() -> {
            giveBack.run();
            runHolding(bytes, event);
        });
    }

    /** The strand drops its events when it stops, so from then on the node no longer counts them. */
    synchronized void close() {
        countUnmerged(-unmergedBytes);
        isClosed = true;
    }

    /**
     * An event may wait long for a disk or a core, with its rows still alive, and many strands may do so at once. So the
     * rows count until it ends, though not as a reservation, which would keep the operators from reserving the same rows.
     */
    private void runHolding(long bytes, Runnable event) {
        RevocableMemory inHand = budget.revocable();
        inHand.resize(bytes);
        gatewayRoom.beginMerge(query);
        try {
            event.run();
        } finally {
            gatewayRoom.endMerge(query);
            inHand.resize(0);
            countUnmerged(-bytes);
        }
    }

    private synchronized void countUnmerged(long bytes) {
        if (!isClosed) {
            unmergedBytes += bytes;
            gatewayRoom.countUnmerged(bytes);
        }
    }
}
