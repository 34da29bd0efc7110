package dev.tideline.server.handover;

import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.server.handover.HandoverMessage.AllowCommit;
import dev.tideline.server.handover.HandoverMessage.CancelWrite;
import dev.tideline.server.handover.HandoverMessage.CopyData;
import dev.tideline.server.handover.HandoverMessage.RunDeclined;
import dev.tideline.server.handover.HandoverMessage.RunDescribed;
import dev.tideline.server.handover.HandoverMessage.RunEvent;
import dev.tideline.server.handover.HandoverMessage.RunFailed;
import dev.tideline.server.handover.HandoverMessage.RunLost;
import dev.tideline.server.handover.HandoverMessage.RunNotice;
import dev.tideline.server.handover.HandoverMessage.RunPrepared;
import dev.tideline.server.handover.HandoverMessage.RunWantsData;
import dev.tideline.server.handover.HandoverMessage.RunWritten;
import dev.tideline.server.handover.HandoverMessage.StartSession;
import dev.tideline.server.handover.RemoteRuns.RemoteRun;
import dev.tideline.server.resume.MovePolicy;
import dev.tideline.server.resume.ReadBasis;
import dev.tideline.server.session.Database.Caller;
import dev.tideline.server.session.Interruption;
import dev.tideline.server.session.Request;
import dev.tideline.server.session.RowEncoding;
import dev.tideline.server.session.Signature;
import dev.tideline.server.session.StandIn;
import dev.tideline.sql.ObjectStatement;
import dev.tideline.sql.Statement;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A statement that a slow gateway has a helper describe, or run as a whole transaction. Until the helper has leave to commit,
 * its loss saves nothing, and the next one is asked. Afterwards the client gets its verdict, or else 40003. The session's
 * thread drives it.
 */
final class PassedStatement implements StandIn {
    /** Any two may have failed. */
    private static final int MAX_HELPERS_ASKED = 3;

    /** A helper that may have committed is waited for so long, since it may wake. */
    private static final long LONGEST_SILENCE_NANOS = Duration.ofSeconds(20).toNanos();

    private static final RunEvent FOR_THE_GATEWAY = new RunDeclined(true);
    private static final RunEvent FOR_ANOTHER_HELPER = new RunDeclined(false);

    private final HandoverNode node;
    private final RemoteRuns runs;
    private final Caller caller;
    private final Set<Integer> tried = new HashSet<>();

    /** What the client has sent of a COPY's data, and the rest. */
    private byte[] copied = new byte[0];

    private @Nullable InputStream uncopied;
    private boolean hasCopied;

    PassedStatement(HandoverNode node, RemoteRuns runs, Caller caller) {
        this.node = node;
        this.runs = runs;
        this.caller = caller;
    }

    @Override
    public Optional<Signature> describe(Request request) {
        PortableStatement statement = portable(request).orElse(null);
        for (RemoteRun next; statement != null && (next = start(statement, Instant.EPOCH, true)) != null; ) {
            try (RemoteRun run = next) {
                RunEvent event = awaitUnlessUnfit(run);
                if (event instanceof RunDescribed(Signature signature)) {
                    return Optional.of(signature);
                }
                if (isForTheGateway(event)) {
                    break;
                }
            }
        }
        return Optional.empty();
    }

    @Override
    public boolean takesOver(Request request, long ageNanos) {
        return canRunElsewhere(request.statement())
                && MovePolicy.leavesSlowNode(node.pace().slowForNanos(), ageNanos)
                && node.helpers().hasAny(tried)
                && portable(request).isPresent();
    }

    private static boolean canRunElsewhere(Statement statement) {
        return switch (statement) {
            case Statement.CopyFrom _, Statement.CreateTableAs _ -> true;
            case Statement.MayReturn write -> !write.returnsRows();
            // That of a setval has the text of its query.
            case Statement.ChangeObjects(ObjectStatement.SetSequence _) -> false;
            default -> statement instanceof Statement.Defines;
        };
    }

    @Override
    public String write(Request request, BooleanSupplier alone, Instant now, Here here) throws IOException {
        // Whether a COPY is alone is known only after its data.
        boolean mayPass = canRunElsewhere(request.statement())
                && (request.statement() instanceof Statement.CopyFrom || alone.getAsBoolean());
        PortableStatement statement = mayPass ? portable(request).orElse(null) : null;
        if (statement == null) {
            return here.write(request);
        }
        uncopied = request.data().orElse(null);
        long bytes = request.statement() instanceof Statement.CopyFrom ? MAX_COPY_BYTES : 0;
        try {
            boolean hasRoom = node.spareBytes().addAndGet(-bytes) >= 0 || bytes == 0;
            Optional<String> tag = hasRoom ? writeElsewhere(statement, alone, now) : Optional.empty();
            if (tag.isPresent()) {
                return tag.get();
            }
        } finally {
            node.spareBytes().addAndGet(bytes);
        }
        return here.write(
                uncopied == null
                        ? request
                        : request.withData(new SequenceInputStream(new ByteArrayInputStream(copied), uncopied)));
    }

