package dev.tideline.catalog.state;

import dev.tideline.catalog.fence.Ancestry;
import dev.tideline.catalog.fence.Position;
import dev.tideline.columns.Since;
import java.util.List;

/**
 * Names one version of one history. A version number alone does not, since two histories that have forked count alike.
 *
 * @param hash of every entry up to this version, and of which were refused
 * @param leader the {@linkplain Entry.Stamp#leader leadership} that logged the last of them
 * @param position Raft's log is committed at least this far
 * @param earlierEras see {@link Ancestry}
 */
public record Tip(
        long version,
        long hash,
        long leader,
        Position position,
        @Since(7) List<Long> earlierEras) {
    public static final Tip NONE = new Tip(0, 0, 0, Position.EMPTY);

    public Tip(long version, long hash, long leader, Position position) {
        this(version, hash, leader, position, List.of());
    }

    public Ancestry ancestry() {
        return new Ancestry(position.era(), earlierEras);
    }
}
