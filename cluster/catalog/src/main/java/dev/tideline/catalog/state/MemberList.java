package dev.tideline.catalog.state;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** The members, with what every commit asks of them all. States share it, so that no commit walks the cluster. Immutable. */
final class MemberList extends AbstractList<Member> implements RandomAccess {
    /** Of those that are not drained, since a drained node may have gone for good. */
    record Least(int revision, long heapBytes) {}

    private final List<Member> members;
    private final List<Integer> voters;
    private volatile @Nullable Least least;

    private MemberList(List<Member> members) {
        this.members = members;
        this.voters = members.stream().filter(Member::voter).map(Member::number).toList();
    }

    static MemberList of(List<Member> members) {
        return members instanceof MemberList known ? known : new MemberList(members);
    }

    @Override
    public Member get(int number) {
        return members.get(number);
    }

    @Override
    public int size() {
        return members.size();
    }

    List<Integer> voters() {
        return voters;
    }

    Least least() {
        Least known = least;
        if (known == null) {
            List<Member> staying = members.stream()
                    .filter(member -> member.duty() != Member.Duty.DRAINED)
                    .toList();
            known = new Least(
                    staying.stream().mapToInt(Member::revision).min().orElse(0),
                    staying.stream()
                            .mapToLong(Member::heapBytes)
                            .filter(bytes -> bytes > 0)
                            .min()
                            .orElse(Long.MAX_VALUE));
            least = known;
        }
        return known;
    }
}
