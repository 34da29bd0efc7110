package dev.tideline.dataflow.protocol;

import java.util.Comparator;

/** Stands for a broadcast's rows for good. The query that first sent them gave it, and gives no other rows the same. */
public record BroadcastName(QueryId query, long serial) {
    /** Gateways that know two names for the same rows all come to use the first. */
    public static final Comparator<BroadcastName> ORDER = Comparator.<BroadcastName>comparingLong(
                    name -> name.query.token())
            .thenComparingLong(BroadcastName::serial);
}
