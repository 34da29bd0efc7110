package dev.tideline.catalog.state;

import dev.tideline.columns.SqlState;
import java.util.List;

/**
 * How large users may make the catalog. Every node holds all of it, and must be able to snapshot and replay it, so the
 * limits are shares of the smallest heap. Only growth is refused: a catalog that is over its budget can always shrink.
 * As with the {@link Footprint}, the shares that the log's rules use never change.
 */
public record Budget(long heapBytes) {
    /** Each may take time that grows with the catalog, on every node, while no other write can commit. */
    private static final int MOST_DEFINITIONS_AT_ONCE = 10_000;

    private static final long MEGABYTE = 1 << 20;
    /** For all else that a node holds while it starts or takes a snapshot: the log's tail, buffers, and its reserve. */
    private static final long IDLE_NODE_BYTES = 128 * MEGABYTE;

    /** The same on every node. It has no limits until a node has recorded its heap, as in the logs of earlier builds. */
    static Budget of(List<Member> members) {
        return new Budget(MemberList.of(members).least().heapBytes());
    }

    /** For checks before anything is logged, which may count this node's heap whether it is recorded or not. */
    public static Budget seenFromHere(CatalogState state) {
        return new Budget(
                Math.min(of(state.members()).heapBytes, Runtime.getRuntime().maxMemory()));
    }

    /** @param bytes the {@link Footprint} of so many statements that create, drop or alter something */
    public void checkTransaction(int definitions, long bytes) {
        if (definitions > MOST_DEFINITIONS_AT_ONCE) {
            throw exceeded("A transaction can create, drop or alter something at most %,d times. Commit more often."
                    .formatted(MOST_DEFINITIONS_AT_ONCE));
        }
        if (bytes > heapBytes / 8) {
            throw exceeded("What one transaction defines may take %d MB of the catalog. Define less at once."
                    .formatted(heapBytes / 8 / MEGABYTE));
        }
    }

    /** Every node gathers a command's parts, and then unpacks all its segments at once. */
    void checkSize(Command command, List<Entry> parts) {
        if (parts.size() > mostUnfinishedParts() / 2 || Footprint.unpackedSegments(command) > heapBytes / 3) {
            throw exceeded("This commit is too large for the smallest node's memory. "
                    + "Write less at once, or to a table with fewer partitions.");
        }
    }

    /** Of all the commands whose last parts have not come. */
    long mostUnfinishedParts() {
        return heapBytes / 8 / Entry.PART_BYTES;
    }

    /** @param dropsFreely whether it is no growth if a table or a column only gets the longer name of one that is dropped */
    void checkGrowth(CatalogState before, CatalogState after, boolean dropsFreely) {
        boolean defines = after.tables.definitionBytes() > before.tables.definitionBytes()
                || after.views != before.views
                || after.aggregates() != before.aggregates()
                || after.users() != before.users()
                || !after.registry.sharesDefinitionsWith(before.registry);
        long mostDefinitions = spareBytes() / 4;
        long definitions = defines ? Footprint.definitions(after) : 0;
        if (definitions > mostDefinitions) {
            long growth = definitions - Footprint.definitions(before);
            if (growth > 0
                    && !(dropsFreely && growth <= Footprint.leftByDrops(after) - Footprint.leftByDrops(before))) {
                throw full("Tables, views, aggregates and users", mostDefinitions, "Drop some");
            }
        }
        long mostLists = spareBytes() / 5 * 2;
        long lists = after.tables == before.tables ? 0 : Footprint.segmentLists(after);
        if (lists > mostLists && lists > Footprint.segmentLists(before)) {
            throw full("The tables' lists of segments", mostLists, "Drop a table, wait for compaction");
        }
        long mostLoadIds = mostLoadIds();
        if (Footprint.loadIds(after) > Math.max(mostLoadIds, Footprint.loadIds(before))) {
            throw full("The load ids of eight days", mostLoadIds, "Write without an id until some expire");
        }
    }

    /** Nobody can drop a load id, so one user must not be able to take the room of all for eight days. */
    void checkShare(CatalogState state, long user) {
        long own = Footprint.loadIds(state, user);
        long share = Math.max(0, mostLoadIds() - (Footprint.loadIds(state) - own)) / 4 * 3;
        if (own > share) {
            throw full("Your load ids of eight days", share, "Write without an id until some expire");
        }
    }

    private long mostLoadIds() {
        return spareBytes() / 3;
    }

    private long spareBytes() {
        return Math.max(heapBytes / 2, heapBytes - IDLE_NODE_BYTES);
    }

    private static Refusal full(String what, long mostBytes, String remedy) {
        return exceeded("The catalog is full. %s may take %d MB of it. %s, or give the smallest node more memory."
                .formatted(what, mostBytes / MEGABYTE, remedy));
    }

    private static Refusal exceeded(String message) {
        return new Refusal(SqlState.RESOURCE_LIMIT, message);
    }
}
