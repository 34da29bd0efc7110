package dev.tideline.dataflow.worker;

/** A job names rows that this node does not keep, so its scheduler must send them. */
final class MissingBroadcastException extends RuntimeException {
    MissingBroadcastException() {
        super("A broadcast is not kept here", null, false, false);
    }
}
