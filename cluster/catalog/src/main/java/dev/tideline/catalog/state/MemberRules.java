package dev.tideline.catalog.state;

import dev.tideline.catalog.state.Member.Duty;
import dev.tideline.columns.SqlState;
import java.util.ArrayList;
import java.util.List;

/** The rules for racks, revisions and drains. Each gives the members after a command, or refuses by throwing. */
record MemberRules(List<Member> members, long version) {
    /** Enough for five voters, and for three copies while two nodes are down. */
    private static final int FEWEST_ACTIVE = 5;

    List<Member> after(Command.Repost command) {
        if (command.node() < 0 || command.node() >= members.size()) {
            throw new Refusal(SqlState.INVALID_PARAMETER, "there is no node " + command.node());
        }
        Member old = members.get(command.node());
        Member changed = switch (command) {
            case Command.NameRack(int _, String rack) -> old.posted(version, rack, old.duty());
            case Command.SetRevision(int _, int revision) -> old.withRevision(revision);
            case Command.SetHeap(int _, long bytes) -> old.withHeap(bytes);
            case Command.Drain(int _, List<Integer> down) -> old.isActive() ? drain(old, down) : old;
            case Command.EndSessions _ -> old.withSessionsEnded(version);
            case Command.Resume _ -> old.posted(version, old.rack(), Duty.ACTIVE);
            case Command.FinishDrain(int _, long began) ->
                old.duty() == Duty.DRAINING && old.postings().getLast().version() == began && !old.voter()
                        ? old.posted(version, old.rack(), Duty.DRAINED)
                        : old;
        };
        List<Member> all = new ArrayList<>(members);
        all.set(old.number(), changed);
        return changed == old ? members : List.copyOf(all);
    }

    private Member drain(Member leaver, List<Integer> down) {
        List<Member> left = members.stream()
                .filter(member -> member.isActive() && member != leaver)
                .toList();
        if (left.size() < FEWEST_ACTIVE) {
            throw new Refusal(
                    SqlState.WRONG_STATE,
                    "draining node %d would leave %d nodes, and a cluster needs five; add a node first"
                            .formatted(leaver.number(), left.size()));
        }
        long up =
                left.stream().filter(member -> !down.contains(member.number())).count();
        if (up < FEWEST_ACTIVE) {
            throw new Refusal(
                    SqlState.WRONG_STATE,
                    "draining node %d would leave %d nodes that are up, and a cluster needs five; add a node first"
                            .formatted(leaver.number(), up));
        }
        if (left.stream().noneMatch(Member::isSeed)) {
            throw new Refusal(
                    SqlState.WRONG_STATE,
                    "node %d is the last of the seeds, through which other nodes find the cluster"
                            .formatted(leaver.number()));
        }
        return leaver.posted(version, leaver.rack(), Duty.DRAINING);
    }
}
