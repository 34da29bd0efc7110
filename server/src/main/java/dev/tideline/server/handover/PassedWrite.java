package dev.tideline.server.handover;

import dev.tideline.catalog.state.Outcome;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.handover.HandoverMessage.AllowCommit;
import dev.tideline.server.handover.HandoverMessage.RunEvent;
import dev.tideline.server.handover.HandoverMessage.RunFailed;
import dev.tideline.server.handover.HandoverMessage.RunNotice;
import dev.tideline.server.handover.HandoverMessage.RunPrepared;
import dev.tideline.server.handover.HandoverMessage.RunWritten;
import dev.tideline.server.handover.HandoverMessage.StartWrite;
import dev.tideline.server.handover.RemoteRuns.RemoteRun;
import dev.tideline.server.resume.MovePolicy;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Interruption;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement that is a whole transaction, and that a slow gateway has another node run. That node stops short of the commit
 * until it is allowed to go on. If it is lost before then, nothing is saved, and the gateway runs the statement itself.
 * Afterwards the client gets that node's verdict, or else 40003. The session's thread drives it.
 */
record PassedWrite(HandoverNode node, RemoteRuns runs, PortableStatement statement, Caller caller) {
    private static final long LONGEST_SILENCE_NANOS = Duration.ofSeconds(5).toNanos();

    /** Returns the command tag, or nothing if the gateway must run it. */
    Optional<String> run(ReadBasis basis, byte[] data) {
        OptionalInt helper = node.helpers().next(Set.of());
        if (helper.isEmpty()) {
            return Optional.empty();
        }
        caller.interruption().trustClientFor(RelayedRead.CLIENT_TRUSTED);
        try (RemoteRun run =
                runs.start(helper.getAsInt(), (id, _) -> new StartWrite(id, statement, basis, caller.loadId(), data))) {
            RunPrepared prepared = awaitPrepared(run);
            caller.interruption().check();
            return prepared == null ? Optional.empty() : Optional.of(commit(run, prepared));
        }
    }

    private @Nullable RunPrepared awaitPrepared(RemoteRun run) {
        while (true) {
            RunEvent event = poll(run, caller.interruption().beforeWaiting());
            if (event instanceof RunFailed failed) {
                throw failed.error();
            }
            if (event != null) {
                return event instanceof RunPrepared prepared && !run.hasEnded() ? prepared : null;
            }
            if (MovePolicy.leavesSilentNode(node.helpers().silentForNanos(run.coordinator), run.ageNanos())) {
                return null;
            }
        }
    }

    private String commit(RemoteRun run, RunPrepared prepared) {
        RunWritten verdict;
        try {
            node.post().send(run.coordinator, new AllowCommit(run.id));
            verdict = awaitVerdict(run);
        } catch (RuntimeException | OutOfMemoryError _) {
            // Any other error would say that nothing is saved.
            verdict = null;
        }
        if (verdict == null) {
            String why = "node %d was lost while it committed for this slow node; the write may or may not be saved"
                    .formatted(run.coordinator);
            caller.leaveInDoubt(prepared.rows(), new Outcome.Unknown(why));
            throw new SqlException(SqlState.OUTCOME_UNKNOWN, why);
        }
        caller.adoptLoadId(verdict.loadId());
        if (verdict.failure().isPresent()) {
            throw verdict.failure().get().error();
        }
        return verdict.tag();
    }

    /** It cannot be cancelled, as no commit can that may be in the log. */
    private @Nullable RunWritten awaitVerdict(RemoteRun run) {
        while (run.hasEvents() || node.helpers().silentForNanos(run.coordinator) < LONGEST_SILENCE_NANOS) {
            RunEvent event = poll(run, Duration.ofMillis(Interruption.CHECK_MILLIS));
            if (event != null) {
                return event instanceof RunWritten written ? written : null;
            }
        }
        return null;
    }

    private @Nullable RunEvent poll(RemoteRun run, Duration patience) {
        RunEvent event = run.poll(patience);
        if (event instanceof RunNotice(String message)) {
            caller.client().notice(message);
            return null;
        }
        return event;
    }
}
