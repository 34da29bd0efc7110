package dev.tideline.catalog.state;

import dev.tideline.columns.Column;
import dev.tideline.columns.Since;
import dev.tideline.columns.Type;
import dev.tideline.columns.table.Segment;
import java.util.List;
import java.util.Optional;

/** A change to the catalog: all or nothing, however large. {@link CommandRules} says what each does. */
public sealed interface Command {
    /** Changes nothing. Once it is saved, so is all that was committed before it. */
    record Nothing() implements Command {}

    /** A subscription that may want to resume is running. See {@link KeptPast#needsAsking}. */
    @Since(8)
    record KeepPast() implements Command {}

    /**
     * Unless it waits, it is refused with 55P03 if it cannot be granted at once. See {@link LockRules}.
     *
     * @param mayUseReserve whether its user gets a few locks even if others have taken the whole stock. False in earlier logs.
     */
    @Since(13)
    record TakeLock(
            CatalogLock lock, boolean waits, @Since(14) boolean mayUseReserve) implements Command {}

    /** Passes over locks that are gone. */
    @Since(13)
    record KeepLocks(List<Long> renewed, List<Long> released) implements Command {}

    /** Takes so many values of an {@link IdentityColumn}. Saved with the first of them. It is a step of the transaction that has made or restarted the column. */
    @Since(13)
    record DrawIdentities(long table, long generation, int count) implements Command {}

    /**
     * Forgets the {@link Leftovers}: dropped columns' values, and the first parts of the commands with these ids.
     *
     * @param termsBeforeMillis also the terms of the defaults that were dropped before then
     */
    @Since(10)
    record EraseLeftovers(
            List<String> unfinished, @Since(14) long termsBeforeMillis) implements Command {}

    /** Saved with the table's id. */
    record CreateTable(String name, List<Column> columns, List<Integer> partitionKey, int partitions)
            implements Command {}

    /** With {@code cascade}, the views that depend on them go too. */
    record DropTable(List<String> names, boolean ifExists, boolean cascade) implements Command {
        public DropTable(String name) {
            this(List.of(name), false, false);
        }
    }

    /** From now on, writes may round to the scale of a decimal column. The type must be the one that it has. */
    @Since(5)
    record DeclareScale(String table, String column, Type type) implements Command {}

    /**
     * Notes what earlier builds left unsaid. See {@link OldDefinitions}.
     *
     * @param firstChained every version that disk format 2 logged is before this one
     */
    @Since(5)
    record MarkOldDefinitions(long firstChained) implements Command {}

    /** See {@link UnnamedStars}. */
    @Since(14)
    record MarkUnnamedStars() implements Command {}

    /** Ties the constants in old views and defaults to their objects. See {@link ConstantTie}. */
    @Since(11)
    record TieConstants(List<ConstantTie> ties) implements Command {}

    /**
     * Gives a new cluster all that a backup holds, and ends every upload. See {@link RestoreRules}.
     *
     * @param image a {@link PortableCatalog}, whose segments have their ids and replicas in this cluster
     * @param keepsPast whether the backup's {@code keep_history} holds from this very commit
     */
    @Since(7)
    record Restore(
            long upload,
            long vouchedAt,
            List<byte[]> image,
            @Since(9) boolean keepsPast) implements Command {}

    /** Saved with the id of a new {@link Upload}. */
    record BeginUpload(
            int owner, @Since(6) boolean isLease, @Since(11) boolean isExpendable) implements Command {
        public BeginUpload(int owner) {
            this(owner, false, false);
        }
    }

    /** After this the upload can never commit. Saved as a repeat if it had already ended, either way. */
    record AbortUpload(long upload) implements Command {}

    /** Comes before an upload copies these segments of a table. See {@link Upload#originals}. */
    @Since(12)
    record NoteOriginals(long upload, long table, List<Long> segments) implements Command {}

    /** See {@link Upload#hasExpired}. Changes nothing if the upload has ended. */
    @Since(12)
    record ExpireUpload(long upload) implements Command {}

    /** Appends segments and ends the upload. The load id may be null; a known one is saved as a repeat and adds nothing. */
    record CommitLoad(long upload, long table, List<Segment> segments, String loadId) implements Command {}

    record CreateAndLoad(long upload, CreateTable table, List<Segment> segments, String loadId) implements Command {}

    /** Compaction. Ends the upload. Skips a merge if any of its parts is gone. */
    record MergeSegments(long upload, long table, List<Merge> merges) implements Command {}

    /** The merged segment takes the place of the first of its parts. */
    record Merge(List<Long> parts, Segment merged) {}

    /**
     * Puts the rows of fresh segments into their partitions. Ends the upload. Changes nothing else if any part is gone.
     *
     * @param children each of one partition, with all the parts' rows between them
     */
    @Since(6)
    record DealSegments(long upload, long table, List<Long> parts, List<Segment> children) implements Command {}

    /** Skips segments that are gone. Ends the upload, unless that is 0. */
    record ChangeReplicas(long upload, List<ReplicaChange> changes) implements Command {}

    /** Adds replicas, then removes others in the order given for as long as more than {@code fewest} are left. */
    record ReplicaChange(long segment, List<Integer> added, List<Integer> removed, int fewest) {
        public ReplicaChange(long segment, List<Integer> added, List<Integer> removed) {
            this(segment, added, removed, 1);
        }
    }

    /** Saved with the number of the member at that address, new or not. */
    record Join(String host, int port) implements Command {}

