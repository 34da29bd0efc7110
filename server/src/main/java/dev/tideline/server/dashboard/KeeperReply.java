package dev.tideline.server.dashboard;

import dev.tideline.columns.Batch;
import dev.tideline.columns.wire.Codec;
import java.util.List;

/** The answer to a {@link KeeperRequest}. */
sealed interface KeeperReply {
    Codec<KeeperReply> CODEC = Codec.of(KeeperReply.class);
    KeeperReply NOT_KEPT = new NotKept();

    record Groups(List<Batch> rows) implements KeeperReply {}

    /** It must read the latest commits first, or has many rows to send. That is worth waiting for, as long as the query itself would take. */
    record Behind(long queryNanos) implements KeeperReply {}

    record NotKept() implements KeeperReply {}
}
