package dev.tideline.server.queue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The seats during one decision. It is told of the running queries, and then asked about the waiting ones in their order.
 *
 * <p>To any query, those that are much larger fill at most three quarters of the seats, so a quick one passes long scans
 * even if they have them all. Otherwise all queries count against the admin's seats.
 *
 * <p>Against the open seats, a query counts only those of about its own cost,
 * so closing seats never puts a quick query behind long ones. Slow gateways share up to half as many seats again among
 * themselves, because their queries stay seated for long while they use little of the cluster's processors.
 *
 * <p>A stranded query uses none. It fills a seat only for its own gateway, whose next query would probably be stranded too.
 */
final class Seating {
    /** How far long queries may push the total past the open seats, for users who have nothing running. */
    private static final int MAX_PER_SEAT = 4;

    /** Any more fill seats as others do, since all may go on at once. */
    private static final int MAX_STRANDED_PER_SEAT = 2;

    /** Queries are of about one cost if neither is this many times the other. */
    private static final int FAR_COSTLIER = 16;

    /** A query is much larger than another if it was expected to cost this many times as much. */
    private static final int MUCH_LARGER = 4;

    private final int seats;
    private final int open;
    private final int slowSeats;
    private final Set<Integer> slowGateways;
    private final MemoryLine memory = new MemoryLine();

    /** Of prompt gateways: those that run, and those that wait for an open seat, which nothing of their cost may pass. */
    private final List<Claim> ahead = new ArrayList<>();

    /** Of prompt gateways: only those that run. */
    private final List<Claim> seated = new ArrayList<>();

    private final Map<Integer, Integer> strandedByGateway = new HashMap<>();

    private int stranded;
    private int prompt;
    private int slow;
    private int young;
    private int youngSlow;
    private boolean wantsMoreOpen;

    Seating(int seats, int open, Set<Integer> slowGateways) {
        this.seats = seats;
        this.open = open;
        this.slowSeats = Math.min(open, seats / 2);
        this.slowGateways = slowGateways;
    }

    void addRunning(Claim claim) {
        memory.add(claim);
        if (claim.state() == Claim.State.STRANDED && stranded < (long) MAX_STRANDED_PER_SEAT * seats) {
            stranded++;
            strandedByGateway.merge(claim.node(), 1, Integer::sum);
        } else {
            seat(claim);
        }
    }

    /** @param isUsersFirst its user has nothing running */
    boolean tryAdmit(Claim claim, boolean isUsersFirst) {
        boolean admitted = hasSeatFor(claim, isUsersFirst) && memory.add(claim);
        if (admitted) {
            seat(claim);
        }
        return admitted;
    }

    /** Whether some query was kept waiting while not all seats are open. */
    boolean wantsMoreOpen() {
        return wantsMoreOpen && open < seats;
    }

    private boolean hasSeatFor(Claim claim, boolean isUsersFirst) {
        int ownStranded = strandedByGateway.getOrDefault(claim.node(), 0);
        int overflow = Math.max(0, slow - slowSeats) + ownStranded;
        boolean isPacked = prompt + slow + ownStranded >= (long) MAX_PER_SEAT * open;
        boolean mayStand = isUsersFirst && young + ownStranded < open && !isPacked;
        if (isSlow(claim)) {
            wantsMoreOpen |= isPacked || (slow >= open && open < seats / 2);
            // Controllers that choose different queries overfill the seats a little, which must fit within the half
            // too.
            int mostSlow = slowSeats - Math.min(open, prompt) / AdmissionController.SEATS_PER_UNCONFIRMED;
            return (slow + ownStranded < mostSlow && !isPacked) || (mayStand && youngSlow == 0 && overflow < slowSeats);
        }
        if (mayStand) {
            return true;
        }
        if (taken(seated.stream(), claim, seats) + overflow >= seats) {
            wantsMoreOpen = true;
            return false;
        }
        if (taken(ahead.stream().filter(other -> areAlike(claim, other)), claim, open) + overflow < open) {
            return true;
        }
        ahead.add(claim);
        wantsMoreOpen = true;
        return false;
    }

    /** How many of so many seats the others fill, for this claim. It stops counting once they are full. */
    private static int taken(Stream<Claim> others, Claim claim, int seats) {
        int taken = 0;
        int larger = 0;
        for (Iterator<Claim> each = others.iterator(); taken < seats && each.hasNext(); ) {
            boolean isLarger = each.next().expectedMicros() / MUCH_LARGER > claim.expectedMicros();
            if (!isLarger || ++larger <= seats - seats / 4) {
                taken++;
            }
        }
        return taken;
    }

    private void seat(Claim claim) {
        if (isSlow(claim)) {
            slow++;
            youngSlow += isYoung(claim) ? 1 : 0;
        } else {
            prompt++;
            seated.add(claim);
            young += isYoung(claim) ? 1 : 0;
            ahead.add(claim);
        }
    }

    private static boolean isYoung(Claim claim) {
        return claim.state() == Claim.State.WAITING || claim.state() == Claim.State.RUNNING;
    }

    private boolean isSlow(Claim claim) {
        return slowSeats > 0 && slowGateways.contains(claim.node());
    }

    private static boolean areAlike(Claim one, Claim other) {
        return Math.max(one.costMicros(), other.costMicros()) / FAR_COSTLIER
                <= Math.min(one.costMicros(), other.costMicros());
    }
}
