package dev.tideline.server.queue;

import dev.tideline.catalog.state.Limit.Kind;
import dev.tideline.catalog.state.Users;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;

/** Which waiting queries start now, and which are turned away. It depends only on its inputs, so admission controllers agree. */
record SlotAssignment(List<Claim> admitted, List<Claim> refused) {
    /** How far long queries may push the total past the seats, for users who have nothing running. */
    private static final int MOST_PER_SEAT = 4;

    private static final class Party {
        final long user;
        final Queue<Claim> waiting = new ArrayDeque<>();
        final List<Claim> passedOver = new ArrayList<>();
        int running;

        Party(long user) {
            this.user = user;
        }
    }

    /** @param lastStarts for each user, the later a query of theirs last started, the higher */
    static SlotAssignment of(Collection<Claim> claims, Users limits, Map<Long, Long> lastStarts) {
        Map<Long, Party> parties = new HashMap<>();
        MemoryLine memory = new MemoryLine();
        int running = 0;
        int young = 0;
        for (Claim claim : claims.stream()
                .sorted(Comparator.comparingLong(MemoryLine::place).thenComparing(Claim::node))
                .toList()) {
            Party party = parties.computeIfAbsent(claim.user(), Party::new);
            if (claim.state() == Claim.State.WAITING) {
                party.waiting.add(claim);
            } else {
                memory.add(claim);
                party.running++;
                running++;
                young += claim.state() == Claim.State.RUNNING ? 1 : 0;
            }
        }

        Queue<Party> turns = new PriorityQueue<>(Comparator.<Party>comparingInt(party -> party.running)
                .thenComparingLong(party -> lastStarts.getOrDefault(party.user, 0L))
                .thenComparingLong(party -> party.waiting.element().sinceMicros()));
        parties.values().stream().filter(party -> !party.waiting.isEmpty()).forEach(turns::add);
        long seats = limits.seats();
        List<Claim> admitted = new ArrayList<>();
        while (turns.poll() instanceof Party party) {
            boolean mayStand = party.running == 0 && young < seats && running < MOST_PER_SEAT * seats;
            if ((running < seats || mayStand) && party.running < limits.limit(Kind.RUNNING_QUERIES, party.user)) {
                Claim next = party.waiting.remove();
                if (memory.add(next)) {
                    admitted.add(next);
                    party.running++;
                    running++;
                    young++;
                } else {
                    party.passedOver.add(next);
                }
                if (!party.waiting.isEmpty()) {
                    turns.add(party);
                }
            }
        }
        List<Claim> refused = parties.values().stream()
                .flatMap(party -> Stream.concat(party.passedOver.stream(), party.waiting.stream())
                        .skip(limits.limit(Kind.QUEUED_QUERIES, party.user)))
                .toList();
        return new SlotAssignment(admitted, refused);
    }
}