    /** No rows come back, so {@link RowEncoding} does not matter. */
    private Optional<PortableStatement> portable(Request request) {
        return PortableStatement.of(request.inFormats(List.of()), caller);
    }

    private Optional<String> writeElsewhere(PortableStatement statement, BooleanSupplier alone, Instant now)
            throws IOException {
        for (RemoteRun next; (next = start(statement, now, false)) != null; ) {
            try (RemoteRun run = next) {
                RunEvent event = awaitUnlessUnfit(run);
                if (event instanceof RunWantsData wanted) {
                    event = sendsData(run, wanted, alone) ? awaitUnlessUnfit(run) : FOR_THE_GATEWAY;
                }
                if (event instanceof RunPrepared) {
                    caller.interruption().check();
                    event = run.hasEnded() ? FOR_ANOTHER_HELPER : commit(run);
                }
                if (event instanceof RunWritten written) {
                    caller.noteWrittenElsewhere(written.loadId());
                    return Optional.of(written.tag());
                }
                if (isForTheGateway(event)) {
                    break;
                }
            }
        }
        return Optional.empty();
    }

    /** Null if no helper is left. */
    private @Nullable RemoteRun start(PortableStatement statement, Instant began, boolean onlyDescribes) {
        caller.interruption().check();
        OptionalInt helper = tried.size() < MAX_HELPERS_ASKED ? node.helpers().next(tried) : OptionalInt.empty();
        if (helper.isEmpty()) {
            return null;
        }
        tried.add(helper.getAsInt());
        caller.interruption().trustClientFor(RelayedRead.CLIENT_TRUSTED);
        int connection = caller.settings().connectionNumber();
        return runs.start(
                helper.getAsInt(),
                (id, _) -> new StartSession(
                        id,
                        statement,
                        connection,
                        caller.login().address(),
                        ReadBasis.fresh(began, began),
                        onlyDescribes));
    }

    private boolean sendsData(RemoteRun run, RunWantsData wanted, BooleanSupplier alone) throws IOException {
        if (uncopied == null) {
            uncopied = caller.client().copyIn(wanted.columns(), wanted.binary(), caller.interruption());
        }
        if (!hasCopied) {
            hasCopied = true;
            copied = uncopied.readNBytes(MAX_COPY_BYTES);
        }
        return copied.length < MAX_COPY_BYTES
                && alone.getAsBoolean()
                && node.post().send(run.coordinator, new CopyData(run.id, copied));
    }

    /** Throws an error that is the statement's own. Another node's shortage, or its lack of voters, need not be this one's. */
    private boolean isForTheGateway(RunEvent event) {
        if (!(event instanceof RunFailed failed)) {
            return event.equals(FOR_THE_GATEWAY);
        }
        if (failed.state() == SqlState.CANCELLED) {
            // This node knows whether it was a timeout.
            caller.interruption().check();
        } else if (failed.state() != SqlState.OUTCOME_UNKNOWN
                && SqlState.isTrouble(failed.state().code())) {
            return true;
        }
        throw failed.error();
    }

    private RunEvent awaitUnlessUnfit(RemoteRun run) {
        while (run.hasEvents() || !isUnfit(run)) {
            RunEvent event = poll(run, caller.interruption().beforeWaiting());
            if (event != null) {
                return event;
            }
        }
        return FOR_ANOTHER_HELPER;
    }

    private boolean isUnfit(RemoteRun run) {
        node.requireReach();
        Helpers helpers = node.helpers();
        return MovePolicy.leavesSilentNode(helpers.silentForNanos(run.coordinator), run.ageNanos())
                || (MovePolicy.leavesSlowNode(helpers.slowForNanos(run.coordinator), run.ageNanos())
                        && helpers.hasAny(tried));
    }

    /** Gives {@link RunWritten} or {@link RunFailed}. */
    private RunEvent commit(RemoteRun run) {
        RunEvent verdict;
        try {
            node.post().send(run.coordinator, new AllowCommit(run.id));
            verdict = awaitVerdict(run);
        } catch (RuntimeException | OutOfMemoryError _) {
            // Any other error would say that nothing is saved.
            verdict = new RunLost();
        }
        return verdict instanceof RunWritten || verdict instanceof RunFailed
                ? verdict
                : RunFailed.of(new SqlException(
                        SqlState.OUTCOME_UNKNOWN,
                        "node %d was lost while it wrote for this slow node; the write may or may not be saved"
                                .formatted(run.coordinator)));
    }

    /** Only the helper can say whether a cancel has come before the commit. */
    private RunEvent awaitVerdict(RemoteRun run) {
        boolean hasCancelled = false;
        while (run.hasEvents() || node.helpers().silentForNanos(run.coordinator) < LONGEST_SILENCE_NANOS) {
            RunEvent event = poll(run, Duration.ofMillis(Interruption.CHECK_MILLIS));
            if (event != null) {
                return event;
            }
            if (!hasCancelled && isCancelled()) {
                hasCancelled = node.post().send(run.coordinator, new CancelWrite(run.id));
            }
        }
        return new RunLost();
    }

    private boolean isCancelled() {
        try {
            caller.interruption().beforeWaiting();
            return false;
        } catch (SqlException _) {
            return true;
        }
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
