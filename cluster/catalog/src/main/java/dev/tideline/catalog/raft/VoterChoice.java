package dev.tideline.catalog.raft;

import dev.tideline.catalog.state.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Who should vote: active nodes, in as many racks as there are, and most of them well.
 *
 * @param isUp and within the leader's reach
 */
record VoterChoice(List<Member> members, Set<Integer> voters, IntPredicate isUp, IntPredicate isImpaired) {
    /** A voter that is draining, or that crowds its rack, and for which there is a successor. */
    Optional<Member> misplaced() {
        return sitting().stream()
                .filter(voter -> !voter.isActive() || rackMates(voter, voter) > 0)
                .sorted(Comparator.comparing(Member::isActive).thenComparing(voter -> -rackMates(voter, voter)))
                .filter(voter -> successor(voter)
                        .filter(heir -> !voter.isActive()
                                || (rackMates(heir, voter) < rackMates(voter, voter) && !isImpaired(heir)))
                        .isPresent())
                .findFirst();
    }

    /** While most voters are impaired, every read and write waits for one. This is one that a well node can replace at no cost in racks. */
    Optional<Member> ofImpairedMajority() {
        List<Member> impaired = sitting().stream().filter(this::isImpaired).toList();
        return impaired.stream()
                .filter(voter -> 2 * impaired.size() > voters.size()
                        && successor(voter)
                                .filter(heir -> rackMates(heir, voter) <= rackMates(voter, voter) && !isImpaired(heir))
                                .isPresent())
                .findFirst();
    }

    /**
     * In the rack with the fewest voters, well, and on a host with none, if there is such a node. Otherwise at random, so that a bad
     * choice is not repeated for ever.
     */
    Optional<Member> successor(Member leaver) {
        List<Member> candidates = new ArrayList<>(members);
        Collections.shuffle(candidates);
        return candidates.stream()
                .filter(member -> member.isActive() && !voters.contains(member.number()) && isUp.test(member.number()))
                .min(Comparator.comparingLong((Member member) -> rackMates(member, leaver))
                        .thenComparing(member -> isImpaired(member))
                        .thenComparing(member -> sitting().stream()
                                .anyMatch(voter -> voter.host().equals(member.host()))));
    }

    /** How many voters other than the leaver share a member's rack. */
    private long rackMates(Member member, Member leaver) {
        return member.rack().equals(Member.NO_RACK)
                ? 0
                : sitting().stream()
                        .filter(voter -> voter != leaver && voter.rack().equals(member.rack()))
                        .count();
    }

    private boolean isImpaired(Member member) {
        return isImpaired.test(member.number());
    }

    private List<Member> sitting() {
        return voters.stream().map(members::get).toList();
    }
}
