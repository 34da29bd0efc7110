package dev.tideline.catalog.state;

import java.util.Collection;
import java.util.List;

/** The rule by which saved data outlasts a rack: neither a file's copies nor a commit's voters may all be in one. */
public final class Racks {
    /** Writes go on with any two nodes down, so they cannot depend on one of only two. */
    private static final int FEWEST_OUTSIDE = 3;

    private Racks() {}

    /** Whether the holders are all in one rack, although there are enough nodes outside it to insist on one. */
    public static boolean areConfined(List<Member> members, Collection<Integer> holders) {
        List<String> racks = holders.stream()
                .filter(node -> node < members.size())
                .map(node -> members.get(node).rack())
                .distinct()
                .toList();
        if (racks.size() != 1 || racks.getFirst().equals(Member.NO_RACK)) {
            return false;
        }
        long outside = members.stream()
                .filter(member -> member.isActive() && !member.rack().equals(racks.getFirst()))
                .limit(FEWEST_OUTSIDE)
                .count();
        return outside == FEWEST_OUTSIDE;
    }

    /** Whether the command counts as saved only once the leader has said that voters of two racks hold it. */
    public static boolean mustConfirm(CatalogState state, Command command) {
        return !keepsTheClusterRunning(command)
                && state.voters().stream().anyMatch(voter -> areConfined(state.members(), List.of(voter)));
    }

    /** With these, the rack that is left can start, add and drain nodes, repair files and answer queries. */
    private static boolean keepsTheClusterRunning(Command command) {
        return switch (command) {
            case Command.OnBehalf asked -> keepsTheClusterRunning(asked.command());
            case Command.Audited audited -> keepsTheClusterRunning(audited.command());
            case Command.UnderLocks locked -> keepsTheClusterRunning(locked.command());
            case Command.Repost _,
                    Command.Join _,
                    Command.ChangeVoter _,
                    Command.SpareVoters _,
                    Command.BeginUpload _,
                    Command.AbortUpload _,
                    Command.ExpireUpload _,
                    Command.ChangeReplicas _,
                    Command.KeepPast _,
                    Command.TakeLock _,
                    Command.KeepLocks _,
                    Command.DrawIdentities _,
                    Command.EraseLeftovers _,
                    Command.MarkOldDefinitions _,
                    Command.MarkUnnamedStars _,
                    Command.TieConstants _,
                    Command.Nothing _ -> true;
            default -> false;
        };
    }
}
