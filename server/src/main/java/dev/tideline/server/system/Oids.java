package dev.tideline.server.system;

import java.util.HashSet;
import java.util.Set;

/**
 * Numbers the objects of one kind, as PostgreSQL's OIDs do. An OID follows from the object's id, so it is the same on every node
 * and after any rename. It has 31 bits where an id has 64, so of two that would collide, the later takes the next free number.
 */
final class Oids {
    /** Tools take anything below this for a part of the system. */
    static final long FIRST = 16_384;

    private static final long COUNT = Integer.MAX_VALUE - FIRST;

    private final Set<Long> taken = new HashSet<>();

    /** Call once for each object, whoever may see it, in an order that is the same on every node. */
    long next(long id) {
        long place = Math.floorMod(id, COUNT);
        while (!taken.add(place)) {
            place = (place + 1) % COUNT;
        }
        return FIRST + place;
    }
}
