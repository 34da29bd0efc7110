package dev.tideline.catalog.raft;

import dev.tideline.catalog.copy.LocalCatalog;
import dev.tideline.catalog.fence.Floor;
import dev.tideline.catalog.fence.VoterReport;
import dev.tideline.transport.Address;
import dev.tideline.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers the other voters' reports after a start, and sets the fence's floor once they are enough. */
final class Canvass {
    private static final Logger LOG = LoggerFactory.getLogger(Canvass.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration WAIT_FOR_MORE = Duration.ofSeconds(3);
    private static final Duration NAG_EVERY = Duration.ofSeconds(10);

    /** The floor may name an entry that was never committed, and has since died with its only holder. */
    private static final Duration FLOOR_LIFE = Duration.ofSeconds(10);

    private static final String TOO_FEW = "will not vote until three other voters answer and three disks look whole,"
            + " or, for a new cluster, all five answer";
    private static final String NOT_NEW =
            "will not found a new catalog: no voter has a log, but a seed remembers a cluster or holds its segments";

    private final RaftRun run;
    private final Transport transport;
    private final LocalCatalog copy;
    private final OldClusters oldClusters;
    private final boolean override;
    private final long start = ThreadLocalRandom.current().nextLong();
    private final Map<Integer, VoterReport> reports = new ConcurrentHashMap<>();
    private final Set<Integer> asking = ConcurrentHashMap.newKeySet();
    private long insufficientNanos = System.nanoTime();
    private long naggedNanos = System.nanoTime();
    private long floorNanos;

    Canvass(RaftRun run, Transport transport, LocalCatalog copy, OldClusters oldClusters, boolean override) {
        this.run = run;
        this.transport = transport;
        this.copy = copy;
        this.oldClusters = oldClusters;
        this.override = override;
    }

    /** Call it again and again until the voter has caught up. */
    void step() throws IOException {
        if (run.fence.floor() != null && !passed(floorNanos, FLOOR_LIFE)) {
            return;
        }
        VoterReport own = run.report();
        Map<Integer, VoterReport> heard = Map.copyOf(reports);
        Floor.Evidence evidence = Floor.weigh(transport.self(), own, heard);
        if (evidence == Floor.Evidence.TOO_LITTLE && !override) {
            holdBack(TOO_FEW, heard);
        } else if (Floor.freshest(own, heard).last().index() <= 0 && oldClusters.anySeedKnowsOne()) {
            // Empty logs are not a new cluster if a seed remembers an old one, or holds its data.
            holdBack(NOT_NEW, heard);
        } else if (evidence == Floor.Evidence.ALL_THERE_CAN_BE || passed(insufficientNanos, WAIT_FOR_MORE)) {
            Floor floor = Floor.of(own, heard);
            if (evidence == Floor.Evidence.TOO_LITTLE) {
                LOG.warn("Voting on the operator's word, having heard only from {}", new TreeSet<>(heard.keySet()));
                floor = floor.inNextEra();
                run.raiseTerm(floor.term());
            }
            run.fence.set(floor);
            floorNanos = System.nanoTime();
            insufficientNanos = floorNanos + FLOOR_LIFE.toNanos();
            reports.clear();
            return;
        }
        Map<Integer, Address> voters = new HashMap<>();
        own.groups().forEach(voters::putAll);
        Floor.freshest(own, heard).groups().forEach(voters::putAll);
        copy.state().members().stream()
                .filter(member -> member.voter())
                .forEach(member -> voters.put(member.number(), new Address(member.host(), member.port())));
        voters.forEach(this::ask);
    }

    private void ask(int voter, Address address) {
        if (voter != transport.self() && asking.add(voter)) {
            transport.addPeer(voter, address);
            run.rpc
                    .send(voter, new RaftMessage.AskReport(start), TIMEOUT)
                    .thenAccept(reply -> reports.put(voter, RaftMessage.REPORTS.decode(reply.body())))
                    .whenComplete((_, _) -> asking.remove(voter));
        }
    }

    private void holdBack(String why, Map<Integer, VoterReport> heard) {
        insufficientNanos = System.nanoTime();
        if (run.fence.floor() == null && passed(naggedNanos, NAG_EVERY)) {
            naggedNanos = System.nanoTime();
            LOG.warn(
                    "Voter {} {}. See docs/restarts.md. Heard so far: {}",
                    transport.self(),
                    why,
                    heard.entrySet().stream()
                            .map(report ->
                                    report.getKey() + " " + report.getValue().standing())
                            .sorted()
                            .toList());
        }
    }

    private static boolean passed(long sinceNanos, Duration duration) {
        return System.nanoTime() - sinceNanos >= duration.toNanos();
    }
}
