package dev.tideline.catalog.state;

import dev.tideline.catalog.fence.Position;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Map;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * Tells whether another node's version belongs to this history. Versions are chained by hash, which settles it for
 * equal versions. For an earlier one it is enough to know who logged it, since one leadership writes one sequence.
 *
 * @param leaders each leadership, by the first version that it logged
 */
public record Lineage(Tip tip, PSortedMap<Long, Long> leaders) {
    static final Lineage EMPTY = new Lineage(Tip.NONE, TreePMap.empty());

    /** A version from before so many elections is taken on trust. */
    static final int MOST_LEADERS = 4096;

    /** The form in an {@link Image} or a message. */
    public record Saved(Tip tip, Map<Long, Long> leaders) {}

    /** An image from before versions were chained has none. */
    public static Lineage restore(Saved saved, long version) {
        return saved == null
                ? new Lineage(new Tip(version, 0, 0, Position.EMPTY), TreePMap.empty())
                : new Lineage(saved.tip(), TreePMap.from(saved.leaders()));
    }

    public Saved saved() {
        return new Saved(tip, leaders);
    }

    /**
     * An entry with no stamp is from before versions were chained, and leaves the hash as it was. So the chain begins at
     * the same version on every node, wherever its snapshot of those entries was taken.
     */
    public Lineage after(Entry entry) {
        long version = tip.version() + 1;
        if (!(entry.stamp() instanceof Entry.Stamp(long leader, Position logged, boolean _, boolean _))) {
            return new Lineage(new Tip(version, tip.hash(), tip.leader(), tip.position(), tip.earlierEras()), leaders);
        }
        PSortedMap<Long, Long> all = leader == tip.leader() ? leaders : leaders.plus(version, leader);
        return new Lineage(
                new Tip(
                        version,
                        chain(entry),
                        leader,
                        logged.reaches(tip.position()) ? logged : tip.position(),
                        tip.ancestry().movedTo(logged.era()).ancestors()),
                all.size() > MOST_LEADERS ? all.minusFirstEntry() : all);
    }

    /** The last entry was refused. A node that saved it has another catalog, and so must have another hash. */
    Lineage refused() {
        return new Lineage(
                new Tip(tip.version(), ~tip.hash(), tip.leader(), tip.position(), tip.earlierEras()), leaders);
    }

    /** Whether the two have certainly forked. Of a later version little can be said, but its holder can say it of this one. */
    public boolean contradicts(Tip other) {
        if (other.version() > tip.version()) {
            return !other.position().reaches(tip.position());
        }
        if (other.version() == tip.version()) {
            return other.hash() != tip.hash();
        }
        return !wasLoggedBy(other.version(), other.leader()) || !tip.position().reaches(other.position());
    }

    /** Whether a version is one of these. It asks nothing of the hash, which is not known until entries are applied. */
    public boolean holds(Tip other) {
        return other.version() <= tip.version() && wasLoggedBy(other.version(), other.leader());
    }

    /** For a version that this history has reached. */
    public boolean wasLoggedBy(long version, long leader) {
        Map.Entry<Long, Long> known = leaders.floorEntry(version);
        return known == null ? leader == 0 || leaders.size() == MOST_LEADERS : known.getValue() == leader;
    }

    /** Of the entry's fields rather than its encoding, which may change from one build to the next. */
    private long chain(Entry entry) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(ByteBuffer.allocate(5 * Long.BYTES)
                    .putLong(tip.hash())
                    .putLong(entry.stamp().leader())
                    .putLong(entry.since())
                    .putLong(entry.clockMillis())
                    .putInt(entry.part())
                    .putInt(entry.parts())
                    .array());
            digest.update(entry.id().getBytes(StandardCharsets.UTF_8));
            return ByteBuffer.wrap(digest.digest(entry.bytes())).getLong();
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
