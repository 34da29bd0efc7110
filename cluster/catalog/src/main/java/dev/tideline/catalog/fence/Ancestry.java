package dev.tideline.catalog.fence;

import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;

/**
 * The overrides that a history has been through. Each draws a random era, above all that it knows of. So an era names its
 * override, and is greater than its ancestors. Between two that never saw each other, the numbers mean nothing.
 *
 * @param era zero before any override
 * @param ancestors the eras before it, but for zero. Earlier releases numbered eras by the second, and listed none.
 */
public record Ancestry(long era, List<Long> ancestors) {
    public static final Ancestry FOUNDED = new Ancestry(0, List.of());

    /** Beyond any number of seconds. */
    private static final long FIRST_DRAWN = 1L << 34;

    /** Terms have room for about 30,000 overrides. */
    private static final int LONGEST_STEP = 1 << 26;

    static long drawAfter(long known) {
        return Math.max(known, FIRST_DRAWN) + 1 + new SecureRandom().nextInt(LONGEST_STEP);
    }

    /** The eras of earlier releases get no ancestors, or nodes would differ by where they had taken their snapshots. */
    public Ancestry movedTo(long later) {
        if (later <= era) {
            return this;
        }
        return new Ancestry(
                later,
                era == 0 || later < FIRST_DRAWN
                        ? ancestors
                        : Stream.concat(ancestors.stream(), Stream.of(era)).toList());
    }

    /** False for an era of an earlier release, which a node may be passing through on its way to a later one that does not list it. */
    public boolean isDrawn() {
        return era >= FIRST_DRAWN;
    }

    /** Whether this history has been through every override that the other has. */
    public boolean includes(Ancestry other) {
        return other.era == 0 || other.era == era || ancestors.contains(other.era);
    }

    /** Whether each has been through an override that the other never saw. Either may have come last. */
    public boolean isRivalOf(Ancestry other) {
        return !includes(other) && !other.includes(this);
    }

    /** Likewise, and they will stay so however far either goes on. */
    public boolean isSurelyRivalOf(Ancestry other) {
        return isDrawn() && other.isDrawn() && isRivalOf(other);
    }
}