    /** The first command of a cluster: its identity and its seeds. Later ones change nothing. */
    record Found(long identity, List<Member> members) implements Command {}

    /** A change to where a member stands or what it is for. {@link MemberRules} has the rules. */
    sealed interface Repost extends Command {
        int node();
    }

    record NameRack(int node, String rack) implements Repost {}

    /** The node has started with a build of this revision. It is also how a node's {@linkplain Vouching word} is withdrawn. */
    record SetRevision(int node, int revision) implements Repost {}

    /** The node has started with a heap of another size, on which the {@link Budget} may depend. */
    @Since(2)
    record SetHeap(int node, long bytes) implements Repost {}

    /** The node is taken for dead, and another is about to drop its temporary tables. */
    @Since(10)
    record EndSessions(int node) implements Repost {}

    /** Refused if too few nodes would be left, not counting those that the sender saw to be down. */
    record Drain(int node, @Since(2) List<Integer> down) implements Repost {
        public Drain(int node) {
            this(node, List.of());
        }
    }

    /** Changes nothing unless the drain that began at that version is still going on, and the node has no vote. */
    record FinishDrain(int node, long began) implements Repost {}

    /** Takes a draining or drained node back into service. */
    record Resume(int node) implements Repost {}

    /**
     * Adds or removes one voter, if the voters are still as expected.
     *
     * @param replaced the voter whose seat a new one is to take. The next change must then remove one of the two.
     */
    record ChangeVoter(
            List<Integer> expected,
            int node,
            boolean voter,
            @Since(10) Optional<Integer> replaced) implements Command {
        public ChangeVoter(List<Integer> expected, int node, boolean voter) {
            this(expected, node, voter, Optional.empty());
        }
    }

    /** Brings {@link SparedVoters} up to date. */
    @Since(13)
    record SpareVoters() implements Command {}

    /** The catalog keeps the definition without reading it. */
    record CreateAggregate(String name, byte[] definition) implements Command {}

    record DropAggregate(String name, boolean ifExists) implements Command {}

    /** Refused with 40001 if anything was dropped after the version at which the query was checked. */
    record CreateView(StoredView view, boolean replace, long checkedAt) implements Command {}

    record DropView(List<String> names, boolean ifExists, boolean cascade) implements Command {}

    record ChangeUsers(Users.Change change) implements Command {}

    /**
     * Saves several transactions whose rows share files. It is refused whole unless each of them would be saved now, for the first time.
     *
     * @param rows adds the rows of them all
     */
    @Since(13)
    record SharedCommit(List<CommitMember> members, CommitTransaction rows) implements Command {}

    /** After this a {@link CommitMember} can never be saved. Saved with the version that has saved it already, or with 0. */
    @Since(13)
    record Withdraw(long member, long since) implements Command {}

    /** Several commands under one version, each of which stands or falls alone. It is only in the logs of earlier releases. */
    @Since(6)
    record Together(List<Command> commands) implements Command {
        /** Only commits that add rows. Others may take their version for an id. */
        static boolean admits(Command command) {
            Command change = command instanceof OnBehalf asked ? asked.command() : command;
            return change instanceof CommitTransaction commit
                    && commit.steps() != null
                    && commit.steps().stream()
                            .allMatch(step ->
                                    step instanceof TransactionStep.Append || step instanceof TransactionStep.Expect);
        }
    }

    @Since(6)
    record ChangeObjects(ObjectChange change) implements Command {}

    @Since(14)
    record ChangeSources(SourceChange change) implements Command {}

    /** A definition that is a whole transaction, with its entry for the audit trail. */
    @Since(13)
    record Audited(AuditEvent event, Command command) implements Command {}

    /** A definition that is a whole transaction, of a session that has locks. It is refused if one of them is gone. */
    @Since(14)
    record UnderLocks(List<Long> locks, Command command) implements Command {}

    /**
     * What a client asks for. Refused unless its user has the rights at that moment, and it keeps to the {@link Budget}.
     *
     * @param dropsFreely whether the hidden names of what it drops may exceed the budget. False in the logs of earlier builds.
     */
    @Since(2)
    record OnBehalf(
            Rights rights, Command command, @Since(14) boolean dropsFreely) implements Command {
        /** {@link Screening} decides the rest. */
        public OnBehalf(Rights rights, Command command) {
            this(rights, command, false);
        }
    }

    /**
     * Takes all the steps or none, and ends the upload, unless that is 0 or a lease. A repeat of a load changes nothing.
     *
     * @param loadId null, but for an encoded {@link LoadScope} in the logs of earlier releases, and for {@link BareIds}
     * @param vouchedAt a version from before the holders were last {@linkplain Vouching asked} for every segment, or 0
     *     if their word may be as old as the upload
     * @param load empty, but in the logs of earlier releases
     */
    record CommitTransaction(
            long upload,
            List<TransactionStep> steps,
            String loadId,
            @Since(2) long vouchedAt,
            @Since(5) Optional<Load> load,
            @Since(13) Optional<LoadClaim> claim)
            implements Command {
        public CommitTransaction(long upload, List<TransactionStep> steps, String loadId) {
            this(upload, steps, loadId, 0, Optional.empty(), Optional.empty());
        }

        public CommitTransaction(long upload, List<TransactionStep> steps, long vouchedAt, Optional<LoadClaim> claim) {
            this(upload, steps, null, vouchedAt, Optional.empty(), claim);
        }
    }
}
