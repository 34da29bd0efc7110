package dev.tideline.server.handover;

import dev.tideline.catalog.state.Member;
import dev.tideline.server.system.Ports;
import dev.tideline.transport.Address;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The nodes that a gateway names to its clients, for when they lose it. */
final class Refuges {
    /** Two nodes may be down at once, and one of those is the gateway. */
    private static final int FEWEST = 2;

    private Refuges() {}

    /**
     * A client hears of them only with its answers, which may be long ago when it needs them. So if too few are up now, as while
     * the cluster starts, some that are down are named too.
     *
     * @param chosen some of those that are up
     */
    static List<String> of(int self, List<Integer> chosen, List<Member> members) {
        Set<Integer> named = new LinkedHashSet<>(chosen);
        for (int step = 1; step < members.size() && named.size() < FEWEST; step++) {
            Member other = members.get((self + step) % members.size());
            if (other.takesWork()) {
                named.add(other.number());
            }
        }
        return named.stream()
                .map(members::get)
                .map(member -> new Address(member.host(), member.port() - Ports.TRANSPORT_OFFSET).toString())
                .toList();
    }
}
