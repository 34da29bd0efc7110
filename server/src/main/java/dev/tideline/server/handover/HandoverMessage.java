package dev.tideline.server.handover;

import dev.tideline.columns.Column;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.wire.Codec;
import dev.tideline.server.resume.QueryTicket;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.resume.Recurrence;
import dev.tideline.server.session.LoadIdStage;
import dev.tideline.server.session.Signature;
import java.util.List;

/** Between a gateway, which holds a client's socket, and the coordinator that runs a statement for it. */
sealed interface HandoverMessage {
    Codec<HandoverMessage> CODEC = Codec.of(HandoverMessage.class);

    /**
     * Asks for a read to be run.
     *
     * @param run new for each run of a read, so that a gateway takes the rows of only one
     * @param sign whether the client wants a ticket
     * @param windowBytes how much may be sent at once, since a round trip costs a slow gateway a whole pause
     */
    record StartRun(long run, PortableStatement read, QueryTicket ticket, boolean sign, long windowBytes)
            implements HandoverMessage {}

    /** Asks for a statement to be described, or to be run as a transaction whose now() is that of the basis. */
    record StartSession(
            long run,
            PortableStatement statement,
            int connection,
            String address,
            ReadBasis began,
            boolean onlyDescribes)
            implements HandoverMessage {}

    /** All of it, in answer to {@link RunWantsData}. */
    @SuppressWarnings("ArrayRecordComponent") // It is only passed on.
    record CopyData(long run, byte[] bytes) implements HandoverMessage {}

    /** Nothing is saved without this, so until it is sent the gateway may cancel the write or run it elsewhere. */
    record AllowCommit(long run) implements HandoverMessage {}

    /** For a write that may commit. Its verdict says whether this came in time. */
    record CancelWrite(long run) implements HandoverMessage {}

    /** How much may have been sent in all. It is repeated every second, and a run that hears none stops. */
    record AllowBytes(long run, long bytes) implements HandoverMessage {}

    record StopRun(long run) implements HandoverMessage {}

    /** A run's events are numbered from zero, since messages can be lost. */
    record RunNews(long run, long number, RunEvent event) implements HandoverMessage {}

    record AskPace() implements HandoverMessage {}

    record TellPace(long lateNanos, boolean slow, boolean serving) implements HandoverMessage {}

    /** All the versions of the catalog that the sender wants kept. */
    record KeepVersions(List<Long> versions) implements HandoverMessage {}

    sealed interface RunEvent {
        default boolean isLast() {
            return switch (this) {
                case RunFinal _, RunDescribed _, RunWritten _, RunFailed _, RunDeclined _, RunLost _ -> true;
                case RunOpened _, RunRows _, RunNotice _, RunProgress _, RunBounds _, RunWantsData _, RunPrepared _ ->
                    false;
            };
        }

        /** What it takes of its run's window. */
        default int bytes() {
            return switch (this) {
                case RunRows(byte[] messages) -> messages.length;
                case RunNotice(String message) -> message.length();
                case RunProgress(String sentence) -> sentence.length();
                case RunBounds(String json) -> json.length();
                case RunOpened _, RunFinal _, RunFailed _, RunDeclined _, RunLost _ -> 0;
                case RunDescribed _, RunWantsData _, RunPrepared _, RunWritten _ -> 0;
            };
        }
    }

    record RunOpened(List<Column> columns, QueryTicket ticket, Recurrence recurrence) implements RunEvent {}

    /** Whole messages of the PostgreSQL protocol, one for each row. */
    @SuppressWarnings("ArrayRecordComponent") // It is only passed on.
    record RunRows(byte[] messages) implements RunEvent {}

    record RunNotice(String message) implements RunEvent {}

    record RunProgress(String sentence) implements RunEvent {}

    record RunBounds(String json) implements RunEvent {}

    record RunDescribed(Signature signature) implements RunEvent {}

    record RunWantsData(int columns, boolean binary) implements RunEvent {}

    /** A write waits for {@link AllowCommit}. */
    record RunPrepared() implements RunEvent {}

    record RunWritten(String tag, LoadIdStage loadId) implements RunEvent {}

    record RunFinal() implements RunEvent {}

    record RunFailed(SqlState state, String message, int position) implements RunEvent {
        static RunFailed of(SqlException error) {
            return new RunFailed(error.state(), String.valueOf(error.getMessage()), error.position());
        }

        SqlException error() {
            return new SqlException(state, message).at(position);
        }
    }

    /** If no other node would take it either, it is for its own gateway. */
    record RunDeclined(boolean byAll) implements RunEvent {}

    /** The coordinator has died or forgotten the run, or some of its messages are gone. */
    record RunLost() implements RunEvent {}
}
