package dev.tideline.catalog;

import dev.tideline.catalog.copy.RecentDeletions;
import dev.tideline.catalog.copy.RecentInsertions;
import dev.tideline.catalog.liveness.ClusterHealth;
import dev.tideline.catalog.liveness.FailedDisks;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Lineage;
import dev.tideline.catalog.state.Outcome;
import dev.tideline.catalog.state.RecentDrops;
import dev.tideline.catalog.state.Redundancy;
import dev.tideline.catalog.state.Retirements;
import dev.tideline.catalog.state.SoughtVersion;
import dev.tideline.catalog.state.Timeline;
import dev.tideline.catalog.state.Users;
import dev.tideline.columns.table.Snapshot;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntConsumer;

/** One node's door to the cluster's catalog. Its blocking methods must not be called on the network thread. */
public interface Catalog {
    /** This node's number. */
    int self();

    /**
     * A state that holds every write acknowledged, or read through any node, before the call. Blocks
     * for a round trip to the fastest three voters, and fails with 58000 if there are not three.
     */
    CatalogState read();

    /**
     * The same promise as {@link #read}, for what every node may be doing at once, such as loading. In a large cluster it
     * shares the voters' answer with other nodes, and so may wait for a slow one.
     */
    default CatalogState readUnhurried() {
        return read();
    }

    /** The same promise again, for a small write. It asks only three voters at first, and so loses 10 ms if one of them stalls. */
    default CatalogState readFromFew() {
        return read();
    }

    /**
     * The same promise for definitions, users and locks, but its rows may be old. So a slow node need not first apply all that
     * others have committed.
     */
    default CatalogState readDefinitions() {
        return read();
    }

    /** The same promise for users alone, for which a slow node need apply nothing. */
    default Users readUsers() {
        return readDefinitions().users();
    }

    /** At once. They are no older than those of {@link #local}, or of any earlier {@link #readUsers}. */
    default Users users() {
        return local().users();
    }

    /**
     * Keeps {@link #local} within 50 ms or so of small commits, which otherwise reach it once a second. Call it every second
     * while that matters. It is only a wish, and does not block.
     */
    default void followClosely() {}

    /** What a query reads: the tables of {@link #read}. */
    default Snapshot snapshot() {
        return read().snapshot();
    }

    /** This node's copy, at once. All of it is committed, but it may be behind, or empty just after a start. */
    CatalogState local();

    default Redundancy redundancy() {
        return Redundancy.of(local().members().size());
    }

    /** How many nodes must hold a file before it counts as saved. */
    default int copies() {
        return redundancy().copies();
    }

    /** An earlier state, if some node has recorded it. Blocks. A time after version {@code latest} gives about that version. */
    default Optional<CatalogState> earlier(SoughtVersion point, long latest) throws InterruptedException {
        return Optional.empty();
    }

    /** Of the next stretch of the kept past, which ends by {@code latest}. Empty if no node that is up has recorded it. Blocks. */
    default Optional<Retirements> retiredAfter(long version, long latest) throws InterruptedException {
        return Optional.empty();
    }

    /** The history of this node's copy, which is at least as far on as any earlier {@link #local}. */
    Lineage lineage();

    /** Likewise, what clients call its versions. */
    default Timeline timeline() {
        return Timeline.EMPTY;
    }

    /** Clients are shown this, and never a version. */
    default long commitNumber(long version) {
        return timeline().numbers().of(version);
    }

    /** What the commits up to {@link #local} have deleted, as far back as this node remembers. */
    RecentDeletions recentDeletions();

    /** Likewise, what they have inserted. */
    RecentInsertions recentInsertions();

    /** Call at each eighth of the bound of erasure. Only a catalog that keeps its entries has anything to do. */
    default void forgetOldEntries() {}

    /** What the commits up to {@link #local} have dropped. */
    default RecentDrops recentDrops() {
        return RecentDrops.NONE;
    }

    /**
     * Applies a command at most once, retrying inside. Blocks. Once it is saved, {@link #local} holds it. If this throws,
     * as it does when the caller's work is cancelled in time, nothing is saved but perhaps the beginning of an upload.
     */
    Outcome submit(Command command);

    /** Whether a node was serving lately. A hint, and free. */
    boolean isUp(int node);

    /** Which of the nodes that are up, and of their links, half work. A hint, and free. */
    default ClusterHealth health() {
        return ClusterHealth.WELL;
    }

    /** Up, and not known to be cut from this node. A hint, and free. */
    default boolean isWithinReach(int node) {
        return isUp(node) && !health().isCut(self(), node);
    }

    /** Within reach, and neither slow nor cut off, so that this node would not have to wait for it. A hint, and free. */
    default boolean isWell(int node) {
        return isWithinReach(node) && !health().isImpaired(node);
    }

    /** Whether this node is cut from all others, though they are up. A hint, and free. */
    default boolean reachesNobody() {
        return false;
    }

    /** Whether work that has waited so long for other nodes should end now, since this one {@link #reachesNobody}. */
    default boolean waitsInVain(long waitedMillis) {
        return false;
    }

    /** Whether a node has just left this one's ping unanswered. A hint, and free. */
    default boolean isSuspected(int node) {
        return false;
    }

    /** Call when work has begun to wait for some node, so that all that are silent are soon suspected. It does not block. */
    default void lookAround() {}

    /** Whether a node says that it gets little of its processors, while most do not. It should be spared all that others can do. A hint, and free. */
    default boolean isSlow(int node) {
        return health().isSlow(node);
    }

    /** By the node's own word. A hint, and free. */
    default FailedDisks failedDisks(int node) {
        return FailedDisks.NONE;
    }

    /** Gives this node's word for {@link #health} and {@link #failedDisks}. It does not block, and costs nothing unless it is news. */
    default void sayOfDisks(boolean areSlow, FailedDisks failed) {}

    /** The leader as last heard. A hint, and free: for a moment two nodes may each think that they lead. */
    OptionalInt leader();

    /** Runs after {@link #local} has moved on, on one of the catalog's threads. It must not block. */
    void onChange(Runnable listener);

    /** Reports a node that has started again, perhaps with another disk. It must not block. */
    void onRestart(IntConsumer listener);
}
