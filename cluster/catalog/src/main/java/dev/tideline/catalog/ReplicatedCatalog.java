package dev.tideline.catalog;

import dev.tideline.catalog.copy.CatchUp;
import dev.tideline.catalog.copy.LatestUsers;
import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.copy.QuorumReads;
import dev.tideline.catalog.copy.RecentDeletions;
import dev.tideline.catalog.copy.RecentInsertions;
import dev.tideline.catalog.copy.SharedReads;
import dev.tideline.catalog.copy.Spread;
import dev.tideline.catalog.copy.Tree;
import dev.tideline.catalog.liveness.ClusterHealth;
import dev.tideline.catalog.liveness.FailedDisks;
import dev.tideline.catalog.liveness.Liveness;
import dev.tideline.catalog.liveness.Slowness;
import dev.tideline.catalog.past.CatalogArchive;
import dev.tideline.catalog.raft.BookmarkFile;
import dev.tideline.catalog.raft.Founding;
import dev.tideline.catalog.raft.Proposals;
import dev.tideline.catalog.raft.Proposals.Fate;
import dev.tideline.catalog.raft.SlowLeaders;
import dev.tideline.catalog.raft.Succession;
import dev.tideline.catalog.raft.Voter;
import dev.tideline.catalog.raft.VoterSettings;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Entry;
import dev.tideline.catalog.state.History;
import dev.tideline.catalog.state.Leftovers;
import dev.tideline.catalog.state.Lineage;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.OldDefinitions;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.RecentDrops;
import dev.tideline.catalog.state.Redundancy;
import dev.tideline.catalog.state.Retirements;
import dev.tideline.catalog.state.Revisions;
import dev.tideline.catalog.state.SoughtVersion;
import dev.tideline.catalog.state.SparedVoters;
import dev.tideline.catalog.state.Timeline;
import dev.tideline.catalog.state.UnnamedStars;
import dev.tideline.catalog.state.Users;
import dev.tideline.catalog.state.Vouching;
import dev.tideline.columns.wire.Versions;
import dev.tideline.transport.Address;
import dev.tideline.transport.Transport;
import dev.tideline.transport.tls.Credentials;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog of a real cluster. Raft orders commands among five voters ({@code raft}, behind the
 * {@code fence}); every node applies them to a copy of its own and reads it after checking with three
 * voters ({@code copy}); gossip says who is up ({@code liveness}). {@code state} is what is replicated.
 */
