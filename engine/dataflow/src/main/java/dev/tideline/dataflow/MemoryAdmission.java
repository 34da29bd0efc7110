package dev.tideline.dataflow;

import java.util.concurrent.CompletableFuture;

/** Says when the cluster has room for one query. It is asked each time that query has been planned, while it holds nothing. */
public interface MemoryAdmission {
    MemoryAdmission AT_ONCE = _ -> CompletableFuture.completedFuture(null);

    /** Never blocks. Once it has granted so many bytes, it grants as many again at once. A refusal is the client's error. */
    CompletableFuture<Void> roomFor(long bytesPerNode);
}
