package dev.tideline.catalog.fence;

import dev.tideline.transport.Address;
import java.util.Map;

/**
 * What a node knows without a log of its own: that the catalog was committed at least this far, and who voted then.
 * It is how a former voter that has lost its log still tells the other former voters that they were replaced.
 */
public record Committed(Position position, Map<Integer, Address> voters, Ancestry ancestry) {
    public static final Committed NOTHING = new Committed(Position.EMPTY, Map.of());

    public Committed(Position position, Map<Integer, Address> voters) {
        this(position, voters, Ancestry.FOUNDED);
    }

    public Committed orLater(Committed other) {
        return position.reaches(other.position) ? this : other;
    }
}