public final class ReplicatedCatalog implements Catalog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicatedCatalog.class);
    private static final Duration WRITE_PATIENCE = Duration.ofSeconds(15);
    private static final Duration WRITE_PATIENCE_AMONG_MANY = Duration.ofSeconds(45);
    private static final Duration FORK_LINGER = Duration.ofSeconds(3);
    private static final long UPKEEP_MILLIS = 400;
    private static final long FIRST_ENTRY_POLL_MILLIS = 20;
    private static final String NO_CATALOG = "This node has been given no catalog yet. " + Founding.ADVICE;
    private static final String OF_ANOTHER_OVERRIDE =
            "This node is catching up with its cluster. If that lasts, it has seen"
                    + " another override than the voters have. To keep their history, stop it and move its catalog/ aside.";

    private final CatalogSettings settings;
    private final List<Integer> founders;
    private final Transport transport;
    private final BookmarkFile bookmarkFile;
    private final LocalCatalog copy;
    private final CatchUp catchUp;
    private final QuorumReads reads;
    private final PatientReads fresh;
    private final LatestUsers users;
    private final Spread spread;
    private final Liveness liveness;
    private final Voter voter;
    private final Proposals proposals;
    private final CatalogArchive archive;
    private final Succession succession;
    private final Thread upkeep =
            Thread.ofPlatform().name("catalog-upkeep").daemon().unstarted(this::keepUp);
    private int addressesKnown;
    private volatile long heapBytes;
    private volatile boolean closed;

    /** Returns at once on a seed. Any other node first waits to be given a number. */
    public static ReplicatedCatalog start(CatalogSettings settings) throws IOException {
        return start(settings, Optional.empty());
    }

    /** With credentials, Raft and all else between nodes goes through TLS. */
    public static ReplicatedCatalog start(CatalogSettings settings, Optional<Credentials> credentials)
            throws IOException {
        OneProcessMark.check(settings);
        int self = Joining.number(settings, credentials);
        return new ReplicatedCatalog(
                settings, new Transport(settings.clusterName(), self, settings.address(), credentials));
    }

    private ReplicatedCatalog(CatalogSettings settings, Transport transport) {
        this.settings = settings;
        this.founders = IntStream.range(0, settings.founders().size()).boxed().toList();
        this.transport = transport;
        int seeds = settings.seeds().size();
        for (int node = 0; node < seeds; node++) {
            transport.addPeer(node, settings.seeds().get(node));
        }
        bookmarkFile = new BookmarkFile(settings.directory());
        copy = new LocalCatalog(bookmarkFile.load());
        transport.belongTo(() -> identityInEra(copy.history()));
        copy.bookmark().voters().forEach(transport::addPeer);
        copy.forked()
                .thenRun(() -> LOG.error(
                        "Node {} stops, because {}", self(), copy.fork().explanation()));
        copy.onChange(this::learnAddresses);
        catchUp = new CatchUp(transport, copy);
        liveness = new Liveness(transport, copy, catchUp, seeds);
        var forVoter = new VoterSettings(
                settings.directory(),
                settings.address(),
                settings.founders(),
                seeds,
                settings.joinOnly(),
                settings.holdsData(),
                settings.hasServed(),
                settings.catalog(),
                settings.trustDisk(),
                settings.replaceVoterAfter(),
                settings.snapshotEvery(),
                settings.cutLogEvery());
        voter = new Voter(forVoter, transport, copy, liveness);
        reads = new QuorumReads(transport, copy, catchUp, founders);
        // A slow node that has missed its pings is called down, and no longer slow.
        reads.spare(node -> isSlow(node) || !isUp(node), liveness::isWell);
        var sharedReads = new SharedReads(transport, copy, catchUp, reads, this::tree, liveness::isWell);
        fresh = new PatientReads(self(), copy, reads, sharedReads, this::tree, liveness, transport.lag(), () -> closed);
        users = new LatestUsers(transport, copy, reads, liveness::isWell);
        spread = new Spread(transport, copy, catchUp, liveness::isUp);
        spread.passOverAllBut(liveness::isWell);
        proposals = new Proposals(transport, copy, catchUp, liveness, voter, this::tree);
        archive = new CatalogArchive(settings.directory().resolve("past"), transport, copy, this::isWithinReach);
        succession = new Succession(voter, copy, liveness, settings.replaceVoterAfter(), this::submit);
        transport.onStranger(question -> Joining.admit(this, voter.knownVoters(), question));
        upkeep.start();
    }

    /** After an override, as in another catalog, the same ids stand for other things. */
    private static long identityInEra(History history) {
        return history.state().identity() + history.era();
    }

    @Override
    public Optional<CatalogState> earlier(SoughtVersion point, long latest) throws InterruptedException {
        return archive.at(point, latest);
    }

    @Override
    public Optional<Retirements> retiredAfter(long version, long latest) throws InterruptedException {
        return archive.retiredAfter(version, latest);
    }

    @Override
    public Timeline timeline() {
        return copy.history().timeline();
    }

    public LocalCatalog localCopy() {
        return copy;
    }

    public Transport transport() {
        return transport;
    }

    /** Blocks until this node has caught up, however long that takes. From then on others see it as up. */
    public void awaitReady() throws InterruptedException {
        catchUp(_ -> {});
        sayUp();
    }

    /** What a node does with the catalog before others see it as up. */
    public interface Preparation {
        void accept(CatalogState state) throws InterruptedException;
    }

    /** The first half of {@link #awaitReady}. The check may throw, to refuse the catalog before this node has done anything on its word. */
    public void catchUp(Preparation check) throws InterruptedException {
        CatalogState state = null;
        while (state == null) {
            state = fresh.tryReadUnhurried();
            if (state == null && copy.isBehindBookmark()) {
                tellLagFromLoss();
            }
            checkOpen();
        }
        if (Redundancy.of(state.members().size()) != settings.redundancy()) {
            throw new IllegalStateException(
                    "a single process and a cluster never share a catalog; use backup and restore");
        }
        if (self() >= state.members().size()
                || !address(state.members().get(self())).equals(settings.address())) {
            if (Joining.forget(settings, self())) {
                throw new IllegalStateException("the catalog has no node " + self() + " at " + settings.address()
                        + ", as after an override that gave up its joining. Start it again, and it will join afresh");
            }
            throw new IllegalStateException("the cluster was not founded with " + settings.address() + " as seed "
                    + self() + "; start this node with the cluster's first list of seeds, and it will join");
        }
        check.accept(state);
        voter.accept(state.identity());
        while (copy.state().voters().contains(self()) && !(reads.vouches() && voter.hasSettled())) {
            Thread.sleep(10);
            checkOpen();
        }
        bookmarkFile.follow(copy);
    }

    /** The second half. Blocks until this node's neighbours have heard, or have failed to answer. */
    public void sayUp() {
        liveness.startServing().join();
    }

    /** The voters' copies may only be lagging. If even a new entry comes before the bookmark, they have lost commits. */
    private void tellLagFromLoss() throws InterruptedException {
        Entry entry = Entry.of(new Command.Nothing(), Entry.REPEATABLE).getFirst();
        if (proposals.commit(entry, WRITE_PATIENCE) == Fate.APPLIED) {
            copy.requireBookmark();
        }
    }

    /** For an operator, while {@link #awaitReady} blocks: for whom this node is waiting, and what can be done. */
    public String whyNotReady() {
        return voter.waiting()
                .or(() -> voter.signOfCluster().isEmpty() ? Optional.of(NO_CATALOG) : Optional.empty())
                .or(() -> copy.hasSeenAnotherOverride() ? Optional.of(OF_ANOTHER_OVERRIDE) : Optional.empty())
                .orElseGet(() ->
                        "This node is catching up with its cluster. If that lasts, %s; those that are running say whom they are waiting for."
                                .formatted(fresh.unreachable()));
    }

    /** Whether others may count on this node's vote. A voter with a full disk answers queries all the same. */
    public boolean canVote() {
        return voter.canVote();
    }

    /** A node that meets a fork in the catalog's history answers nothing more. This runs once it has had time to tell others. */
    public void onFork(Runnable listener) {
        copy.forked()
                .thenRunAsync(
                        listener, CompletableFuture.delayedExecutor(FORK_LINGER.toMillis(), TimeUnit.MILLISECONDS));
    }

    /** Records this node's rack, if that is news. Blocks, however long it takes. */
    public void nameRack(String rack) throws InterruptedException {
        while (!local().members().get(self()).rack().equals(rack)) {
            submit(new Command.NameRack(self(), rack));
            checkOpen();
        }
    }

    /**
     * Records this build's revision, and that the disk may not be the one that {@linkplain Vouching vouched} for files.
     * Blocks, however long it takes.
     */
    public void recordStart() throws InterruptedException {
        if (OldDefinitions.command(copy.history()).orElse(null) instanceof Command upgrade) {
            submitUntilSaved(upgrade);
        }
        if (UnnamedStars.command(copy.history().state()).orElse(null) instanceof Command upgrade) {
            submitUntilSaved(upgrade);
        }
        submitUntilSaved(new Command.SetRevision(self(), Versions.REVISION));
    }

    private void submitUntilSaved(Command command) throws InterruptedException {
        while (!(submit(command) instanceof Outcome.Saved)) {
            Thread.sleep(10);
            checkOpen();
        }
    }

    /** Has this node's heap recorded, for the catalog's budget, as soon as every node can read that. Returns at once. */
    public void recordHeap(long bytes) {
        heapBytes = bytes;
    }

    /** Before a planned stop, so that the next start's replay is checked up to here. Blocks. */
    public void saveBookmark() {
        bookmarkFile.follow(copy);
    }

    /** Before a planned stop: spares the cluster an election, if this node leads. Blocks. */
    public void handOverLead() throws IOException {
        succession.handOverLead();
    }

    private void checkOpen() throws InterruptedException {
        if (closed) {
            throw new InterruptedException("the catalog has closed");
        }
        if (copy.fork() != null) {
            Thread.sleep(FORK_LINGER); // The caller is about to exit, and other nodes must hear of this first.
            throw new IllegalStateException(fresh.unreachable());
        }
        voter.checkReadable();
    }

    @Override
    public int self() {
        return transport.self();
    }

    @Override
    public CatalogState read() {
        return read(PatientReads.READ_PATIENCE);
    }

    /** {@link #read()}, giving up after a time of the caller's choosing. */
    public CatalogState read(Duration patience) {
        return fresh.read(patience);
    }

    @Override
    public CatalogState readUnhurried() {
        return fresh.readUnhurried();
    }

    @Override
    public CatalogState readFromFew() {
        return fresh.readFromFew();
    }

    @Override
    public CatalogState readDefinitions() {
        return isSlow(self()) ? fresh.readDefinitions() : read();
    }

    @Override
    public Users readUsers() {
        return fresh.readUsers(users);
    }

    @Override
    public Users users() {
        return users.get();
    }

    @Override
    public void followClosely() {
        spread.followClosely();
    }

    private Tree tree() {
        CatalogState state = copy.state();
        return state.voters().isEmpty() ? new Tree(founders, settings.seeds().size()) : Tree.of(state);
    }

    @Override
    public Outcome submit(Command command) {
        Duration patience = tree().hasFarNodes() ? WRITE_PATIENCE_AMONG_MANY : WRITE_PATIENCE;
        if (tree().isFar(self())) {
            spread.followClosely(); // Its own entry comes back by way of its uplink.
        }
        return new Submission(copy, fresh, proposals, liveness::isUp, patience).submit(command);
    }

    @Override
    public CatalogState local() {
        return copy.state();
    }

    @Override
    public Lineage lineage() {
        return copy.history().lineage();
    }

    @Override
    public RecentDeletions recentDeletions() {
        return copy.recentDeletions();
    }

    @Override
    public RecentDrops recentDrops() {
        return copy.history().recentDrops();
    }

    @Override
    public RecentInsertions recentInsertions() {
        return copy.recentInsertions();
    }

    @Override
    public void forgetOldEntries() {
        copy.forgetOldEntries();
    }

    @Override
    public boolean isUp(int node) {
        return liveness.isUp(node);
    }

    @Override
    public ClusterHealth health() {
        return liveness.health();
    }

    @Override
    public boolean reachesNobody() {
        return liveness.reachesNobody();
    }

    @Override
    public boolean waitsInVain(long waitedMillis) {
        return liveness.waitsInVain(waitedMillis);
    }

    @Override
    public boolean isSuspected(int node) {
        return liveness.isSuspected(node);
    }

    @Override
    public void lookAround() {
        liveness.lookAround();
    }

    @Override
    public FailedDisks failedDisks(int node) {
        return liveness.failedDisks(node);
    }

    @Override
    public void sayOfDisks(boolean areSlow, FailedDisks failed) {
        liveness.sayOfDisks(areSlow, failed);
    }

    /** Gives this node's word for {@link #isSlow}. */
    public void saySlow(Slowness slowness) {
        liveness.saySlow(slowness);
    }

    @Override
    public OptionalInt leader() {
        int leader = liveness.lastLeader();
        return isUp(leader) ? OptionalInt.of(leader) : OptionalInt.empty();
    }

    @Override
    public void onChange(Runnable listener) {
        copy.onChange(listener);
    }

    @Override
    public void onRestart(IntConsumer listener) {
        liveness.onRestart(listener);
    }

    private synchronized void learnAddresses() {
        for (List<Member> members = copy.state().members(); addressesKnown < members.size(); addressesKnown++) {
            transport.addPeer(addressesKnown, address(members.get(addressesKnown)));
        }
    }

    private static Address address(Member member) {
        return new Address(member.host(), member.port());
    }

    private void keepUp() {
        var slowLeaders = new SlowLeaders(self(), voter, liveness);
        var leftovers = new Leftovers();
        var impaired = new Semaphore(0);
        liveness.onImpaired(impaired::release);
        while (!closed) {
            try {
                earnTheRightToVouch();
                long millis = ThreadLocalRandom.current().nextLong(UPKEEP_MILLIS / 2, UPKEEP_MILLIS * 3 / 2);
                long dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
                do {
                    var _ = impaired.tryAcquire(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                    slowLeaders.step();
                } while (dueNanos - System.nanoTime() > 0);
                succession.step();
                if (leader().orElse(-1) == self() && SparedVoters.areDue(local())) {
                    submit(new Command.SpareVoters());
                }
                recordHeapIfNews();
                leftovers
                        .look(copy.history())
                        .filter(_ -> leader().orElse(-1) == self())
                        .ifPresent(this::submit);
            } catch (InterruptedException closing) {
                return;
            } catch (IOException | RuntimeException e) {
                LOG.warn("Will try again to look after the voters: {}", e.toString());
            }
        }
    }

    private void recordHeapIfNews() {
        long bytes = heapBytes;
        if (bytes > 0 && local().members().get(self()).heapBytes() != bytes && Revisions.allHave(local(), 2)) {
            submit(new Command.SetHeap(self(), bytes));
        }
    }

    /** A voter commits an entry of its own before it answers readers. */
    private void earnTheRightToVouch() throws InterruptedException {
        while (!reads.vouches() && copy.fork() == null && isOrWillBeListed()) {
            Entry entry = Entry.of(new Command.Nothing(), Entry.REPEATABLE).getFirst();
            if (copy.version() == 0) {
                Thread.sleep(FIRST_ENTRY_POLL_MILLIS); // Only init may write a catalog's first entry.
            } else if (proposals.commit(entry, WRITE_PATIENCE) == Fate.APPLIED) {
                reads.vouch();
            }
        }
    }

    /** A successor is ready before it is listed, since reads may need it from that moment. */
    private boolean isOrWillBeListed() {
        return copy.version() == 0
                ? founders.contains(self())
                : copy.state().voters().contains(self()) || voter.hasCaughtUp();
    }

    /** Founds the cluster, or throws a {@link dev.tideline.columns.SqlException} that says why not. Blocks. */
    public void found() throws InterruptedException {
        new Founding(voter, proposals, copy).commit(founding());
        LOG.info("Node {} has founded the cluster", self());
    }

    private Command.Found founding() {
        List<Address> seeds = settings.seeds();
        return new Command.Found(
                new SecureRandom().nextLong(),
                IntStream.range(0, seeds.size())
                        .mapToObj(node -> new Member(
                                node, seeds.get(node).host(), seeds.get(node).port(), founders.contains(node)))
                        .toList());
    }

    @Override
    public void close() {
        archive.close();
        closed = true;
        upkeep.interrupt();
        transport.close();
        voter.close();
        bookmarkFile.close();
        reads.close();
        spread.close();
        catchUp.close();
    }
}
