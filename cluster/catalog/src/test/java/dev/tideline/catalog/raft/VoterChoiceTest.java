package dev.tideline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Member.Duty;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster is spelled as one letter for each node's rack; a capital is draining. The first five begin as voters. */
class VoterChoiceTest {
    @Test
    void votersSpreadOverRacksAndThenStayPut() {
        assertThat(votersInTheEnd("aaaaabbbccc", _ -> true)).isIn("aabbc", "aabcc");
        assertThat(votersInTheEnd("aaaaabcdef", _ -> true)).matches("a[b-f]{4}");
        assertThat(votersInTheEnd("aaaaaaa", _ -> true)).isEqualTo("aaaaa");
    }

    @Test
    void aDrainingVoterYieldsEvenToARackThatHasSome() {
        assertThat(votersInTheEnd("aabbCa", _ -> true)).isEqualTo("aabba");
    }

    @Test
    void impairedVotersYieldOnlyWhileTheyAreAMajorityAndOnlyToWellNodes() {
        assertThat(votersInTheEnd("abcdefg", _ -> true, node -> node < 2)).isEqualTo("abcde");
        assertThat(votersInTheEnd("abcdefg", _ -> true, node -> node < 3 || node == 5))
                .matches("[abc]{2}deg");
        assertThat(votersInTheEnd("abcded", _ -> true, node -> node < 3)).isEqualTo("abcde");
        assertThat(votersInTheEnd("aabbcd", _ -> true, node -> node == 5)).isEqualTo("aabbc");
    }

    @Test
    void noSeatGoesToANodeThatIsDownOrDraining() {
        assertThat(votersInTheEnd("aaaaaBc", node -> node != 6)).isEqualTo("aaaaa");
    }

    private static String votersInTheEnd(String cluster, IntPredicate isUp) {
        return votersInTheEnd(cluster, isUp, _ -> false);
    }

    private static String votersInTheEnd(String cluster, IntPredicate isUp, IntPredicate isImpaired) {
        List<Member> members = IntStream.range(0, cluster.length())
                .mapToObj(node -> member(node, cluster.charAt(node)))
                .toList();
        Set<Integer> voters = new HashSet<>(List.of(0, 1, 2, 3, 4));
        VoterChoice seats = new VoterChoice(members, voters, isUp, isImpaired);
        for (int changes = 0;
                seats.misplaced().or(seats::ofImpairedMajority).orElse(null) instanceof Member leaver;
                changes++) {
            assertThat(changes).isLessThan(5);
            voters.add(seats.successor(leaver).orElseThrow().number());
            voters.remove(leaver.number());
        }
        return voters.stream().sorted().map(node -> "" + cluster.charAt(node)).reduce("", String::concat);
    }

    private static Member member(int node, char letter) {
        Duty duty = Character.isUpperCase(letter) ? Duty.DRAINING : Duty.ACTIVE;
        var posting = new Member.Posting(0, "" + Character.toLowerCase(letter), duty);
        return new Member(node, "host " + node, 0, false, List.of(posting));
    }
}
