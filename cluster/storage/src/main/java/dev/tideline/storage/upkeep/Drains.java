package dev.tideline.storage.upkeep;

import dev.tideline.catalog.Catalog;
import dev.tideline.catalog.state.CatalogState;
import dev.tideline.catalog.state.Command;
import dev.tideline.catalog.state.Member;
import dev.tideline.catalog.state.Upload;
import dev.tideline.catalog.state.Vouching;
import dev.tideline.columns.table.TableSnapshot;
import dev.tideline.storage.cluster.PeerHealth;
import dev.tideline.storage.cluster.Pins;
import dev.tideline.storage.trail.NoteRepair;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says when a draining node may be switched off. Emptying it is no special work: placement leaves it out, so the
 * maintenance loops find its copies astray. Only its notes of rewrites are handed over here. So the node says
 * it itself, and the leader only if the node is down.
 */
public final class Drains {
    private static final Logger LOG = LoggerFactory.getLogger(Drains.class);

    private final Catalog catalog;
    private final PeerHealth peers;
    private final Pins pins;
    private final NoteRepair notes;
    private final RetiredRepair retired;
    private Map<Command.FinishDrain, PastCensus> emptied = Map.of();

    public Drains(Catalog catalog, PeerHealth peers, Pins pins, NoteRepair notes, RetiredRepair retired) {
        this.retired = retired;
        this.notes = notes;
        this.catalog = catalog;
        this.peers = peers;
        this.pins = pins;
    }

    public void finish() throws InterruptedException {
        boolean leads = catalog.leader().orElse(-1) == catalog.self();
        CatalogState state = catalog.local();
        Map<Command.FinishDrain, PastCensus> empty = new HashMap<>();
        for (Member member : state.members()) {
            long began = member.postings().getLast().version();
            // An earlier write may yet commit copies there. The catalog itself guards against late moves and merges.
            if (member.duty() == Member.Duty.DRAINING
                    && (leads || member.number() == catalog.self())
                    && !member.voter()
                    && holdsNothing(member.number(), state)
                    && fenceEarlierWrites(member, began, state)) {
                var finish = new Command.FinishDrain(member.number(), began);
                empty.put(
                        finish, emptied.getOrDefault(finish, retired.censusWithout(member.number(), state.version())));
            }
        }
        emptied = empty;
        for (var drain : empty.entrySet()) {
            Command.FinishDrain finish = drain.getKey();
            long version = drain.getValue().emptyAt();
            // A query with an older snapshot may still be reading its files.
            pins.wantHorizon(version);
            // One that is switched off before that leaves the past to the other holders, which must have made up for
            // it.
            if (catalog.isUp(finish.node())
                    ? finish.node() == catalog.self() && pins.horizonOfThoseHeard() >= version && notes.handOver()
                    : drain.getValue().isComplete()) {
                catalog.submit(finish).orThrow();
                LOG.info(
                        "Node {} is {}",
                        finish.node(),
                        catalog.local().members().get(finish.node()).duty());
            }
        }
    }

    /**
     * Returns whether none can list a copy on the node after this state. Those of a silent gateway are not waited for, nor
     * ended. The node's {@linkplain Vouching word} is withdrawn, so that they must copy its files elsewhere before they commit.
     */
    private boolean fenceEarlierWrites(Member leaver, long began, CatalogState state) {
        List<Upload> earlier =
                state.uploads().headMap(began, true).values().stream().toList();
        if (!earlier.stream().allMatch(upload -> peers.isAbandoned(upload.owner()))) {
            return false;
        }
        if (earlier.stream()
                .allMatch(upload -> Vouching.withdrawnSince(upload, began).contains(leaver.number()))) {
            return true;
        }
        if (leaver.revision() >= Vouching.REVISION) {
            catalog.submit(Vouching.withdrawal(leaver)).orThrow();
        } else {
            // It has not run since a build that knew no withdrawals.
            earlier.forEach(upload ->
                    catalog.submit(new Command.AbortUpload(upload.id())).orThrow());
        }
        return false;
    }

    private static boolean holdsNothing(int node, CatalogState state) {
        return state.snapshot().tables().values().stream()
                .flatMap(TableSnapshot::pages)
                .noneMatch(page -> page.isHeldBy(node));
    }
}
