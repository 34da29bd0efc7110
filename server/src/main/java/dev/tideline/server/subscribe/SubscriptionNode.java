package dev.tideline.server.subscribe;

import dev.tideline.catalog.Catalog;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.dataflow.Engine;
import dev.tideline.operators.standing.StandingQuery;
import dev.tideline.storage.Storage;

/** What all of one node's subscriptions share. */
public record SubscriptionNode(
        Catalog catalog,
        Storage storage,
        CommitFeed feed,
        SharedInserts inserts,
        MemoryBudget memory,
        MemoryBudget results) {
    private static final long MAX_ROWS_KEPT = 100_000;

    public static SubscriptionNode of(Catalog catalog, Storage storage, Engine engine, MemoryBudget pool) {
        CommitFeed feed = new CommitFeed(catalog);
        return new SubscriptionNode(
                catalog,
                storage,
                feed,
                new SharedInserts(catalog, storage, engine, feed),
                pool.pinned(),
                engine.budgetForResults().spillingPast(pool.limitBytes() / 16));
    }

    StandingQuery.Limits limitsOfOneStep() {
        return new StandingQuery.Limits(MAX_ROWS_KEPT, memory.limitBytes() / 32);
    }

    /** Their state cannot spill, so together they may keep only a quarter of the queries' memory. A small one is never blamed. */
    boolean isCrowdedBy(MemoryBudget one) {
        long most = memory.limitBytes() / 4;
        return memory.usedBytes() > most && one.usedBytes() > most / 1024;
    }
}
