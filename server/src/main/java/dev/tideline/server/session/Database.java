package dev.tideline.server.session;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.Rights;
import dev.tideline.columns.table.Table;
import dev.tideline.server.access.Account;
import dev.tideline.server.access.Backends;
import dev.tideline.server.locks.NodeLocks;
import dev.tideline.storage.WriteSet;
import dev.tideline.storage.stream.WriterPace;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The cluster, as a session sees it. Thread-safe. */
public interface Database {
    /** The session on whose behalf a statement runs. */
    record Caller(
            Account login,
            Settings settings,
            Interruption interruption,
            Client client,
            UntoldCommit untoldCommit,
            WriterPace pace,
            StatementTrace trace) {
        Caller(Account account, Settings settings, Client client) {
            this(
                    account,
                    settings,
                    new Interruption(client),
                    client,
                    new UntoldCommit(settings.loadId()::noteDoubt),
                    new WriterPace(),
                    new StatementTrace());
        }

        /** For one read of another node's session, whose gateway watches its timeout. */
        public static Caller standingIn(Account account, List<String> carried, String loadId, Client client) {
            Settings settings = new Settings(Map.of());
            settings.adopt(carried);
            settings.loadId().set(loadId, false);
            Caller caller = new Caller(account, settings, client);
            caller.interruption().startClock(() -> Duration.ZERO);
            return caller;
        }

        /** Whose rights count. */
        public Account account() {
            return settings.role().map(login::actingAs).orElse(login);
        }

        /** As SHOW gives it. */
        public String shownLoadId() {
            return settings.loadId().text();
        }

        /** Call as a write ends, even if it found no rows. */
        public void noteWrite(WriteSet changes, Table table) {
            if (changes.noteWrite(table)) {
                settings.loadId().noteWrite();
            }
        }

        /** Whether its load id must judge the transaction's commit, even if that has nothing to save. */
        public boolean needsWrite() {
            return settings.loadId().needsWrite();
        }

        /** Commits under the session's load id, if it has one. */
        public Outcome commit(WriteSet changes) {
            try (changes) {
                return tryCommit(changes);
            }
        }

        /** Empty for none. */
        public String loadIdOfCommit() {
            return settings.loadId().ofCommit();
        }

        /** As {@link WriteSet#tryCommit}. */
        public Outcome tryCommit(WriteSet changes) {
            claimLocks(changes);
            Outcome outcome = settings.loadId().commit(changes, login.id(), pace);
            noteOutcome(outcome);
            return outcome;
        }

        /** Call just before a commit. A hang-up during a wait for a lock may have been hidden behind the rest of a batch. */
        public void claimLocks(WriteSet changes) {
            if (settings.locks().hasWaited()) {
                // A socket's timed read gives up untried if its thread stalls as it begins, so one look can miss.
                interruption.requireClient();
                interruption.requireClient();
            }
            settings.locks().claimFor(changes);
        }

        /** Commits a command that is a whole transaction. Throws unless it is saved. */
        public void submit(Command command, Rights rights, Catalog catalog) {
            interruption.check();
            Command audited = trace.current()
                    .note()
                    .<Command>map(event -> new Command.Audited(event, command))
                    .orElse(command);
            catalog.submit(new Command.OnBehalf(rights, settings.locks().claimFor(audited)))
                    .orThrow();
            trace.current().markNoted();
            untoldCommit.markSaved();
        }

        /** For a transaction that a {@link StandIn} has saved. */
        public void noteWrittenElsewhere(LoadIdStage stage) {
            untoldCommit.markSaved();
            settings.loadId().adopt(stage);
        }

        /** Call also for a commit that another session has made for this one. */
        public void noteOutcome(Outcome outcome) {
            if (outcome instanceof Outcome.Saved saved) {
                untoldCommit.markSaved();
                settings.locks().noteCommit();
                if (saved.repeat()) {
                    client.notice(
                            "These rows are already saved under this load id, so this transaction changed nothing.");
                }
            }
        }
    }

    /**
     * Costs nothing until the transaction reads or writes.
     *
     * @param now what now() gives in it
     */
    Transaction begin(Instant now);

    Backends backends();

    NodeLocks locks();

    /** For one statement. Empty while this node is well. */
    default Optional<StandIn> standIn(Caller caller) {
        return Optional.empty();
    }

    /**
     * How a node stands among the others.
     *
     * @param cluster the same on all of one cluster's nodes
     * @param others where some other nodes take clients, as host:port
     * @param slow whether clients would do better on one of those
     */
    record Standing(long cluster, List<String> others, boolean slow) {}

    /** This node's, among the others. It is free. */
    default Standing standing() {
        return new Standing(0, List.of(), false);
    }
}
