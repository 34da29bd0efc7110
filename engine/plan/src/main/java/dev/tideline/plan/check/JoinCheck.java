package dev.tideline.plan.check;

import static dev.tideline.plan.check.Location.Plain.ANYWHERE;
import static dev.tideline.plan.check.Location.Plain.EVERYWHERE;
import static dev.tideline.plan.check.Location.Plain.GATEWAY;
import static dev.tideline.plan.check.Objection.require;

import dev.tideline.plan.JoinKind;
import dev.tideline.plan.Plan;
import dev.tideline.plan.check.Location.ByHash;
import dev.tideline.plan.check.Location.Dealing;
import dev.tideline.plan.check.Location.Share;
import dev.tideline.plan.physical.Operation;
import dev.tideline.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks that each task of a join sees every partner of its rows. That is also what lets a co-located anti or outer join
 * give a row when its own split ends, though the rest of the right input is unread.
 */
final class JoinCheck {
    private JoinCheck() {}

    static Location location(
            PhysicalNode node, Operation.Join operation, Location left, Location right, boolean byFrontier) {
        Plan.Join join = operation.step();
        boolean rightInPasses = node.inputs().getLast().operation() instanceof Operation.Exchange side && side.eager();
        require(
                left == GATEWAY
                        || byFrontier
                        || !rightInPasses
                        || join.kind() != JoinKind.ANTI && join.kind() != JoinKind.NOT_IN,
                node,
                "have its whole right input before it finds that a row has no match");
        return switch (operation.method()) {
            case ON_GATEWAY -> {
                require(left == GATEWAY && right == GATEWAY, node, "have its inputs on the gateway");
                yield GATEWAY;
            }
            case BROADCAST -> {
                require(left != GATEWAY && right == EVERYWHERE, node, "see its whole right input in every split");
                require(join.kind() != JoinKind.FULL, node, "not pad a right row once in every split");
                Location kept = besideLeftRows(join, left);
                yield rightInPasses && kept instanceof ByHash rows && rows.share() == Share.ALL
                        ? rows.withShare(Share.PASSES)
                        : kept;
            }
            case SHUFFLED, INDEXED -> {
                require(
                        partnersMeet(join, left, right)
                                && ((ByHash) left).dealing().equals(Dealing.SHUFFLE),
                        node,
                        "have both inputs shuffled by its keys");
                // The rows of a hot key are shared among several reducers.
                yield ANYWHERE;
            }
            case CO_LOCATED, CO_LOCATED_LEFT_FIRST -> {
                require(partnersMeet(join, left, right), node, "have inputs that are partitioned alike by its keys");
                require(seesAll(right), node, "see all of a key's right rows at once");
                require(
                        join.kind() != JoinKind.FULL
                                || seesAll(left) && operation.method() == Operation.Join.Method.CO_LOCATED,
                        node,
                        "see all the rows of both inputs before it pads a right one");
                yield besideLeftRows(join, left);
            }
        };
    }

    /** Whether a right row that is sent to the partition which these of its columns hash to finds all its partners there. */
    static boolean findsPartners(Plan.Join join, Location left, List<Integer> route) {
        return left instanceof ByHash stored
                && !stored.dealing().equals(Dealing.SHUFFLE)
                && pairsUp(
                        join,
                        stored,
                        new ByHash(
                                stored.dealing(),
                                ByHash.shuffledBy(route, Share.ALL).key(),
                                Share.ALL));
    }

    private static boolean partnersMeet(Plan.Join join, Location left, Location right) {
        return left instanceof ByHash lefts
                && right instanceof ByHash rights
                && lefts.share() != Share.SOME
                && rights.share() != Share.SOME
                && pairsUp(join, lefts, rights);
    }

    /** For NOT IN, a NULL on the right is every row's partner, so no key can keep rows apart. */
    private static boolean pairsUp(Plan.Join join, ByHash left, ByHash right) {
        List<Plan.Join.Key> keys = join.kind() == JoinKind.NOT_IN ? List.of() : join.keys();
        return left.meets(
                right,
                keys.stream().map(Plan.Join.Key::left).toList(),
                keys.stream().map(Plan.Join.Key::right).toList());
    }

    private static boolean seesAll(Location location) {
        return location instanceof ByHash rows && rows.share() == Share.ALL;
    }

    /** Padding puts NULLs from every partition into the columns of the other side, which therefore hold no key. */
    private static Location besideLeftRows(Plan.Join join, Location left) {
        if (join.kind() == JoinKind.FULL || !(left instanceof ByHash rows)) {
            return ANYWHERE;
        }
        List<Integer> sources =
                new ArrayList<>(LocationCheck.firstColumns(join.left().columns().size()));
        for (int column = 0;
                join.kind() == JoinKind.INNER && column < join.right().columns().size();
                column++) {
            int source = -1;
            for (Plan.Join.Key key : join.keys()) {
                if (key.right() == column && rows.key().stream().anyMatch(part -> part.contains(key.left()))) {
                    source = key.left();
                }
            }
            sources.add(source);
        }
        return rows.copiedTo(sources);
    }
}
