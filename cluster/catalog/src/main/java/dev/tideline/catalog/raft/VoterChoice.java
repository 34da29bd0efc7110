package dev.tideline.catalog.raft;

import dev.tideline.catalog.state.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/** Who should vote: active nodes, in as many racks as there are. */
record VoterChoice(List<Member> members, Set<Integer> voters, IntPredicate isUp) {
    /** A voter that is draining, or that crowds its rack, and for which there is a successor. */
    Optional<Member> misplaced() {
        return sitting().stream()
                .filter(voter -> !voter.isActive() || rackMates(voter, voter) > 0)
                .sorted(Comparator.comparing(Member::isActive).thenComparing(voter -> -rackMates(voter, voter)))
                .filter(voter -> successor(voter)
                        .filter(heir -> !voter.isActive() || rackMates(heir, voter) < rackMates(voter, voter))
                        .isPresent())
                .findFirst();
    }

    /**
     * In the rack with the fewest voters, and on a host with none if there is one. Otherwise at random, so that a bad
     * choice is not repeated for ever.
     */
    Optional<Member> successor(Member leaver) {
        List<Member> candidates = new ArrayList<>(members);
        Collections.shuffle(candidates);
        return candidates.stream()
                .filter(member -> member.isActive() && !voters.contains(member.number()) && isUp.test(member.number()))
                .min(Comparator.comparingLong((Member member) -> rackMates(member, leaver))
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

    private List<Member> sitting() {
        return voters.stream().map(members::get).toList();
    }
}
